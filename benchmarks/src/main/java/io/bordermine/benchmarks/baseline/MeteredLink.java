package io.bordermine.benchmarks.baseline;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.VectorCodec;
import java.util.concurrent.atomic.LongAdder;

/** Carries count vectors from the sites to the coordinator. Thread-safe. */
final class MeteredLink {
  private final LongAdder byteCount = new LongAdder();

  /** Encodes the non-zero {@code counts}, and adds the decoded message to {@code totals}. */
  void sendCounts(long[] counts, long[] totals) {
    ByteString message = VectorCodec.encode(SparseVector.fromDense(counts, 0));
    byteCount.add(message.size());
    addVector(VectorCodec.decode(message), totals);
  }

  private synchronized void addVector(SparseVector vector, long[] totals) {
    vector.addTo(totals);
  }

  /** Returns the payload bytes since the last call. */
  long takeByteCount() {
    return byteCount.sumThenReset();
  }
}
