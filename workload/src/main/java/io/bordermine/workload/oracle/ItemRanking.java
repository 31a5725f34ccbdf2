package io.bordermine.workload.oracle;

import io.bordermine.workload.generator.Baskets;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Numbers the items that occur at least {@code minCount} times by descending frequency. */
final class ItemRanking {
  static final int SEPARATOR = -1;

  private final int[] codes;
  private final int[] ranks;

  ItemRanking(List<Baskets> batches, long minCount) {
    int[] counts = countItems(batches);
    codes = IntStream.range(0, counts.length).filter(code -> counts[code] >= minCount).toArray();
    IntArrays.stableSort(codes, (first, second) -> Integer.compare(counts[second], counts[first]));
    ranks = new int[counts.length];
    Arrays.fill(ranks, -1);
    for (int rank = 0; rank < codes.length; rank++) {
      ranks[codes[rank]] = rank;
    }
  }

  private static int[] countItems(List<Baskets> batches) {
    int[] counts = new int[0];
    for (Baskets batch : batches) {
      for (int offset = 0; offset < batch.getOccurrenceCount(); offset++) {
        int code = batch.items()[offset];
        counts = IntArrays.grow(counts, code + 1);
        counts[code]++;
      }
    }
    return counts;
  }

  int size() {
    return codes.length;
  }

  int getCode(int rank) {
    return codes[rank];
  }

  /** Writes each basket as a separator and its ranks, and the offset after it to {@code ends}. */
  void encodeBatch(Baskets batch, int[] database, int firstOffset, int[] ends, int firstBasket) {
    int offset = firstOffset;
    for (int basket = 0; basket < batch.size(); basket++) {
      database[offset] = SEPARATOR;
      offset = encodeBasket(batch, basket, database, offset + 1);
      ends[firstBasket + basket] = offset;
    }
  }

  /** Writes a basket's ascending ranks to {@code output} at {@code start}; returns their end. */
  int encodeBasket(Baskets batch, int basket, int[] output, int start) {
    int end = start;
    for (int offset = batch.offsets()[basket]; offset < batch.offsets()[basket + 1]; offset++) {
      int code = batch.items()[offset];
      if (code < ranks.length && ranks[code] >= 0) {
        output[end++] = ranks[code];
      }
    }
    Arrays.sort(output, start, end);
    return end;
  }
}
