package io.bordermine.core.analysis;

import io.bordermine.core.Digests;
import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.HexFormat;

/**
 * The itemsets that one table has and another lacks, regardless of counts.
 *
 * @param removed has the counts of the earlier table
 */
public record ItemsetDifference(ItemsetTable added, ItemsetTable removed) {
  public static ItemsetDifference compareTables(ItemsetTable before, ItemsetTable after) {
    int[] rowsBefore = RowIndex.findRows(after, before);
    BitSet commonBefore = new BitSet();
    BitSet commonAfter = new BitSet();

    for (int row = 0; row < after.getRowCount(); row++) {
      int rowBefore = rowsBefore[row];
      if (rowBefore != RowIndex.ABSENT) {
        commonBefore.set(rowBefore);
        commonAfter.set(row);
      }
    }
    return new ItemsetDifference(removeRows(after, commonAfter), removeRows(before, commonBefore));
  }

  private static ItemsetTable removeRows(ItemsetTable table, BitSet rows) {
    rows.flip(0, table.getRowCount());
    return ItemsetSelection.gatherRows(table, rows.stream().toArray());
  }

  /** Returns a 128-bit hash of the set of itemsets, independent of counts, row order and ids. */
  public static String computeFingerprint(ItemsetTable table) {
    MessageDigest digest = Digests.createSha256();
    long[] itemHashes = new long[2 * table.itemNames().length];
    for (int item = 0; item < table.itemNames().length; item++) {
      byte[] hash = digest.digest(table.itemNames()[item].getBytes(StandardCharsets.UTF_8));
      ByteBuffer.wrap(hash).asLongBuffer().get(itemHashes, 2 * item, 2);
    }
    long high = 0;
    long low = 0;
    for (int row = 0; row < table.getRowCount(); row++) {
      long rowHigh = 0;
      long rowLow = 0;
      for (int index = table.offsets()[row]; index < table.offsets()[row + 1]; index++) {
        rowHigh += itemHashes[2 * table.items()[index]];
        rowLow += itemHashes[2 * table.items()[index] + 1];
      }
      high += HashCommon.murmurHash3(rowHigh);
      low += HashCommon.murmurHash3(rowLow);
    }
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
