package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The requested measures that need another pass over the baskets.
 *
 * @param sort replaces the order of the rows, unless it is null
 */
public record ExtraMeasures(
    boolean values, boolean adjustedLift, @Nullable Key sort, SortOrder order) {
  public static final ExtraMeasures NONE = new ExtraMeasures(false, false, null, SortOrder.DESC);

  /** Sorting needs the measure of every itemset, which each site sends. */
  public static final int MAX_SORTED_ITEMSETS = 100_000;

  /** A column by which rows can be sorted. */
  public enum Key {
    VALUE("value"),
    BASKET_VALUE("basketValue"),
    ADJUSTED_LIFT("adjustedLift");

    private final String columnName;

    Key(String columnName) {
      this.columnName = columnName;
    }

    public String getColumnName() {
      return columnName;
    }

    /** Also accepts the spelling of an option, such as {@code basket-value}. */
    public static @Nullable Key findKey(String text) {
      return Arrays.stream(values())
          .filter(key -> key.columnName.equalsIgnoreCase(text.replace("-", "")))
          .findFirst()
          .orElse(null);
    }
  }

  /** A sort key implies its column. */
  public ExtraMeasures {
    values |= sort == Key.VALUE || sort == Key.BASKET_VALUE;
    adjustedLift |= sort == Key.ADJUSTED_LIFT;
  }

  public boolean isEmpty() {
    return !values && !adjustedLift;
  }

  /** Fails with {@code RESULT_TOO_LARGE} if these measures cannot sort so many itemsets. */
  public void checkItemsetCount(int itemsetCount) {
    if (sort != null && itemsetCount > MAX_SORTED_ITEMSETS) {
      throw new BordermineException(
          ErrorCode.RESULT_TOO_LARGE,
          "sort by %s takes at most %d itemsets, but %d match; raise the threshold, or add a filter"
              .formatted(sort.columnName, MAX_SORTED_ITEMSETS, itemsetCount));
    }
  }
}
