package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;

/** Encoded blocks of rows. Thread-safe. */
interface BlockSource {
  byte[] readBlock(int index);

  /** Returns the itemsets that some decoded {@code rows} of a block stand for. */
  default ItemsetTable expandRows(ItemsetTable rows) {
    return rows;
  }
}
