package io.bordermine.workload.replay;

/**
 * One line of the report's table of targets.
 *
 * @param target an id of docs/performance.md, or empty
 * @param sampleCount the number of values that {@code value} summarizes
 */
public record Measure(String target, String name, double value, String unit, int sampleCount) {
  static Measure ofCount(String target, String name, long count) {
    return new Measure(target, name, (double) count, "", 1);
  }

  static Measure ofShare(String target, String name, long part, int total) {
    return new Measure(target, name, total == 0 ? 0 : 100.0 * part / total, "%", total);
  }
}
