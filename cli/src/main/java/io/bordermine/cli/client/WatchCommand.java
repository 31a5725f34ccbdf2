package io.bordermine.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ItemsetWatch;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The command {@code watch}. */
@Command(
    name = "watch",
    sortOptions = false,
    description =
        "Prints the itemsets that become (+) or cease to be (-) frequent, until interrupted.")
public final class WatchCommand implements Runnable {
  @Mixin private SelectionOptions selection;

  @Option(names = "--json", description = "Print the API's snapshot and change lines.")
  private boolean json;

  @Option(
      names = "--resume-token",
      paramLabel = "TOKEN",
      description = "Continue after the --json line with this resumeToken.")
  private @Nullable String resumeToken;

  @Option(
      names = "--allow-lag",
      paramLabel = "SITES",
      description = "Sites not to wait for: none, slow (default) or unreachable.")
  private String allowLag = "slow";

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    Map<String, Object> fields = selection.toFilterFields();
    fields.putAll(selection.toSearchFields(true));
    fields.put("allowLag", allowLag);
    ItemSpellings.checkWatchedSpellings(connection, fields);
    ItemSpellings.checkItems(connection, fields);
    if (resumeToken != null) {
      fields.put("resumeToken", resumeToken);
    }
    OutputOptions.writeStandardOutput(output -> {
      try (BordermineClient client = connection.createClient()) {
        new ItemsetWatch(client, fields, line -> writeLine(line, output)).followChanges();
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    });
  }

  private void writeLine(JsonNode line, OutputStream output) {
    try {
      if (line.has("resumeToken")) {
        output.write((json ? line + "\n" : formatChange(line)).getBytes(UTF_8));
      } else {
        System.err.println(
            (line.has("unreachableSites") || line.has("laggingSites") ? "waiting" : "resumed")
                + AnswerSummary.formatMissingSites(line));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String formatChange(JsonNode line) {
    StringBuilder text = new StringBuilder();
    text.append(
        "# %s: %s%s%n"
            .formatted(
                line.path("status").asString() + (line.has("converged") ? ", approximate" : ""),
                AnswerSummary.formatBaskets(line),
                formatUnlistedBound(line)));
    for (JsonNode itemset : line.path("added")) {
      text.append("+ ")
          .append(getLabels(itemset))
          .append(' ')
          .append(AnswerSummary.formatCount(itemset))
          .append('\n');
    }
    for (JsonNode itemset : line.path("removed")) {
      text.append("- ").append(getLabels(itemset)).append('\n');
    }
    return text.toString();
  }

  private static String formatUnlistedBound(JsonNode line) {
    long bound = line.path("unlistedUpperBound").asLong(0);
    return line.has("converged") && bound >= line.path("minCount").asLong()
        ? "; frequent itemsets with counts of up to " + bound + " may be missing"
        : "";
  }

  private static JsonNode getLabels(JsonNode itemset) {
    return itemset.path(itemset.has("names") ? "names" : "items");
  }
}
