package io.bordermine.benchmarks.multiplied;

import io.bordermine.workload.replay.Distribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The load on the multiplier and the real sites, which must not be the bottleneck. Thread-safe. */
final class Usage {
  static final String PATH = "/usage";

  private final Map<String, List<Long>> serviceNanosByTask = new TreeMap<>();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private long replyCount;
  private long cpuNanos;
  private long startNanos = System.nanoTime();

  synchronized void recordComputation(String task, long serviceNanos) {
    serviceNanosByTask.computeIfAbsent(task, _ -> new ArrayList<>()).add(serviceNanos);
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
    serviceNanosByTask.clear();
    replyCount = 0;
    cpuNanos = totalCpuNanos;
    startNanos = System.nanoTime();
    return text.toString();
  }
}
