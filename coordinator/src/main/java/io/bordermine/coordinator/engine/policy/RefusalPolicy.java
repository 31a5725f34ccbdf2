package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.ResultLimit;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountMemoryException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Decides which demands cannot be met, from past failures and from the sizes seen so far. */
record RefusalPolicy(List<TierView> tiers, ClusterView cluster, EngineSettings settings) {

  /** With fewer expired baskets than half of a count, they alone make no itemset reach it. */
  private static final double MIN_KEPT_FRACTION = 0.5;

  Optional<BordermineException> findSizeFailure(Demand demand) {
    return cluster
        .history()
        .findSizeFailure(demand)
        .map(failure ->
            ResultLimit.createError(
                BuildHistory.getMinCount(demand, failure),
                failure.limit().reason(),
                Stream.concat(streamCurves(demand.space()), Stream.of(failure.curve())).toList(),
                failure.limit().fittingCount(),
                settings));
  }

  Optional<BordermineException> predictSizeFailure(Demand demand) {
    return predictSizeFailure(demand, curve -> cluster.history().countExpiredSince(demand, curve))
        .or(() -> predictSizeFailure(demand, _ -> 0).filter(_ -> isConfirmedDespiteExpiry(demand)));
  }

  /**
   * A deep tier is the last to count an expiry, and one site's uncounted day could hold all of its
   * itemsets. It hardly changes those of a smaller tier, whose extrapolation therefore holds.
   */
  private boolean isConfirmedDespiteExpiry(Demand demand) {
    return streamCurves(demand.space())
        .anyMatch(curve -> {
          long lowestCount = curve.getLowestCompleteCount();
          // Each of the curve's complete counts keeps at least this fraction.
          double keptFraction =
              1 - (double) cluster.history().countExpiredSince(demand, curve) / lowestCount;
          long requiredCount = (long) Math.ceil(getMinCount(demand, curve) / keptFraction);
          return keptFraction >= MIN_KEPT_FRACTION
              && requiredCount < lowestCount
              && curve.supportsExtrapolation()
              && curve.estimateMinSize(requiredCount) > settings.maxResultItemsets();
        });
  }

  private static long getMinCount(Demand demand, SizeCurve curve) {
    return demand
        .threshold()
        .getMinCount(Math.max(curve.getBasketCount(), demand.basketCount().orElse(0)));
  }

  /** Returns whether {@code demand} is too large unless expiries have changed the sizes. */
  boolean wasTooLarge(Demand demand) {
    return predictSizeFailure(demand, _ -> 0).isPresent();
  }

  private Optional<BordermineException> predictSizeFailure(
      Demand demand, ToLongFunction<SizeCurve> expiredCounter) {
    return findDeepestCurve(demand.space())
        .flatMap(curve -> {
          long minCount = getMinCount(demand, curve);
          // An itemset with this count in the curve reaches minCount, whichever baskets have
          // expired.
          long requiredCount = minCount + expiredCounter.applyAsLong(curve);
          String reason = ResultLimit.describeLimit(settings);
          if (curve.getProvenSize(requiredCount) > settings.maxResultItemsets()) {
            // A predicted plan can prove this far below its complete counts. Only a build then
            // finds a threshold near the lowest that fits.
            boolean hasSuggestion =
                curve.supportsExtrapolation()
                    || curve.getProvenSize(
                            Math.max(requiredCount, curve.getLowestCompleteCount() / 2))
                        > settings.maxResultItemsets();
            return hasSuggestion
                ? Optional.of(createSizeError(demand, minCount, reason))
                : Optional.empty();
          }
          return curve.estimateMinSize(requiredCount) > settings.maxResultItemsets()
              ? Optional.of(
                  createSizeError(
                      demand, minCount, reason + ", extrapolated from higher thresholds"))
              : Optional.empty();
        });
  }

  /** Refuses a build at {@code support} if every way to count it has just failed. */
  Optional<BordermineException> findRepeatedDefect(Demand demand, double support) {
    return cluster
        .history()
        .findDefects(demand.space())
        .filter(last ->
            cluster.history().isBackingOff(last)
                && support <= last.support() * TierView.SUPPORT_TOLERANCE)
        .map(last ->
            switch (last.code()) {
              case RESULT_TOO_LARGE ->
                  createSizeError(
                      demand,
                      demand.threshold().getMinCount(demand.basketCount().orElse(0)),
                      "needs too many counts: " + last.reason());
              case OVERLOADED ->
                  new CountMemoryException(
                      last.reason()
                          + " beside other requests; retry later, or raise the threshold");
              default ->
                  new BordermineException(
                      last.code(),
                      "counting has failed %d times in a row: %s"
                          .formatted(last.count(), last.reason()));
            });
  }

  /** Returns the curve that is complete down to the lowest threshold. */
  Optional<SizeCurve> findDeepestCurve(SearchSpace space) {
    return streamCurves(space).min(Comparator.comparingLong(SizeCurve::getLowestCompleteCount));
  }

  private Stream<SizeCurve> streamCurves(SearchSpace space) {
    return Stream.concat(
        tiers.stream()
            .filter(tier -> tier.isServing() && tier.space().equals(space))
            .flatMap(tier -> tier.findCurrentStatistics().stream())
            .map(TierStatistics::curve),
        Stream.ofNullable(cluster.restrictedCurves().get(space)));
  }

  private BordermineException createSizeError(Demand demand, long minCount, String reason) {
    return ResultLimit.createError(
        minCount, reason, streamCurves(demand.space()).toList(), settings);
  }
}
