package io.bordermine.cli.client;

import io.bordermine.client.QueryAnswer;
import io.bordermine.core.CountInterval;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One-line descriptions of answers and cuts. */
final class AnswerSummary {
  private static final int MAX_LISTED_SITES = 4;

  private AnswerSummary() {}

  static String formatAnswer(QueryAnswer answer) {
    return "%s: %d itemsets, minimum count %d, %s baskets, %s"
            .formatted(
                answer.converged() ? "approximate, converged" : answer.status(),
                answer.itemsetCount(),
                answer.minCount(),
                formatBounds(answer.basketCountBounds()),
                formatCut(answer.cut().entrySet()))
        + (answer.isExact() ? "" : "; unlisted counts are at most " + answer.unlistedUpperBound())
        + formatUntagged(answer.untaggedBasketCountBounds())
        + formatSites("lagging", answer.laggingSites())
        + formatSites("unreachable", answer.unreachableSites())
        + formatSites("no basket on these dates", answer.sitesWithoutBaskets())
        + (answer.isExact()
                && answer.catalogVersion() > 0
                && answer.itemsetCount() == 0
                && answer.basketCount() > 0
            ? "\nwarning: items that the catalog lacks count at no level; check that its codes are written as in the baskets"
            : "");
  }

  private static String formatBounds(CountInterval count) {
    return count.lowerBound() + (count.computeWidth() == 0 ? "" : ".." + count.upperBound());
  }

  static String formatBaskets(JsonNode answer) {
    return "minimum count %s, %s baskets, %s%s"
        .formatted(
            answer.path("minCount"),
            formatCount(answer.optional("basketCountBounds").orElse(answer.path("basketCount"))),
            formatCut(answer.path("cut").properties()),
            formatMissingSites(answer));
  }

  /** Lists the sequences of the first sites. */
  static String formatCut(Collection<? extends Map.Entry<String, ?>> sequences) {
    int omittedCount = sequences.size() - MAX_LISTED_SITES;
    return sequences.stream()
        .limit(MAX_LISTED_SITES)
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(
            Collectors.joining(
                " ", "cut ", omittedCount > 0 ? " and " + omittedCount + " more sites" : ""));
  }

  private static String formatUntagged(CountInterval count) {
    return count.upperBound() == 0
        ? ""
        : "; " + formatBounds(count) + " baskets lack a tag of the scope";
  }

  /** Summarizes a count reply, which is not exact if it may lack the groups of a lagging site. */
  static String formatCounts(JsonNode reply, boolean hasExactRows) {
    boolean mayLackGroups =
        reply.has("groups")
            && reply
                .path("laggingSites")
                .valueStream()
                .map(JsonNode::asString)
                .filter(site -> !reply.path("groups").findValuesAsString("key").contains(site))
                .anyMatch(site ->
                    reply.path("siteBasketCountBounds").has(site)
                        || reply.path("siteBasketCounts").path(site).asLong(0) > 0);
    return (hasExactRows && !mayLackGroups ? "exact: " : "bounds: ")
        + formatCut(reply.path("cut").properties())
        + formatMissingSites(reply)
        + (mayLackGroups ? "; the groups that only lagging sites have are missing" : "");
  }

  /** Names the untagged baskets and the sites that a count reply or a watch line lacks. */
  static String formatMissingSites(JsonNode reply) {
    List<JsonNode> untagged =
        getBounds(
            reply.optional("untaggedBasketCountBounds").orElse(reply.path("untaggedBasketCount")));
    return formatUntagged(
            new CountInterval(untagged.getFirst().asLong(0), untagged.getLast().asLong(0)))
        + Stream.of("lagging", "unreachable")
            .map(label ->
                formatSites(
                    label,
                    reply.path(label + "Sites").valueStream().map(JsonNode::asString).toList()))
            .collect(Collectors.joining());
  }

  /** Returns a number, an object's {@code count}, or else the object's two bounds. */
  static List<JsonNode> getBounds(JsonNode value) {
    JsonNode count = value.isNumber() ? value : value.path("count");
    return count.isNumber()
        ? List.of(count)
        : List.of(value.path("lowerBound"), value.path("upperBound"));
  }

  static String formatCount(JsonNode value) {
    return getBounds(value).stream().map(JsonNode::toString).collect(Collectors.joining(".."));
  }

  private static String formatSites(String label, List<String> sites) {
    return sites.isEmpty() ? "" : "; " + label + ": " + String.join(" ", sites);
  }
}
