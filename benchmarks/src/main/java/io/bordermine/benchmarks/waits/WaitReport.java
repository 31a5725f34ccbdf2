package io.bordermine.benchmarks.waits;

import static io.bordermine.benchmarks.waits.Table.computeMean;
import static io.bordermine.benchmarks.waits.Table.formatCell;
import static io.bordermine.benchmarks.waits.Table.formatPercent;
import static io.bordermine.benchmarks.waits.Table.printHeader;
import static io.bordermine.benchmarks.waits.Table.printRow;
import static io.bordermine.workload.replay.Distribution.summarizeValues;
import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.bordermine.benchmarks.PhaseLog;
import io.bordermine.benchmarks.waits.HostUsage.Rates;
import io.bordermine.benchmarks.waits.Trace.QueryPhase;
import io.bordermine.benchmarks.waits.Trace.Reply;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Prints where the time of a run went: by query, by reply, by step and by machine.
 *
 * <p>Arguments: {@code PHASE_LOG CLUSTER_FILE PATH...}. Each path is a flight recording with the
 * settings {@code benchmarks/hosts/waits.jfc}, or a directory that is named after a host and holds
 * its recordings and its {@code usage.txt}. The hosts' clocks must agree.
 */
public final class WaitReport {
  private static final String STAGES =
      Stream.of(ReplyStage.values()).map(ReplyStage::getLabel).collect(joining("; "));
  private static final double LATE_SECONDS = 1;
  private static final double MIN_STEP_SECONDS = 2;

  private final NavigableMap<Double, String> phases = new TreeMap<>();
  private final Map<String, String> linksBySite = new HashMap<>();
  private final Map<String, String> coordinatorsByHost = new HashMap<>();
  private final Map<String, HostUsage> usageByHost = new HashMap<>();
  private final Trace trace = new Trace();

  private WaitReport() {}

  public static void main(String[] arguments) throws IOException {
    var report = new WaitReport();
    PhaseLog.readPhases(Path.of(arguments[0]))
        .forEach((start, name) -> report.phases.put(Trace.toSeconds(start), name));
    report.readCluster(Path.of(arguments[1]));
    for (String path : List.of(arguments).subList(2, arguments.length)) {
      report.readHost(Path.of(path));
    }
    report.printQueries("tier", query -> classifyTier(query.planSize()));
    report.printQueries("phase", query -> report.getPhaseAt(query.start()));
    report.printLastSites();
    report.printRefreshes();
    report.printSteps();
    report.printHosts();
  }

  private void readCluster(Path file) {
    JsonNode cluster = JsonMapper.shared().readTree(file);
    for (JsonNode site : cluster.path("sites")) {
      int rate = site.path("link").path("megabitsPerSecond").asInt(0);
      linksBySite.put(site.path("id").asString(), rate == 0 ? "any" : "%2d Mbit/s".formatted(rate));
    }
    for (JsonNode process : cluster.path("processes")) {
      if (process.path("role").asString().equals("coordinator")) {
        coordinatorsByHost.put(
            URI.create(process.path("url").asString()).getHost(), process.path("id").asString());
      }
    }
  }

