package io.bordermine.workload.replay;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Formats the waits of queries, in total and by class. An error is an infinite wait. */
public final class WaitTable {
  private static final int MAX_ERROR_LENGTH = 160;
  private static final int SLOWEST_QUERY_COUNT = 6;
  private static final double MIN_STAGE_MILLIS = 50;

  private WaitTable() {}

  public static String formatSamples(List<QuerySample> samples, BigDecimal lowestSupport) {
    StringBuilder text =
        new StringBuilder(
            "  %-18s %7s %7s %7s %7s %7s %9s %6s %7s\n"
                .formatted(
                    "wait (s)",
                    "queries",
                    "median",
                    "p90",
                    "p99",
                    "max",
                    "first p99",
                    "failed",
                    "lagging"));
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

  /** Lists the slowest queries with their send times after {@code startNanos} and their stages. */
  public static String formatSlowestQueries(List<QuerySample> samples, long startNanos) {
    return samples.stream()
        .sorted(Comparator.comparingLong(sample -> sample.sentNanos() - sample.completedNanos()))
        .limit(SLOWEST_QUERY_COUNT)
        .map(sample ->
            "  slow: %s at %.1f s took %.2f s: %s\n"
                .formatted(
                    sample.request().isPlain()
                        ? ThresholdMix.formatSupport(sample.request().support())
                        : sample.request().label(),
                    (sample.sentNanos() - startNanos) / 1e9,
                    (sample.completedNanos() - sample.sentNanos()) / 1e9,
                    sample.error() == null ? formatStages(sample) : sample.error()))
        .collect(joining());
  }

  private static String formatStages(QuerySample sample) {
    return sample.getStageMillis().entrySet().stream()
        .filter(stage -> stage.getValue() >= MIN_STAGE_MILLIS)
        .map(stage -> "%s %.2f".formatted(stage.getKey(), stage.getValue() / 1e3))
        .collect(joining(", "));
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
    return "  %-18s %7d %7.2f %7.2f %7.2f %7.2f %9.2f %6d %6.1f%%\n"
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
                / Math.max(1, samples.size()))
        .replace("Infinity", "    inf");
  }
}
