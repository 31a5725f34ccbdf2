package io.bordermine.formats;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BatchLimits;
import java.util.function.LongSupplier;

/** Splits lines of UTF-8 into baskets, on one thread. */
final class TextTokenizer {
  private static final int BLOCK_BYTES = 2048;

  private final BasketBatchBuilder builder;

  /** 1 for each byte value that ends an item. */
  private final byte[] delimiterFlags = new byte[256];

  /** The last delimiter before the current block, then those within it. */
  private final int[] delimiterOffsets = new int[BLOCK_BYTES + 1];

  private final int[] codes = new int[BLOCK_BYTES];
  private int lineEndCount;

  TextTokenizer(String separators, BatchLimits limits) {
    builder = new BasketBatchBuilder(limits);
    delimiterFlags['\n'] = 1;
    delimiterFlags['\r'] = 1;
    for (int index = 0; index < separators.length(); index++) {
      delimiterFlags[separators.charAt(index)] = 1;
    }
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
      return builder.build();
    } catch (BordermineException e) {
      long lineNumber = firstLineNumber.getAsLong() + lineEndCount;
      throw new BordermineException(e.getCode(), "line " + lineNumber + ": " + e.getMessage());
    }
  }

  /** Returns the number of line ends in the last parsed text. */
  int getLineEndCount() {
    return lineEndCount;
  }

  /** Does not branch on the bytes, because item lengths are unpredictable. */
  private int findDelimiters(byte[] text, int start, int end) {
    int count = 0;
    for (int offset = start; offset < end; offset++) {
      delimiterOffsets[count + 1] = offset;
      count += delimiterFlags[text[offset] & 0xFF];
    }
    return count;
  }

  private void addItems(byte[] text, int count) {
    for (int index = 0; index < count; index++) {
      int start = delimiterOffsets[index] + 1;
      int end = delimiterOffsets[index + 1];
      if (codes[index] >= 0) {
        builder.addCode(codes[index]);
      } else if (end > start) {
        builder.addItem(text, start, end - start);
      }
      if (text[end] == '\r' || (text[end] == '\n' && (end == 0 || text[end - 1] != '\r'))) {
        builder.endBasket();
        lineEndCount++;
      }
    }
  }
}
