package io.bordermine.site.border.baskets;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import io.bordermine.counting.TagFilter;
import io.bordermine.counting.ValueCounter;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.border.resources.BorderMetrics;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.RefusalException;
import io.bordermine.site.log.format.RecordHeader;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The baskets of a log in any scope, at any recent sequence. The baskets of each read must add up
 * to those that the log's positions state. Thread-safe.
 */
public final class Window {
  private static final Logger LOGGER = LoggerFactory.getLogger(Window.class);

  private final CommittedLog log;
  private final ItemDictionary dictionary;
  private final BorderMetrics metrics;
  private final SegmentCache cache;

  /** The sequence whose window the cache retains. */
  private long cachedSequence;

  private volatile long observedSequence;

  /** The batches that enter and leave the window between two sequences. */
  public record Difference(BatchSet added, BatchSet removed) {}

  /** The baskets of a difference. Both {@code removed} and {@code separated} leave the window. */
  public record Changes(List<Segment> added, List<Segment> removed, List<Segment> separated) {
    public long countRemoved() {
      return Segment.countBaskets(removed) + Segment.countBaskets(separated);
    }
  }

  /** The batches of a scope's dates, and the number of baskets in the other batches. */
  private record Selection(long[] keys, long excludedCount) {}

  public Window(
      CommittedLog log, ItemDictionary dictionary, BorderTuning tuning, BorderMetrics metrics) {
    this.log = log;
    this.dictionary = dictionary;
    this.metrics = metrics;
    this.cache = new SegmentCache(log, dictionary, tuning.smallBatchBaskets());
  }

  public ItemDictionary getDictionary() {
    return dictionary;
  }

  /** Records the committed sequence, once its history is known to continue the previous one. */
  public void observeSequence(long sequence) {
    observedSequence = sequence;
  }

  public long findLastErasure() {
    return log.findLastErasure();
  }

  /** Returns whether the committed log contains {@code position}, chain hash included. */
  public boolean containsPosition(SitePosition position) {
    SitePosition committed = log.getState().committed();
    return committed != null
        && position.sequence() <= committed.sequence()
        && (position.sequence() > log.getBaseSequence()
            ? log.getOperation(position.sequence()).position().equals(position)
            : position.equals(SitePosition.ORIGIN));
  }

  /**
   * Compares the windows at two sequences, of which either may be the higher. Refuses if one of
   * them has a dropped batch.
   */
  public Difference computeDifference(long fromSequence, long toSequence) {
    long firstSequence = Math.min(fromSequence, toSequence);
    Difference forward = replayOperations(firstSequence, Math.max(fromSequence, toSequence));
    // After the replay, because a compaction may drop a batch during it.
    if (fromSequence != toSequence && firstSequence < log.getOldestWindowSequence()) {
      throw RefusalException.forReclaimedSequence(firstSequence);
    }
    return fromSequence <= toSequence
        ? forward
        : new Difference(/* added= */ forward.removed, /* removed= */ forward.added);
  }

