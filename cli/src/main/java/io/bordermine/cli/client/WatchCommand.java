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

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    Map<String, Object> fields = selection.toFilterFields();
    fields.putAll(selection.getThreshold().toFields());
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
      output.write((json ? line + "\n" : formatChange(line)).getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatChange(JsonNode line) {
    StringBuilder text = new StringBuilder();
    text.append(
        "# %s: minimum count %s, %s baskets, %s%n"
            .formatted(
                line.path("status").asString(),
                line.path("minCount"),
                line.path("basketCount"),
                AnswerSummary.formatCut(line.path("cut").properties())));
    for (JsonNode itemset : line.path("added")) {
      text.append("+ ")
          .append(getLabels(itemset))
          .append(' ')
          .append(itemset.path("count"))
          .append('\n');
    }
    for (JsonNode itemset : line.path("removed")) {
      text.append("- ").append(getLabels(itemset)).append('\n');
    }
    return text.toString();
  }

  private static JsonNode getLabels(JsonNode itemset) {
    return itemset.path(itemset.has("names") ? "names" : "items");
  }
}
