package io.bordermine.site.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Rewrites sealed segments to reclaim payloads, to merge small files and to remove corruption. */
final class Compactor {
  private final SegmentFiles files;
  private final LogIndex index;
  private final LogSettings settings;
  private long lastScrubbedSegment;

  /** One sealed segment, and the size that a rewrite would leave. */
  private static final class Usage {
    final long segment;
    final int size;
    long firstSequence = Long.MAX_VALUE;
    long lastSequence;
    long retainedSize = SegmentFormat.FILE_HEADER_SIZE;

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

  /** Does at most one rewrite, and returns whether it did. */
  boolean compactOnce() throws IOException {
    long reclaimSequence = findReclaimSequence();
    List<Usage> usages = List.copyOf(measureSegments(reclaimSequence).values());
    // With this much garbage tolerated, expiry in insertion order never copies a payload.
    long toleratedGarbage = Math.max(2L * settings.segmentBytes(), index.getLiveBytes() / 20);
    if (usages.stream().mapToLong(Usage::getGarbageSize).sum() > toleratedGarbage) {
      Comparator<Usage> byYield =
          Comparator.comparingDouble(usage -> (double) usage.getGarbageSize() / usage.retainedSize);
      rewriteSegments(List.of(usages.stream().max(byYield).orElseThrow()), reclaimSequence);
      return true;
    }
    for (int i = 0; i + 1 < usages.size(); i++) {
      if (usages.get(i).size + usages.get(i + 1).size <= settings.segmentBytes() / 4) {
        rewriteSegments(usages.subList(i, i + 2), reclaimSequence);
        return true;
      }
    }
    return false;
  }

  /** Verifies the next sealed segment in rotation, and rewrites it if any byte is invalid. */
  void scrubNextSegment() throws IOException {
    long reclaimSequence = findReclaimSequence();
    NavigableMap<Long, Usage> usages = measureSegments(reclaimSequence);
    if (usages.isEmpty()) {
      return;
    }
    Map.Entry<Long, Usage> next = usages.higherEntry(lastScrubbedSegment);
    Usage usage = (next == null ? usages.firstEntry() : next).getValue();
    lastScrubbedSegment = usage.segment;
    int validSize =
        files.scanSegment(usage.segment).stream()
            .filter(frame -> frame.payload() != SegmentFormat.Payload.CORRUPT)
            .mapToInt(SegmentFormat.Frame::size)
            .sum();
    if (SegmentFormat.FILE_HEADER_SIZE + validSize != usage.size) {
      rewriteSegments(List.of(usage), reclaimSequence);
    }
  }

  /** Returns the sequence up to which expired batches are no longer retained. */
  private long findReclaimSequence() {
    long remaining = Math.max(settings.minRetainedBytes(), index.getLiveBytes() / 10);
    long sequence = index.getCommitted().sequence();
    for (; sequence > 0 && remaining > 0; sequence--) {
      RecordHeader header = index.getHeader(sequence);
      remaining -= header.isInsert() ? 0 : header.summary().payloadSize();
    }
    return sequence;
  }

  private NavigableMap<Long, Usage> measureSegments(long reclaimSequence) {
    NavigableMap<Long, Usage> usages = new TreeMap<>();
    files
        .getSealedSizes()
        .forEach((segment, size) -> usages.put(segment, new Usage(segment, size)));
    long lastSequence = index.getTail().sequence();
    for (long sequence = 1; sequence <= lastSequence; sequence++) {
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
    for (IndexEntry entry : entries) {
      long sequence = entry.getSequence();
      boolean reclaimed = index.isExpiredAt(sequence, reclaimSequence);
      records.add(new LogRecord(entry.header(), reclaimed ? null : files.readPayload(sequence)));
    }
    files.replaceSegments(usages.stream().map(usage -> usage.segment).toList(), entries, records);
  }
}
