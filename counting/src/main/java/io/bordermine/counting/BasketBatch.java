package io.bordermine.counting;

import io.bordermine.core.Amounts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parsed baskets with their own dictionary. The arrays are shared and must not be modified.
 *
 * @param packedNames the distinct name of each code
 * @param offsets basket {@code b} has the codes from {@code items[offsets[b]]} to before {@code
 *     items[offsets[b + 1]]}
 * @param items codes in any order; a basket has at least one code and repeats none
 * @param amounts the {@link Amounts amount} of each element of {@code items}; null if no basket has
 *     any
 */
public record BasketBatch(
    PackedNames packedNames,
    int[] offsets,
    int[] items,
    BasketTags tags,
    long @Nullable [] amounts) {
  public BasketBatch(PackedNames packedNames, int[] offsets, int[] items) {
    this(packedNames, offsets, items, BasketTags.NONE, null);
  }

  public BasketBatch(String[] itemNames, int[] offsets, int[] items) {
    this(PackedNames.of(itemNames), offsets, items);
  }

  /** Returns the name of each code. The first call decodes them. */
  public String[] itemNames() {
    return packedNames.getStrings();
  }

  public int getBasketCount() {
    return offsets.length - 1;
  }

  public BasketBatch withTags(BasketTags newTags) {
    return new BasketBatch(packedNames, offsets, items, newTags, amounts);
  }

  public boolean hasAmounts(int basket) {
    return amounts != null && amounts[offsets[basket]] != Amounts.NONE;
  }

  /** Returns the baskets with {@code indexes}, and only their names. */
  public BasketBatch selectBaskets(int[] indexes) {
    int[] newOffsets = new int[indexes.length + 1];
    IntArrayList newItems = new IntArrayList();
    IntArrayList usedCodes = new IntArrayList();
    int[] newCodes = new int[packedNames.size()];
    Arrays.fill(newCodes, -1);
    for (int basket = 0; basket < indexes.length; basket++) {
      for (int index = offsets[indexes[basket]]; index < offsets[indexes[basket] + 1]; index++) {
        int code = items[index];
        if (newCodes[code] < 0) {
          newCodes[code] = usedCodes.size();
          usedCodes.add(code);
        }
        newItems.add(newCodes[code]);
      }
      newOffsets[basket + 1] = newItems.size();
    }
    return new BasketBatch(
        packedNames.selectNames(usedCodes.toIntArray()),
        newOffsets,
        newItems.toIntArray(),
        tags.selectBaskets(indexes),
        amounts == null
            ? null
            : Arrays.stream(indexes)
                .mapToObj(basket -> Arrays.stream(amounts, offsets[basket], offsets[basket + 1]))
                .flatMapToLong(basket -> basket)
                .toArray());
  }
}
