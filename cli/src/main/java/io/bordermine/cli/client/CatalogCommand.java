package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.RequestBody;
import io.bordermine.formats.CatalogReader;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The command {@code catalog}. */
@Command(
    name = "catalog",
    sortOptions = false,
    description = "Replaces the item catalog, or prints it as JSON.")
public final class CatalogCommand implements Runnable {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "CSV file with the columns code, name and category.")
  private @Nullable Path file;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    if (file == null) {
      OutputOptions.printText(
          connection.callCoordinator(ApiRequest.createGet("/v1/catalog")) + "\n");
    } else {
      RequestBody body = RequestBody.ofJson(Map.of("items", CatalogReader.readItems(file)));
      JsonNode reply = connection.callCoordinator(new ApiRequest("PUT", "/v1/catalog", body));
      OutputOptions.printText("the catalog has " + reply.path("itemCount") + " items\n");
    }
  }
}
