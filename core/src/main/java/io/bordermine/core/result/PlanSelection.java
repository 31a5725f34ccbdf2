package io.bordermine.core.result;

/** An immutable set of plan indexes, as a bitmap. */
public final class PlanSelection {
  private final long[] words;
  private final int count;

  PlanSelection(long[] words) {
    this.words = words;
    count = countBits(words, 0, words.length);
  }

  public int getCount() {
    return count;
  }

  long[] copyWords() {
    return words.clone();
  }

  int[] listIndexes() {
    return listBits(words, 0, words.length);
  }

  /** Returns the indexes from {@code start} to before {@code end}, which are multiples of 64. */
  public int[] listIndexes(int start, int end) {
    return listBits(words, start / Long.SIZE, Math.min(words.length, end / Long.SIZE));
  }

  private static int countBits(long[] words, int startWord, int endWord) {
    int bitCount = 0;
    for (int wordIndex = startWord; wordIndex < endWord; wordIndex++) {
      bitCount += Long.bitCount(words[wordIndex]);
    }
    return bitCount;
  }

  static int[] listBits(long[] words, int startWord, int endWord) {
    int[] indexes = new int[countBits(words, startWord, endWord)];
    for (int wordIndex = startWord, row = 0; wordIndex < endWord; wordIndex++) {
      for (long bits = words[wordIndex]; bits != 0; bits &= bits - 1) {
        indexes[row++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return indexes;
  }
}
