package io.bordermine.workload.replay;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** Nearest-rank percentiles; all 0 without values. */
public record Distribution(int count, double min, double p50, double p90, double p99, double max) {
  public static <T> Distribution summarizeValues(
      Collection<T> elements, ToDoubleFunction<T> getValue) {
    double[] sorted = elements.stream().mapToDouble(getValue).sorted().toArray();
    return new Distribution(
        sorted.length,
        getPercentile(sorted, 0),
        getPercentile(sorted, 50),
        getPercentile(sorted, 90),
        getPercentile(sorted, 99),
        getPercentile(sorted, 100));
  }

  private static double getPercentile(double[] sorted, long percent) {
    return sorted.length == 0
        ? 0
        : sorted[(int) Math.max(0, Math.ceilDiv(percent * sorted.length, 100) - 1)];
  }
}
