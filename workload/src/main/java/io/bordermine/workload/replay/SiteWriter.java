package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.LogEntry;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Write;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.DoubleToLongFunction;
import java.util.stream.Collectors;

/** The inserts and expiries of one site. It continues from the site's log. */
public final class SiteWriter {
  /** History for this many replays is loaded as 10-minute batches, which expire one by one. */
  private static final int SEPARATELY_LOADED_RUNS = 6;

  private static final double REPEATED_REQUEST_SHARE = 0.2;
  private static final int FILE_SITE_STRIDE = 10;

  /** The automatic window of each site checks the date at this interval. */
  private static final long EXPIRY_SPREAD_NANOS = Duration.ofSeconds(5).toNanos();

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

  public SiteWriter(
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

  public String getSite() {
    return site;
  }

  /** Inserts what the site lacks of the history, and expires the events of earlier replays. */
  public void loadHistory() {
    List<LogEntry> log = client.readLog(site, 1);
    firstEventInterval = Chain.WINDOW_INTERVALS + log.size();
    long nanos = System.nanoTime();
    for (LogEntry entry : log) {
      BatchKey key = batches.parseBatchId(site, entry.batchId());
      updateWindow(key, entry.isInsert());
      firstEventInterval = Math.max(firstEventInterval, key.firstInterval() + 1);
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
    if (scenario.workload().hasTargets()) {
      batches
          .getChain()
          .splitHistoryByDay(siteIndex, nextInterval)
          .forEach(key -> applyOperation(key, true));
      return;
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
    long originNanos = startNanos + scenario.computeLeadNanos();
    List<BatchKey> initialWindow = List.copyOf(window);
    CompletableFuture<Void> events =
        Tasks.startTask(() -> {
          streamExpiries(initialWindow, originNanos, stop);
          streamEvents(initialWindow, originNanos, stop);
        });
    long periodNanos = (long) (Chain.INTERVAL_SECONDS * 1e9 / scenario.compression());
    for (long due = startNanos + (long) (random.nextDouble() * periodNanos);
        Tasks.waitUntil(due, stop);
        due += periodNanos) {
      insertNextBatch(selectKind(due - originNanos), selectIntervalCount(due - originNanos));
      if (scenario.workload() == Scenario.Workload.ROLLOUT
          && due - startNanos >= scenario.computeOffsetNanos(Timeline.ROLLOUT_START)) {
        sendOperation(new BatchKey(BatchKey.Kind.ROLLOUT, siteIndex, nextInterval, 1), true);
      }
      BatchKey oldest = window.getFirst();
      if (!scenario.workload().hasTargets()
          && oldest.firstInterval() + oldest.intervalCount()
              <= nextInterval - Chain.WINDOW_INTERVALS) {
        applyOperation(oldest, false);
      }
    }
    Tasks.joinTask(events);
  }

  /** Inserts the next 10-minute intervals as one batch. {@code kind} must be periodic. */
  public void insertNextBatch(BatchKey.Kind kind, int intervalCount) {
    applyOperation(new BatchKey(kind, siteIndex, nextInterval, intervalCount), true);
  }

  /** Inserts a batch of a {@code kind} that is not periodic. */
  public void insertEventBatch(BatchKey.Kind kind, int intervalCount) {
    sendOperation(new BatchKey(kind, siteIndex, firstEventInterval, intervalCount), true);
    firstEventInterval += intervalCount;
  }

  /** Expires the oldest day now. Do not call it while {@link #streamBatches} runs. */
  public void expireOldestDay() {
    expireOldestDays(1);
  }

  /** The same for {@code dayCount} days at once. */
  public void expireOldestDays(int dayCount) {
    List<BatchKey> keys = listOldestDays(window, dayCount);
    expireBatches(keys);
    keys.forEach(window::remove);
  }

  private List<BatchKey> listOldestDays(Collection<BatchKey> keys, int dayCount) {
    return groupByDate(keys).stream().limit(dayCount).flatMap(List::stream).toList();
  }

  private Collection<List<BatchKey>> groupByDate(Collection<BatchKey> keys) {
    return keys.stream()
        .collect(Collectors.groupingBy(batches::getDate, TreeMap::new, Collectors.toList()))
        .values();
  }

  private void expireBatches(List<BatchKey> keys) {
    Tasks.runConcurrently(keys, keys.size(), key -> sendOperation(key, false));
  }

  private BatchKey.Kind selectKind(long offsetNanos) {
    return switch (scenario.workload()) {
      case LAUNCH -> offsetNanos >= 0 ? BatchKey.Kind.RELEASE : BatchKey.Kind.REGULAR;
      case DAY ->
          offsetNanos >= scenario.computeOffsetNanos(Timeline.LAUNCH_START)
              ? BatchKey.Kind.RELEASE
              : BatchKey.Kind.REGULAR;
      case LIMITS ->
          isInLimitsLaunch(offsetNanos) ? BatchKey.Kind.SECOND_RELEASE : BatchKey.Kind.REGULAR;
      default -> BatchKey.Kind.REGULAR;
    };
  }

  /** The outage and the launch of {@code limits} have twice the rate of baskets. */
  private int selectIntervalCount(long offsetNanos) {
    boolean isDoubled =
        scenario.workload() == Scenario.Workload.LIMITS
            && (offsetNanos < scenario.computeOffsetNanos(Timeline.LIMITS_OUTAGE_END)
                || isInLimitsLaunch(offsetNanos));
    return isDoubled ? 2 : 1;
  }

  private boolean isInLimitsLaunch(long offsetNanos) {
    return offsetNanos >= scenario.computeOffsetNanos(Timeline.LIMITS_LAUNCH)
        && offsetNanos < scenario.computeOffsetNanos(Timeline.LIMITS_LAUNCH_END);
  }

  /** Does what the automatic window does at midnight, which compressed time does not reach. */
  private void streamExpiries(List<BatchKey> keys, long originNanos, CountDownLatch stop) {
    if (scenario.automaticExpiry()) {
      return;
    }
    Iterator<List<BatchKey>> days = groupByDate(keys).iterator();
    long spreadNanos = Math.min(EXPIRY_SPREAD_NANOS, scenario.computeOffsetNanos(0.2));
    for (double fraction : Timeline.listExpiries(scenario)) {
      long dueNanos =
          originNanos
              + scenario.computeOffsetNanos(fraction)
              + (long) (random.nextDouble() * spreadNanos);
      if (days.hasNext() && Tasks.waitUntil(dueNanos, stop)) {
        expireBatches(days.next());
      }
    }
  }

  private void streamEvents(List<BatchKey> initialWindow, long originNanos, CountDownLatch stop) {
    DoubleToLongFunction getTime = fraction -> originNanos + scenario.computeOffsetNanos(fraction);
    switch (scenario.workload()) {
      case SALE -> {
        streamSale(true, getTime.applyAsLong(Timeline.SALE_START), stop);
        streamSale(false, getTime.applyAsLong(Timeline.SALE_EXPIRY_START), stop);
      }
      case GROWTH ->
          streamEvent(BatchKey.Kind.LAUNCH, true, getTime.applyAsLong(Timeline.LAUNCH_START), stop);
      case LAUNCH -> streamSale(true, getTime.applyAsLong(Timeline.SALE_START), stop);
      case DAY -> {
        if (siteIndex % FILE_SITE_STRIDE == 1
            && Tasks.waitUntil(getTime.applyAsLong(Timeline.DAY_FILE_LOAD), stop)) {
          sendOperation(
              new BatchKey(BatchKey.Kind.FILE, siteIndex, firstEventInterval, Chain.DAY_INTERVALS),
              true);
        }
        streamSale(true, getTime.applyAsLong(Timeline.LAUNCH_START), stop);
      }
      case LIMITS -> {
        if (Tasks.waitUntil(getTime.applyAsLong(Timeline.LIMITS_EXPIRY), stop)) {
          expireBatches(listOldestDays(initialWindow, Timeline.LIMITS_EXPIRED_DAY_COUNT));
        }
      }
      default -> {}
    }
  }

  private void streamSale(boolean insert, long startNanos, CountDownLatch stop) {
    if (siteIndex == 0) {
      streamEvent(BatchKey.Kind.SALE, insert, startNanos, stop);
    }
  }

  /** Spreads an event's batches over a quarter of the duration. */
  private void streamEvent(
      BatchKey.Kind kind, boolean insert, long startNanos, CountDownLatch stop) {
    for (int index = 0; index < BatchKey.EVENT_INTERVALS; index++) {
      double fraction =
          Timeline.EVENT_LENGTH * (index + random.nextDouble(0.5)) / BatchKey.EVENT_INTERVALS;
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
    } else if (window.add(key) && key.kind().isPeriodic()) {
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
    RequestBody body = insert ? batches.createBody(key) : null;
    long sentNanos = System.nanoTime();
    WriteReply reply =
        body == null
            ? client.expireBatch(site, batchId)
            : client.insertBatch(
                site,
                batchId,
                scenario.workload().hasTargets() ? batches.getDate(key) : null,
                body);
    history.addWrite(
        new Write(
            site, batchId, insert, chain.countBaskets(key), sentNanos, System.nanoTime(), reply));
  }
}
