package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the policy knows about one tier.
 *
 * @param support the lowest threshold that the tier is kept warm for
 * @param countedAhead whether it was started without a query, and is thus built without one
 * @param basketCount the current number of baskets in its scope
 * @param backlog the inserted and expired baskets that reachable sites have yet to count
 * @param complete whether every reachable site has its settled version
 * @param absentSequenceSum the sum of its sequences at the unreachable sites
 * @param omitsAbsentSite whether it has no counts of an unreachable site
 * @param unusedTime the time since a query or a watch needed it
 * @param freshSizeRatio its itemsets for each frequent one when it was new
 * @param statistics null until they have been computed
 * @param failure the limit that its last growth met
 * @param deniedThreshold the threshold of the last query whose step was recently denied its memory
 */
public record TierView(
    long id,
    SearchSpace space,
    TierState state,
    Activity activity,
    double support,
    boolean countedAhead,
    int size,
    int deltaCount,
    long basketCount,
    long backlog,
    boolean complete,
    long absentSequenceSum,
    boolean omitsAbsentSite,
    Duration unusedTime,
    double freshSizeRatio,
    @Nullable TierStatistics statistics,
    StepPlanner.@Nullable TooLarge failure,
    @Nullable Threshold deniedThreshold) {
  /** Supports within this factor count as equal, because a {@code minCount} drifts as a support. */
  public static final double SUPPORT_TOLERANCE = 1.01;

  /** A tier is never too large for a support that is at most this factor above its own. */
  static final double MAX_SIMILAR_SUPPORT_RATIO = 2;

  /** Statistics are current until the baskets divided by this have changed. */
  private static final int MAX_CHANGE_DIVISOR = 20;

  /** A new plan has two or three itemsets for each frequent one. */
  private static final int MAX_ITEMSETS_PER_ROW = 6;

  /** What a tier's growth is doing. */
  public enum Activity {
    IDLE,
    /** It has taken a step and not yet found its goal reached. */
    GROWING,
    /** Background growth has ended recently, and the sites are left alone for a while. */
    BACKING_OFF,
    /** A query has waited in vain for the memory that its next step needs. */
    OUT_OF_MEMORY
  }

  public TierRole getRole() {
    return TierRole.of(space, countedAhead);
  }

  boolean wasUsedWithin(Duration duration) {
    return unusedTime.compareTo(duration) <= 0;
  }

  boolean isWarmFor(double otherSupport) {
    return support <= otherSupport * SUPPORT_TOLERANCE;
  }

  /** Returns whether a tier for {@code otherSupport} would be noticeably cheaper than this one. */
  boolean isOversizedFor(double otherSupport, EngineTuning tuning) {
    return support * MAX_SIMILAR_SUPPORT_RATIO < otherSupport
        && size > tuning.largePlanSize()
        && statistics != null
        && size / MAX_ITEMSETS_PER_ROW > statistics.countFrequent(Floor.below(otherSupport));
  }

  /**
   * Returns whether it may answer {@code demand}. A site without counts is bounded by the items and
   * groups that the tier requires, which is too loose for a demand that requires more.
   */
  boolean canServe(Demand demand) {
    return isServing()
        && demand.acceptsTier(space, size)
        && !(omitsAbsentSite
            && space.scope().filtersBaskets()
            && !space.scope().equals(demand.space().scope()));
  }

  /**
   * Returns whether it serves with a vector of an unreachable site, which cannot be counted again,
   * and no other of {@code tiers} could answer its queries.
   */
  boolean hasIrreplaceableVector(List<TierView> tiers) {
    return isServing()
        && absentSequenceSum > 0
        && tiers.stream()
            .noneMatch(other -> other.id != id && other.isServing() && other.coversTier(this));
  }

  /** Returns whether it has the space, the thresholds and the absent sites of {@code other}. */
  public boolean coversTier(TierView other) {
    return space.equals(other.space)
        && support <= other.support
        && absentSequenceSum >= other.absentSequenceSum;
  }

  boolean isServing() {
    return state == TierState.SERVING;
  }

  /**
   * Returns whether the threshold of {@code demand} is at least {@code ratio} times the tier's
   * support.
   */
  boolean covers(Demand demand, double ratio) {
    long count = demand.basketCount().orElse(basketCount);
    return demand.threshold().getMinCount(count) >= Floor.toCount(ratio * support, count);
  }

  boolean isWarmFor(Demand demand) {
    return covers(demand, 1 / SUPPORT_TOLERANCE);
  }

  /** Returns the statistics unless a bulk load has outdated them. */
  Optional<TierStatistics> findCurrentStatistics() {
    return Optional.ofNullable(statistics)
        .filter(known ->
            backlog + Math.abs(known.curve().getBasketCount() - basketCount)
                <= basketCount / MAX_CHANGE_DIVISOR);
  }

  /** Statistics that lack an absent site stay outdated, so only a backlog is worth waiting for. */
  boolean awaitsStatistics() {
    return statistics == null || backlog > basketCount / MAX_CHANGE_DIVISOR;
  }

  public long getByteSize() {
    return Math.max(
        statistics == null ? 0 : statistics.byteSize(),
        (long) size * StepPlanner.BYTES_PER_ITEMSET);
  }
}
