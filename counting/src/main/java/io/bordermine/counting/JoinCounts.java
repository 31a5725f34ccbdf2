package io.bordermine.counting;

/** How often each of some items occurs in the baskets of one itemset. Thread-safe. */
final class JoinCounts {
  final int[] counts;

  private final int[] codes;

  /** Takes the dictionary code of each item. */
  JoinCounts(int[] codes) {
    this.codes = codes;
    this.counts = new int[codes.length];
  }

  /** Resets the items' elements of a histogram by code. The others are never read. */
  void clearRow(int[] row) {
    for (int code : codes) {
      row[code] = 0;
    }
  }

  synchronized void addRow(int[] row) {
    for (int index = 0; index < codes.length; index++) {
      counts[index] += row[codes[index]];
    }
  }
}
