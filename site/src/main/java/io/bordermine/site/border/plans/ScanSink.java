package io.bordermine.site.border.plans;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CandidateSink;
import io.bordermine.counting.CountList;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Sorts each chunk of a window scan on its thread, and serializes the callbacks. */
record ScanSink(
    IntSupplier watermark,
    Consumer<CountList> trackedConsumer,
    Consumer<SparseVector> candidateConsumer)
    implements CandidateSink {
  @Override
  public synchronized int getWatermark() {
    return watermark.getAsInt();
  }

  @Override
  public void acceptCandidates(CountList candidates) {
    SparseVector sorted = candidates.toVector();
    synchronized (this) {
      candidateConsumer.accept(sorted);
    }
  }

  @Override
  public synchronized boolean acceptTracked(CountList counts) {
    trackedConsumer.accept(counts);
    return true;
  }
}
