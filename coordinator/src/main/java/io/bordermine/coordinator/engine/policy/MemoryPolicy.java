package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether a tier's next plan fits beside the other tiers, at the coordinator and at each
 * site. The limits for one plan alone are checked by the planner and by the sites.
 *
 * @param reservedSizes by tier id, the plan size that has been granted to a step in progress
 * @param siteCapacity the tracked itemsets up to which count-ahead fills a site
 */
public record MemoryPolicy(
    List<TierView> tiers,
    Map<Long, Integer> reservedSizes,
    long siteCapacity,
    EngineTuning tuning) {
  /** Beyond what count-ahead may take, this leaves memory for scoped tiers and for a fork. */
  static final double MAX_SITE_CAPACITY_RATIO = 1.5;

  private static final double MAX_MEMORY_RATIO = 1.25;

  /** No step reserves its excesses, which may take all tiers up to three quarters of the heap. */
  public static final double HARD_MEMORY_RATIO = 1.5;

  /** The share of a step whatever the other tiers take, so that small queries go on. */
  private static final double MIN_STEP_MEMORY_RATIO = 0.25;

  /** Returns the bytes at which the step of {@code tier} is abandoned, among {@code tiers}. */
  public static long computeStepLimit(TierView tier, List<TierView> tiers, EngineTuning tuning) {
    long otherBytes =
        tiers.stream()
            .filter(other -> other.id() != tier.id())
            .mapToLong(TierView::getByteSize)
            .sum();
    double ratio = HARD_MEMORY_RATIO - (double) otherBytes / tuning.memoryBytes();
    long limit =
        (long) (Math.clamp(ratio, MIN_STEP_MEMORY_RATIO, MAX_MEMORY_RATIO) * tuning.memoryBytes());
    // A tier in service must survive the small steps that keep it current.
    return tier.isServing() ? Math.max(limit, tier.getByteSize() + tier.getByteSize() / 8) : limit;
  }

  /**
   * Returns the bytes at which a step is abandoned because the account is full. The tier always
   * gets what its plan has been granted, and the excesses of a small step.
   */
  public static long computeAccountLimit(
      TierView tier, long chargedBytes, long freeBytes, EngineTuning tuning) {
    return Math.max(
        Math.max(tier.getByteSize() + tier.getByteSize() / 8, chargedBytes + freeBytes),
        (long) (MIN_STEP_MEMORY_RATIO * tuning.memoryBytes()));
  }

  /**
   * Returns the idle tiers without which {@code tier} may grow to {@code planSize}, or nothing if
   * the tiers in use and those with an irreplaceable vector leave too little memory.
   */
  public Optional<List<TierView>> selectVictims(TierView tier, int planSize) {
    return selectVictims(tier, planSize, _ -> false);
  }

  /**
   * Does the same, but also takes the tiers in use that {@code build} covers and whose itemsets are
   * largely obsolete. A watch would never leave one idle.
   */
  public Optional<List<TierView>> selectObsoleteVictims(
      TierView build, int planSize, BuildHistory history) {
    return selectVictims(
        build,
        planSize,
        other ->
            other.isServing()
                && other.absentSequenceSum() == 0
                && build.coversTier(other)
                && (history.needsRebuild(other.space())
                    || BackgroundPolicy.hasManyObsoleteItemsets(other, tuning)));
  }

  private Optional<List<TierView>> selectVictims(
      TierView tier, int planSize, Predicate<TierView> isObsolete) {
    List<TierView> others = new ArrayList<>(tiers);
    others.removeIf(other -> other.id() == tier.id());
    List<TierView> candidates = listCandidates(others, isObsolete);
    List<TierView> victims = new ArrayList<>();
    int candidateIndex = 0;
    while (!fitsAtCoordinator(tier, planSize, others) || !fitsAtSites(tier, planSize, others)) {
      if (candidateIndex == candidates.size()) {
        return Optional.empty();
      }
      TierView candidate = candidates.get(candidateIndex++);
      // A fork has the vectors of its parent.
      if (tier.coversTier(candidate) || !candidate.hasIrreplaceableVector(others)) {
        others.remove(candidate);
        victims.add(candidate);
      }
    }
    return Optional.of(victims);
  }

  /** Returns the tier to evict when the process's account exceeds its capacity. */
  public Optional<TierView> findIdleTier() {
    return listCandidates(tiers, _ -> false).stream()
        .filter(tier -> !tier.hasIrreplaceableVector(tiers))
        .findFirst();
  }

  private List<TierView> listCandidates(List<TierView> others, Predicate<TierView> isObsolete) {
    return others.stream()
        .filter(
            other -> !other.wasUsedWithin(EvictionPolicy.MIN_IDLE_TIME) || isObsolete.test(other))
        .filter(
            other -> other.getRole() == TierRole.SCOPED || getSize(other) > tuning.largePlanSize())
        .sorted(
            Comparator.comparing(TierView::getRole).thenComparing(TierView::unusedTime).reversed())
        .toList();
  }

  private int getSize(TierView tier) {
    return Math.max(tier.size(), reservedSizes.getOrDefault(tier.id(), 0));
  }

  private static long estimateByteSize(TierView tier, int planSize) {
    return tier.getByteSize() + (long) StepPlanner.BYTES_PER_ITEMSET * (planSize - tier.size());
  }

  private boolean fitsAtCoordinator(TierView tier, int planSize, List<TierView> others) {
    return Math.min(tuning.memoryBytes(), estimateByteSize(tier, planSize))
            + others.stream().mapToLong(other -> estimateByteSize(other, getSize(other))).sum()
        <= MAX_MEMORY_RATIO * tuning.memoryBytes();
  }

  private boolean fitsAtSites(TierView tier, int planSize, List<TierView> others) {
    Set<String> sites = tier.space().sites();
    long chainSize = 0;
    Map<String, Long> sizesBySite = new HashMap<>();
    for (TierView other : others) {
      chainSize += other.space().sites().isEmpty() ? getSize(other) : 0;
      other.space().sites().stream()
          .filter(site -> sites.isEmpty() || sites.contains(site))
          .forEach(site -> sizesBySite.merge(site, (long) getSize(other), Long::sum));
    }
    return Math.min(siteCapacity, planSize)
            + chainSize
            + sizesBySite.values().stream().reduce(0L, Math::max)
        <= MAX_SITE_CAPACITY_RATIO * siteCapacity;
  }
}
