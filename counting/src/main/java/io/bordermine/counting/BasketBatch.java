package io.bordermine.counting;

/**
 * Parsed baskets with their own dictionary. The arrays are shared and must not be modified.
 *
 * @param itemNames the distinct name of each code
 * @param offsets basket {@code b} has the codes from {@code items[offsets[b]]} to before {@code
 *     items[offsets[b + 1]]}
 * @param items codes in any order; a basket has at least one code and repeats none
 */
public record BasketBatch(String[] itemNames, int[] offsets, int[] items) {
  public int getBasketCount() {
    return offsets.length - 1;
  }
}
