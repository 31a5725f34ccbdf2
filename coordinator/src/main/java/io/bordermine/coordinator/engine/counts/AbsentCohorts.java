package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Bounds absent sites from a tier's sums, without their vectors. A <em>cohort</em> is the sites at
 * one plan version.
 *
 * <p>A site retracts a candidate's excess when it starts to track it, so the excess sum that
 * remains on a tracked itemset, its <em>residual</em>, belongs to the absent sites. Each itemset
 * that a cohort lacks has a subset, its <em>source</em>, that is a candidate there. The cohorts
 * with one source together count at most their quotas plus its residual. See
 * journal/decisions/absent-bounds-from-sums.md.
 */
public final class AbsentCohorts {
  /** The source of an itemset that has no candidate as an operand or as an operand's source. */
  private static final int NO_SOURCE = 0;

  private final SortedMap<PlanVersion, Cohort> cohorts =
      new TreeMap<>(Comparator.comparingInt(PlanVersion::ordinal));

  private record Cohort(long quotaSum, long basketCount) {
    Cohort add(Cohort other) {
      return new Cohort(quotaSum + other.quotaSum, basketCount + other.basketCount);
    }
  }

  /**
   * Returns whether the bounds on {@code target} of a site at {@code version} are about as narrow
   * as those from its vector. They hold in any case.
   */
  public static boolean canBound(PlanVersion version, PlanVersion target) {
    return version.quotaSupport() == target.quotaSupport() && !version.lacksExpansionOf(target);
  }

  /** Adds a site whose vector, at {@code state}, is in the sums. */
  public void addSite(SiteState state) {
    cohorts.merge(state.version(), new Cohort(state.getQuota(), state.basketCount()), Cohort::add);
  }

  public boolean isEmpty() {
    return cohorts.isEmpty();
  }

  /**
   * Adds the sites to {@code bounds}.
   *
   * @param ownsResiduals whether {@code sums} have no other absent site, so that a residual is also
   *     a lower bound
   */
  public void addTo(AbsentBounds bounds, CountSums sums, boolean ownsResiduals) {
    Cohort total = cohorts.values().stream().reduce(Cohort::add).orElseThrow();
    PlanVersion oldest = cohorts.firstKey();
    // Element 0 of these arrays stands for NO_SOURCE, and element 1 for the oldest cohort's size.
    int origin = oldest.size() - 1;
    long[] residuals = readResiduals(bounds, sums, origin);
    residuals[NO_SOURCE] = total.basketCount();
    int[] lastUses = new int[residuals.length];
    PlanVersion[] versions = cohorts.keySet().toArray(PlanVersion[]::new);
    long[] quotaSums = cohorts.values().stream().mapToLong(Cohort::quotaSum).toArray();
    int[][] sources = new int[versions.length][residuals.length];
    long highestSurplus = 0;
    for (int index = oldest.size(); index < bounds.settled.size(); index++) {
      int parent = bounds.tree.getParent(index);
      int sibling =
          parent == Plan.ROOT
              ? Plan.ROOT
              : PlanMapping.findSibling(bounds.tree, parent, bounds.tree.getItem(index));
      long quotaSum = 0;
      long surplus = 0;
      for (int cohort = 0; cohort < versions.length && versions[cohort].size() <= index; cohort++) {
        int source = index - origin;
        if (parent != Plan.ROOT
            && !(versions[cohort].isExpanded(parent) && versions[cohort].isExpanded(sibling))) {
          int first = sources[cohort][Math.max(NO_SOURCE, parent - origin)];
          int second = sources[cohort][Math.max(NO_SOURCE, sibling - origin)];
          source = residuals[first] <= residuals[second] ? first : second;
        }
        sources[cohort][index - origin] = source;
        quotaSum += quotaSums[cohort];
        surplus += lastUses[source] == index ? 0 : residuals[source];
        lastUses[source] = index;
      }
      // An excess never exceeds its count.
      bounds.addInterval(
          index,
          ownsResiduals ? residuals[index - origin] : 0,
          Math.min(total.basketCount(), quotaSum + surplus));
      highestSurplus = Math.max(highestSurplus, bounds.addSurplus(index, surplus));
    }
    highestSurplus = Math.max(highestSurplus, addUnboundedSurpluses(bounds));
    // One cohort may lack the expansion of a join's parent, and another that of its sibling.
    bounds.addTotals(
        total.quotaSum(), total.basketCount(), Math.min(2, versions.length) * highestSurplus);
  }

  private static long[] readResiduals(AbsentBounds bounds, CountSums sums, int origin) {
    long[] residuals = new long[bounds.settled.size() - origin];
    for (int offset = 1; offset < residuals.length; offset++) {
      int parent = bounds.tree.getParent(origin + offset);
      int item = bounds.tree.getItem(origin + offset);
      residuals[offset] =
          parent == Plan.ROOT
              ? sums.getItemExcesses().getOrDefault(bounds.tree.getItemNames().get(item), 0L)
              : sums.getExcesses().getSum(parent, item);
    }
    return residuals;
  }

  /**
   * Only its baskets bound a cohort's count of an itemset that it tracks but does not expand.
   * Returns the highest sum of such surpluses.
   */
  private long addUnboundedSurpluses(AbsentBounds bounds) {
    long highestSum = 0;
    for (Map.Entry<PlanVersion, Cohort> entry : cohorts.entrySet()) {
      PlanVersion version = entry.getKey();
      if (version.lacksExpansionOf(bounds.settled)) {
        for (int index = 1; index < version.size(); index++) {
          bounds.addSurplus(index, version.isExpanded(index) ? 0 : entry.getValue().basketCount());
        }
        highestSum += entry.getValue().basketCount();
      }
    }
    return highestSum;
  }
}
