package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.RequestBody;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The command {@code count}. */
@Command(
    name = "count",
    sortOptions = false,
    description = "Prints the exact count of one itemset, frequent or not, per site and in total.")
public final class CountCommand implements Runnable {
  private static final String ROW_FORMAT = "%-16s %12s %12s   %s%n";

  @Parameters(paramLabel = "ITEM", arity = "1..*", description = "The items of the itemset.")
  private List<String> items;

  @Option(names = "--json", description = "Print the API's reply.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    JsonNode reply =
        connection.callCoordinator(
            new ApiRequest(
                "POST", "/v1/counts", RequestBody.ofJson(Map.of("itemsets", List.of(items)))));
    OutputOptions.printText(json ? reply + "\n" : formatTable(reply));
  }

  private static String formatTable(JsonNode reply) {
    JsonNode itemset = reply.path("itemsets").path(0);
    System.err.println("exact: " + AnswerSummary.formatCut(reply.path("cut").properties()));
    StringBuilder table =
        new StringBuilder(ROW_FORMAT.formatted("site", "count", "baskets", "support"));
    reply
        .path("siteBasketCounts")
        .forEachEntry((site, basketCount) ->
            table.append(formatRow(site, itemset.path("siteCounts").path(site), basketCount)));
    return table
        + formatRow(
            "total",
            itemset.has("count") ? itemset.path("count") : itemset,
            reply.path("basketCount"));
  }

  /** Takes a {@code count} that is a number, or an object with the bounds of an interval. */
  private static String formatRow(String label, JsonNode count, JsonNode basketCount) {
    List<JsonNode> bounds =
        count.isNumber()
            ? List.of(count)
            : List.of(count.path("lowerBound"), count.path("upperBound"));
    StringJoiner counts = new StringJoiner("..");
    StringJoiner supports = new StringJoiner("..");
    for (JsonNode bound : bounds) {
      counts.add(bound.toString());
      supports.add(
          String.format(Locale.ROOT, "%.6f", bound.asDouble() / Math.max(1, basketCount.asLong())));
    }
    return ROW_FORMAT.formatted(label, counts, basketCount, supports);
  }
}
