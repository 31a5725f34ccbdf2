package io.bordermine.site.log.index;

import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.SegmentFormat;

/** A record and the location of its frame. */
public record IndexEntry(
    RecordHeader header, long segment, int offset, int size, boolean hasPayload) {
  public static IndexEntry of(long segment, SegmentFormat.Frame frame) {
    boolean hasPayload = frame.payload() == SegmentFormat.Payload.INTACT;
    return new IndexEntry(frame.header(), segment, frame.offset(), frame.size(), hasPayload);
  }

  /** Returns whether the frame was written with a payload, even if that is not intact. */
  public boolean storesPayload() {
    return hasPayload || size > SegmentFormat.computeSizeWithoutPayload(header);
  }

  public IndexEntry withPayload() {
    return new IndexEntry(header, segment, offset, size, true);
  }

  public IndexEntry withoutPayload() {
    return new IndexEntry(header, segment, offset, size, false);
  }

  boolean hasSameFrame(IndexEntry other) {
    return withoutPayload().equals(other.withoutPayload());
  }

  public long getSequence() {
    return header.getSequence();
  }
}
