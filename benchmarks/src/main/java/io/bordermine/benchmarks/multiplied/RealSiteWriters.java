package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.BordermineClient;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.history.History;
import io.bordermine.workload.replay.GeneratedBatches;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.SiteWriter;
import io.bordermine.workload.replay.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes to all real sites at once. The multiplier spreads the commits over time. */
final class RealSiteWriters {
  private final List<SiteWriter> writers;

  RealSiteWriters(Scenario scenario, GeneratedBatches batches, BordermineClient client) {
    writers =
        IntStream.range(0, scenario.siteCount())
            .mapToObj(index -> new SiteWriter(scenario, batches, client, new History(), index))
            .toList();
  }

  void loadHistory() {
    runOnAllSites(SiteWriter::loadHistory);
  }

  void expireOldestDay() {
    runOnAllSites(SiteWriter::expireOldestDay);
  }

  /** Inserts a batch at each site in every {@code period}, until {@code stop} opens. */
  void streamBatches(BatchKey.Kind kind, Duration period, CountDownLatch stop) {
    long startNanos = System.nanoTime();
    runOnAllSites(writer -> {
      for (long due = startNanos; Tasks.waitUntil(due, stop); due += period.toNanos()) {
        writer.insertNextBatch(kind);
      }
    });
  }

  private void runOnAllSites(Consumer<SiteWriter> action) {
    Tasks.runConcurrently(writers, writers.size(), action);
  }
}
