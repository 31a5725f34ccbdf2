package io.bordermine.coordinator.results;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.stream.Stream;

/** What one client may see: no count or bound below {@code minDisclosedCount}. */
public record Disclosure(long minDisclosedCount) {
  public static final Disclosure UNRESTRICTED = new Disclosure(1);

  /** A window without baskets has nothing to disclose. */
  public boolean permitsThreshold(long minCount, long basketCount) {
    return minCount >= minDisclosedCount || basketCount == 0;
  }

  /**
   * Fails with {@code PERMISSION_DENIED} unless the threshold {@link #permitsThreshold is
   * permitted}.
   */
  public void checkThreshold(long minCount, long basketCount) {
    if (!permitsThreshold(minCount, basketCount)) {
      BigDecimal percent =
          BigDecimal.valueOf(100 * minDisclosedCount)
              .divide(BigDecimal.valueOf(basketCount), new MathContext(7, RoundingMode.DOWN));
      throw createDenial(
          minCount,
          basketCount < minDisclosedCount
              ? ""
              : " (minSupport %s%% of %d baskets)".formatted(percent.toPlainString(), basketCount));
    }
  }

  public void checkMinCount(long minCount) {
    if (minCount < minDisclosedCount) {
      throw createDenial(minCount, "");
    }
  }

  private BordermineException createDenial(long minCount, String supportHint) {
    return new BordermineException(
        ErrorCode.PERMISSION_DENIED,
        "the threshold is a count of %d, but the lowest that an analyst token may use is minCount %d%s"
            .formatted(minCount, minDisclosedCount, supportHint));
  }

  public long maskLowerBound(long bound) {
    return bound < minDisclosedCount ? 0 : bound;
  }

  public long maskUpperBound(long bound) {
    return Math.max(bound, minDisclosedCount - 1);
  }

  /** Widens the small bounds of an approximate table. The order of its estimates is kept. */
  public ItemsetTable maskTable(ItemsetTable table) {
    ItemsetTable.Bounds bounds = table.bounds();
    if (bounds == null
        || equals(UNRESTRICTED)
        || Stream.of(bounds.lower(), bounds.upper(), table.counts())
            .noneMatch(this::hasSmallCount)) {
      return table;
    }
    return new ItemsetTable(
        table.itemNames(),
        table.offsets(),
        table.items(),
        Arrays.stream(table.counts()).map(this::maskUpperBound).toArray(),
        new ItemsetTable.Bounds(
            Arrays.stream(bounds.lower()).map(this::maskLowerBound).toArray(),
            Arrays.stream(bounds.upper()).map(this::maskUpperBound).toArray()));
  }

  private boolean hasSmallCount(long[] counts) {
    long signs = 0;
    for (long count : counts) {
      signs |= count - minDisclosedCount;
    }
    return signs < 0;
  }
}
