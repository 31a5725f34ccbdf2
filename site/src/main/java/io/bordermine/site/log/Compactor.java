package io.bordermine.site.log;

import io.bordermine.site.log.files.UnreadableException;
import io.bordermine.site.log.format.LogBase;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Redaction;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.IndexEntry;
import io.bordermine.site.log.index.LogIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites sealed segments to reclaim old payloads and records, merge small files and remove
 * corruption.
 */
final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);

  /** What a record without a payload takes in its segment and in the index. */
  private static final int RECORD_BYTES = 300;

  /** The limit of the hold, as a multiple of {@link LogSettings#minRetainedBytes}. */
  private static final int HELD_BYTES_RATIO = 8;

  private final SegmentFiles files;
  private final LogIndex index;
  private final LogSettings settings;
  private long lastScrubbedSegment;
  private LongList relocations = LongList.of();

  /** Whether the last compaction kept payloads that only {@link LogSettings#expiryHold} retains. */
  private volatile boolean holdsPayloads;

  /** The log when it last needed no rewrite. */
  private @Nullable Extent compactExtent;

  private record Extent(
      long sequence, int segmentCount, long liveBytes, long lastReleasedSequence) {}

  /** One sealed segment, and the size that a rewrite would leave. */
  private static final class Usage {
    final long segment;
    final int size;
    long firstSequence = Long.MAX_VALUE;
    long lastSequence;
    long retainedSize = SegmentFormat.FILE_HEADER_SIZE + LogBase.ENCODED_SIZE;

    Usage(long segment, int size) {
      this.segment = segment;
      this.size = size;
    }

    long getGarbageSize() {
      return Math.max(0, size - retainedSize);
    }
  }

  Compactor(SegmentFiles files, LogIndex index, LogSettings settings) {
    this.files = files;
    this.index = index;
    this.settings = settings;
  }

  /**
   * Does at most one rewrite, and returns whether it did.
   *
   * @param lastOldSequence the last record that has outlasted the retention
   * @param lastReleasedSequence the last record whose expired batch is no longer held
   */
  boolean compactOnce(long lastOldSequence, long lastReleasedSequence) throws IOException {
    var extent =
        new Extent(
            index.getCommitted().sequence(),
            files.getSealedSizes().size(),
            index.getLiveBytes(),
            lastReleasedSequence);
    if (isNearCompactExtent(extent)) {
      return false;
    }
    compactExtent = null;
    dropOldRecords(lastOldSequence);
    long reclaimSequence = findReclaimSequence(lastReleasedSequence);
    List<Usage> usages = List.copyOf(measureSegments(reclaimSequence).values());
    // With this much garbage tolerated, expiry in insertion order never copies a payload.
    long toleratedGarbage = Math.max(2L * settings.segmentBytes(), index.getLiveBytes() / 20);
    List<Usage> candidates = new ArrayList<>(usages);
    while (candidates.stream().mapToLong(Usage::getGarbageSize).sum() > toleratedGarbage) {
      Comparator<Usage> byYield =
          Comparator.comparingDouble(usage -> (double) usage.getGarbageSize() / usage.retainedSize);
      Usage selected = candidates.stream().max(byYield).orElseThrow();
      if (rewriteIfReadable(List.of(selected), reclaimSequence)) {
        return true;
      }
      candidates.remove(selected);
    }
    for (int i = 0; i + 1 < usages.size(); i++) {
      if (usages.get(i).size + usages.get(i + 1).size <= settings.segmentBytes() / 4
          && rewriteIfReadable(usages.subList(i, i + 2), reclaimSequence)) {
        return true;
      }
    }
    // The next write may expire the unreadable batch of a skipped segment.
    compactExtent = candidates.size() == usages.size() ? extent : null;
    holdsPayloads = compactExtent != null && reclaimSequence < findReclaimSequence(Long.MAX_VALUE);
    return false;
  }

  boolean holdsPayloads() {
    return holdsPayloads;
  }

  /** Returns false, and keeps the segments, if the payload of an unexpired batch is unreadable. */
  private boolean rewriteIfReadable(List<Usage> usages, long reclaimSequence) throws IOException {
    try {
      rewriteSegments(usages, reclaimSequence);
      return true;
    } catch (UnreadableException e) {
      LOGGER.warn("{}: compaction skips a segment: {}", files.getSite(), e.getMessage());
      return false;
    }
  }

  /** Measuring reads every index entry, which a few small writes are not worth. */
  private boolean isNearCompactExtent(Extent extent) {
    long recordCount = extent.sequence - index.getBase().getSequence();
    return compactExtent != null
        && (!holdsPayloads || extent.lastReleasedSequence == compactExtent.lastReleasedSequence)
        && extent.segmentCount == compactExtent.segmentCount
        && Math.abs(extent.liveBytes - compactExtent.liveBytes) < settings.segmentBytes()
        && Math.abs(extent.sequence - compactExtent.sequence) < recordCount / 64;
  }

  /** Advances the base up to the first record whose batch is unexpired or expired recently. */
  private void dropOldRecords(long lastOldSequence) {
    long limit = index.getCommitted().sequence() - settings.minRetainedRecords();
    if (limit <= index.getBase().getSequence()) {
      return;
    }
    Predicate<RecordHeader> isOld =
        record -> record.getSequence() < limit && record.getSequence() <= lastOldSequence;
    while (true) {
      RecordHeader expiry = findExpiry(index.getHeader(index.getBase().getSequence() + 1));
      if (expiry == null || !isOld.test(expiry)) {
        relocations = findRelocations(isOld);
        return;
      }
      index.dropFirstRecord(expiry);
    }
  }

  private @Nullable RecordHeader findExpiry(RecordHeader record) {
    return record.isInsert() ? index.findExpiry(record.getSequence()) : record;
  }

  /**
   * Returns the first unexpired inserts, as far as they keep more bytes of old records in the log
   * than their relocation copies.
   */
  private LongList findRelocations(Predicate<RecordHeader> isOld) {
    LongList inserts = new LongArrayList();
    int selectedCount = 0;
    long droppedCount = 0;
    long savedBytes = 0;
    for (long sequence = index.getBase().getSequence() + 1; ; sequence++) {
      RecordHeader record = index.getHeader(sequence);
      RecordHeader expiry = findExpiry(record);
      if (expiry == null
          ? !isOld.test(record) || !index.isRelocatable(sequence)
          : !isOld.test(expiry)) {
        return inserts.subList(0, selectedCount);
      }
      if (expiry == null) {
        inserts.add(sequence);
        savedBytes -= RECORD_BYTES + record.summary().payloadSize();
      } else {
        savedBytes += RECORD_BYTES;
        if (++droppedCount >= settings.minRetainedRecords() && savedBytes >= 0) {
          selectedCount = inserts.size();
        }
      }
    }
  }

  LongList takeRelocations() {
    LongList taken = relocations;
    relocations = LongList.of();
    return taken;
  }

  /** Verifies the next sealed segment in rotation, and rewrites it if any byte is invalid. */
  void scrubNextSegment(long lastReleasedSequence) throws IOException {
    long reclaimSequence = findReclaimSequence(lastReleasedSequence);
    NavigableMap<Long, Usage> usages = measureSegments(reclaimSequence);
    if (usages.isEmpty()) {
      return;
    }
    Map.Entry<Long, Usage> next = usages.higherEntry(lastScrubbedSegment);
    Usage usage = (next == null ? usages.firstEntry() : next).getValue();
    lastScrubbedSegment = usage.segment;
    SegmentFormat.Content content = files.scanSegment(usage.segment, true);
    int validSize =
        content.frames().stream()
            .filter(frame -> frame.payload() != SegmentFormat.Payload.CORRUPT)
            .mapToInt(SegmentFormat.Frame::size)
            .sum();
    if (content.headerSize() + validSize != usage.size) {
      rewriteSegments(List.of(usage), reclaimSequence);
    }
  }

  /**
   * Rewrites each sealed segment that may hold the items of a receipt erased up to {@code
   * erasureSequence}.
   */
  void removeErasedItems(long erasureSequence) throws IOException {
    Map<Long, BitSet> erasedBaskets = index.getErasures().collectBaskets(erasureSequence);
    LongSet segments = new LongOpenHashSet();
    for (long sequence = index.getBase().getSequence() + 1;
        sequence < erasureSequence;
        sequence++) {
      IndexEntry entry = index.findEntry(sequence);
      // Each copy keeps other expired payloads, so the primary could not search them.
      if (entry != null
          && entry.storesPayload()
          && (index.isExpiredAt(sequence, erasureSequence)
              || mayHoldErasedItems(sequence, erasedBaskets.get(sequence)))) {
        segments.add(entry.segment());
      }
    }
    files.deleteTemporaryFile();
    for (Usage usage : measureSegments(erasureSequence).values()) {
      // Garbage includes superseded frames and those below the base.
      if (segments.contains(usage.segment) || usage.getGarbageSize() > 0) {
        rewriteSegments(List.of(usage), erasureSequence);
      }
    }
  }

  private boolean mayHoldErasedItems(long sequence, @Nullable BitSet erasedBaskets)
      throws IOException {
    if (erasedBaskets == null) {
      return false;
    }
    byte[] payload = files.readPayloadOrThrow(sequence);
    return payload == null || !Redaction.of(payload).containsAll(erasedBaskets);
  }

  /** Returns the sequence up to which expired batches are no longer retained. */
  private long findReclaimSequence(long lastReleasedSequence) {
    long retainedLimit = Math.max(settings.minRetainedBytes(), index.getLiveBytes() / 10);
    long heldLimit =
        Math.max(HELD_BYTES_RATIO * settings.minRetainedBytes(), index.getLiveBytes() / 2);
    long byteCount = 0;
    long sequence = index.getCommitted().sequence();
    while (sequence > index.getBase().getSequence()
        && byteCount < (sequence > lastReleasedSequence ? heldLimit : retainedLimit)) {
      RecordHeader header = index.getHeader(sequence--);
      byteCount += header.isInsert() ? 0 : header.summary().payloadSize();
    }
    return sequence;
  }

  private NavigableMap<Long, Usage> measureSegments(long reclaimSequence) {
    NavigableMap<Long, Usage> usages = new TreeMap<>();
    files
        .getSealedSizes()
        .forEach((segment, size) -> usages.put(segment, new Usage(segment, size)));
    long lastSequence = index.getTail().sequence();
    for (long sequence = index.getBase().getSequence() + 1; sequence <= lastSequence; sequence++) {
      IndexEntry entry = index.findEntry(sequence);
      Usage usage = entry == null ? null : usages.get(entry.segment());
      if (entry != null && usage != null) {
        usage.firstSequence = Math.min(usage.firstSequence, sequence);
        usage.lastSequence = sequence;
        usage.retainedSize += entry.size();
        if (entry.hasPayload() && index.isExpiredAt(entry.getSequence(), reclaimSequence)) {
          usage.retainedSize -= entry.header().summary().payloadSize();
        }
      }
    }
    return usages;
  }

  private void rewriteSegments(List<Usage> usages, long reclaimSequence) throws IOException {
    List<IndexEntry> entries = new ArrayList<>();
    for (Usage usage : usages) {
      for (long sequence = usage.firstSequence; sequence <= usage.lastSequence; sequence++) {
        IndexEntry entry = index.findEntry(sequence);
        if (entry != null && entry.segment() == usage.segment) {
          entries.add(entry);
        }
      }
    }
    List<LogRecord> records = new ArrayList<>();
    Map<Long, BitSet> erasedBaskets =
        index.getErasures().collectBaskets(index.getCommitted().sequence());
    UnreadableException failure = null;
    for (IndexEntry entry : entries) {
      long sequence = entry.getSequence();
      byte[] payload = null;
      try {
        payload =
            index.isExpiredAt(sequence, reclaimSequence)
                ? null
                : files.readPayloadOrThrow(sequence);
      } catch (UnreadableException e) {
        failure = index.isExpiredAt(sequence, index.getCommitted().sequence()) ? failure : e;
      }
      BitSet erased = erasedBaskets.get(sequence);
      if (payload != null && erased != null && !Redaction.of(payload).containsAll(erased)) {
        payload = Redaction.of(payload).eraseBaskets(erased, entry.header().summary());
      }
      records.add(new LogRecord(entry.header(), payload));
    }
    if (failure != null) {
      // The frame may be the last intact one. It stays until the repair has superseded it.
      throw failure;
    }
    files.replaceSegments(usages.stream().map(usage -> usage.segment).toList(), entries, records);
  }
}
