package io.bordermine.benchmarks.multiplied;

import io.bordermine.core.BordermineException;
import io.bordermine.workload.replay.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/** Samples the size of one coordinator's reply log. Thread-safe. */
final class ReplyLogSampler implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final CountDownLatch stop = new CountDownLatch(1);
  private final List<Sample> samples = new ArrayList<>();

  /** {@code liveBytes} is NaN or 0 if the coordinator does not report it. */
  private record Sample(double logBytes, double liveBytes) {}

  ReplyLogSampler(Supplier<String> fetchMetrics) {
    Thread.startVirtualThread(() -> {
      do {
        try {
          addSample(fetchMetrics.get());
        } catch (BordermineException e) {
          // The coordinator is paused or restarts.
        }
      } while (Tasks.waitUntil(System.nanoTime() + INTERVAL.toNanos(), stop));
    });
  }

  private synchronized void addSample(String metrics) {
    double logBytes = CoordinatorUsage.parseGauge(metrics, "bordermine_reply_log_bytes");
    if (logBytes > 0) {
      samples.add(
          new Sample(
              logBytes, CoordinatorUsage.parseGauge(metrics, "bordermine_reply_log_live_bytes")));
    }
  }

  /** Describes the first, largest and last sample since the previous call. */
  synchronized String drainSummary() {
    if (samples.isEmpty()) {
      return "-";
    }
    Sample peak = samples.stream().max(Comparator.comparingDouble(Sample::logBytes)).orElseThrow();
    String text =
        "%.1f %.1f %.1f%s"
            .formatted(
                samples.getFirst().logBytes / 1e9,
                peak.logBytes / 1e9,
                samples.getLast().logBytes / 1e9,
                peak.liveBytes > 0 ? "; %.2f".formatted(peak.logBytes / peak.liveBytes) : "");
    samples.clear();
    return text;
  }

  @Override
  public void close() {
    stop.countDown();
  }
}
