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
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The baskets of a log in any scope, at any recent sequence. Thread-safe. */
public final class Window {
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

  /** Compares the windows at two sequences, of which either may be the higher. */
  public Difference computeDifference(long fromSequence, long toSequence) {
    BatchSet inserted = new BatchSet();
    BatchSet expired = new BatchSet();
    long last = Math.max(fromSequence, toSequence);
    for (long sequence = Math.min(fromSequence, toSequence) + 1; sequence <= last; sequence++) {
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
    return fromSequence <= toSequence
        ? new Difference(inserted, expired)
        : new Difference(expired, inserted);
  }

  /**
   * Applies {@code reader} to the baskets in scope that are added and to those that are removed.
   * Returns nothing if a batch has been reclaimed.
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
      return Optional.of(
          readChanges(
              difference.added,
              removedRevisions,
              filter,
              context,
              added ->
                  readChanges(
                      difference.removed,
                      addedRevisions,
                      filter,
                      context,
                      removed ->
                          readBatches(
                              separate,
                              filter,
                              context,
                              separated -> reader.apply(new Changes(added, removed, separated))))));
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

  /** Reads {@code batches} without the baskets of their revisions in {@code oppositeKeys}. */
  private <T> T readChanges(
      BatchSet batches,
      Long2LongMap oppositeKeys,
      ScopeFilter filter,
      ScanContext context,
      Function<List<Segment>, T> reader) {
    LongList wholeKeys = new LongArrayList();
    List<Segment> differences = new ArrayList<>();
    try {
      for (long key : selectKeys(batches, filter.getScope())) {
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
          segments ->
              TagFilter.readMatches(
                  Stream.concat(
                          segments.stream(),
                          differences.stream().filter(segment -> segment.getBasketCount() > 0))
                      .toList(),
                  filter.getScope().predicate().tags(),
                  context,
                  matches -> filter.readFiltered(matches, context, reader)));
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
    return readSelected(
        listBatches(sequence),
        scope,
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
    return readBatches(
        listBatches(sequence),
        selector.getFilter(),
        context,
        segments -> scanner.apply(recordScan(cause, selector.selectSegments(segments, context))));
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
    return readSelected(
        batches,
        filter.getScope(),
        context,
        segments -> filter.readFiltered(segments, context, reader));
  }

  /** Applies {@code reader} to the baskets that the predicate of {@code scope} selects. */
  private <T> T readSelected(
      BatchSet batches, PlanScope scope, ScanContext context, Function<List<Segment>, T> reader) {
    return cache.readBatches(
        selectKeys(batches, scope),
        context,
        segments -> TagFilter.readMatches(segments, scope.predicate().tags(), context, reader));
  }

  /**
   * Passes all baskets of each epoch day of {@code predicate} to {@code scanner}, with their tags.
   */
  public void scanDays(
      long sequence,
      BasketPredicate predicate,
      ScanContext context,
      ObjIntConsumer<List<Segment>> scanner) {
    SortedMap<Integer, LongList> keysByDay = new TreeMap<>();
    for (long key : selectKeys(listBatches(sequence), new PlanScope(predicate, null))) {
      keysByDay.computeIfAbsent(getInsert(key).epochDay(), _ -> new LongArrayList()).add(key);
    }
    keysByDay.forEach((day, keys) ->
        cache.readBatches(
            keys.toLongArray(),
            context,
            segments -> {
              scanner.accept(segments, day);
              return day;
            }));
  }

  /** Reads the batches of the scope's dates from the log, because the segments have no amounts. */
  public long[] sumValues(
      long sequence, PlanScope scope, ValueCounter counter, ScanContext context) {
    long[] keys = selectKeys(listBatches(sequence), scope);
    return counter.sumValues(keys.length, index -> cache.readUncached(keys[index]), context);
  }

  private long[] selectKeys(BatchSet batches, PlanScope scope) {
    BasketPredicate predicate = scope.predicate();
    LongStream keys = batches.streamKeys();
    if (predicate.limitsDates()) {
      keys =
          keys.filter(key -> {
            int day = getInsert(key).epochDay();
            return day != RecordHeader.UNDATED && predicate.includesDay(day);
          });
    }
    return keys.toArray();
  }

  /** Returns the baskets at {@code sequence} of each epoch day that has any. */
  public Map<Integer, Long> countBasketsByDay(long sequence, ScanContext context) {
    Map<Integer, Long> counts = new TreeMap<>();
    for (long key : listBatches(sequence).streamKeys().toArray()) {
      CommittedLog.Operation insert = getInsert(key);
      long count =
          CommittedLog.getRevisionCount(key) == 0
              ? (log.wasStaged(key) ? 0 : insert.basketCount())
              : cache.readBatches(new long[] {key}, context, Segment::countBaskets);
      if (count > 0) {
        counts.merge(insert.epochDay(), count, Long::sum);
      }
    }
    return counts;
  }

  /** Frees the expired batches. Returns those that {@link #loadBatches} should read. */
  public long[] evictExpired() {
    followLog();
    return cache.takeMissingBatches();
  }

  public int loadBatches(long[] keys, ScanContext context) {
    return cache.readBatches(keys, context, List::size);
  }

  /**
   * No batch at or below the log's base is in the current window, so the replay may start there.
   */
  private synchronized void followLog() {
    long baseSequence = log.getBaseSequence();
    long sequence = observedSequence;
    Difference difference = computeDifference(Math.max(cachedSequence, baseSequence), sequence);
    cache.updateLiveBatches(
        difference.added,
        cachedSequence < baseSequence ? cache.copyLiveBatches() : difference.removed,
        sequence);
    cachedSequence = sequence;
  }

  public synchronized BatchSet listBatches(long sequence) {
    if (sequence == 0) {
      return new BatchSet();
    }
    if (cachedSequence < log.getBaseSequence()) {
      followLog();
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

  private CommittedLog.Operation getOperation(long sequence) {
    if (sequence <= log.getBaseSequence()) {
      throw RefusalException.forReclaimedSequence(sequence);
    }
    return log.getOperation(sequence);
  }

  public long getByteSize() {
    return cache.getByteSize();
  }

  public void close() {
    cache.close();
  }
}
