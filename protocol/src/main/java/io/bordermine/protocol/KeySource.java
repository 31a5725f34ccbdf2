package io.bordermine.protocol;

import java.io.IOException;

/** The ascending keys of an encoded vector, which are read a part at a time. */
sealed interface KeySource permits ByteGaps, KeyReader {
  int getLength();

  /** Fills {@code keys} with the next ones. */
  void readKeys(long[] keys) throws IOException;
}
