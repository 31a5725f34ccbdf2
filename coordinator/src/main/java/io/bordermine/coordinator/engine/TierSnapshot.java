package io.bordermine.coordinator.engine;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.RecentMap;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An immutable copy of a tier's counts, from which workers build results. */
final class TierSnapshot {
  private static final int CACHED_RESULT_COUNT = 8;

  private final SessionContext context;
  private final TierCounts counts;
  private final Map<ResultKey, CompletableFuture<Result>> results =
      new RecentMap<>(CACHED_RESULT_COUNT);

  /** The itemsets of an answer, and a bound on all others. */
  record Result(ItemsetTable itemsets, long unlistedUpperBound) {}

  /** The baskets inserted and expired between the snapshot's cut and a later one. */
  private record Widening(long inserted, long expired) {}

  private record ResultKey(long minCount, @Nullable Widening widening) {}

  TierSnapshot(SessionContext context, TierCounts source) {
    this.context = context;
    this.counts = source.copy();
  }

  SitePosition[] getCut() {
    return counts.getCut();
  }

  /**
   * Returns the result at the snapshot's cut, where the untracked bound is below {@code minCount}.
   */
  CompletableFuture<Result> getExactResult(long minCount) {
    return getResult(new ResultKey(minCount, null), () -> buildExactResult(minCount));
  }

  /** Returns bounds at {@code cut}, which must include the snapshot's cut. */
  CompletableFuture<Result> getApproximateResult(long minCount, SitePosition[] cut) {
    Widening widening =
        new Widening(
            Cuts.countInserted(cut) - Cuts.countInserted(getCut()),
            Cuts.countExpired(cut) - Cuts.countExpired(getCut()));
    return getResult(
        new ResultKey(minCount, widening), () -> buildApproximateResult(minCount, widening));
  }

  private CompletableFuture<Result> getResult(ResultKey key, Supplier<Result> builder) {
    return results.computeIfAbsent(
        key, _ -> CompletableFuture.supplyAsync(builder, context.runtime().workers()));
  }

  private Result buildExactResult(long minCount) {
    long[] totals = counts.getTotals();
    int[] rows = PlanItemsets.selectRows(totals, minCount);
    if (rows.length > context.settings().maxResultItemsets()) {
      throw ResultLimit.createError(counts, minCount, context.settings());
    }
    return new Result(
        counts
            .getSharedPlan()
            .getItemsets()
            .createTable(rows, mapRows(rows, index -> totals[index]), null),
        minCount - 1);
  }

  private Result buildApproximateResult(long minCount, Widening widening) {
    long[] totals = counts.getTotals();
    long basketCount = counts.getBasketCount() + widening.inserted() - widening.expired();
    double growth = (double) basketCount / Math.max(1, counts.getBasketCount());
    IntToLongFunction lower = index -> Math.max(0, totals[index] - widening.expired());
    IntToLongFunction upper = index -> Math.min(basketCount, totals[index] + widening.inserted());
    long[] estimates = new long[totals.length];
    for (int index = 1; index < totals.length; index++) {
      estimates[index] =
          Math.clamp(
              Math.round(totals[index] * growth),
              lower.applyAsLong(index),
              upper.applyAsLong(index));
    }
    int[] rows = PlanItemsets.selectRows(estimates, minCount);
    long unlistedBound = counts.getUntrackedBound();
    for (int index = 1; index < totals.length; index++) {
      if (estimates[index] < minCount) {
        unlistedBound = Math.max(unlistedBound, totals[index]);
      }
    }
    ItemsetTable.Bounds bounds =
        new ItemsetTable.Bounds(mapRows(rows, lower), mapRows(rows, upper));
    return new Result(
        counts
            .getSharedPlan()
            .getItemsets()
            .createTable(rows, mapRows(rows, index -> estimates[index]), bounds),
        Math.min(basketCount, unlistedBound + widening.inserted()));
  }

  private static long[] mapRows(int[] rows, IntToLongFunction function) {
    long[] values = new long[rows.length];
    Arrays.setAll(values, row -> function.applyAsLong(rows[row]));
    return values;
  }
}
