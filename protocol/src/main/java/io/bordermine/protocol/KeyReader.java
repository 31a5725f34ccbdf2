package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the keys of {@link VectorCodec#writeKeys}, a part at a time. */
final class KeyReader implements KeySource {
  private final NumberReader gaps;
  private final @Nullable Rows rows;
  private long previous = -1;

  private long[] firstKeys = {0};
  private long[] firstColumns = {};

  /** The upper and the lower half of the first key of each row after row 0. */
  private record Rows(NumberReader gaps, NumberReader firstColumns) {}

  KeyReader(CodedInputStream input) throws IOException {
    gaps = new NumberReader(input);
    rows = input.readBool() ? new Rows(new NumberReader(input), new NumberReader(input)) : null;
  }

  @Override
  public int getLength() {
    return gaps.length;
  }

  @Override
  public void readKeys(long[] numbers) throws IOException {
    if (rows == null) {
      readKeysOfOneRow(numbers);
      return;
    }
    gaps.readNumbers(numbers, numbers.length);
    readFirstKeys(rows, numbers);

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
    recordLastKey(key, signBits);
  }

  private void readKeysOfOneRow(long[] keys) throws IOException {
    long key = previous;
    long signBits = 0;
    gaps.readNumbers(keys, keys.length);
    for (int index = 0; index < keys.length; index++) {
      long gap = keys[index];
      keys[index] = key += gap;
      signBits |= key | (gap - 1);
    }
    recordLastKey(key, signBits);
  }

  private void recordLastKey(long key, long signBits) throws IOException {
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
      firstKeys = new long[numbers.length + 1];
      firstColumns = new long[numbers.length];
    }
    source.gaps().readNumbers(firstKeys, (int) rowCount);
    source.firstColumns().readNumbers(firstColumns, (int) rowCount);
    long row = Math.max(0, previous) >>> 32;
    for (int index = 0; index < rowCount; index++) {
      row += firstKeys[index] + 1;
      firstKeys[index] = (row << 32) + firstColumns[index];
    }
  }
}
