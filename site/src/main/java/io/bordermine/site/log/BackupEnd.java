package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.util.List;

/**
 * Records and verifies where the log of a backup ends. Segment 0, which no node creates, repeats
 * the last header and marks it as committed. It sorts first, so an interrupted copy of a backup has
 * it.
 */
final class BackupEnd {
  private static final long SEGMENT = 0;

  private final Disk disk;
  private final LogIndex index;
  private final SegmentFiles files;

  BackupEnd(Disk disk, String site, LogIndex index) {
    this.disk = disk;
    this.index = index;
    files = new SegmentFiles(disk, site, index);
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
    List<SegmentFormat.Frame> frames = files.scanSegment(SEGMENT, false).frames();
    return frames.isEmpty()
        ? index.getTail().sequence() == 0 && files.listSegments().size() == 1
        : frames.getLast().header().position().equals(index.getTail());
  }

  /** Without a recorded end, throws if the bytes after the tail may be a later, corrupt record. */
  void checkTrailingBytes() throws IOException {
    long tailSequence = index.getTail().sequence();
    IndexEntry last = index.findEntry(tailSequence);
    for (long segment : files.listSegments()) {
      if (segment == SEGMENT || (last != null && segment < last.segment())) {
        continue;
      }
      SegmentFormat.Content content = files.scanSegment(segment, false);
      int size = files.getSealedSizes().getOrDefault(segment, 0);
      int offset = last != null && segment == last.segment() ? last.offset() : content.headerSize();
      for (SegmentFormat.Frame frame : content.frames()) {
        if (frame.offset() == offset
            && (frame.header().getSequence() <= tailSequence || isCutOff(frame))) {
          offset += frame.size();
        }
      }
      if (offset < size) {
        throw new IOException(
            ("record %d of the backup is corrupt; to restore only the earlier records, truncate %s"
                    + " to %d bytes and delete any later segment")
                .formatted(tailSequence + 1, SegmentFiles.formatName(segment), offset));
      }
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
