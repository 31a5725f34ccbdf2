package io.bordermine.coordinator.results;

/** Encoded blocks of rows. Thread-safe. */
interface BlockSource {
  byte[] readBlock(int index);
}
