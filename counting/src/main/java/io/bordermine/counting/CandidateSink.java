package io.bordermine.counting;

/** Receives the candidates of a scan in chunks, from all of its threads at once. */
public interface CandidateSink {
  /** Returns the count up to which the next chunk omits candidates. It may rise during a scan. */
  int getWatermark();

  /** Receives counts by candidate key. The scan reuses {@code candidates} after the call. */
  void acceptCandidates(CountList candidates);
}
