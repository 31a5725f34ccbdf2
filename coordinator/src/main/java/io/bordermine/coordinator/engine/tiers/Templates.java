package io.bordermine.coordinator.engine.tiers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.coordinator.QueryEngine.RowTarget;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.prediction.TemplatePrediction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads what the tiers in service say about a question that has no tier yet. */
public final class Templates {
  /** Leaves room for the writes since the snapshot, and for an estimate's error. */
  private static final double SUPPORT_MARGIN = 0.9;

  private final EngineContext context;
  private final Collection<Tier> tiers;

  /** {@code tiers} is a live view. */
  Templates(EngineContext context, Collection<Tier> tiers) {
    this.context = context;
    this.tiers = tiers;
  }

  /** Returns the snapshot from which the plan of {@code space} at {@code support} is predicted. */
  Optional<CompletableFuture<TierSnapshot>> findTemplate(SearchSpace space, double support) {
    // Rare required items, and the rare items of a category, are only in the deepest tier.
    boolean needsDepth = space.scope().filtersBaskets() || space.scope().mapping() != null;
    return streamTemplates(space)
        .filter(
            tier -> space.scope().filtersBaskets() || tier.getSupport() * SUPPORT_MARGIN <= support)
        .min(
            Comparator.comparing((Tier tier) -> !hasSameItems(tier, space))
                .thenComparingDouble(tier -> needsDepth ? tier.getSupport() : -tier.getSupport()))
        .map(tier -> tier.getCounts().takeAnySnapshot());
  }

  /** A tier that lacks some of the baskets is no better than one of the whole chain. */
  private Stream<Tier> streamTemplates(SearchSpace space) {
    return tiers.stream()
        .filter(tier -> {
          SearchSpace own = tier.getCounts().getSpace();
          return tier.isServing()
              && !own.equals(space)
              && ((own.sites().isEmpty()
                      && own.scope().predicate().contains(space.scope().predicate()))
                  || own.includes(space))
              && TemplatePrediction.canPredict(own, space);
        });
  }

  private static boolean hasSameItems(Tier tier, SearchSpace space) {
    return Objects.equals(tier.getCounts().getSpace().scope().mapping(), space.scope().mapping());
  }

  /** Estimates a support at which {@code space} has {@code rows}, and prefers a warm one. */
  public CompletableFuture<Optional<Double>> estimateSupport(SearchSpace space, RowTarget rows) {
    List<Supplier<CompletableFuture<Optional<Double>>>> estimators = new ArrayList<>();
    tiers.stream()
        .filter(tier -> tier.isServing() && tier.getCounts().getSpace().includes(space))
        .sorted(Comparator.comparingInt(tier -> tier.getCounts().getSettled().size()))
        .forEach(tier -> estimators.add(() -> readWarmSupport(tier, space, rows)));
    streamTemplates(space)
        .filter(tier -> hasSameItems(tier, space))
        .sorted(Comparator.comparingDouble(tier -> -tier.getSupport()))
        .forEach(tier -> estimators.add(() -> predictSupport(tier, space, rows.minRows())));
    CompletableFuture<Optional<Double>> estimate = completedFuture(Optional.empty());
    for (var estimator : estimators) {
      estimate =
          estimate.thenComposeAsync(
              found ->
                  found.isPresent()
                      ? completedFuture(found)
                      : estimator.get().exceptionally(_ -> Optional.empty()),
              context.loop());
    }
    return estimate;
  }

  private CompletableFuture<Optional<Double>> readWarmSupport(
      Tier tier, SearchSpace space, RowTarget rows) {
    double warmSupport = tier.getSupport();
    // A search with required items does not read a large tier, so spare rows must be counted.
    int maxRows =
        tier.getCounts().getSettled().size() > context.tuning().largePlanSize()
                && !space.scope().requiredItems().isEmpty()
            ? Math.clamp(2L * rows.minRows(), 1, rows.maxRows())
            : rows.maxRows();
    return readCurve(tier, space)
        .thenApply(curve ->
            curve.getProvenSize(
                        Math.max(
                            rows.lowestCount(), Floor.toCount(warmSupport, curve.getBasketCount())))
                    >= rows.minRows()
                ? Optional.of(Math.max(warmSupport, findRankSupport(curve, maxRows)))
                : Optional.empty());
  }

  /** The required items' partners are at least about as frequent as by chance. */
  private CompletableFuture<Optional<Double>> predictSupport(
      Tier tier, SearchSpace space, int minRows) {
    List<String> required = space.scope().requiredItems();
    SearchSpace own = tier.getCounts().getSpace();
    int maxLength =
        space.maxLength() == Integer.MAX_VALUE
            ? Integer.MAX_VALUE
            : Math.max(1, space.maxLength() - required.size());
    return readCurve(tier, new SearchSpace(own.sites(), own.scope(), maxLength))
        .thenCombine(
            tier.getCounts().takeAnySnapshot(),
            (curve, snapshot) ->
                TemplatePrediction.findScopeSupport(snapshot, space.scope())
                    .filter(_ -> curve.getProvenSize(curve.getLowestCompleteCount()) >= minRows)
                    .map(support -> support * findRankSupport(curve, minRows)));
  }

  private CompletableFuture<SizeCurve> readCurve(Tier tier, SearchSpace space) {
    return tier.getStatistics()
        .filter(_ -> space.equals(tier.getCounts().getSpace()))
        .map(statistics -> completedFuture(statistics.curve()))
        .orElseGet(() ->
            tier.getCounts()
                .takeAnySnapshot()
                .thenApplyAsync(
                    snapshot -> new SizeCurve(snapshot, space), context.runtime().workers()));
  }

  private static double findRankSupport(SizeCurve curve, int rank) {
    return SUPPORT_MARGIN
        * Floor.toSupport(curve.findProvenCount(rank - 1), curve.getBasketCount());
  }
}