  private void readHost(Path path) throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.sorted().toList()) {
        if (file.endsWith("usage.txt")) {
          usageByHost.put(path.getFileName().toString(), new HostUsage(file));
        } else if (file.toString().endsWith(".jfr")) {
          trace.readRecording(file);
        }
      }
    }
  }

  private String getPhaseAt(double time) {
    return Optional.ofNullable(phases.floorEntry(time)).map(Map.Entry::getValue).orElse("start");
  }

  private String getLink(String site) {
    return linksBySite.getOrDefault(site, "any");
  }

  private static String classifyTier(int planSize) {
    if (planSize < 400_000) {
      return "plan below 0.4M";
    }
    return planSize < 4_000_000 ? "plan below 4M" : "plan of 4M or more";
  }

  private static <T> Map<String, List<T>> groupSorted(Stream<T> items, Function<T, String> getKey) {
    return items.collect(groupingBy(getKey, TreeMap::new, toList()));
  }

  private void printQueries(String groupName, Function<QueryPhase, String> getGroup) {
    printHeader(
        "Queries at the leader by "
            + groupName
            + ": seconds until half; 90%; all of the sites; the answer",
        groupName,
        "wait for",
        "queries",
        "median",
        "mean of the slowest 1%",
        "with a lagging site");
    trace.queryPhases.stream()
        .sorted(comparingDouble(QueryPhase::start))
        .collect(groupingBy(getGroup, LinkedHashMap::new, toList()))
        .forEach((group, members) ->
            groupSorted(members.stream(), QueryPhase::name)
                .forEach((name, queries) -> {
                  List<QueryPhase> slowest =
                      queries.stream()
                          .sorted(comparingDouble(QueryPhase::answer).reversed())
                          .limit(Math.ceilDiv(queries.size(), 100))
                          .toList();
                  printRow(
                      group,
                      name,
                      queries.size(),
                      formatTimes(time -> summarizeValues(queries, time).p50()),
                      formatTimes(time -> computeMean(slowest, time)),
                      formatPercent(computeMean(queries, query -> query.lags() ? 1 : 0)));
                }));
  }

  private static String formatTimes(Function<ToDoubleFunction<QueryPhase>, Double> summarize) {
    return Stream.<ToDoubleFunction<QueryPhase>>of(
            QueryPhase::half, QueryPhase::ninetyPercent, QueryPhase::all, QueryPhase::answer)
        .map(time -> formatCell(summarize.apply(time)))
        .collect(joining("; "));
  }

  private static String formatStages(Collection<Reply> replies) {
    return Stream.of(ReplyStage.values())
        .map(stage -> formatCell(computeMean(replies, stage::getSeconds)))
        .collect(joining("; "));
  }

  private void printLastSites() {
    printHeader(
        "The last site of each query that waited over 1 s for counts",
        "phase",
        "tier",
        "link",
        "longest stage of its reply",
        "queries");
    Map<String, List<Reply>> repliesBySite =
        groupSorted(
            trace.listReceivedReplies().stream().filter(reply -> reply.applied > 0),
            reply -> reply.site);
    groupSorted(
            trace.queryPhases.stream()
                .filter(query -> query.name().equals("counts") && query.all() > LATE_SECONDS),
            query ->
                String.join(
                    " | ",
                    getPhaseAt(query.start()),
                    classifyTier(query.planSize()),
                    getLink(query.lastSite()),
                    explainWait(query, repliesBySite.getOrDefault(query.lastSite(), List.of()))))
        .forEach((cause, queries) -> printRow(cause, queries.size()));
  }

  /** Names the longest stage of the reply that overlaps the query's wait most. */
  private static String explainWait(QueryPhase query, List<Reply> replies) {
    ToDoubleFunction<Reply> getOverlap =
        reply ->
            Math.min(reply.getEnd(), query.start() + query.all())
                - Math.max(reply.getStart(), query.start());
    return replies.stream()
        .filter(reply -> classifyTier(reply.planSize).equals(classifyTier(query.planSize())))
        .filter(reply -> getOverlap.applyAsDouble(reply) > query.all() / 4)
        .max(comparingDouble(getOverlap))
        .map(reply ->
            (reply.isStep ? "step: " : "refresh: ") + ReplyStage.findLongestStage(reply).getLabel())
        .orElse("none in progress");
  }

  private void printRefreshes() {
    printHeader(
        "Refreshes, with mean seconds for " + STAGES,
        "tier",
        "link",
        "replies",
        "KB: median; p99",
        "median",
        "p90",
        "p99",
        "fastest 90%",
        "slowest 10%");
    groupSorted(
            trace.listReceivedReplies().stream().filter(Reply::isRefresh),
            reply -> classifyTier(reply.planSize) + " | " + getLink(reply.site))
        .forEach((group, members) -> {
          List<Reply> replies =
              members.stream().sorted(comparingDouble(Reply::getDuration)).toList();
          int fastCount = replies.size() * 9 / 10;
          printRow(
              group,
              replies.size(),
              "%.0f; %.0f"
                  .formatted(
                      summarizeValues(replies, reply -> reply.byteCount / 1e3).p50(),
                      summarizeValues(replies, reply -> reply.byteCount / 1e3).p99()),
              summarizeValues(replies, Reply::getDuration).p50(),
              summarizeValues(replies, Reply::getDuration).p90(),
              summarizeValues(replies, Reply::getDuration).p99(),
              formatStages(replies.subList(0, fastCount)),
              formatStages(replies.subList(fastCount, replies.size())));
        });
  }

  private void printSteps() {
    printHeader(
        "Requests to a tenth of the sites or more that took over 2 s, with mean seconds for "
            + STAGES,
        "second",
        "phase",
        "task",
        "plan",
        "sites",
        "half",
        "90%",
        "last",
        "first 90%",
        "last site",
        "its stages");
    trace.listReceivedReplies().stream()
        .collect(groupingBy(reply -> reply.requestId))
        .values()
        .stream()
        .filter(replies -> replies.size() > Math.max(1, linksBySite.size() / 10))
        .map(replies -> replies.stream().sorted(comparingDouble(Reply::getDuration)).toList())
        .filter(replies -> replies.getLast().getDuration() > MIN_STEP_SECONDS)
        .sorted(comparingDouble(replies -> replies.getFirst().requested))
        .forEach(this::printStep);
  }

  private void printStep(List<Reply> replies) {
    Reply last = replies.getLast();
    printRow(
        Math.round(last.requested - phases.firstKey()),
        getPhaseAt(last.requested),
        last.isRefresh() ? "refresh" : last.task,
        last.planSize,
        replies.size(),
        summarizeValues(replies, Reply::getDuration).p50(),
        summarizeValues(replies, Reply::getDuration).p90(),
        last.getDuration(),
        formatStages(replies.subList(0, replies.size() * 9 / 10)),
        "%s, %s, %d KB".formatted(last.site, getLink(last.site), last.byteCount / 1000),
        formatStages(List.of(last)));
  }

  private void printHosts() {
    printHeader(
        "Machines: the mean and, for several, the highest",
        "phase",
        "machines",
        "computing",
        "I/O wait",
        "steal",
        "disk busy",
        "MB/s written",
        "received",
        "sent");
    for (Map.Entry<Double, String> phase : phases.entrySet()) {
      Double end = phases.higherKey(phase.getKey());
      if (end != null) {
        groupSorted(
                usageByHost.keySet().stream(),
                host -> coordinatorsByHost.getOrDefault(host, "others"))
            .forEach((group, hosts) ->
                printRates(
                    phase.getValue(),
                    group,
                    hosts.stream()
                        .map(usageByHost::get)
                        .map(usage -> usage.computeRates(phase.getKey(), end))
                        .toList()));
      }
    }
  }

  private static void printRates(String phase, String group, List<Rates> rates) {
    Function<Double, String> formatRate = rate -> "%.1f".formatted(rate);
    printRow(
        phase,
        group,
        formatRange(rates, Rates::computing, Table::formatPercent),
        formatRange(rates, Rates::ioWait, Table::formatPercent),
        formatRange(rates, Rates::steal, Table::formatPercent),
        formatRange(rates, Rates::diskBusy, Table::formatPercent),
        formatRange(rates, Rates::written, formatRate),
        formatRange(rates, Rates::received, formatRate),
        formatRange(rates, Rates::sent, formatRate));
  }

  private static String formatRange(
      List<Rates> rates, ToDoubleFunction<Rates> getValue, Function<Double, String> format) {
    return format.apply(computeMean(rates, getValue))
        + (rates.size() > 1 ? "; " + format.apply(summarizeValues(rates, getValue).max()) : "");
  }
}
