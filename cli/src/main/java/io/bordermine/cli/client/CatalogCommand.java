package io.bordermine.cli.client;

import io.bordermine.cli.options.CatalogCoverage;
import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.ItemFormatting;
import io.bordermine.formats.reader.CatalogReader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The command {@code catalog}. */
@Command(
    name = "catalog",
    sortOptions = false,
    description = "Replaces the item catalog, or prints it as JSON.")
public final class CatalogCommand implements Runnable {
  private static final int CHECKED_ITEM_COUNT = 100;
  private static final int CHECK_TIMEOUT_MILLIS = 5_000;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "CSV file with item codes, and their names, categories or further levels.")
  private @Nullable Path file;

  @Option(names = "--code-column", paramLabel = "NAME", description = "Default: detected.")
  private @Nullable String codeColumn;

  @Option(names = "--name-column", paramLabel = "NAME", description = "Default: detected.")
  private @Nullable String nameColumn;

  @Option(names = "--category-column", paramLabel = "NAME", description = "Default: detected.")
  private @Nullable String categoryColumn;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      split = ",",
      description = "Columns that are no level.")
  private List<String> ignoredColumns = new ArrayList<>();

  @Option(names = "--encoding", paramLabel = "NAME", description = "Default: UTF-8.")
  private @Nullable Charset encoding;

  @Option(
      names = {"--allow-float-codes", "--allow-exponents"},
      description = "Take codes such as 4011.0 and 4.01E+12 as text.")
  private boolean exponentsAllowed;

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description = "Text of a missing value, such as NA. Repeatable.")
  private List<String> nullValues = new ArrayList<>();

  @Option(
      names = "--header-rows",
      paramLabel = "N",
      description = "Number of lines above the data.")
  private @Nullable Integer headerRows;

  @Option(
      names = "--footer-rows",
      paramLabel = "N",
      description = "Number of non-empty lines below the data.")
  private @Nullable Integer footerRows;

  @Option(
      names = "--item-formatting",
      paramLabel = "keep|remove",
      description = "For direction marks and joiners in ASCII items. Default: refuse them.")
  private @Nullable ItemFormatting itemFormatting;

  @Mixin private ConnectionOptions connection;

  private List<ItemCatalog.Item> readItems(Path path) {
    Map<CatalogReader.Field, String> columns = new HashMap<>();
    columns.put(CatalogReader.Field.CODE, codeColumn);
    columns.put(CatalogReader.Field.NAME, nameColumn);
    columns.put(CatalogReader.Field.CATEGORY, categoryColumn);
    columns.values().removeIf(Objects::isNull);
    var reader =
        new CatalogReader(
            columns,
            ignoredColumns,
            InputSettings.createForCatalog(
                encoding, headerRows, footerRows, nullValues, exponentsAllowed, itemFormatting));
    List<ItemCatalog.Item> items = reader.readItems(path);
    System.err.println(reader.getReport());
    return items;
  }

  @Override
  public void run() {
    if (file == null) {
      OutputOptions.printText(
          connection.callCoordinator(ApiRequest.createGet("/v1/catalog")) + "\n");
    } else {
      List<ItemCatalog.Item> items = readItems(file);
      RequestBody body = RequestBody.ofJson(Map.of("items", items));
      JsonNode reply = connection.callCoordinator(new ApiRequest("PUT", "/v1/catalog", body));
      OutputOptions.printText("the catalog has " + reply.path("itemCount") + " items\n");
      checkCoverage(items);
    }
  }

  /** Warns if the catalog lacks the cluster's most frequent items. */
  private void checkCoverage(List<ItemCatalog.Item> items) {
    CatalogCoverage coverage = new CatalogCoverage(items);
    try (BordermineClient client = connection.createClient()) {
      client.runQuery(
          Map.of(
              "topK",
              CHECKED_ITEM_COUNT,
              "maxLength",
              1,
              "limit",
              CHECKED_ITEM_COUNT,
              "stopWhenConverged",
              true,
              "timeoutMs",
              CHECK_TIMEOUT_MILLIS),
          answer -> answer.itemsets().forEach(itemset -> coverage.addItems(itemset.items())));
    } catch (BordermineException e) {
      System.err.println(
          "warning: the codes were not compared with all sites' items: " + e.getMessage());
    }
    coverage.findProblem().ifPresent(problem -> System.err.println("warning: " + problem));
  }
}
