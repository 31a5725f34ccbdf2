package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides which tiers to grow, rebuild, add and discard while no query waits for that. */
final class TierMaintenance {
  /** The threshold that most queries use. It gets a small tier of its own. */
  static final Threshold BASE_THRESHOLD = Threshold.parseSupport("0.05%");

  private static final double COUNT_AHEAD_SUPPORT = 0.00005;
  private static final int COUNT_AHEAD_MAX_ITEMSETS = 2_000_000;

  /**
   * With a lower threshold per site, quotas prune little and count-ahead would flood the network.
   */
  private static final int COUNT_AHEAD_MIN_SITE_COUNT = 12;

  private static final int MAX_TIER_COUNT = 4;
  private static final int MAX_DELTA_COUNT = 256;
  private static final int MIN_RECOUNT_CHANGES = 100_000;
  private static final Duration UNUSED_TIER_LIFETIME = Duration.ofHours(2);
  private static final Duration LOAD_OBSERVATION_PERIOD = Duration.ofSeconds(3);
  private static final Duration FAILURE_BACKOFF = Duration.ofHours(1);

  /** After background growth, the sites stay idle for this multiple of its duration. */
  private static final int IDLE_RATIO = 3;

  private final SessionContext context;
  private final Prober prober;
  private final TierSet tiers;
  private @Nullable Expansion runningExpansion;
  private long nextGrowthNanos;
  private long nextObservationNanos;
  private long observedChanges;

  TierMaintenance(SessionContext context, Prober prober, TierSet tiers) {
    this.context = context;
    this.prober = prober;
    this.tiers = tiers;
    this.nextGrowthNanos = context.nanoTime();
    this.nextObservationNanos = context.nanoTime();
  }

  /** Discards the tiers that are cheaper to build again than to refresh, as after a bulk load. */
  private void discardOutdatedTiers() {
    long changes = Cuts.countChanges(prober.getVerifiedCut());
    for (Tier tier : tiers.getTiers()) {
      TierCounts counts = tier.getCounts();
      if (changes - Cuts.countChanges(counts.getCut())
          > Math.max(MIN_RECOUNT_CHANGES, 2 * counts.getBasketCount())) {
        tier.discard("most baskets have changed");
      }
    }
  }

  void run() {
    discardOutdatedTiers();
    discardUnneededTiers();
    long now = context.nanoTime();
    if (runningExpansion != null && runningExpansion.isFinished()) {
      Tier replaced = runningExpansion.getReplacedTier();
      if (replaced != null) {
        nextGrowthNanos = now + IDLE_RATIO * (now - runningExpansion.getStartNanos());
      }
      if (runningExpansion.hasFailed()) {
        nextObservationNanos = now + FAILURE_BACKOFF.toNanos();
        if (replaced != null) {
          replaced.discard("it has outgrown the size limit");
        }
      }
      runningExpansion = null;
    }
    if (!tiers.getExpansions().isEmpty()
        || IntStream.range(0, context.sites().size()).anyMatch(context.sites()::isUnreachable)) {
      return;
    }
    if (now >= nextGrowthNanos) {
      runningExpansion = renewTier();
    }
    if (runningExpansion == null && now >= nextObservationNanos) {
      nextObservationNanos = now + LOAD_OBSERVATION_PERIOD.toNanos();
      runningExpansion = addTier();
    }
  }

  private void discardUnneededTiers() {
    for (Tier tier : tiers.getTiers()) {
      if (tiers.getTiers().stream().anyMatch(other -> canReplace(other, tier))) {
        tier.discard("another tier covers it at a similar cost");
      } else if (context.nanoTime() - tier.getLastUseNanos() > UNUSED_TIER_LIFETIME.toNanos()
          && tier.size()
              > (context.settings().countAhead()
                  ? 2 * COUNT_AHEAD_MAX_ITEMSETS
                  : Tier.LARGE_PLAN_SIZE)) {
        tier.discard("no query has used it");
      }
    }
    List<Tier> remaining =
        tiers.getTiers().stream().filter(tier -> !tiers.isSuperseded(tier)).toList();
    if (remaining.size() > MAX_TIER_COUNT
        || (remaining.size() > 1
            && remaining.stream().mapToLong(Tier::size).sum()
                > context.settings().maxTrackedItemsets())) {
      Collections.min(remaining, Comparator.comparingLong(Tier::getLastUseNanos))
          .discard("the tiers exceed their memory budget");
    }
  }

  private boolean canReplace(Tier other, Tier tier) {
    return other != tier
        && !tiers.isSuperseded(other)
        && !tiers.isSuperseded(tier)
        && other.getCurrentAtMillis() != 0
        && other.getFloor().support() <= tier.getFloor().support()
        && (other.size() <= Tier.LARGE_PLAN_SIZE || tier.size() > Tier.LARGE_PLAN_SIZE)
        && other.size() <= Math.max(Tier.LARGE_PLAN_SIZE, 4 * tier.size());
  }

