package io.bordermine.cli.client;

import io.bordermine.client.BordermineClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** The command {@code saved}. */
@Command(
    name = "saved",
    sortOptions = false,
    description = "Lists or deletes the results that --save has kept.")
public final class SavedCommand implements Runnable {
  @Mixin private EntryOptions entry;
  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (BordermineClient client = connection.createClient()) {
      entry.printOrDelete(client.getSavedResults(), SavedCommand::formatResult);
    }
  }

  private static String formatResult(JsonNode result) {
    return "%s, %s itemsets at minimum count %s, saved %s, %s%s"
        .formatted(
            result.path("status").asString(),
            result.path("itemsetCount"),
            result.path("minCount"),
            result.path("savedAt").asString(),
            formatScope(result),
            result.has("base") ? " compared with " + formatScope(result.path("base")) : "");
  }

  private static String formatScope(JsonNode answer) {
    return answer.has("scope") ? "scope " + answer.path("scope") : "all baskets";
  }
}
