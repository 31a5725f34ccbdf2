package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.LogBase;
import io.bordermine.site.log.format.LogRecord;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.IndexEntry;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends to the newest segment. Each process starts a new one, so a torn tail stays untouched. */
final class SegmentWriter {
  private final Disk disk;
  private final SegmentFiles files;
  private final int segmentBytes;
  private Disk.@Nullable File file;
  private long segment;
  private volatile int durableSize;
  private boolean hasFailedWrite;

  SegmentWriter(Disk disk, SegmentFiles files, int segmentBytes) {
    this.disk = disk;
    this.files = files;
    this.segmentBytes = segmentBytes;
  }

  /** Makes {@code records} durable with one write and one sync, and returns their locations. */
  List<IndexEntry> writeRecords(List<LogRecord> records, RecordId committed, LogBase base)
      throws IOException {
    // Not directly after the last write: compaction would see the segment before it is indexed.
    if (durableSize >= segmentBytes) {
      sealSegment();
    }
    Disk.File target = file;
    if (target == null) {
      List<Long> existing = files.listSegments();
      segment = Math.max(segment, existing.isEmpty() ? 0 : existing.getLast()) + 1;
      target = disk.open(SegmentFiles.formatName(segment));
      file = target;
    }
    discardFailedWrite(target);
    int offset = durableSize;
    SegmentFormat.Block block = files.getFormat().encodeBlock(offset, records, committed, base);
    int size = offset + block.bytes().remaining();
    try {
      target.write(offset, block.bytes());
      target.sync();
      if (offset == 0) {
        disk.syncDirectory();
      }
    } catch (IOException e) {
      hasFailedWrite = true;
      try {
        discardFailedWrite(target);
      } catch (IOException suppressed) {
        e.addSuppressed(suppressed);
      }
      throw e;
    }
    durableSize = size;
    return block.frames().stream().map(frame -> IndexEntry.of(segment, frame)).toList();
  }

  /**
   * After a failed sync, Linux marks the pages clean: they stay readable, and a later sync succeeds
   * without writing them. They must not be found by a recovery.
   */
  private void discardFailedWrite(Disk.File target) throws IOException {
    if (hasFailedWrite) {
      target.truncate(durableSize);
      target.sync();
      hasFailedWrite = false;
    }
  }

  int getActiveSize() {
    return durableSize;
  }

  void sealSegment() throws IOException {
    Disk.File sealed = file;
    if (sealed != null) {
      files.getSealedSizes().put(segment, durableSize);
      file = null;
      durableSize = 0;
      sealed.close();
    }
  }
}
