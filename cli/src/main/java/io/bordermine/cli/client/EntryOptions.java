package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.NamedCollection;
import io.bordermine.core.Validation;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The options and steps that {@code site-group} and {@code saved} share. */
final class EntryOptions {
  @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "Default: list all.")
  private @Nullable String name;

  @Option(names = "--delete", description = "Delete NAME.")
  private boolean delete;

  @Option(names = "--json", description = "Print the API's object for each entry.")
  private boolean json;

  String getNameForPut() {
    Validation.checkArgument(!delete, "--delete takes only a name");
    return Objects.requireNonNull(name);
  }

  void printOrDelete(NamedCollection collection, Function<JsonNode, String> formatEntry) {
    Validation.checkArgument(!delete || name != null, "--delete requires a name");
    for (JsonNode entry :
        name == null ? collection.listEntries() : List.of(collection.getEntry(name))) {
      String entryName = entry.path("name").asString();
      if (delete) {
        collection.deleteEntry(entryName);
      }
      String text = entryName + ": " + (delete ? "deleted" : formatEntry.apply(entry));
      OutputOptions.printText((json ? entry.toString() : text) + "\n");
    }
  }
}
