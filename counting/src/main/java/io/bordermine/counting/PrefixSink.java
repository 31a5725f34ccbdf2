package io.bordermine.counting;

/** Receives the prefixes of sorted baskets. */
interface PrefixSink {
  /** The rank under which a whole basket is added. */
  int WHOLE_BASKET = 0;

  /** Adds a separator and the ascending ranks that precede {@code rank} in one basket. */
  void addPrefix(int rank, int[] entries, int start, int length);
}
