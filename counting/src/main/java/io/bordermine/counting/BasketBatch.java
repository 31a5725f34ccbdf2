package io.bordermine.counting;

/**
 * Parsed baskets with their own dictionary. The arrays are shared and must not be modified.
 *
 * @param packedNames the distinct name of each code
 * @param offsets basket {@code b} has the codes from {@code items[offsets[b]]} to before {@code
 *     items[offsets[b + 1]]}
 * @param items codes in any order; a basket has at least one code and repeats none
 */
public record BasketBatch(PackedNames packedNames, int[] offsets, int[] items) {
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
}
