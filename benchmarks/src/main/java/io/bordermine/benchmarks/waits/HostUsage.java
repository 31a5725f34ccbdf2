package io.bordermine.benchmarks.waits;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The output of {@code benchmarks/hosts/record-host-usage} on one machine. */
final class HostUsage {
  private static final int COLUMN_COUNT = 10;

  private final NavigableMap<Double, double[]> samples = new TreeMap<>();

  /** Shares of all cores' time or of the elapsed time, and rates in MB/s. */
  record Rates(
      double computing,
      double ioWait,
      double steal,
      double received,
      double sent,
      double diskBusy,
      double written) {}

  HostUsage(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    for (String line : lines) {
      double[] values = Arrays.stream(line.split(" ")).mapToDouble(Double::parseDouble).toArray();
      if (values.length == COLUMN_COUNT) {
        samples.put(values[0], values);
      }
    }
  }

  Rates computeRates(double start, double end) {
    double[] first =
        Objects.requireNonNullElse(samples.floorEntry(start), samples.firstEntry()).getValue();
    double[] last =
        Objects.requireNonNullElse(samples.ceilingEntry(end), samples.lastEntry()).getValue();
    double[] change =
        IntStream.range(0, COLUMN_COUNT).mapToDouble(index -> last[index] - first[index]).toArray();
    double seconds = change[0];
    double ticks = Arrays.stream(change, 1, 6).sum();
    return new Rates(
        (change[1] + change[2]) / ticks,
        change[4] / ticks,
        change[5] / ticks,
        change[6] / seconds / 1e6,
        change[7] / seconds / 1e6,
        change[8] / seconds / 1e3,
        change[9] / seconds / 1e6);
  }
}
