package io.bordermine.core.result;

/** Numbers a set of plan indexes in ascending order. Immutable. */
final class PlanRows {
  static final int ABSENT = -1;

  private final long[] words;

  /** The row of the first bit of each word, followed by the number of rows. */
  private final int[] firstRows;

  /** Takes a bit for each plan index, which must not be modified afterwards. */
  PlanRows(long[] words) {
    this.words = words;
    firstRows = new int[words.length + 1];
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      firstRows[wordIndex + 1] = firstRows[wordIndex] + Long.bitCount(words[wordIndex]);
    }
  }

  int getWordCount() {
    return words.length;
  }

  int getFirstRow(int wordIndex) {
    return firstRows[wordIndex];
  }

  int getRowCount() {
    return firstRows[words.length];
  }

  /** Returns the row of {@code planIndex}, or {@link #ABSENT}. */
  int findRow(int planIndex) {
    int wordIndex = planIndex >>> 6;
    if (wordIndex >= words.length) {
      return ABSENT;
    }
    long word = words[wordIndex];
    int row = firstRows[wordIndex] + Long.bitCount(word & ((1L << planIndex) - 1));
    return row | ((int) (word >>> planIndex & 1) - 1);
  }

  int[] listIndexes(int startWord, int endWord) {
    return PlanSelection.listBits(words, startWord, endWord);
  }
}
