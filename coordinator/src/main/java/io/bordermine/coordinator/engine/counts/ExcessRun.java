package io.bordermine.coordinator.engine.counts;

import java.util.Arrays;

/**
 * Sums in the order of their keys. An entry is a key above a signed value. A sum that exceeds the
 * value's bits has several entries, and a sum of 0 has none.
 */
final class ExcessRun {
  static final int KEY_BITS = 38;

  /** The keys of one page differ only in this many bits. */
  static final int PAGE_SHIFT = ExcessTable.PAGE_BITS + ExcessTable.ITEM_BITS;

  private static final int VALUE_BITS = Long.SIZE - 1 - KEY_BITS;
  private static final long VALUE_MASK = (1L << VALUE_BITS) - 1;
  private static final long MAX_VALUE = VALUE_MASK >> 1;

  /** For each page, a value that is not negative and that none of its sums exceeds. */
  final long[] pageBounds;

  long[] entries = {};
  int size;

  /** Whether another run may refer to {@link #entries}. */
  private boolean isShared;

  ExcessRun(int pageCount) {
    pageBounds = new long[pageCount];
  }

  /** Returns the part of {@code sum} that one entry can hold. */
  static long limitValue(long sum) {
    return Math.max(-MAX_VALUE, Math.min(MAX_VALUE, sum));
  }

  static long createEntry(long key, long value) {
    return key << VALUE_BITS | (value & VALUE_MASK);
  }

  static long getKey(long entry) {
    return entry >> VALUE_BITS;
  }

  static long getValue(long entry) {
    return entry << (Long.SIZE - VALUE_BITS) >> (Long.SIZE - VALUE_BITS);
  }

  static int getPage(long key) {
    return (int) (key >> PAGE_SHIFT);
  }

  /** The copy shares the entries until either run changes. */
  ExcessRun copy() {
    ExcessRun copy = new ExcessRun(pageBounds.length);
    System.arraycopy(pageBounds, 0, copy.pageBounds, 0, pageBounds.length);
    copy.entries = entries;
    copy.size = size;
    copy.isShared = true;
    isShared = true;
    return copy;
  }

  void clear() {
    entries = new long[0];
    size = 0;
    Arrays.fill(pageBounds, 0);
  }

  /** Returns the offset of the first entry with at least {@code key}. */
  int findOffset(long key) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getKey(entries[middle]) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Adds the first {@code count} of the sorted entries {@code added}. It reuses its array, because
   * the collector would copy each new one during a pause.
   */
  void mergeEntries(long[] added, int count) {
    int end = size + count;
    long[] target =
        isShared || entries.length < end || entries.length / 2 > end
            ? new long[end + end / 16]
            : entries;
    // No key gains more entries than it has in `added`, so the output never overtakes the input.
    System.arraycopy(entries, 0, target, count, size);
    entries = target;
    isShared = false;
    int input = count;
    int output = 0;
    for (int offset = 0; offset < count; ) {
      long key = getKey(added[offset]);
      for (long first = createEntry(key, 0); input < end && target[input] < first; ) {
        target[output++] = target[input++];
      }
      long sum = 0;
      for (; input < end && getKey(target[input]) == key; input++) {
        sum += getValue(target[input]);
      }
      for (; offset < count && getKey(added[offset]) == key; offset++) {
        sum += getValue(added[offset]);
      }
      pageBounds[getPage(key)] = Math.max(pageBounds[getPage(key)], sum);
      for (; sum != limitValue(sum); sum -= limitValue(sum)) {
        target[output++] = createEntry(key, limitValue(sum));
      }
      target[output] = createEntry(key, sum);
      output += (int) ((sum | -sum) >>> 63);
    }
    System.arraycopy(target, input, target, output, end - input);
    size = output + end - input;
  }
}
