package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Turns the gaps of {@link VectorCodec#writeKeys} into ascending keys, a part at a time. */
final class KeyReader {
  final NumberReader gaps;
  private final @Nullable Rows rows;
  private long previous = -1;
  private long[] rowGaps = {};
  private long[] firstKeys = {0};

  /** The upper and the lower half of the first key of each row after row 0. */
  private record Rows(NumberReader gaps, NumberReader firstColumns) {}

  KeyReader(CodedInputStream input) throws IOException {
    gaps = new NumberReader(input);
    rows = input.readBool() ? new Rows(new NumberReader(input), new NumberReader(input)) : null;
  }

  long[] readAllKeys() throws IOException {
    long[] keys = new long[gaps.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = gaps.readNumber();
    }
    replaceGaps(keys);
    return keys;
  }

  /** Replaces the next numbers of {@link #gaps} by their keys. */
  void replaceGaps(long[] numbers) throws IOException {
    if (rows != null) {
      readFirstKeys(rows, numbers);
    }
    long key = previous;
    long signBits = 0;
    for (int index = 0, row = 0; index < numbers.length; index++) {
      // A branch on the start of a row would be unpredictable.
      long rowMask = (numbers[index] - 1) >> 63;
      long next = numbers[index] + ((firstKeys[row] & rowMask) | (key & ~rowMask));
      row -= (int) rowMask;
      signBits |= next | (next - key - 1);
      numbers[index] = key = next;
    }
    if (signBits < 0) {
      throw new IOException("the keys after " + previous + " do not ascend");
    }
    previous = key;
  }

  private void readFirstKeys(Rows source, long[] numbers) {
    long rowCount = 0;
    for (long gap : numbers) {
      rowCount += (gap - 1) >>> 63;
    }
    if (firstKeys.length <= rowCount) {
      rowGaps = new long[numbers.length];
      firstKeys = new long[numbers.length + 1];
    }
    NumberReader.readPairs(
        source.gaps(), rowGaps, source.firstColumns(), firstKeys, (int) rowCount);
    long row = Math.max(0, previous) >>> 32;
    for (int index = 0; index < rowCount; index++) {
      row += rowGaps[index] + 1;
      firstKeys[index] += row << 32;
    }
  }
}
