package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the values of {@link VectorCodec#encode}, a part at a time. */
final class ValueReader {
  private final boolean signed;
  private final int shift;

  /** If present, {@link #numbers} omits the zeros, and these are the lengths of their runs. */
  private final @Nullable NumberReader zeroRuns;

  private final NumberReader numbers;
  private int remainingRunCount;

  /** The zeros before the next of {@link #numbers}. */
  private long zeroCount;

  ValueReader(CodedInputStream input, int length) throws IOException {
    signed = input.readBool();
    shift = input.readUInt32();
    zeroRuns = input.readBool() ? new NumberReader(input) : null;
    numbers = new NumberReader(input);
    int expectedLength = zeroRuns == null ? length : zeroRuns.length;
    if (numbers.length != expectedLength) {
      throw new IOException(numbers.length + " values instead of " + expectedLength);
    }
    if (zeroRuns != null) {
      remainingRunCount = zeroRuns.length;
      zeroCount = readZeroRun(zeroRuns);
    }
  }

  /** Fills {@code values} with the next ones. */
  void readValues(long[] values) {
    if (zeroRuns == null) {
      numbers.readNumbers(values, values.length);
      for (int index = 0; index < values.length; index++) {
        values[index] = restoreValue(values[index]);
      }
      return;
    }
    Arrays.fill(values, restoreValue(0));
    long index = zeroCount;
    for (; index < values.length; index += 1 + readZeroRun(zeroRuns)) {
      values[(int) index] = restoreValue(numbers.readNumber());
    }
    zeroCount = index - values.length;
  }

  private long readZeroRun(NumberReader runs) {
    return remainingRunCount-- > 0 ? runs.readNumber() : Integer.MAX_VALUE;
  }

  private long restoreValue(long number) {
    return (signed ? CodedInputStream.decodeZigZag64(number + 1) : number + 1) << shift;
  }
}
