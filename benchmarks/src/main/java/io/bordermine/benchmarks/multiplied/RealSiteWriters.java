package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.client.BordermineClient;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.BatchKey.Kind;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.History;
import io.bordermine.workload.replay.Distribution;
import io.bordermine.workload.replay.GeneratedBatches;
import io.bordermine.workload.replay.SiteWriter;
import io.bordermine.workload.replay.Tasks;
import io.bordermine.workload.replay.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.DoubleToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes to all real sites at once. The multiplier spreads the commits over time. The added site
 * gets only its history.
 */
final class RealSiteWriters {
  private final History history = new History();
  private final List<SiteWriter> writers;
  private final SiteWriter addedWriter;

  RealSiteWriters(Scenarios scenarios, GeneratedBatches batches, BordermineClient client) {
    List<SiteWriter> all =
        IntStream.range(0, scenarios.topology().realSiteCount())
            .mapToObj(index ->
                new SiteWriter(scenarios.createForRealSites(), batches, client, history, index))
            .toList();
    addedWriter = all.get(scenarios.topology().getAddedIndex());
    writers = all.stream().filter(writer -> !writer.equals(addedWriter)).toList();
  }

  void loadAddedSite() {
    addedWriter.loadHistory();
  }

  void loadHistory() {
    runOnAllSites(SiteWriter::loadHistory);
  }

  void expireOldestDays(int dayCount) {
    runOnAllSites(writer -> IntStream.range(0, dayCount).forEach(_ -> writer.expireOldestDay()));
  }

  /** Inserts the batches of one day at each site, and expires its oldest day. */
  void advanceByDay() {
    runOnAllSites(writer -> writer.insertNextBatch(Kind.REGULAR, Chain.DAY_INTERVALS));
    expireOldestDays(1);
  }

  /** Summarizes the milliseconds until the acknowledgement of each write since {@code nanos}. */
  Distribution summarizeAcknowledgements(long nanos) {
    return Distribution.summarizeValues(
        history.getWrites().stream().filter(write -> write.sentNanos() - nanos >= 0).toList(),
        write -> (write.completedNanos() - write.sentNanos()) / 1e6);
  }

  /** Inserts a batch at each site in every commit period, until {@code stop} opens. */
  void streamBatches(Phase phase, CountDownLatch stop) {
    long startNanos = System.nanoTime();
    long periodNanos = Duration.ofMillis(phase.getCommitPeriodMillis()).toNanos();
    runOnAllSites(writer -> {
      for (long period = 0; Tasks.waitUntil(startNanos + period * periodNanos, stop); period++) {
        if (phase.hasTrait(Trait.DAY_EVENTS)) {
          writeDayPeriod(
              writer, period, fraction -> phase.computeOffsetNanos(fraction) / periodNanos);
        } else if (phase.hasTrait(Trait.TILLS)) {
          writer.insertEventBatch(Kind.TILL, 1);
        } else {
          writer.insertNextBatch(
              phase.hasTrait(Trait.LAUNCH) ? Kind.RELEASE : Kind.REGULAR,
              phase.hasTrait(Trait.DOUBLE_BATCHES) ? 2 : 1);
        }
      }
    });
  }

  /**
   * Each distinct range across an expiry or a file makes the real site undo it and count it again.
   * So the regular batches of that period and the next are inserted with the one that follows.
   */
  private static void writeDayPeriod(
      SiteWriter writer, long period, DoubleToLongFunction getLastPeriod) {
    int siteIndex = Chain.parseSiteId(writer.getSite());
    long expiryAge = period - getLastPeriod.applyAsLong(Timeline.DAY_EXPIRY) - 1;
    long fileAge =
        siteIndex == Topology.FILE_LOAD_INDEX
            ? period - getLastPeriod.applyAsLong(Timeline.DAY_FILE_LOAD) - 1
            : -1;
    long launchAge = period - getLastPeriod.applyAsLong(Timeline.LAUNCH_START) - 1;
    if (expiryAge == 0) {
      writer.expireOldestDay();
    }
    if (fileAge == 0) {
      writer.insertEventBatch(Kind.FILE, Chain.DAY_INTERVALS);
    }
    if (LongStream.of(expiryAge, fileAge).noneMatch(age -> age == 0 || age == 1)) {
      writer.insertNextBatch(
          launchAge >= 0 ? Kind.RELEASE : Kind.REGULAR, expiryAge == 2 || fileAge == 2 ? 3 : 1);
    }
    for (int index = 0; index < BatchKey.EVENT_INTERVALS; index++) {
      double fraction =
          Timeline.LAUNCH_START + Timeline.EVENT_LENGTH * index / BatchKey.EVENT_INTERVALS;
      if (siteIndex == Topology.SALE_INDEX && period == getLastPeriod.applyAsLong(fraction) + 1) {
        writer.insertEventBatch(Kind.SALE, 1);
      }
    }
  }

  private void runOnAllSites(Consumer<SiteWriter> action) {
    Tasks.runConcurrently(writers, writers.size(), action);
  }
}
