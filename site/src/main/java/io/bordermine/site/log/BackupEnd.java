package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.IndexEntry;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Sets and verifies where the log of a backup ends. Segment 0, which no node creates, repeats the
 * last header and marks it as committed. It sorts first, so an interrupted copy of a backup has it.
 */
final class BackupEnd {
  static final long SEGMENT = 0;

  private final Disk disk;
  private final LogIndex index;
  private final SegmentFiles files;

  BackupEnd(Disk disk, String site, LogIndex index) {
    this.disk = disk;
    this.index = index;
    files = new SegmentFiles(disk, site, index);
  }

  /** Removes the frames after the committed record, which a restored node would commit. */
  void removeUncommittedRecords() throws IOException {
    long endSequence = index.getCommitted().sequence();
    if (index.getTail().sequence() == endSequence) {
      return;
    }
    index.truncateChain(endSequence);
    for (long segment : files.listSegments()) {
      List<SegmentFormat.Frame> frames = files.scanSegment(segment, false).frames();
      if (frames.stream().anyMatch(frame -> frame.header().getSequence() > endSequence)) {
        rewriteSegment(segment, frames);
      }
    }
  }

  /** Keeps only those {@code frames} that the index refers to. */
  private void rewriteSegment(long segment, List<SegmentFormat.Frame> frames) throws IOException {
    List<IndexEntry> entries = new ArrayList<>();
    List<LogRecord> records = new ArrayList<>();
    for (SegmentFormat.Frame frame : frames) {
      IndexEntry entry = index.findEntry(frame.header().getSequence());
      if (entry != null && entry.segment() == segment && entry.offset() == frame.offset()) {
        entries.add(entry);
        records.add(new LogRecord(entry.header(), files.readPayloadOrThrow(entry.getSequence())));
      }
    }
    files.replaceSegments(List.of(segment), entries, records);
  }

  /** Appends, because the log of a restored node has the segment already. */
  void writeEnd() throws IOException {
    RecordId tail = RecordId.of(index.getTail());
    IndexEntry last = index.findEntry(tail.sequence());
    List<LogRecord> records =
        last == null ? List.of() : List.of(new LogRecord(last.header(), null));
    try (Disk.File file = disk.open(SegmentFiles.formatName(SEGMENT))) {
      int size = Math.toIntExact(file.size());
      file.write(size, files.getFormat().encodeBlock(size, records, tail, index.getBase()).bytes());
      file.sync();
    }
  }

  /** Returns whether the backup records that it ends at the tail. */
  boolean isRecorded() throws IOException {
    if (!files.listSegments().contains(SEGMENT)) {
      return false;
    }
    SegmentFormat.Content content = files.scanSegment(SEGMENT, false);
    int size = files.getSealedSizes().getOrDefault(SEGMENT, 0);
    if (content.frames().isEmpty()) {
      return size == content.headerSize() && index.findEntry(index.getTail().sequence()) == null;
    }
    SegmentFormat.Frame last = content.frames().getLast();
    return size == last.offset() + last.size() && last.header().position().equals(index.getTail());
  }

  /** Without a recorded end, throws if the backup has had one. */
  void checkSegmentAbsent() throws IOException {
    if (files.listSegments().contains(SEGMENT)) {
      throw new IOException(
          ("%s, which records the end of the backup, is damaged; delete it to restore the records"
                  + " up to sequence %d, which may not be all")
              .formatted(SegmentFiles.formatName(SEGMENT), index.getTail().sequence()));
    }
  }

  /** Without a recorded end, throws if the bytes after the tail may be a later, corrupt record. */
  void checkTrailingBytes() throws IOException {
    Optional<TrailingBytes> trailing =
        TrailingBytes.findAfterTail(files, index, BackupEnd::isCutOff);
    if (trailing.isPresent()) {
      throw new IOException(
          ("record %d of the backup is corrupt; to restore only the earlier records, truncate %s"
                  + " to %d bytes and delete any later segment")
              .formatted(
                  index.getTail().sequence() + 1,
                  SegmentFiles.formatName(trailing.get().segment()),
                  trailing.get().offset()));
    }
  }

  /** A backup of a running node may end within the write that was in progress. */
  private static boolean isCutOff(SegmentFormat.Frame frame) {
    RecordHeader header = frame.header();
    return frame.payload() == SegmentFormat.Payload.CORRUPT
        && frame.size()
            < SegmentFormat.computeSizeWithoutPayload(header) + header.summary().payloadSize();
  }
}