  private Difference replayOperations(long afterSequence, long lastSequence) {
    BatchSet inserted = new BatchSet();
    BatchSet expired = new BatchSet();
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      CommittedLog.Operation operation = getOperation(sequence);
      long key = operation.batchKey();
      if (operation.entersWindow()) {
        if (operation.isInsert() || !expired.remove(key)) {
          inserted.add(key);
        }
      } else if (key != CommittedLog.Operation.NO_BATCH && !inserted.remove(key)) {
        expired.add(key);
      }
      for (CommittedLog.Revision revision : operation.revisions()) {
        if (!inserted.remove(revision.oldKey())) {
          expired.add(revision.oldKey());
        }
        inserted.add(revision.newKey());
      }
    }
    return new Difference(inserted, expired);
  }

  /**
   * Applies {@code reader} to the baskets in scope that are added and to those that are removed.
   * Returns nothing if a batch has been reclaimed, or if the baskets contradict the log.
   *
   * @param separator selects those of the removed batches that are read separately
   */
  public <T> Optional<T> readDifference(
      long fromSequence,
      long toSequence,
      ScopeFilter filter,
      ScanContext context,
      UnaryOperator<BatchSet> separator,
      Function<Changes, T> reader) {
    try {
      Difference difference = computeDifference(fromSequence, toSequence);
      BatchSet separate = separator.apply(difference.removed);
      difference.removed.removeAll(separate);
      Long2LongMap addedRevisions = indexByInsert(difference.added);
      Long2LongMap removedRevisions = indexByInsert(difference.removed);
      long expectedChange = getBasketCount(toSequence) - getBasketCount(fromSequence);
      AtomicLong change = new AtomicLong();
      LongConsumer removalListener = count -> change.addAndGet(-count);
      return readChanges(
          difference.added,
          removedRevisions,
          filter,
          change::addAndGet,
          context,
          added ->
              readChanges(
                  difference.removed,
                  addedRevisions,
                  filter,
                  removalListener,
                  context,
                  removed ->
                      readChanges(
                          separate,
                          Long2LongMaps.EMPTY_MAP,
                          filter,
                          removalListener,
                          context,
                          separated ->
                              verifyBasketCount(expectedChange, change.get(), toSequence)
                                  ? Optional.of(
                                      reader.apply(new Changes(added, removed, separated)))
                                  : Optional.empty())));
    } catch (RefusalException e) {
      if (e.getReason() != RefusalReason.HISTORY_RECLAIMED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Long2LongMap indexByInsert(BatchSet batches) {
    Long2LongMap keys = new Long2LongOpenHashMap();
    batches.streamKeys().forEach(key -> keys.put(CommittedLog.getInsertSequence(key), key));
    return keys;
  }

  /**
   * Reads {@code batches} without the baskets of their revisions in {@code oppositeKeys}.
   *
   * @param countListener receives the number of those baskets, in scope or not
   */
  private <T> T readChanges(
      BatchSet batches,
      Long2LongMap oppositeKeys,
      ScopeFilter filter,
      LongConsumer countListener,
      ScanContext context,
      Function<List<Segment>, T> reader) {
    Selection selection = selectBatches(batches, filter.getScope().predicate());
    LongList wholeKeys = new LongArrayList();
    List<Segment> differences = new ArrayList<>();
    try {
      for (long key : selection.keys) {
        long sequence = CommittedLog.getInsertSequence(key);
        if (oppositeKeys.containsKey(sequence)) {
          differences.add(cache.readDifference(key, oppositeKeys.get(sequence)));
        } else {
          wholeKeys.add(key);
        }
      }
      return cache.readBatches(
          wholeKeys.toLongArray(),
          context,
          whole -> {
            List<Segment> segments =
                Stream.concat(
                        whole.stream(),
                        differences.stream().filter(segment -> segment.getBasketCount() > 0))
                    .toList();
            countListener.accept(selection.excludedCount + Segment.countBaskets(segments));
            return TagFilter.readMatches(
                segments,
                filter.getScope().predicate().tags(),
                context,
                matches -> filter.readFiltered(matches, context, reader));
          });
    } finally {
      differences.forEach(Segment::release);
    }
  }

  /** Applies {@code scanner} to all baskets in scope at {@code sequence}. */
  public <T> T scanWindow(
      long sequence,
      ScopeFilter filter,
      String cause,
      ScanContext context,
      Function<List<Segment>, T> scanner) {
    return scanUnfiltered(
        sequence,
        filter.getScope(),
        cause,
        context,
        segments -> filter.readFiltered(segments, context, scanner));
  }

  /** Applies {@code scanner} to the baskets in {@code scope}, with all their items. */
  public <T> T scanUnfiltered(
      long sequence,
      PlanScope scope,
      String cause,
      ScanContext context,
      Function<List<Segment>, T> scanner) {
    return readWindow(
        sequence,
        scope.predicate(),
        context,
        segments -> scanner.apply(recordScan(cause, segments)));
  }

  /** Applies {@code scanner} to the part of those baskets that {@code selector} selects. */
  public <T> T scanOccurrences(
      long sequence,
      NewestSegments selector,
      String cause,
      ScanContext context,
      Function<List<Segment>, T> scanner) {
    ScopeFilter filter = selector.getFilter();
    return readWindow(
        sequence,
        filter.getScope().predicate(),
        context,
        matches ->
            filter.readFiltered(
                matches,
                context,
                segments ->
                    scanner.apply(recordScan(cause, selector.selectSegments(segments, context)))));
  }

  private List<Segment> recordScan(String cause, List<Segment> segments) {
    metrics.recordScan(cause, Segment.countBaskets(segments));
    return segments;
  }

  /**
   * Applies {@code reader} to those of {@code batches} that are in scope; without tags, oldest
   * first.
   */
  public <T> T readBatches(
      BatchSet batches,
      ScopeFilter filter,
      ScanContext context,
      Function<List<Segment>, T> reader) {
    return readChanges(batches, Long2LongMaps.EMPTY_MAP, filter, _ -> {}, context, reader);
  }

  /** Applies {@code reader} to the baskets at {@code sequence} that {@code predicate} selects. */
  private <T> T readWindow(
      long sequence,
      BasketPredicate predicate,
      ScanContext context,
      Function<List<Segment>, T> reader) {
    Selection selection = selectBatches(listBatches(sequence), predicate);
    return cache.readBatches(
        selection.keys,
        context,
        segments -> {
          requireWholeWindow(sequence, selection.excludedCount + Segment.countBaskets(segments));
          return TagFilter.readMatches(segments, predicate.tags(), context, reader);
        });
  }

  /**
   * Passes all baskets of each epoch day of {@code predicate} to {@code scanner}, with their tags.
   */
  public void scanDays(
      long sequence,
      BasketPredicate predicate,
      ScanContext context,
      ObjIntConsumer<List<Segment>> scanner) {
    Selection selection = selectBatches(listBatches(sequence), predicate);
    SortedMap<Integer, LongList> keysByDay = new TreeMap<>();
    for (long key : selection.keys) {
      keysByDay.computeIfAbsent(getInsert(key).epochDay(), _ -> new LongArrayList()).add(key);
    }
    long basketCount = selection.excludedCount;
    for (Map.Entry<Integer, LongList> day : keysByDay.entrySet()) {
      basketCount +=
          cache.readBatches(
              day.getValue().toLongArray(),
              context,
              segments -> {
                scanner.accept(segments, day.getKey());
                return Segment.countBaskets(segments);
              });
    }
    requireWholeWindow(sequence, basketCount);
  }

  /** Reads the batches of the scope's dates from the log, because the segments have no amounts. */
  public long[] sumValues(
      long sequence, PlanScope scope, ValueCounter counter, ScanContext context) {
    Selection selection = selectBatches(listBatches(sequence), scope.predicate());
    long[] keys = selection.keys;
    requireWholeWindow(
        sequence, selection.excludedCount + Arrays.stream(keys).map(this::countBaskets).sum());
    return counter.sumValues(keys.length, index -> cache.readUncached(keys[index]), context);
  }

  private Selection selectBatches(BatchSet batches, BasketPredicate predicate) {
    if (!predicate.limitsDates()) {
      return new Selection(batches.streamKeys().toArray(), 0);
    }
    LongList keys = new LongArrayList();
    long excludedCount = 0;
    for (long key : batches.streamKeys().toArray()) {
      int day = getInsert(key).epochDay();
      if (day != RecordHeader.UNDATED && predicate.includesDay(day)) {
        keys.add(key);
      } else {
        excludedCount += countBaskets(key);
      }
    }
    return new Selection(keys.toLongArray(), excludedCount);
  }

  /** Returns the baskets at {@code sequence} of each epoch day that has any. */
  public Map<Integer, Long> countBasketsByDay(long sequence) {
    Map<Integer, Long> counts = new TreeMap<>();
    for (long key : listBatches(sequence).streamKeys().toArray()) {
      long count = countBaskets(key);
      if (count > 0) {
        counts.merge(getInsert(key).epochDay(), count, Long::sum);
      }
    }
    requireWholeWindow(sequence, counts.values().stream().mapToLong(Long::longValue).sum());
    return counts;
  }

  /** The coordinator repeats a refused request, which then reads the log. */
  private void requireWholeWindow(long sequence, long basketCount) {
    if (!verifyBasketCount(getBasketCount(sequence), basketCount, sequence)) {
      throw new RefusalException(
          RefusalReason.UNAVAILABLE,
          "the cached window of sequence %d differs from the log".formatted(sequence));
    }
  }

  /** Returns whether the counts are equal, and otherwise discards all that is cached. */
  private boolean verifyBasketCount(long expectedCount, long readCount, long sequence) {
    if (readCount != expectedCount) {
      LOGGER.error(
          "Read {} baskets for sequence {}, but the log states {}; reading the window again",
          readCount,
          sequence,
          expectedCount);
      metrics.recordMismatch();
      cache.evictAll();
      rebuildLiveBatches();
    }
    return readCount == expectedCount;
  }

  /**
   * Frees the expired batches, unless {@code holdsExpired}. Returns the batches that {@link
   * #loadBatches} should read.
   */
  public long[] evictExpired(boolean holdsExpired) {
    cache.setHoldsExpiredBatches(holdsExpired);
    followLog();
    return cache.takeMissingBatches();
  }

  public int loadBatches(long[] keys, ScanContext context) {
    return cache.readBatches(keys, context, List::size);
  }

  private synchronized void followLog() {
    if (cachedSequence < log.getOldestWindowSequence()) {
      rebuildLiveBatches();
      return;
    }
    long sequence = observedSequence;
    Difference difference = computeDifference(cachedSequence, sequence);
    cache.updateLiveBatches(difference.added, difference.removed, sequence);
    cachedSequence = sequence;
  }

  /** No dropped batch is in the current window, so the replay may start at the log's base. */
  private synchronized void rebuildLiveBatches() {
    long sequence = observedSequence;
    BatchSet replayed = replayOperations(log.getBaseSequence(), sequence).added;
    // A batch that is dropped during the replay expires under the key of another revision.
    long baseSequence = log.getBaseSequence();
    if (sequence < log.getOldestWindowSequence()) {
      throw RefusalException.forReclaimedSequence(sequence);
    }
    BatchSet live = new BatchSet();
    replayed
        .streamKeys()
        .filter(key -> CommittedLog.getInsertSequence(key) > baseSequence)
        .forEach(live::add);
    cache.updateLiveBatches(live, cache.copyLiveBatches(), sequence);
    cachedSequence = sequence;
  }

  public synchronized BatchSet listBatches(long sequence) {
    if (sequence == 0) {
      return new BatchSet();
    }
    if (cachedSequence < log.getOldestWindowSequence()) {
      rebuildLiveBatches();
    }
    Difference difference = computeDifference(cachedSequence, sequence);
    BatchSet batches = cache.copyLiveBatches();
    batches.addAll(difference.added);
    batches.removeAll(difference.removed);
    return batches;
  }

  public CommittedLog.Operation getInsert(long batchKey) {
    return getOperation(CommittedLog.getInsertSequence(batchKey));
  }

  private long getBasketCount(long sequence) {
    return sequence == 0 ? 0 : getOperation(sequence).position().getBasketCount();
  }

  private long countBaskets(long batchKey) {
    requireRecord(CommittedLog.getInsertSequence(batchKey));
    return log.countBaskets(batchKey);
  }

  private CommittedLog.Operation getOperation(long sequence) {
    requireRecord(sequence);
    return log.getOperation(sequence);
  }

  private void requireRecord(long sequence) {
    if (sequence <= log.getBaseSequence()) {
      throw RefusalException.forReclaimedSequence(sequence);
    }
  }

  public long getByteSize() {
    return cache.getByteSize();
  }

  public void close() {
    cache.close();
  }
}
