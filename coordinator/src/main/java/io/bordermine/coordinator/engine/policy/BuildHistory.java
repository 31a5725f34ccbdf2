package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Remembers the builds in progress and why tiers have failed, so that none is tried again
 * unchanged.
 */
public final class BuildHistory {
  private static final Duration LIFETIME = Duration.ofHours(1);
  private static final int MAX_SIZE_FAILURES = 256;

  /** A build counts as abandoned once no query has waited for it for this long. */
  static final Duration ABANDONMENT_DELAY = Duration.ofSeconds(1);

  private static final Duration USUAL_BUILD_TIME = Duration.ofSeconds(1);

  /** A tier serves this multiple of its build time before it may be rebuilt. */
  private static final int REBUILD_PAUSE_RATIO = 50;

  /** After this many defects, each way to build a tier has been tried. */
  private static final int STRATEGY_COUNT = 3;

  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(2);

  /** After a tier has proved too large, count-ahead stays above its support by this factor. */
  private static final double BACKOFF_SUPPORT_RATIO = 1.5;

  /** Covers the nightly expiry at a deep tier. An absent site may never count its own. */
  private static final Duration CURVE_TIMEOUT = Duration.ofSeconds(30);

  private final LongSupplier clock;
  private final ToLongFunction<SearchSpace> expiredCounts;
  private final List<SizeFailure> sizeFailures = new ArrayList<>();
  private final Map<SearchSpace, Defects> defects = new HashMap<>();
  private Map<Long, Build> builds = Map.of();

  /** By tier id, the time before which a rebuild would cost more than its share. */
  private final Map<Long, Long> rebuildNanos = new HashMap<>();

  private final Map<Demand, CurveWait> curveWaits = new HashMap<>();

  private long decisionCount;

  /** A wait for a size curve that includes {@code expiredCount} expired baskets. */
  private record CurveWait(long expiredCount, long startNanos) {}

  private record Build(long startNanos, boolean alwaysAwaited) {}

  /**
   * A threshold that did not fit.
   *
   * @param awaitedDecision the decision in which queries waited for its outcome; otherwise -1
   */
  record SizeFailure(
      SearchSpace space,
      StepPlanner.TooLarge limit,
      SizeCurve curve,
      long awaitedDecision,
      long timeNanos) {
    boolean needsRebuild(SearchSpace otherSpace) {
      return limit.needsRebuild() && space.equals(otherSpace);
    }
  }

  /**
   * The tiers of one space that have been discarded in a row.
   *
   * @param code the error for the last reason
   * @param wasServing whether the last tier had been built, so that its parent is not suspect
   */
  record Defects(
      int count,
      String reason,
      ErrorCode code,
      boolean wasServing,
      double support,
      long timeNanos) {
    /** Returns whether the last reason was the plan's size, at a site or at the coordinator. */
    private boolean isTooLarge() {
      return code != ErrorCode.UNAVAILABLE;
    }

    boolean allowsFork() {
      return count == 1 && (isTooLarge() || wasServing);
    }

    boolean allowsPrediction() {
      return count == 1 && !isTooLarge();
    }
  }

  /** {@code expiredCounts} returns the baskets that a space's sites have ever expired. */
  public BuildHistory(LongSupplier clock, ToLongFunction<SearchSpace> expiredCounts) {
    this.clock = clock;
    this.expiredCounts = expiredCounts;
  }

  /** Takes in the tiers' failures and successes before a decision. */
  void observeTiers(List<TierView> tiers) {
    decisionCount++;
    sizeFailures.removeIf(failure -> hasElapsed(failure.timeNanos(), LIFETIME));
    defects.values().removeIf(last -> hasElapsed(last.timeNanos(), LIFETIME));
    rebuildNanos.values().removeIf(nanos -> hasElapsed(nanos, Duration.ZERO));
    Map<Long, Build> previous = builds;
    builds = new HashMap<>();
    for (TierView tier : tiers) {
      boolean isAwaited = tier.wasUsedWithin(ABANDONMENT_DELAY);
      if (!tier.isServing()) {
        Build build =
            previous.getOrDefault(tier.id(), new Build(clock.getAsLong(), !tier.countedAhead()));
        isAwaited &= build.alwaysAwaited();
        builds.put(tier.id(), new Build(build.startNanos(), isAwaited));
      }
      Build finished = previous.get(tier.id());
      if (tier.isServing() && finished != null) {
        long now = clock.getAsLong();
        rebuildNanos.put(tier.id(), now + REBUILD_PAUSE_RATIO * (now - finished.startNanos()));
        sizeFailures.removeIf(failure -> failure.needsRebuild(tier.space()));
      }
      if (tier.failure() != null && tier.statistics() != null) {
        addSizeFailure(
            new SizeFailure(
                tier.space(),
                tier.failure(),
                tier.statistics().curve(),
                isAwaited && !hasShrunk(tier) ? decisionCount : -1,
                clock.getAsLong()));
      } else if (tier.isServing() && !defects.isEmpty()) {
        clearDefects(tier, finished != null);
      }
    }
  }

  /** A tier in service ends the defects down to its support. Its own failed rebuild must pause. */
  private void clearDefects(TierView tier, boolean isNew) {
    Defects last = defects.get(tier.space());
    if (last != null && tier.support() <= last.support() * TierView.SUPPORT_TOLERANCE) {
      defects.remove(tier.space());
      if (!isNew && tier.support() == last.support()) {
        rebuildNanos.put(tier.id(), clock.getAsLong() + LIFETIME.toNanos());
      }
    }
  }

