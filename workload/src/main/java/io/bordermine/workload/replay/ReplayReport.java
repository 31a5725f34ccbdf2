package io.bordermine.workload.replay;

import static io.bordermine.workload.replay.Distribution.summarizeValues;
import static io.bordermine.workload.replay.ThresholdMix.STANDARD_SUPPORT;
import static io.bordermine.workload.replay.ThresholdMix.formatSupport;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.CheckReport.Accuracy;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.history.SequenceTimeline;
import io.bordermine.workload.history.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The measurements of one replay; also the schema of its JSON output. Queries are grouped by
 * threshold, with warm, cold and burst queries apart.
 *
 * @param coldAccuracies for each cold query, the last answer of its first five seconds
 * @param errors the number of queries that ended with each error
 */
public record ReplayReport(
    int formatVersion,
    Scenario scenario,
    List<Measure> measures,
    List<SlowQuery> slowestQueries,
    Map<String, Latency> latencies,
    Map<String, FirstAnswers> firstAnswers,
    Map<String, Accuracy> coldAccuracies,
    List<PhaseSummary> phases,
    Map<String, Long> errors,
    CheckReport.Totals checked,
    List<String> violations) {
  private static final int FORMAT_VERSION = 1;
  private static final int SLOW_QUERY_COUNT = 15;

  /** {@code sentSeconds} counts from the start of the load; {@code outcome} may be an error. */
  public record SlowQuery(
      double sentSeconds,
      String phase,
      String request,
      double firstAnswerMs,
      double lastLineMs,
      double totalMs,
      long itemsetCount,
      String outcome) {}

  /** {@code exactMs} ends with the last byte of the whole result, {@code exactLineMs} before it. */
  public record Latency(
      Distribution exactMs,
      Distribution exactLineMs,
      Distribution firstAnswerMs,
      long laggingAnswers) {}

  /** Recall and width cover the checked first answers that were approximate. */
  public record FirstAnswers(
      Distribution listedRecall, Distribution medianWidth, Distribution cutAgeMs) {}

  /**
   * One phase.
   *
   * @param standardExactMs the warm queries at 0.05%
   * @param siteBytes the bytes that left each site, without heartbeats
   * @param firstSiteBytes those of the site that has the flash sale
   */
  public record PhaseSummary(
      String name,
      double seconds,
      Distribution warmExactMs,
      Distribution standardExactMs,
      long insertedBatches,
      long insertedBaskets,
      Distribution acknowledgementMs,
      Distribution siteBytes,
      long firstSiteBytes,
      Map<String, Long> counters) {}

  static ReplayReport summarizeReplay(
      Scenario scenario,
      List<Measure> measures,
      List<PhaseRecorder.Phase> phases,
      List<QuerySample> samples,
      List<String> otherErrors,
      List<Write> writes,
      CheckReport check) {
    SequenceTimeline acknowledged = SequenceTimeline.fromAcknowledgements(writes);
    Map<String, Accuracy> coldAccuracies = new LinkedHashMap<>();
    samples.stream()
        .filter(sample -> sample.cold() && sample.probe())
        .forEach(sample ->
            findEarlyAccuracy(sample, check)
                .ifPresent(accuracy ->
                    coldAccuracies.put(formatSupport(sample.request().support()), accuracy)));
    return new ReplayReport(
        FORMAT_VERSION,
        scenario,
        measures,
        listSlowestQueries(samples, phases.getFirst().startNanos()),
        summarizeLatencies(scenario, samples),
        summarizeGroups(
            scenario,
            samples.stream().filter(sample -> !sample.cold()).toList(),
            group -> summarizeFirstAnswers(group, acknowledged, check)),
        coldAccuracies,
        phases.stream().map(phase -> summarizePhase(phase, samples, writes)).toList(),
        Stream.concat(samples.stream().map(QuerySample::error), otherErrors.stream())
            .filter(Objects::nonNull)
            .collect(groupingBy(ReplayReport::normalizeError, counting())),
        check.getTotals(),
        check.getViolations());
  }

  /** A repeated request has only the remainder of its timeout, which the message quotes. */
  private static String normalizeError(String error) {
    return error.replaceAll("timeoutMs \\d+", "timeoutMs");
  }

  private static List<SlowQuery> listSlowestQueries(List<QuerySample> samples, long startNanos) {
    return samples.stream()
        .sorted(Comparator.comparingLong(sample -> sample.sentNanos() - sample.completedNanos()))
        .limit(SLOW_QUERY_COUNT)
        .map(sample ->
            new SlowQuery(
                (sample.sentNanos() - startNanos) / 1e9,
                sample.phase(),
                sample.request().isPlain()
                    ? formatSupport(sample.request().support())
                    : sample.request().label(),
                sample.getFirstAnswerMillis(),
                sample.getExactLineMillis(),
                (sample.completedNanos() - sample.sentNanos()) / 1e6,
                sample.answers().isEmpty() ? 0 : sample.answers().getLast().line().itemsetCount(),
                Objects.requireNonNullElse(
                    sample.error(), sample.repeated() ? "repeated" : "answered")))
        .toList();
  }

  static Map<String, Latency> summarizeLatencies(Scenario scenario, List<QuerySample> samples) {
    return summarizeGroups(
        scenario,
        samples,
        group ->
            new Latency(
                summarizeValues(group, QuerySample::getExactMillis),
                summarizeValues(group, QuerySample::getExactLineMillis),
                summarizeValues(group, QuerySample::getFirstAnswerMillis),
                group.stream()
                    .filter(sample ->
                        sample.error() == null
                            && !sample.answers().isEmpty()
                            && !sample.answers().getLast().line().laggingSites().isEmpty())
                    .count()));
  }

  private static <T> Map<String, T> summarizeGroups(
      Scenario scenario, List<QuerySample> samples, Function<List<QuerySample>, T> summarize) {
    Map<String, List<QuerySample>> groups = new LinkedHashMap<>();
    samples.stream()
        .sorted(
            Comparator.comparing(QuerySample::cold)
                .thenComparing(sample -> sample.phase().equals(Replay.BURST_PHASE))
                .thenComparing(sample -> sample.request().support(), Comparator.reverseOrder()))
        .forEach(sample ->
            listGroups(scenario, sample)
                .forEach(name -> groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(sample)));
    Map<String, T> summaries = new LinkedHashMap<>();
    groups.forEach((name, group) -> summaries.put(name, summarize.apply(group)));
    return summaries;
  }

  private static List<String> listGroups(Scenario scenario, QuerySample sample) {
    if (sample.phase().equals(Replay.BURST_PHASE)) {
      return List.of(Replay.BURST_PHASE);
    }
    if (!sample.request().isPlain()) {
      return List.of(sample.request().label());
    }
    if (scenario.workload().hasDayMix() && !sample.probe()) {
      // Analysts reach dozens of new thresholds in a day.
      if (sample.request().support().compareTo(scenario.lowestSupport()) < 0) {
        return List.of("below " + formatSupport(scenario.lowestSupport()));
      }
    } else if (sample.cold()) {
      return List.of("cold " + formatSupport(sample.request().support()));
    }
    int order = sample.request().support().compareTo(STANDARD_SUPPORT);
    String band =
        order == 0 || sample.request().support().compareTo(scenario.lowestSupport()) == 0
            ? formatSupport(sample.request().support())
            : (order > 0 ? "above " : "below ") + formatSupport(STANDARD_SUPPORT);
    return List.of("warm", "warm " + band);
  }

  private static FirstAnswers summarizeFirstAnswers(
      List<QuerySample> samples, SequenceTimeline acknowledged, CheckReport check) {
    List<ReceivedAnswer> answers =
        samples.stream().flatMap(sample -> sample.answers().stream().limit(1)).toList();
    List<Accuracy> accuracies =
        answers.stream()
            .flatMap(answer -> check.findAccuracy(answer.line().resultId()).stream())
            .toList();
    return new FirstAnswers(
        summarizeValues(accuracies, Accuracy::listedRecall),
        summarizeValues(accuracies, Accuracy::medianWidth),
        summarizeValues(
            answers,
            answer ->
                acknowledged.computeAgeNanos(answer.line().cut(), answer.receivedNanos()) / 1e6));
  }

  private static Optional<Accuracy> findEarlyAccuracy(QuerySample sample, CheckReport check) {
    return Query.findEarlyAnswer(sample.sentNanos(), sample.answers())
        .flatMap(answer ->
            answer.line().isExact()
                ? Optional.of(new Accuracy(1, 0, 1, 1))
                : check.findAccuracy(answer.line().resultId()));
  }

  private static PhaseSummary summarizePhase(
      PhaseRecorder.Phase phase, List<QuerySample> samples, List<Write> writes) {
    List<QuerySample> warm =
        samples.stream()
            .filter(sample -> !sample.cold() && sample.phase().equals(phase.name()))
            .toList();
    List<Write> inserts = phase.selectInserts(writes);
    Map<String, Long> bytesBySite = phase.counters().bytesBySite();
    return new PhaseSummary(
        phase.name(),
        (phase.endNanos() - phase.startNanos()) / 1e9,
        summarizeValues(warm, QuerySample::getExactMillis),
        summarizeValues(
            warm.stream()
                .filter(sample -> sample.request().support().compareTo(STANDARD_SUPPORT) == 0)
                .toList(),
            QuerySample::getExactMillis),
        inserts.size(),
        inserts.stream().mapToLong(Write::basketCount).sum(),
        summarizeValues(inserts, write -> (write.completedNanos() - write.sentNanos()) / 1e6),
        summarizeValues(bytesBySite.values(), Long::doubleValue),
        bytesBySite.getOrDefault(Chain.formatSiteId(0), 0L),
        phase.counters().totals());
  }
}
