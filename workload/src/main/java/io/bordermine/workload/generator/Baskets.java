package io.bordermine.workload.generator;

import java.util.Arrays;
import java.util.List;

/**
 * Baskets of distinct non-negative item codes.
 *
 * @param offsets basket {@code i} is {@code items[offsets[i]]} up to {@code items[offsets[i + 1]]}
 */
public record Baskets(int[] items, int[] offsets) {
  public static Baskets copyOf(List<int[]> baskets) {
    int[] offsets = new int[baskets.size() + 1];
    for (int index = 0; index < baskets.size(); index++) {
      offsets[index + 1] = offsets[index] + baskets.get(index).length;
    }
    return new Baskets(baskets.stream().flatMapToInt(Arrays::stream).toArray(), offsets);
  }

  public int size() {
    return offsets.length - 1;
  }

  /** Returns the sum of the basket lengths; {@code items} may be longer. */
  public int getOccurrenceCount() {
    return offsets[size()];
  }

  public int[] getBasket(int index) {
    return Arrays.copyOfRange(items, offsets[index], offsets[index + 1]);
  }

  /** Returns one line for each basket, with decimal codes separated by spaces. */
  public byte[] toFimiText() {
    int length = 0;
    for (int offset = 0; offset < getOccurrenceCount(); offset++) {
      length += countDigits(items[offset]) + 1;
    }
    byte[] text = new byte[length];
    for (int basket = size() - 1; basket >= 0; basket--) {
      byte separator = '\n';
      for (int offset = offsets[basket + 1] - 1; offset >= offsets[basket]; offset--) {
        text[--length] = separator;
        separator = ' ';
        int code = items[offset];
        do {
          text[--length] = (byte) ('0' + code % 10);
          code /= 10;
        } while (code > 0);
      }
    }
    return text;
  }

  private static int countDigits(int code) {
    return code >= 100_000
        ? 5 + countDigits(code / 100_000)
        : 1
            + ((9 - code) >>> 31)
            + ((99 - code) >>> 31)
            + ((999 - code) >>> 31)
            + ((9999 - code) >>> 31);
  }
}
