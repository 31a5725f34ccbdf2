package io.bordermine.site.batch;

import static java.util.Objects.requireNonNull;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The baskets of a batch with their receipt ids.
 *
 * @param ids one for each basket, empty if it has none; null if the batch has no id at all
 * @param absentIds the receipts without a basket: in a request those without items, and in the log
 *     those that were skipped, followed by the tombstones
 */
public record BatchContent(BasketBatch baskets, @Nullable PackedNames ids, PackedNames absentIds) {
  private static final PackedNames NO_IDS = PackedNames.of(new String[0]);

  public BatchContent(BasketBatch baskets, @Nullable PackedNames ids) {
    this(baskets, ids, NO_IDS);
  }

  /**
   * Returns what the log stores: only the ids of the baskets at {@code skippedIndexes}, and only
   * the receipts without items at {@code tombstoneIndexes}.
   */
  public BatchContent skipBaskets(BitSet skippedIndexes, int[] tombstoneIndexes) {
    BatchContent kept = removeBaskets(skippedIndexes);
    PackedNames skipped = requireNonNull(ids).selectNames(skippedIndexes.stream().toArray());
    return new BatchContent(
        kept.baskets, kept.ids, concatenateIds(skipped, absentIds.selectNames(tombstoneIndexes)));
  }

  /** Returns the id of a basket, or beyond the baskets an absent one. */
  public String getId(int index) {
    int basketCount = baskets.getBasketCount();
    PackedNames id =
        index < basketCount
            ? requireNonNull(ids).selectNames(new int[] {index})
            : absentIds.selectNames(new int[] {index - basketCount});
    return id.getStrings()[0];
  }

  private static PackedNames concatenateIds(PackedNames first, PackedNames second) {
    int firstBytes = first.getOffsets()[first.size()];
    int secondBytes = second.getOffsets()[second.size()];
    byte[] bytes = Arrays.copyOf(first.getBytes(), firstBytes + secondBytes);
    System.arraycopy(second.getBytes(), 0, bytes, firstBytes, secondBytes);
    int[] offsets = Arrays.copyOf(first.getOffsets(), first.size() + second.size() + 1);
    for (int index = 1; index <= second.size(); index++) {
      offsets[first.size() + index] = firstBytes + second.getOffsets()[index];
    }
    return new PackedNames(bytes, offsets);
  }

  /** Returns the other baskets, in their order. */
  public BatchContent removeBaskets(BitSet removedIndexes) {
    if (removedIndexes.isEmpty()) {
      return this;
    }
    int[] kept =
        IntStream.range(0, baskets.getBasketCount())
            .filter(basket -> !removedIndexes.get(basket))
            .toArray();
    return new BatchContent(
        baskets.selectBaskets(kept), ids == null ? null : ids.selectNames(kept), absentIds);
  }
}
