package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * Codes plan indexes as a byte for each gap, which Zstandard compresses. The subsets of a basket
 * repeat patterns of gaps, so this is smaller than {@link NumberWriter}'s code, and much faster.
 */
final class ByteGaps implements KeySource {
  /** This byte advances by its value, and ends no gap. */
  private static final int CONTINUATION = 255;

  /** A frame does not repay its header and its tables below this. */
  private static final int MIN_KEY_COUNT = 2048;

  /** The changes of a smaller plan are dense, and would take 10% more bytes. */
  private static final int MIN_LAST_KEY = 1 << 17;

  /** Beyond this, most bytes would be continuations. */
  private static final int MAX_MEAN_GAP = 1024;

  private final int length;
  private final byte[] gaps;
  private int position;
  private long previous = -1;

  ByteGaps(CodedInputStream input) throws IOException {
    length = input.readUInt32();
    gaps = ByteFrames.decompressBytes(input.readUInt32(), input);
    if (length < 0 || length > gaps.length) {
      throw new IOException(gaps.length + " bytes cannot hold " + length + " gaps");
    }
  }

  static boolean isSuitedTo(long[] keys) {
    return keys.length >= MIN_KEY_COUNT
        && keys[keys.length - 1] >= MIN_LAST_KEY
        && keys[keys.length - 1] < Math.min(Integer.MAX_VALUE, (long) MAX_MEAN_GAP * keys.length);
  }

  static void writeKeys(long[] keys, CodedOutputStream output) throws IOException {
    byte[] gaps = new byte[keys.length + (int) (keys[keys.length - 1] / CONTINUATION)];
    int byteCount = 0;
    long previous = -1;
    for (long key : keys) {
      long gap = key - previous - 1;
      for (; gap >= CONTINUATION; gap -= CONTINUATION) {
        gaps[byteCount++] = (byte) CONTINUATION;
      }
      gaps[byteCount++] = (byte) gap;
      previous = key;
    }
    output.writeUInt32NoTag(keys.length);
    ByteFrames.writeBytes(gaps, byteCount, /* maxRatio= */ Double.POSITIVE_INFINITY, output);
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void readKeys(long[] keys) {
    long key = previous;
    int count = 0;
    while (count < keys.length) {
      // These bytes cannot end too many gaps, so the inner loop has no branch on their values.
      int end = position + keys.length - count;
      for (int offset = position; offset < end; offset++) {
        int gap = gaps[offset] & 0xff;
        int isLast = (gap - CONTINUATION) >>> 31;
        keys[count] = key += gap + isLast;
        count += isLast;
      }
      position = end;
    }
    previous = key;
  }
}
