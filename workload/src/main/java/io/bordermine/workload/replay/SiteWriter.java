package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.LogEntry;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Write;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** The inserts and expiries of one site. It continues from the site's log. */
final class SiteWriter {
  /** History for this many replays is loaded as 10-minute batches, which expire one by one. */
  private static final int SEPARATELY_LOADED_RUNS = 6;

  private static final double REPEATED_REQUEST_SHARE = 0.2;

  private final Scenario scenario;
  private final GeneratedBatches batches;
  private final BordermineClient client;
  private final History history;
  private final int siteIndex;
  private final String site;
  private final Random random;
  private final SequencedSet<BatchKey> window = new LinkedHashSet<>();
  private int nextInterval;
  private int firstEventInterval;

  SiteWriter(
      Scenario scenario,
      GeneratedBatches batches,
      BordermineClient client,
      History history,
      int siteIndex) {
    this.scenario = scenario;
    this.batches = batches;
    this.client = client;
    this.history = history;
    this.siteIndex = siteIndex;
    this.site = Chain.formatSiteId(siteIndex);
    this.random = new Random(new SplittableRandom(scenario.seed() + siteIndex).nextLong());
  }

  String getSite() {
    return site;
  }

  /** Inserts what the site lacks of the history, and expires the events of earlier replays. */
  void loadHistory() {
    List<LogEntry> log = client.readLog(site, 1);
    firstEventInterval = Chain.WINDOW_INTERVALS + log.size();
    long nanos = System.nanoTime();
    for (LogEntry entry : log) {
      updateWindow(batches.parseBatchId(site, entry.batchId()), entry.isInsert());
      WriteReply reply = new WriteReply(entry.sequence(), entry.basketCount(), false);
      history.addWrite(
          new Write(
              site, entry.batchId(), entry.isInsert(), entry.basketCount(), nanos, nanos, reply));
    }
    for (BatchKey key : List.copyOf(window)) {
      if (key.kind() != BatchKey.Kind.REGULAR) {
        applyOperation(key, false);
      }
    }
    double runIntervals =
        scenario.durationSeconds() * scenario.compression() / Chain.INTERVAL_SECONDS;
    while (nextInterval < Math.min(Chain.WINDOW_INTERVALS, SEPARATELY_LOADED_RUNS * runIntervals)) {
      applyOperation(BatchKey.createRegular(siteIndex, nextInterval, 1), true);
    }
    batches
        .getChain()
        .splitHistory(siteIndex, nextInterval)
        .forEach(key -> applyOperation(key, true));
  }

  /** Inserts a batch in every interval and expires what has left the window, until {@code stop}. */
  void streamBatches(long startNanos, CountDownLatch stop) {
    CompletableFuture<Void> events = Tasks.startTask(() -> streamEvents(startNanos, stop));
    long periodNanos = (long) (Chain.INTERVAL_SECONDS * 1e9 / scenario.compression());
    for (long due = startNanos + (long) (random.nextDouble() * periodNanos);
        Tasks.waitUntil(due, stop);
        due += periodNanos) {
      applyOperation(BatchKey.createRegular(siteIndex, nextInterval, 1), true);
      if (scenario.workload() == Scenario.Workload.ROLLOUT
          && due - startNanos >= scenario.computeOffsetNanos(Scenario.ROLLOUT_START)) {
        sendOperation(new BatchKey(BatchKey.Kind.ROLLOUT, siteIndex, nextInterval, 1), true);
      }
      BatchKey oldest = window.getFirst();
      if (oldest.firstInterval() + oldest.intervalCount()
          <= nextInterval - Chain.WINDOW_INTERVALS) {
        applyOperation(oldest, false);
      }
    }
    Tasks.joinTask(events);
  }

  private void streamEvents(long startNanos, CountDownLatch stop) {
    if (scenario.workload() == Scenario.Workload.SALE && siteIndex == 0) {
      streamEvent(
          BatchKey.Kind.SALE,
          true,
          startNanos + scenario.computeOffsetNanos(Scenario.SALE_START),
          stop);
      streamEvent(
          BatchKey.Kind.SALE,
          false,
          startNanos + scenario.computeOffsetNanos(Scenario.SALE_EXPIRY_START),
          stop);
    } else if (scenario.workload() == Scenario.Workload.GROWTH) {
      streamEvent(
          BatchKey.Kind.LAUNCH,
          true,
          startNanos + scenario.computeOffsetNanos(Scenario.LAUNCH_START),
          stop);
    }
  }

  /** Spreads an event's batches over a quarter of the duration. */
  private void streamEvent(
      BatchKey.Kind kind, boolean insert, long startNanos, CountDownLatch stop) {
    for (int index = 0; index < BatchKey.EVENT_INTERVALS; index++) {
      double fraction =
          Scenario.EVENT_LENGTH * (index + random.nextDouble(0.5)) / BatchKey.EVENT_INTERVALS;
      if (Tasks.waitUntil(startNanos + scenario.computeOffsetNanos(fraction), stop)) {
        sendOperation(new BatchKey(kind, siteIndex, firstEventInterval + index, 1), insert);
      }
    }
  }

  private void applyOperation(BatchKey key, boolean insert) {
    sendOperation(key, insert);
    updateWindow(key, insert);
  }

  private void updateWindow(BatchKey key, boolean insert) {
    if (!insert) {
      window.remove(key);
    } else if (window.add(key) && key.kind() == BatchKey.Kind.REGULAR) {
      nextInterval = key.firstInterval() + key.intervalCount();
    }
  }

  private void sendOperation(BatchKey key, boolean insert) {
    if (scenario.workload() != Scenario.Workload.FAULTS
        || random.nextDouble() >= REPEATED_REQUEST_SHARE) {
      sendRequest(key, insert);
      return;
    }
    // Two concurrent copies, and then the insert again, even if the batch has expired.
    Tasks.runConcurrently(List.of(key, key), 2, copy -> sendRequest(copy, insert));
    sendRequest(key, true);
  }

  private void sendRequest(BatchKey key, boolean insert) {
    Chain chain = batches.getChain();
    String batchId = batches.formatBatchId(key);
    RequestBody body = insert ? RequestBody.ofText(chain.generateBatch(key).toFimiText()) : null;
    long sentNanos = System.nanoTime();
    WriteReply reply =
        body == null
            ? client.expireBatch(site, batchId)
            : client.insertBatch(site, batchId, null, body);
    history.addWrite(
        new Write(
            site, batchId, insert, chain.countBaskets(key), sentNanos, System.nanoTime(), reply));
  }
}
