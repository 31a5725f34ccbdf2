package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.bordermine.core.ItemsetTable;
import org.junit.jupiter.api.Test;

final class RowIndexTest {
  @Test
  void distinguishesRowsWithEqualSlotAndUpperHashHalf() {
    // The hashes of these ids agree in their upper 32 and lower 14 bits.
    int first = 969_240;
    int second = 35_010_541;
    var table =
        new ItemsetTable(
            new String[0],
            new int[] {0, 1, 2, 4},
            new int[] {first, second, first, second},
            new long[3],
            null);
    int[] subsetRows = new int[2];

    new RowIndex(table).findSubsetRows(2, true, subsetRows, 0);

    assertArrayEquals(new int[] {1, 0}, subsetRows);
  }
}
