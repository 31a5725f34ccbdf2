package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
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
  // Fractions of the phase `day`, as in a replay.
  private static final double FILE_LOAD_START = 0.12;
  private static final double LAUNCH_START = 0.5;

  /** The further commit periods in which the site with the file inserts nothing else. */
  private static final int FILE_LOAD_PERIODS = 3;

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

  /** Inserts the batches of one day at each site, and expires its oldest day. */
  void advanceByDay() {
    runOnAllSites(SiteWriter::insertNextDay);
    expireOldestDay();
  }

  /** Inserts a batch at each site in every commit period, until {@code stop} opens. */
  void streamBatches(Phase phase, CountDownLatch stop) {
    long startNanos = System.nanoTime();
    long periodNanos = Duration.ofMillis(phase.getCommitPeriodMillis()).toNanos();
    boolean day = phase.hasTrait(Trait.DAY_EVENTS);
    long fileLoadOffset = phase.computeOffsetNanos(FILE_LOAD_START) / periodNanos * periodNanos;
    runOnAllSites(writer -> {
      for (long offset = 0; Tasks.waitUntil(startNanos + offset, stop); offset += periodNanos) {
        if (day && offset == fileLoadOffset && writer.equals(writers.getFirst())) {
          // Each distinct range across the file makes the real site undo it and count it again, so
          // all clones cross it between the same two positions.
          Tasks.waitUntil(startNanos + offset + periodNanos, stop);
          writer.insertNextDay();
          offset += FILE_LOAD_PERIODS * periodNanos;
          continue;
        }
        boolean launched =
            phase.hasTrait(Trait.LAUNCH)
                || (day && offset >= phase.computeOffsetNanos(LAUNCH_START));
        writer.insertNextBatch(launched ? BatchKey.Kind.RELEASE : BatchKey.Kind.REGULAR);
      }
    });
  }

  private void runOnAllSites(Consumer<SiteWriter> action) {
    Tasks.runConcurrently(writers, writers.size(), action);
  }
}
