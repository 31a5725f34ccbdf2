package io.bordermine.core.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The baskets with some items, by the <em>class</em> of their number of items. Each size up to 16
 * is a class, and eight more classes double the size.
 *
 * @param countsByItem {@link #CLASS_COUNT} counts for each item, and for {@link #ALL_BASKETS}
 * @param uncountedSites the unreachable sites
 */
public record SizeProfiles(Map<String, long[]> countsByItem, List<String> uncountedSites) {
  public static final String ALL_BASKETS = "";
  public static final int CLASS_COUNT = 64;

  /**
   * Up to this number of distinct items, the adjusted lift models each, and not only the common.
   */
  public static final int MAX_COMPLETE_ITEM_COUNT = 256;

  private static final int MAX_EXACT_SIZE = 16;
  private static final double CLASSES_PER_DOUBLING = 8;
  private static final int COMMON_SUPPORT_DIVISOR = 20;
  private static final int DOMINANT_LINE_DIVISOR = 100;
  private static final int DOMINANT_SUPPORT_DIVISOR = 10_000;

  public static int classifySize(int size) {
    // The tolerance keeps a power of two in its class.
    return size <= MAX_EXACT_SIZE
        ? size
        : Math.min(
            CLASS_COUNT - 1,
            MAX_EXACT_SIZE
                + (int)
                    Math.ceil(
                        CLASSES_PER_DOUBLING
                                * Math.log((double) size / MAX_EXACT_SIZE)
                                / Math.log(2)
                            - 1e-9));
  }

  static double getTypicalSize(int sizeClass) {
    return sizeClass <= MAX_EXACT_SIZE
        ? sizeClass
        : MAX_EXACT_SIZE * Math.pow(2, (sizeClass - MAX_EXACT_SIZE - 0.5) / CLASSES_PER_DOUBLING);
  }

  static int getMinSize(int sizeClass) {
    return sizeClass <= MAX_EXACT_SIZE
        ? sizeClass
        : 1
            + (int)
                (MAX_EXACT_SIZE
                        * Math.pow(2, (sizeClass - MAX_EXACT_SIZE - 1) / CLASSES_PER_DOUBLING)
                    + 1e-9);
  }

  /** Returns false for an item that cannot be {@link #isCommon common}. */
  public static boolean mayBeCommon(long itemCount, long basketCount) {
    return itemCount > 0 && itemCount * DOMINANT_SUPPORT_DIVISOR >= basketCount;
  }

  /**
   * Returns whether an item takes a noticeable part of the baskets, or of the lines of one class
   * with at least {@code minCount} of it. Both conditions are linear, so an item that is common in
   * a chain is so at some site.
   */
  public static boolean isCommon(long[] itemCounts, long[] basketCounts, long minCount) {
    long basketCount = Arrays.stream(basketCounts).sum();
    long itemCount = Arrays.stream(itemCounts).sum();
    return (itemCount > 0 && itemCount * COMMON_SUPPORT_DIVISOR >= basketCount)
        || IntStream.range(2, CLASS_COUNT)
            .filter(sizeClass -> itemCounts[sizeClass] >= minCount)
            .anyMatch(sizeClass ->
                itemCounts[sizeClass] * DOMINANT_SUPPORT_DIVISOR
                    >= basketCounts[sizeClass]
                            * getMinSize(sizeClass)
                            * (DOMINANT_SUPPORT_DIVISOR / DOMINANT_LINE_DIVISOR)
                        + basketCount);
  }

  /** Returns whether the profiles are those of all items. */
  boolean hasFewItems() {
    return streamItems().limit(MAX_COMPLETE_ITEM_COUNT + 1).count() <= MAX_COMPLETE_ITEM_COUNT;
  }

  private Stream<String> streamItems() {
    return countsByItem.keySet().stream()
        .filter(item -> !item.equals(ALL_BASKETS) && sumCounts(item) > 0);
  }

  /** Returns the items that the adjusted lift models singly, whichever others were profiled. */
  List<String> listModeledItems(long minCount) {
    boolean hasFewItems = hasFewItems();
    return streamItems()
        .filter(item -> sumCounts(item) >= minCount)
        .filter(item -> hasFewItems || isCommon(getCounts(item), getCounts(ALL_BASKETS), minCount))
        .sorted()
        .toList();
  }

  private long sumCounts(String item) {
    return Arrays.stream(getCounts(item)).sum();
  }

  long[] getCounts(String item) {
    long[] counts = countsByItem.get(item);
    return counts == null ? new long[CLASS_COUNT] : counts;
  }
}
