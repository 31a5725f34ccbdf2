package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.engine.Approximation.Widening;
import io.bordermine.core.SitePosition;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.protocol.RecentMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An immutable copy of a tier's counts, from which workers build results. */
final class TierSnapshot {
  private static final int CACHED_RESULT_COUNT = 8;

  private final SessionContext context;
  private final TierCounts counts;
  private final CountSnapshot totals;
  private final Map<ResultKey, CompletableFuture<Result>> results =
      new RecentMap<>(CACHED_RESULT_COUNT);

  /** The itemsets of an answer, and a bound on all others. */
  record Result(ItemsetListing listing, long unlistedUpperBound) {}

  private record ResultKey(
      long minCount, @Nullable Widening widening, @Nullable SharedPlan predictedPlan) {}

  TierSnapshot(SessionContext context, TierCounts source) {
    this.context = context;
    this.counts = source.copy();
    this.totals = new CountSnapshot(counts.getPlan(), counts.getTotals());
  }

  SitePosition[] getCut() {
    return counts.getCut();
  }

  /**
   * Returns the result at the snapshot's cut, where the untracked bound is below {@code minCount}.
   */
  CompletableFuture<Result> getExactResult(long minCount) {
    return getResult(new ResultKey(minCount, null, null), () -> buildExactResult(minCount));
  }

  /** Returns bounds at {@code cut}, which must include the snapshot's cut. */
  CompletableFuture<Result> getApproximateResult(
      long minCount, SitePosition[] cut, @Nullable Prediction prediction) {
    Widening widening =
        new Widening(
            Cuts.countInserted(cut) - Cuts.countInserted(getCut()),
            Cuts.countExpired(cut) - Cuts.countExpired(getCut()));
    Approximation approximation = new Approximation(counts, widening);
    return prediction == null
        ? getResult(
            new ResultKey(minCount, widening, null), () -> approximation.listTracked(minCount))
        : getResult(
            new ResultKey(minCount, widening, prediction.plan()),
            () -> approximation.listPredicted(prediction, minCount));
  }

  private CompletableFuture<Result> getResult(ResultKey key, Supplier<Result> builder) {
    return results.computeIfAbsent(
        key, _ -> CompletableFuture.supplyAsync(builder, context.runtime().workers()));
  }

  private Result buildExactResult(long minCount) {
    ItemsetListing listing = ItemsetListing.ofExact(totals, minCount);
    if (listing.countRows() > context.settings().maxResultItemsets()) {
      throw ResultLimit.createError(List.of(counts), minCount, context.settings());
    }
    return new Result(listing, minCount - 1);
  }
}
