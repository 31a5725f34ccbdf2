package io.bordermine.counting;

/** Collects all candidates above a fixed watermark. */
public final class CandidateCollector implements CandidateSink {
  private final int watermark;
  private final CountList collected = new CountList();

  public CandidateCollector(long watermark) {
    this.watermark = Math.clamp(watermark, 0, Integer.MAX_VALUE);
  }

  @Override
  public int getWatermark() {
    return watermark;
  }

  @Override
  public synchronized void acceptCandidates(CountList candidates) {
    collected.addAll(candidates);
  }

  public synchronized CountList getCandidates() {
    return collected;
  }
}
