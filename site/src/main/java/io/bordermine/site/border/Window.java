package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.CommittedLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The baskets of a log at any recent sequence. Unexpired batches are cached as off-heap segments,
 * and others are read from the log by the thread that needs them. Thread-safe.
 */
final class Window {
  private static final Logger LOGGER = LoggerFactory.getLogger(Window.class);

  private final CommittedLog log;
  private final ItemDictionary dictionary;
  private final BorderMetrics metrics;
  private final Long2ObjectMap<Segment> segments = new Long2ObjectOpenHashMap<>();

  /** The insert sequences of the batches in the window at {@link #evictionSequence}. */
  private final LongSet retainedBatches = new LongOpenHashSet();

  private final LongList newlyCachedBatches = new LongArrayList();
  private long evictionSequence;
  private long byteSize;
  private boolean closed;

  /** The insert sequences of the batches that enter and leave the window between two sequences. */
  record Difference(LongSet added, LongSet removed) {
    void applyTo(LongSet batches) {
      batches.addAll(added);
      removed.longStream().forEach(batches::remove);
    }
  }

  Window(CommittedLog log, ItemDictionary dictionary, BorderMetrics metrics) {
    this.log = log;
    this.dictionary = dictionary;
    this.metrics = metrics;
  }

  ItemDictionary getDictionary() {
    return dictionary;
  }

  /** Returns the position of a committed sequence. */
  SitePosition getPosition(long sequence) {
    return sequence == 0 ? SitePosition.ORIGIN : log.getOperation(sequence).position();
  }

  /** Returns whether the committed log contains {@code position}, chain hash included. */
  boolean containsPosition(SitePosition position) {
    SitePosition committed = log.getState().committed();
    return committed != null
        && position.sequence() <= committed.sequence()
        && getPosition(position.sequence()).equals(position);
  }

  /** Compares the windows at two sequences, of which either may be the higher. */
  Difference computeDifference(long fromSequence, long toSequence) {
    LongSet inserted = new LongOpenHashSet();
    LongSet expired = new LongOpenHashSet();
    long last = Math.max(fromSequence, toSequence);
    for (long sequence = Math.min(fromSequence, toSequence) + 1; sequence <= last; sequence++) {
      CommittedLog.Operation operation = log.getOperation(sequence);
      if (operation.isInsert()) {
        inserted.add(sequence);
      } else if (!inserted.remove(operation.batchKey())) {
        expired.add(operation.batchKey());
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

  /** Applies {@code scanner} to the whole window at {@code sequence}. */
  <T> T scanWindow(
      long sequence, String cause, ScanContext context, Function<List<Segment>, T> scanner) {
    return scanSegments(sequence, cause, context, UnaryOperator.identity(), scanner);
  }

  /** Applies {@code scanner} to a part of that window with all occurrences of {@code items}. */
  <T> T scanOccurrences(
      long sequence,
      RequiredItems items,
      String cause,
      ScanContext context,
      Function<List<Segment>, T> scanner) {
    return scanSegments(
        sequence, cause, context, batches -> items.selectSegments(batches, context), scanner);
  }

  private <T> T scanSegments(
      long sequence,
      String cause,
      ScanContext context,
      UnaryOperator<List<Segment>> selector,
      Function<List<Segment>, T> scanner) {
    return readBatches(
        listBatches(sequence),
        context,
        batches -> {
          List<Segment> selected = selector.apply(batches);
          metrics.recordScan(cause, Segment.countBaskets(selected));
          return scanner.apply(selected);
        });
  }

  /** Applies {@code reader} to the segments of {@code batches}, in log order. */
  <T> T readBatches(LongSet batches, ScanContext context, Function<List<Segment>, T> reader) {
    long[] sequences = batches.toLongArray();
    Arrays.sort(sequences);
    Segment[] retained = new Segment[sequences.length];
    try {
      context.runLoop(
          sequences.length,
          () -> retained,
          (target, index) -> target[index] = retainSegment(sequences[index]));
      return reader.apply(Arrays.asList(retained));
    } finally {
      Arrays.stream(retained).filter(Objects::nonNull).forEach(Segment::release);
    }
  }

  /**
   * Frees the batches outside the window at {@code sequence}. Returns those that have entered the
   * window since the last call.
   */
  synchronized LongSet evictExpired(long sequence) {
    Difference difference = computeDifference(evictionSequence, sequence);
    evictionSequence = sequence;
    difference.applyTo(retainedBatches);
    newlyCachedBatches.addAll(difference.removed());
    newlyCachedBatches
        .longStream()
        .filter(batch -> !retainedBatches.contains(batch))
        .forEach(this::evictSegment);
    newlyCachedBatches.clear();
    return difference.added();
  }

  synchronized long getByteSize() {
    return byteSize;
  }

  synchronized void close() {
    closed = true;
    Arrays.stream(segments.keySet().toLongArray()).forEach(this::evictSegment);
  }

  private void evictSegment(long sequence) {
    Segment segment = segments.remove(sequence);
    if (segment != null) {
      byteSize -= segment.getByteSize();
      segment.release();
    }
  }

  private synchronized LongSet listBatches(long sequence) {
    LongSet batches = new LongOpenHashSet(retainedBatches);
    computeDifference(evictionSequence, sequence).applyTo(batches);
    return batches;
  }

  private Segment retainSegment(long sequence) {
    Segment cached = retainCachedSegment(sequence);
    if (cached != null) {
      return cached;
    }
    Segment segment = Segment.encode(readBatch(sequence), dictionary);
    cacheSegment(sequence, segment);
    return segment;
  }

  private synchronized @Nullable Segment retainCachedSegment(long sequence) {
    Segment segment = segments.get(sequence);
    if (segment != null) {
      segment.retain();
    }
    return segment;
  }

  private synchronized void cacheSegment(long sequence, Segment segment) {
    if (!closed && segments.putIfAbsent(sequence, segment) == null) {
      segment.retain();
      byteSize += segment.getByteSize();
      newlyCachedBatches.add(sequence);
    }
  }

  private BasketBatch readBatch(long sequence) {
    BasketBatch batch;
    try {
      batch = log.readBatch(sequence);
    } catch (IOException e) {
      LOGGER.warn("Cannot read the batch of sequence {}: {}", sequence, e.toString());
      throw new RefusalException(
          RefusalReason.UNAVAILABLE, "cannot read the batch of sequence " + sequence);
    }
    if (batch == null) {
      throw new RefusalException(
          RefusalReason.HISTORY_RECLAIMED,
          "the batch of sequence %d has been reclaimed".formatted(sequence));
    }
    return batch;
  }
}