  /**
   * Returns the expired baskets that {@code curve} may include. Those after the start of a wait of
   * {@code demand} do not count, so that it ends under a steady turnover.
   */
  long countExpiredSince(Demand demand, SizeCurve curve) {
    CurveWait wait = curveWaits.isEmpty() ? null : curveWaits.get(demand);
    long expiredCount =
        wait == null ? expiredCounts.applyAsLong(demand.space()) : wait.expiredCount();
    return Math.max(0, expiredCount - curve.getExpiredCount());
  }

  /**
   * Starts or continues a wait for a curve with the expiries so far. Returns false at its timeout.
   */
  boolean awaitCurve(Demand demand) {
    CurveWait wait =
        curveWaits.computeIfAbsent(
            demand,
            _ -> new CurveWait(expiredCounts.applyAsLong(demand.space()), clock.getAsLong()));
    return !hasElapsed(wait.startNanos(), CURVE_TIMEOUT);
  }

  /** Ends the waits of the demands that {@code actions} refuse, or that no query has any more. */
  void endCurveWaits(Collection<Demand> demands, List<TierAction> actions) {
    curveWaits.keySet().retainAll(demands);
    for (TierAction action : actions) {
      if (action instanceof TierAction.Refuse refuse) {
        curveWaits.remove(refuse.demand());
      }
    }
  }

  boolean allowsRebuild(TierView tier) {
    return !rebuildNanos.containsKey(tier.id()) && findDefects(tier.space()).isEmpty();
  }

  boolean isRecentBuild(TierView tier) {
    Build build = builds.get(tier.id());
    return build != null && !hasElapsed(build.startNanos(), USUAL_BUILD_TIME);
  }

  private static boolean hasShrunk(TierView tier) {
    return tier.statistics() != null
        && tier.basketCount() < tier.statistics().curve().getBasketCount() / 2;
  }

  private void addSizeFailure(SizeFailure failure) {
    sizeFailures.removeIf(other ->
        other.space().equals(failure.space())
            && other.limit().minCount() <= failure.limit().minCount());
    if (sizeFailures.size() == MAX_SIZE_FAILURES) {
      sizeFailures.removeFirst();
    }
    sizeFailures.add(failure);
  }

  /** Records a tier that cannot go on. Its queries get {@code code} if that repeats. */
  public void recordDefect(
      SearchSpace space, double support, String reason, ErrorCode code, boolean wasServing) {
    int count = findDefects(space).map(Defects::count).orElse(0) + 1;
    defects.put(space, new Defects(count, reason, code, wasServing, support, clock.getAsLong()));
  }

  /** Forgets everything, as after a change of the members. */
  public void clear() {
    sizeFailures.clear();
    defects.clear();
    curveWaits.clear();
  }

  /**
   * Returns a failure that rules out {@code demand}. Insertions only add itemsets, so it holds
   * until a basket expires. The queries that waited for it get it even then, so that they end under
   * a steady turnover.
   */
  Optional<SizeFailure> findSizeFailure(Demand demand) {
    return sizeFailures.reversed().stream()
        .filter(failure ->
            failure.space().equals(demand.space())
                && !failure.limit().needsRebuild()
                && getMinCount(demand, failure)
                    <= failure.limit().minCount() * TierView.SUPPORT_TOLERANCE
                && (failure.awaitedDecision() == decisionCount
                    || (countExpiredSince(failure) == 0
                        && getMinCount(demand, failure) <= failure.limit().minCount()
                        && isMinCountKnown(demand))))
        .findFirst();
  }

  /** The baskets of a predicate are known only to a tier that is current. */
  private static boolean isMinCountKnown(Demand demand) {
    return demand.basketCount().isPresent() || !demand.space().scope().limitsBaskets();
  }

  static long getMinCount(Demand demand, SizeFailure failure) {
    return demand
        .threshold()
        .getMinCount(demand.basketCount().orElse(failure.curve().getBasketCount()));
  }

  private long countExpiredSince(SizeFailure failure) {
    return expiredCounts.applyAsLong(failure.space()) - failure.limit().expiredCount();
  }

  /**
   * Returns the lowest support that count-ahead may try, until half of the baskets have expired.
   */
  double getMinCountAheadSupport(long basketCount) {
    Defects last = defects.get(SearchSpace.DEFAULT);
    double support = last != null && isBackingOff(last) ? last.support() : 0;
    for (SizeFailure failure : sizeFailures) {
      if (failure.space().equals(SearchSpace.DEFAULT)
          && countExpiredSince(failure) <= failure.curve().getBasketCount() / 2) {
        long knownCount = Math.min(basketCount, failure.curve().getBasketCount());
        support = Math.max(support, Floor.toSupport(failure.limit().minCount(), knownCount));
      }
    }
    return BACKOFF_SUPPORT_RATIO * support;
  }

  Optional<Defects> findDefects(SearchSpace space) {
    return Optional.ofNullable(defects.isEmpty() ? null : defects.get(space));
  }

  /** Returns whether every way to build has failed, and the growing delay has not passed. */
  boolean isBackingOff(Defects last) {
    return last.count() >= STRATEGY_COUNT
        && !hasElapsed(
            last.timeNanos(),
            FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(last.count() - STRATEGY_COUNT, 10)));
  }

  /**
   * Returns whether a build may send steps that the sites have not checked against their limits.
   */
  public boolean allowsPrediction(SearchSpace space) {
    return findDefects(space).map(Defects::allowsPrediction).orElse(true);
  }

  boolean allowsFork(SearchSpace space) {
    return !needsRebuild(space) && findDefects(space).map(Defects::allowsFork).orElse(true);
  }

  /**
   * Returns whether obsolete itemsets have stopped a tier since the last build in {@code space}.
   */
  boolean needsRebuild(SearchSpace space) {
    return sizeFailures.stream().anyMatch(failure -> failure.needsRebuild(space));
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return clock.getAsLong() - startNanos > duration.toNanos();
  }
}