  /**
   * Rebuilds a tier that carries many obsolete itemsets, or grows one whose margin is nearly used
   * up.
   */
  private @Nullable Expansion renewTier() {
    for (Tier tier : tiers.getTiers()) {
      TierCounts counts = tier.getCounts();
      // A copy of a tier that is far behind would have to count the same backlog again.
      long backlog =
          Cuts.countChanges(prober.getVerifiedCut()) - Cuts.countChanges(counts.getCut());
      if (tiers.isSuperseded(tier) || backlog > counts.getBasketCount() / 100) {
        continue;
      }
      long maintainedCount = tier.getFloor().getMaintainedCount(counts.getBasketCount());
      if (isBloated(tier)) {
        return tiers.startConstruction(
            new Expansion.Goal(tier.getFloor(), maintainedCount, context.settings(), true),
            counts.getCut(),
            tier);
      }
      if (counts.getUntrackedBound() >= tier.getFloor().getGrowthTrigger(counts.getBasketCount())) {
        return tiers.requestGrowth(tier, maintainedCount, true);
      }
    }
    return null;
  }

  private static boolean isBloated(Tier tier) {
    return tier.countObsolete() > Math.max(1000, tier.size() / 3)
        || tier.getCounts().getSharedPlan().getChain().getDeltasCount() > MAX_DELTA_COUNT;
  }

  /** Builds the base tier or counts ahead, unless a bulk load is in progress. */
  private @Nullable Expansion addTier() {
    SitePosition[] reported =
        IntStream.range(0, context.sites().size())
            .mapToObj(context.sites()::getReportedPosition)
            .toArray(SitePosition[]::new);
    long basketCount = Cuts.countBaskets(reported);
    long changes = Cuts.countChanges(reported);
    boolean isLoading = changes - observedChanges > basketCount / 100;
    observedChanges = changes;
    long minCount = isLoading ? 0 : selectMissingMinCount(basketCount);
    if (minCount == 0) {
      return null;
    }
    if (changes - Cuts.countChanges(prober.getVerifiedCut()) > basketCount / 100) {
      prober.probeChangedSites();
      nextObservationNanos = context.nanoTime();
      return null;
    }
    EngineSettings settings = context.settings();
    EngineSettings limits =
        settings.maxResultItemsets() <= COUNT_AHEAD_MAX_ITEMSETS
            ? settings
            : EngineSettings.create(true, COUNT_AHEAD_MAX_ITEMSETS, settings.alpha());
    return tiers.startConstruction(
        new Expansion.Goal(Floor.below(minCount, basketCount), minCount, limits, true),
        prober.getVerifiedCut(),
        null);
  }

  /** Returns the threshold of the most useful tier that is missing, or 0. */
  private long selectMissingMinCount(long basketCount) {
    long baseCount = BASE_THRESHOLD.getMinCount(basketCount);
    long trafficLimit = (long) COUNT_AHEAD_MIN_SITE_COUNT * context.sites().size();
    List<Tier> covering =
        tiers.getTiers().stream()
            .filter(tier -> tier.getFloor().covers(BASE_THRESHOLD, basketCount))
            .toList();
    if (covering.isEmpty()) {
      return context.settings().countAhead() && baseCount >= trafficLimit ? baseCount : 0;
    }
    TierCounts counts = covering.getFirst().getCounts();
    long countedBase = BASE_THRESHOLD.getMinCount(counts.getBasketCount());
    double baseSize = counts.countFrequent(countedBase) + 1;
    if (counts.getPlan().size() > Tier.LARGE_PLAN_SIZE
        && covering.getFirst().getFloor().getCount(basketCount) < baseCount / 3) {
      return baseCount;
    }
    // Extrapolates the growth of the result from twice the base threshold to the base threshold.
    double exponent =
        Math.max(1, Math.log(baseSize / (counts.countFrequent(2 * countedBase) + 1)) / Math.log(2));
    double memoryLimit = baseCount * Math.pow(baseSize / COUNT_AHEAD_MAX_ITEMSETS, 1 / exponent);
    long minCount =
        (long)
            Math.ceil(
                Math.max(
                    Math.max(memoryLimit, (double) trafficLimit),
                    COUNT_AHEAD_SUPPORT * basketCount));
    boolean isWorthwhile =
        covering.stream().allMatch(tier -> tier.getFloor().getCount(basketCount) > 1.2 * minCount);
    return context.settings().countAhead() && isWorthwhile ? minCount : 0;
  }
}
