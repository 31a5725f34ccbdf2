package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.core.Validation;
import io.bordermine.core.plan.Grouping;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The command {@code count}. */
@Command(
    name = "count",
    sortOptions = false,
    description = "Prints the exact count of one itemset, frequent or not, per site and in total.")
public final class CountCommand implements Runnable {
  private static final String ROW_FORMAT = "%-16s %12s %12s   %8s%n";

  @Parameters(paramLabel = "ITEM", arity = "1..*", description = "The items of the itemset.")
  private List<String> items;

  @Option(names = "--json", description = "Print the API's reply.")
  private boolean json;

  @Option(
      names = "--allow-lag",
      paramLabel = "SITES",
      description =
          "Sites not to wait for, whose counts may be intervals: none (default), slow or unreachable.")
  private String allowLag = "none";

  @Option(
      names = "--by",
      paramLabel = "GROUP",
      description = "Print groups in place of sites: day, week, weekday, hour or tag:NAME.")
  private @Nullable String groupBy;

  @Mixin private ScopeOptions scope;
  @Mixin private TimeoutOption timeout;
  @Mixin private ConnectionOptions connection;
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    Map<String, Object> fields = new HashMap<>(timeout.toFields());
    fields.put("itemsets", List.of(items));
    fields.put("scope", scope.toFields());
    fields.put("allowLag", allowLag);
    if (groupBy != null) {
      fields.put("groupBy", Grouping.parse("--by", groupBy).toString());
    }
    checkItemsAreNoSites();
    ItemSpellings.resolveItems(connection, fields);
    ItemSpellings.checkItems(connection, fields);
    JsonNode reply = connection.callCoordinator(ApiRequest.createPost("/v1/counts", fields));
    OutputOptions.printText(json ? reply + "\n" : formatTable(reply));
  }

  /** With {@code --sites A B}, B would be an item, and the count 0. */
  private void checkItemsAreNoSites() {
    List<String> arguments = spec.commandLine().getParseResult().originalArgs();
    for (int index = 0; index < arguments.size(); index++) {
      String option = arguments.get(index);
      int next = index + (option.equals("--sites") ? 2 : 1);
      if (option.matches("--sites(=.*)?")
          && next < arguments.size()
          && items.contains(arguments.get(next))) {
        JsonNode status = connection.callCoordinator(ApiRequest.createGet("/v1/status", Map.of()));
        Validation.checkArgument(
            !status.path("sites").findValuesAsString("site").contains(arguments.get(next)),
            "'%s' is a site; separate the values of --sites by commas only, or put -- before the items"
                .formatted(arguments.get(next)));
      }
    }
  }

  static String formatTable(JsonNode reply) {
    JsonNode itemset = reply.path("itemsets").path(0);
    boolean hasIntervals =
        !itemset.has("count")
            || reply.has("basketCountBounds")
            || reply.path("groups").findValue("upperBound") != null;
    System.err.println(AnswerSummary.formatCounts(reply, !hasIntervals));
    boolean hasGroups = reply.has("groups");
    StringBuilder table =
        new StringBuilder(
            ROW_FORMAT.formatted(hasGroups ? "group" : "site", "count", "baskets", "support"));
    for (JsonNode group : reply.path("groups")) {
      table.append(
          formatRow(
              group.path("key").stringValue("(none)"),
              group.path("counts").path(0),
              group.optional("basketCountBounds").orElse(group.path("basketCount"))));
    }
    if (!hasGroups) {
      reply
          .path("siteBasketCounts")
          .forEachEntry((site, basketCount) ->
              table.append(
                  formatRow(
                      site,
                      itemset.path("siteCounts").path(site),
                      reply.path("siteBasketCountBounds").optional(site).orElse(basketCount))));
    }
    return table
        + formatRow(
            "total",
            itemset,
            reply.optional("basketCountBounds").orElse(reply.path("basketCount")));
  }

  /** Takes counts that are numbers, or objects with the bounds of an interval. */
  private static String formatRow(String label, JsonNode count, JsonNode basketCount) {
    List<JsonNode> counts = AnswerSummary.getBounds(count);
    List<JsonNode> baskets = AnswerSummary.getBounds(basketCount);
    String support =
        counts.size() == 1 && baskets.size() == 1
            ? formatSupport(counts.getFirst(), baskets.getFirst(), RoundingMode.HALF_UP)
            : formatSupport(counts.getFirst(), baskets.getLast(), RoundingMode.FLOOR)
                + ".."
                + formatSupport(counts.getLast(), baskets.getFirst(), RoundingMode.CEILING);
    return ROW_FORMAT.formatted(
        label, AnswerSummary.formatCount(count), AnswerSummary.formatCount(basketCount), support);
  }

  private static String formatSupport(JsonNode count, JsonNode basketCount, RoundingMode rounding) {
    long divisor = Math.max(1, basketCount.asLong());
    return BigDecimal.valueOf(Math.min(count.asLong(), divisor))
        .divide(BigDecimal.valueOf(divisor), 6, rounding)
        .toPlainString();
  }
}
