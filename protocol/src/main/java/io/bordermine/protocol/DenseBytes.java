package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The small values of a dense vector, as after a bulk load: a signed byte for each plan index. */
public record DenseBytes(byte[] values) {
  public static final int MAX_MAGNITUDE = -Byte.MIN_VALUE;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final long BYTE_SIGNS = 0x0080008000800080L;
  private static final long SHORT_SIGNS = 0x8000800080008000L;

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

  /**
   * Adds a range of the values to the same range of {@code target}, four within a word. A loop over
   * single shorts takes up to seven times as long; see journal/decisions/count-codec.md.
   */
  public void addTo(short[] target, int start, int end) {
    MemorySegment words = MemorySegment.ofArray(target);
    int index = start;
    for (; index < end - 3; index += 4) {
      long added = Integer.toUnsignedLong((int) INTS.get(values, index));
      added = (added | (added << 16)) & 0x0000ffff0000ffffL;
      added = (added | (added << 8)) & 0x00ff00ff00ff00ffL;
      added |= (added & BYTE_SIGNS) * 0x1fe;
      long word = words.get(ValueLayout.JAVA_LONG_UNALIGNED, 2L * index);
      long sum = ((word & ~SHORT_SIGNS) + (added & ~SHORT_SIGNS)) ^ ((word ^ added) & SHORT_SIGNS);
      words.set(ValueLayout.JAVA_LONG_UNALIGNED, 2L * index, sum);
    }
    for (; index < end; index++) {
      target[index] = (short) (target[index] + values[index]);
    }
  }

  void visitParts(VectorSink sink) {
    var buffer = new PartBuffer(sink);
    for (int index = 0; index < values.length; index++) {
      buffer.addUnlessZero(index, values[index]);
    }
    buffer.flushRest();
  }
}
