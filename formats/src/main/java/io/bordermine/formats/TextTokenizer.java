package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.LongSupplier;

/** Splits lines of UTF-8 into baskets, on one thread. */
final class TextTokenizer {
  private static final int BLOCK_BYTES = 2048;

  /** Bounds the memory, and the names that each batch of a stream repeats. */
  private static final int MAX_KEPT_NAME_BYTES = 2 << 20;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final BasketBatchBuilder builder;

  /** The highest delimiter plus 1, in each byte. */
  private final long delimiterBounds;

  /** For each byte value, bit 0 if it ends an item and bit 1 if it ends a line. */
  private final byte[] delimiterFlags = new byte[256];

  /** The last delimiter before the current block, then those within it. */
  private final int[] delimiterOffsets = new int[BLOCK_BYTES + 1];

  private final int[] codes = new int[BLOCK_BYTES];

  /** 1 for each item of the current block that a CR or LF follows. */
  private final byte[] lineEndFlags = new byte[BLOCK_BYTES];

  private int lineEndCount;

  TextTokenizer(String separators, BasketBatchBuilder builder) {
    this.builder = builder;
    int highestDelimiter = 0;
    for (byte delimiter : (separators + "\r\n").getBytes(US_ASCII)) {
      delimiterFlags[delimiter] = (byte) (delimiter == '\r' || delimiter == '\n' ? 3 : 1);
      highestDelimiter = Math.max(highestDelimiter, delimiter);
    }
    delimiterBounds = LOW_BITS * (highestDelimiter + 1);
  }

  /** Parses whole lines. Calls {@code firstLineNumber} only to report an error. */
  BasketBatch parseLines(byte[] text, int start, int end, LongSupplier firstLineNumber) {
    lineEndCount = 0;
    try {
      delimiterOffsets[0] = start - 1;
      for (int offset = start; offset < end; offset += BLOCK_BYTES) {
        int count = findDelimiters(text, offset, Math.min(end, offset + BLOCK_BYTES));
        builder.findCodes(text, delimiterOffsets, count, codes);
        addItems(text, count);
        delimiterOffsets[0] = delimiterOffsets[count];
      }
      int itemStart = delimiterOffsets[0] + 1;
      if (itemStart < end) {
        builder.addItem(text, itemStart, end - itemStart);
      }
      return builder.build(MAX_KEPT_NAME_BYTES);
    } catch (BordermineException e) {
      long lineNumber = firstLineNumber.getAsLong() + lineEndCount;
      throw new BordermineException(e.getCode(), "line " + lineNumber + ": " + e.getMessage());
    }
  }

  /** Returns the number of line ends in the last parsed text. */
  int getLineEndCount() {
    return lineEndCount;
  }

  /** Branches once for 64 bytes, because item lengths are unpredictable. */
  private int findDelimiters(byte[] text, int start, int end) {
    int count = 0;
    for (int offset = start; offset < end; offset += Long.SIZE) {
      long candidates =
          end - offset < Long.SIZE ? (1L << (end - offset)) - 1 : findLowBytes(text, offset);
      for (; candidates != 0; candidates &= candidates - 1) {
        int candidate = offset + Long.numberOfTrailingZeros(candidates);
        delimiterOffsets[count + 1] = candidate;
        int flags = delimiterFlags[text[candidate] & 0xFF];
        lineEndFlags[count] = (byte) (flags >> 1);
        count += flags & 1;
      }
    }
    return count;
  }

  /** Returns a bit for each of 64 bytes that is ASCII and at most the highest delimiter. */
  private long findLowBytes(byte[] text, int offset) {
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += Long.BYTES) {
      long word = (long) WORDS.get(text, offset + index);
      long highBits = ~(((word | HIGH_BITS) - delimiterBounds) | word) & HIGH_BITS;
      // The product has the high bit of each byte in its top byte.
      bits |= (highBits * 0x0002040810204081L) >>> 56 << index;
    }
    return bits;
  }

  private void addItems(byte[] text, int count) {
    for (int index = 0; index < count; index++) {
      int basketCount = builder.getBasketCount();
      index = builder.addCodes(codes, lineEndFlags, index, count);
      lineEndCount += builder.getBasketCount() - basketCount;
      if (index < count) {
        addItem(text, delimiterOffsets[index] + 1, delimiterOffsets[index + 1]);
      }
    }
  }

  /** Adds an item that may be new, repeated or empty. */
  private void addItem(byte[] text, int start, int end) {
    if (end > start) {
      builder.addItem(text, start, end - start);
    }
    if (text[end] == '\r' || (text[end] == '\n' && (end == 0 || text[end - 1] != '\r'))) {
      builder.endBasket();
      lineEndCount++;
    }
  }
}
