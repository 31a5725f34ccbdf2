package io.bordermine.site.log;

/** A record and the location of its frame. */
record IndexEntry(RecordHeader header, long segment, int offset, int size, boolean hasPayload) {
  static IndexEntry of(long segment, SegmentFormat.Frame frame) {
    boolean hasPayload = frame.payload() == SegmentFormat.Payload.INTACT;
    return new IndexEntry(frame.header(), segment, frame.offset(), frame.size(), hasPayload);
  }

  /** Returns whether the frame was written with a payload, even if that is not intact. */
  boolean storesPayload() {
    return hasPayload || size > SegmentFormat.computeSizeWithoutPayload(header);
  }

  IndexEntry withPayload() {
    return new IndexEntry(header, segment, offset, size, true);
  }

  IndexEntry withoutPayload() {
    return new IndexEntry(header, segment, offset, size, false);
  }

  boolean hasSameFrame(IndexEntry other) {
    return withoutPayload().equals(other.withoutPayload());
  }

  long getSequence() {
    return header.getSequence();
  }
}
