package io.bordermine.counting;

/** Passes one thread's candidates to a {@link CandidateSink} in chunks. */
final class CandidateBuffer {
  /** A chunk can be sorted within the L2 cache. */
  static final int CHUNK_SIZE = 1 << 15;

  private final CandidateSink sink;
  private final CountList candidates = new CountList();
  private int watermark;

  CandidateBuffer(CandidateSink sink) {
    this.sink = sink;
    this.watermark = sink.getWatermark();
  }

  /** Returns the sink's watermark for the current chunk. */
  int getWatermark() {
    return watermark;
  }

  void add(long key, int count) {
    candidates.add(key, count);
  }

  void flushIfFull() {
    if (candidates.size() >= CHUNK_SIZE) {
      flush();
    }
  }

  void flush() {
    sink.acceptCandidates(candidates);
    candidates.clear();
    watermark = sink.getWatermark();
  }
}
