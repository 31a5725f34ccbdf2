package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the values of {@link VectorCodec#encode}, a part at a time. */
final class ValueReader {
  private final SignCoding signs;
  private final int shift;

  /** If present, {@link #numbers} omits the zeros, and these are the lengths of their runs. */
  private final @Nullable NumberReader zeroRuns;

  private final NumberReader numbers;

  /** The next runs and the numbers after them, from {@link #runOffset} to {@link #runEnd}. */
  private long[] runLengths = {};

  private long[] runNumbers = {};
  private int runOffset;
  private int runEnd;
  private int unreadRunCount;

  /** The zeros of the current run that earlier parts have had. */
  private long consumedZeroCount;

  ValueReader(CodedInputStream input, int length) throws IOException {
    signs = SignCoding.readFrom(input);
    shift = input.readUInt32();
    zeroRuns = input.readBool() ? new NumberReader(input) : null;
    numbers = new NumberReader(input);
    int expectedLength = zeroRuns == null ? length : zeroRuns.length;
    if (numbers.length != expectedLength) {
      throw new IOException(numbers.length + " values instead of " + expectedLength);
    }
    if (zeroRuns != null) {
      unreadRunCount = zeroRuns.length;
      runLengths = new long[Math.min(unreadRunCount, PartBuffer.PART_SIZE)];
      runNumbers = new long[runLengths.length];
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
    long runStart = -consumedZeroCount;
    while ((runOffset < runEnd || readRuns(zeroRuns))
        && runStart + runLengths[runOffset] < values.length) {
      runStart += runLengths[runOffset];
      values[(int) runStart++] = restoreValue(runNumbers[runOffset++]);
    }
    consumedZeroCount = values.length - runStart;
  }

  /** Returns false if no run is left. */
  private boolean readRuns(NumberReader runs) {
    runOffset = 0;
    runEnd = Math.min(unreadRunCount, runLengths.length);
    unreadRunCount -= runEnd;
    runs.readNumbers(runLengths, runEnd);
    numbers.readNumbers(runNumbers, runEnd);
    return runEnd > 0;
  }

  private long restoreValue(long number) {
    return signs.toValue(number) << shift;
  }
}
