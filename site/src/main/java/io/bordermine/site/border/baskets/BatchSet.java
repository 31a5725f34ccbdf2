package io.bordermine.site.border.baskets;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.stream.LongStream;

/** A set of batch keys. Neighbouring keys take a few bits each. */
public final class BatchSet {
  private static final int WORD_BITS = 6;

  private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();

  public boolean contains(long key) {
    return (words.get(key >>> WORD_BITS) & (1L << key)) != 0;
  }

  public void add(long key) {
    setWord(key >>> WORD_BITS, words.get(key >>> WORD_BITS) | (1L << key));
  }

  /** Returns whether {@code key} was present. */
  boolean remove(long key) {
    boolean present = contains(key);
    setWord(key >>> WORD_BITS, words.get(key >>> WORD_BITS) & ~(1L << key));
    return present;
  }

  void addAll(BatchSet other) {
    words.ensureCapacity(words.size() + other.words.size());
    other
        .words
        .keySet()
        .forEach((long index) -> setWord(index, words.get(index) | other.words.get(index)));
  }

  void removeAll(BatchSet other) {
    other
        .words
        .keySet()
        .forEach((long index) -> setWord(index, words.get(index) & ~other.words.get(index)));
  }

  /** Returns the keys in ascending order. */
  public LongStream streamKeys() {
    return words
        .keySet()
        .longStream()
        .sorted()
        .mapMulti((index, consumer) -> {
          for (long word = words.get(index); word != 0; word &= word - 1) {
            consumer.accept((index << WORD_BITS) + Long.numberOfTrailingZeros(word));
          }
        });
  }

  private void setWord(long index, long word) {
    if (word == 0) {
      words.remove(index);
    } else {
      words.put(index, word);
    }
  }
}
