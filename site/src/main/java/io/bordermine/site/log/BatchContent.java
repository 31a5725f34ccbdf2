package io.bordermine.site.log;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The baskets of a batch with their receipt ids.
 *
 * @param ids one for each basket, empty if it has none; null if no basket has one
 */
public record BatchContent(BasketBatch baskets, @Nullable PackedNames ids) {
  /** Returns the other baskets, in their order. */
  BatchContent removeBaskets(BitSet removedIndexes) {
    if (removedIndexes.isEmpty()) {
      return this;
    }
    int[] kept =
        IntStream.range(0, baskets.getBasketCount())
            .filter(basket -> !removedIndexes.get(basket))
            .toArray();
    int[] offsets = new int[kept.length + 1];
    IntArrayList items = new IntArrayList();
    IntArrayList usedCodes = new IntArrayList();
    int[] newCodes = new int[baskets.packedNames().size()];
    Arrays.fill(newCodes, -1);
    for (int basket = 0; basket < kept.length; basket++) {
      int end = baskets.offsets()[kept[basket] + 1];
      for (int index = baskets.offsets()[kept[basket]]; index < end; index++) {
        int code = baskets.items()[index];
        if (newCodes[code] < 0) {
          newCodes[code] = usedCodes.size();
          usedCodes.add(code);
        }
        items.add(newCodes[code]);
      }
      offsets[basket + 1] = items.size();
    }
    PackedNames names = baskets.packedNames().selectNames(usedCodes.toIntArray());
    return new BatchContent(
        new BasketBatch(names, offsets, items.toIntArray()),
        ids == null ? null : ids.selectNames(kept));
  }
}
