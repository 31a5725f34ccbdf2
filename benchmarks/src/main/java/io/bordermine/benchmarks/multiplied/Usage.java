package io.bordermine.benchmarks.multiplied;

import io.bordermine.workload.replay.Distribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The load on the multiplier and the real sites, which must not be the bottleneck. Thread-safe. */
final class Usage {
  static final String PATH = "/usage";

  private static final int REPORTED_PLAN_COUNT = 5;

  private final Map<String, List<Long>> serviceNanosByTask = new TreeMap<>();
  private final Map<Long, RefreshMaximum> refreshMaxima = new HashMap<>();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private long replyCount;
  private long cpuNanos;
  private long startNanos = System.nanoTime();

  private record RefreshMaximum(int byteCount, long serviceNanos) {}

  synchronized void recordComputation(String task, long serviceNanos) {
    serviceNanosByTask.computeIfAbsent(task, _ -> new ArrayList<>()).add(serviceNanos);
  }

  /** Keeps the largest and the slowest refresh of each plan version. */
  synchronized void recordRefresh(long planVersion, int byteCount, long serviceNanos) {
    refreshMaxima.merge(
        planVersion,
        new RefreshMaximum(byteCount, serviceNanos),
        (first, second) ->
            new RefreshMaximum(
                Math.max(first.byteCount, second.byteCount),
                Math.max(first.serviceNanos, second.serviceNanos)));
  }

  synchronized void recordReply() {
    replyCount++;
  }

  void recordSentBytes(long byteCount) {
    sentBytes.add(byteCount);
  }

  void recordReceivedBytes(long byteCount) {
    receivedBytes.add(byteCount);
  }

  /** Describes the time since the previous call. */
  synchronized String drainSummary() {
    long totalCpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    StringBuilder text =
        new StringBuilder(
            "%.1f cores; clones sent %.0f MB and received %.0f MB; %d replies besides probes; computed by real sites (median, p99, max s):"
                .formatted(
                    (double) (totalCpuNanos - cpuNanos) / (System.nanoTime() - startNanos),
                    sentBytes.sumThenReset() / 1e6,
                    receivedBytes.sumThenReset() / 1e6,
                    replyCount));
    serviceNanosByTask.forEach((task, nanos) -> {
      Distribution seconds = Distribution.summarizeValues(nanos, value -> value / 1e9);
      text.append(
          " %d %s (%.2f, %.2f, %.2f)"
              .formatted(seconds.count(), task, seconds.p50(), seconds.p99(), seconds.max()));
    });
    text.append("; largest refreshes of different plans (MB, s):");
    refreshMaxima.values().stream()
        .sorted(Comparator.comparingInt(RefreshMaximum::byteCount).reversed())
        .limit(REPORTED_PLAN_COUNT)
        .forEach(maximum ->
            text.append(
                " (%.2f, %.1f)".formatted(maximum.byteCount / 1e6, maximum.serviceNanos / 1e9)));
    refreshMaxima.clear();
    serviceNanosByTask.clear();
    replyCount = 0;
    cpuNanos = totalCpuNanos;
    startNanos = System.nanoTime();
    return text.toString();
  }
}
