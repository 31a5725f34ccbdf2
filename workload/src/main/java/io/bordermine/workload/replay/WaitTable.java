package io.bordermine.workload.replay;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Formats the waits of queries, in total and by class. An error is an infinite wait. */
public final class WaitTable {
  private static final int MAX_ERROR_LENGTH = 160;
  private static final int SLOWEST_QUERY_COUNT = 6;
  private static final double SLOW_MILLIS = 2_000;
  private static final double MIN_STAGE_MILLIS = 50;

  private WaitTable() {}

  public static String formatSamples(List<QuerySample> samples, BigDecimal lowestSupport) {
    StringBuilder text =
        new StringBuilder(
            "  %-18s %7s %7s %7s %7s %7s %9s %6s %7s %13s %7s\n"
                .formatted(
                    "wait (s)",
                    "queries",
                    "median",
                    "p90",
                    "p99",
                    "max",
                    "first p99",
                    "failed",
                    "lagging",
                    "converged p99",
                    "max"));
    text.append(formatRow("all", samples));
    samples.stream()
        .collect(
            groupingBy(
                sample -> classifyRequest(sample.request(), lowestSupport), TreeMap::new, toList()))
        .forEach((name, group) -> text.append(formatRow(name, group)));
    for (StageWait wait : StageWait.summarizeStages(samples)) {
      text.append(
          "  stage %-20s %7.2f %7.2f %7.2f %7.2f; %.2f in the slowest 2%%\n"
              .formatted(
                  wait.stage(),
                  wait.millis().p50() / 1e3,
                  wait.millis().p90() / 1e3,
                  wait.millis().p99() / 1e3,
                  wait.millis().max() / 1e3,
                  wait.tailMeanMillis() / 1e3));
    }
    samples.stream()
        .map(QuerySample::error)
        .filter(Objects::nonNull)
        .collect(groupingBy(error -> error.replaceFirst("(?s):.*", ""), TreeMap::new, toList()))
        .values()
        .forEach(errors ->
            text.append(
                ("  %d like %." + MAX_ERROR_LENGTH + "s\n")
                    .formatted(errors.size(), errors.getFirst())));
    return text.toString();
  }

  /**
   * Formats a row for each phase, in the order of time, with the number of its queries above 2 s by
   * their longest stage. A query belongs to the phase in which it was sent.
   */
  public static String formatPhases(List<QuerySample> samples) {
    StringBuilder text = new StringBuilder();
    sortBySendTime(samples)
        .collect(groupingBy(QuerySample::phase, LinkedHashMap::new, toList()))
        .forEach((phase, group) -> {
          Map<String, Long> slowCounts =
              group.stream()
                  .filter(WaitTable::isSlow)
                  .collect(groupingBy(WaitTable::findLongestStage, TreeMap::new, counting()));
          text.append(formatRow("in " + phase, group).stripTrailing())
              .append(slowCounts.isEmpty() ? "" : " " + slowCounts)
              .append('\n');
        });
    return text.toString();
  }

  /**
   * Lists every query above 2 s, and at least the slowest six, with its send time after {@code
   * startNanos}, its stages and the phases at its start and end.
   */
  public static String formatSlowestQueries(
      List<QuerySample> samples, long startNanos, LongFunction<String> getPhaseAt) {
    long slowCount = samples.stream().filter(WaitTable::isSlow).count();
    return sortBySendTime(
            samples.stream()
                .sorted(Comparator.comparingDouble(QuerySample::getExactMillis).reversed())
                .limit(Math.max(SLOWEST_QUERY_COUNT, slowCount))
                .toList())
        .map(sample ->
            "  slow: %s at %.1f s took %.2f s in %s: %s\n"
                .formatted(
                    sample.request().isPlain()
                        ? ThresholdMix.formatSupport(sample.request().support())
                        : sample.request().label(),
                    (sample.sentNanos() - startNanos) / 1e9,
                    (sample.completedNanos() - sample.sentNanos()) / 1e9,
                    Stream.of(sample.phase(), getPhaseAt.apply(sample.completedNanos()))
                        .distinct()
                        .collect(joining(" to ")),
                    sample.error() == null ? formatStages(sample) : sample.error()))
        .collect(joining());
  }

  private static Stream<QuerySample> sortBySendTime(List<QuerySample> samples) {
    return samples.stream().sorted(Comparator.comparingLong(QuerySample::sentNanos));
  }

  private static boolean isSlow(QuerySample sample) {
    return sample.getExactMillis() > SLOW_MILLIS;
  }

  /** Returns the coordinator's stages, and the rest of the wait, which only the client sees. */
  private static Map<String, Double> splitWait(QuerySample sample) {
    Map<String, Double> millis = new LinkedHashMap<>(sample.getStageMillis());
    double reportedMillis = millis.values().stream().mapToDouble(Double::doubleValue).sum();
    millis.put(
        sample.repeated() ? "retrying" : "transit", sample.getExactLineMillis() - reportedMillis);
    millis.put("download", sample.getExactMillis() - sample.getExactLineMillis());
    return millis;
  }

  private static String findLongestStage(QuerySample sample) {
    return sample.error() == null
        ? Collections.max(splitWait(sample).entrySet(), Map.Entry.comparingByValue()).getKey()
        : "failed";
  }

  private static String formatStages(QuerySample sample) {
    return splitWait(sample).entrySet().stream()
        .filter(stage -> stage.getValue() >= MIN_STAGE_MILLIS)
        .map(stage -> "%s %.2f".formatted(stage.getKey(), stage.getValue() / 1e3))
        .collect(joining(", ", "", sample.hasReachableLag() ? "; lagging" : ""));
  }

  private static String classifyRequest(Request request, BigDecimal lowestSupport) {
    if (!request.isPlain()) {
      return request.label();
    }
    if (request.support().compareTo(lowestSupport) < 0) {
      return "< " + ThresholdMix.formatSupport(lowestSupport);
    }
    return (request.support().compareTo(ThresholdMix.STANDARD_SUPPORT) < 0 ? "< " : ">= ")
        + ThresholdMix.formatSupport(ThresholdMix.STANDARD_SUPPORT);
  }

  private static String formatRow(String name, List<QuerySample> samples) {
    Distribution millis = Distribution.summarizeValues(samples, QuerySample::getExactMillis);
    Distribution convergedMillis =
        Distribution.summarizeValues(samples, QuerySample::getConvergedMillis);
    return "  %-18s %7d %7.2f %7.2f %7.2f %7.2f %9.2f %6d %6.1f%% %13.2f %7.2f\n"
        .formatted(
            name,
            millis.count(),
            millis.p50() / 1e3,
            millis.p90() / 1e3,
            millis.p99() / 1e3,
            millis.max() / 1e3,
            Distribution.summarizeValues(samples, QuerySample::getFirstAnswerMillis).p99() / 1e3,
            samples.stream().filter(sample -> sample.error() != null).count(),
            100.0
                * samples.stream().filter(QuerySample::hasReachableLag).count()
                / Math.max(1, samples.size()),
            convergedMillis.p99() / 1e3,
            convergedMillis.max() / 1e3)
        .replace("Infinity", "    inf");
  }
}
