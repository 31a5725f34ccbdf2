package io.bordermine.site.log;

import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.IndexEntry;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/** The start of the bytes that follow the tail of a recovered log, and may be a later record. */
record TrailingBytes(long segment, int offset) {
  static Optional<TrailingBytes> findAfterTail(
      SegmentFiles files, LogIndex index, Predicate<SegmentFormat.Frame> isIgnored)
      throws IOException {
    long tailSequence = index.getTail().sequence();
    IndexEntry last = index.findEntry(tailSequence);
    for (long segment : files.listSegments()) {
      if (segment == BackupEnd.SEGMENT || (last != null && segment < last.segment())) {
        continue;
      }
      SegmentFormat.Content content = files.scanSegment(segment, true);
      int size = files.getSealedSizes().getOrDefault(segment, 0);
      int offset = last != null && segment == last.segment() ? last.offset() : content.headerSize();
      for (SegmentFormat.Frame frame : content.frames()) {
        if (frame.offset() == offset
            && (frame.header().getSequence() <= tailSequence || isIgnored.test(frame))) {
          offset += frame.size();
        }
      }
      if (offset < size) {
        return Optional.of(new TrailingBytes(segment, offset));
      }
    }
    return Optional.empty();
  }
}
