package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.ApiRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The command {@code status}. */
@Command(
    name = "status",
    sortOptions = false,
    description = "Prints the state of the cluster, and which sites delay answers and why.")
public final class StatusCommand implements Runnable {
  private static final int MAX_LISTED_HEALTHY_SITES = 20;
  private static final int MAX_NAMED_NODES = 5;
  private static final String ROW_FORMAT = "%-16s %-12s %9s %9s %12s  %-10s  %-17s  %s";

  @Option(names = "--all", description = "List the healthy sites of a large cluster too.")
  private boolean all;

  @Option(names = "--json", description = "Print the API's reply.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    JsonNode status = connection.callCoordinator(ApiRequest.createGet("/v1/status"));
    OutputOptions.printText((json ? status.toString() : formatStatus(status)) + "\n");
  }

  private String formatStatus(JsonNode status) {
    JsonNode sites = status.path("sites");
    List<String> lines = new ArrayList<>();
    lines.add(
        "coordinator  %s, %s active queries"
            .formatted(status.path("coordinator").asString(), status.path("activeQueryCount")));
    lines.add(
        "sites        %d, %d with problems, membership version %s"
            .formatted(
                sites.size(),
                sites.valueStream().filter(StatusCommand::hasProblem).count(),
                status.path("membership").path("version")));
    lines.addAll(formatVersions(status));
    status.path("warnings").forEach(warning -> lines.add("warning      " + warning.asString()));
    JsonNode age = status.path("cutAgeMs");
    lines.add("baskets      " + status.path("basketCount"));
    lines.add(
        "cut age      %s"
            .formatted(age.isNumber() ? "%.1f s".formatted(age.asDouble() / 1000) : "unknown"));
    status.path("tiers").forEach(tier -> lines.add(formatTier(tier)));
    status.path("frequentSets").forEach(set -> lines.add(formatFrequentSet(set)));
    boolean listsAll = all || sites.size() <= MAX_LISTED_HEALTHY_SITES;
    List<String> rows =
        sites
            .valueStream()
            .filter(site -> listsAll || hasProblem(site))
            .map(StatusCommand::formatSite)
            .toList();
    if (!rows.isEmpty()) {
      lines.add(
          "\n"
              + ROW_FORMAT.formatted(
                  "site",
                  "health",
                  "published",
                  "latest",
                  "baskets",
                  "last date",
                  "last insert",
                  "problem"));
      lines.addAll(rows);
    }
    return String.join("\n", lines);
  }

  /** Returns a line for each release, which names some of its nodes if there are several. */
  private List<String> formatVersions(JsonNode status) {
    Map<String, Set<String>> nodesByVersion = new TreeMap<>();
    Stream.concat(
            status.path("nodes").valueStream(),
            status.path("sites").valueStream().flatMap(site -> site.path("copies").valueStream()))
        .filter(node -> node.hasNonNull("version"))
        .forEach(node ->
            nodesByVersion
                .computeIfAbsent(node.path("version").asString(), _ -> new TreeSet<>())
                .add(node.path("node").asString()));
    List<String> lines = new ArrayList<>();
    nodesByVersion.forEach((version, nodes) -> {
      int namedCount = all ? nodes.size() : Math.min(MAX_NAMED_NODES, nodes.size());
      String names =
          String.join(", ", nodes.stream().limit(namedCount).toList())
              + (namedCount < nodes.size() ? ", ..." : "");
      lines.add(
          "version      %s on %d nodes%s"
              .formatted(version, nodes.size(), nodesByVersion.size() > 1 ? ": " + names : ""));
    });
    return lines;
  }

  private static String formatTier(JsonNode tier) {
    return "tier         floor %.3g%%, %s tracked itemsets%s"
        .formatted(
            100 * tier.path("floorSupport").asDouble(),
            tier.path("trackedItemsetCount"),
            tier.path("ready").asBoolean() ? "" : ", building");
  }

  private static String formatFrequentSet(JsonNode set) {
    String threshold =
        set.has("minCount")
            ? "count " + set.path("minCount")
            : "%.3g%%".formatted(100 * set.path("minSupport").asDouble());
    return "frequent set %s itemsets at %s, age %.1f s"
        .formatted(set.path("itemsetCount"), threshold, set.path("ageMs").asDouble() / 1000);
  }

  private static String formatSite(JsonNode site) {
    return ROW_FORMAT
        .formatted(
            site.path("site").asString(),
            site.path("health").asString(),
            site.path("publishedSequence"),
            site.path("latestSequence"),
            site.path("basketCount"),
            site.path("lastBatchDate").stringValue("-"),
            // To the minute.
            site.path("lastInsertTime").stringValue("-").replaceFirst(":[^:]*Z", "Z"),
            describeProblems(site))
        .stripTrailing();
  }

  private static boolean hasProblem(JsonNode site) {
    return !site.path("health").asString().equals("healthy") || !describeProblems(site).isEmpty();
  }

  private static String describeProblems(JsonNode site) {
    String blockingReason = site.path("blockingReason").asString("");
    List<String> problems = new ArrayList<>();
    for (JsonNode copy : site.path("copies")) {
      String problem = copy.path("problem").asString("");
      if (!problem.isEmpty()) {
        problems.add(copy.path("node").asString() + ": " + problem);
      }
    }
    problems.removeIf(blockingReason::contains);
    problems.addFirst(blockingReason);
    problems.add(site.path("feedProblem").asString(""));
    problems.removeIf(String::isEmpty);
    return String.join("; ", problems);
  }
}
