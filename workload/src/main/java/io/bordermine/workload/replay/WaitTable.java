package io.bordermine.workload.replay;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Formats the waits of queries, in total and by class. An error is an infinite wait. */
public final class WaitTable {
  private static final int MAX_ERROR_LENGTH = 160;

  private WaitTable() {}

  public static String formatSamples(List<QuerySample> samples, BigDecimal lowestSupport) {
    StringBuilder text =
        new StringBuilder(
            "  %-18s %7s %7s %7s %7s %9s %6s\n"
                .formatted("wait (s)", "queries", "median", "p99", "max", "first p99", "failed"));
    text.append(formatRow("all", samples));
    samples.stream()
        .collect(
            groupingBy(
                sample -> classifyRequest(sample.request(), lowestSupport), TreeMap::new, toList()))
        .forEach((name, group) -> text.append(formatRow(name, group)));
    for (StageWait wait : StageWait.summarizeStages(samples)) {
      text.append(
          "  stage %-20s %7.2f %7.2f %7.2f; %.2f in the slowest 2%%\n"
              .formatted(
                  wait.stage(),
                  wait.millis().p50() / 1e3,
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
    return "  %-18s %7d %7.2f %7.2f %7.2f %9.2f %6d\n"
        .formatted(
            name,
            millis.count(),
            millis.p50() / 1e3,
            millis.p99() / 1e3,
            millis.max() / 1e3,
            Distribution.summarizeValues(samples, QuerySample::getFirstAnswerMillis).p99() / 1e3,
            samples.stream().filter(sample -> sample.error() != null).count())
        .replace("Infinity", "    inf");
  }
}
