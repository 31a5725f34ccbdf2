package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;

/** The small values of a dense vector, as after a bulk load: a signed byte for each plan index. */
public record DenseBytes(byte[] values) {
  public static final int MAX_MAGNITUDE = -Byte.MIN_VALUE;

  static boolean canHold(long value) {
    return (byte) value == value;
  }

  /** Omits the values that it cannot hold. */
  static DenseBytes of(SparseVector vector) {
    byte[] values = new byte[Math.toIntExact(vector.keys()[vector.size() - 1] + 1)];
    for (int offset = 0; offset < vector.size(); offset++) {
      long value = vector.values()[offset];
      values[(int) vector.keys()[offset]] = canHold(value) ? (byte) value : 0;
    }
    return new DenseBytes(values);
  }

  void visitParts(VectorSink sink) {
    var buffer = new PartBuffer(sink);
    for (int index = 0; index < values.length; index++) {
      buffer.addUnlessZero(index, values[index]);
    }
    buffer.flushRest();
  }
}
