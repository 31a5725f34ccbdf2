package io.bordermine.site.border.counters;

import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.CandidateSink;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ScanContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;

/**
 * Reads the counts that a step needs from a tier with a lower quota, at the same position and with
 * the same baskets. That tier has usually expanded the step's itemsets long ago, and its implicit
 * candidates are below the step's watermark. See journal/decisions/site-steps.md.
 */
public final class DeeperTier {
  private static final int CHUNK_SIZE = 1 << 15;

  private final Plan deepPlan;
  private final BorderCounts deepCounts;
  private final Plan plan;
  private final BorderCounts counts;

  /** The id in {@link #deepPlan} of each item of {@link #plan}, or {@link Plan#ABSENT}. */
  private final int[] deepItems;

  /** For each deep item, the operand that adds it to the current prefix; otherwise the root. */
  private final int[] operandsByDeepItem;

  private CountList joins = new CountList();

  public DeeperTier(Plan deepPlan, BorderCounts deepCounts, Plan plan, BorderCounts counts) {
    this.deepPlan = deepPlan;
    this.deepCounts = deepCounts;
    this.plan = plan;
    this.counts = counts;
    Object2IntMap<String> ids = new Object2IntOpenHashMap<>(deepPlan.getItemNames().size());
    deepPlan.getItemNames().forEach(name -> ids.put(name, ids.size()));
    ItemMapping mapping = plan.getScope().mapping();
    if (mapping != null && deepPlan.getScope().mapping() == null) {
      mapping
          .getValuesByItem()
          .forEach((item, value) -> {
            ids.removeInt(item);
            ids.removeInt(value);
          });
    }
    deepItems =
        plan.getItemNames().stream()
            .mapToInt(name -> ids.getOrDefault(name, Plan.ABSENT))
            .toArray();
    operandsByDeepItem = new int[deepPlan.getItemNames().size()];
  }

  /**
   * Returns whether {@code deepPlan} can serve {@code plan}. Item groups change no count of the
   * itemsets without them, so a tier without groups can.
   */
  public static boolean canServe(Plan deepPlan, Plan plan) {
    PlanScope scope = plan.getScope();
    boolean hasOnlyGroups =
        scope.mapping() != null && !scope.mapsToLevel() && !scope.filtersBaskets();
    return deepPlan.getQuotaSupport() < plan.getQuotaSupport()
        && (deepPlan.getScope().equals(scope)
            || (hasOnlyGroups
                && deepPlan.getScope().equals(new PlanScope(scope.predicate(), null))));
  }

  /** Stores the known counts of the new itemsets with {@code indexes}, and clears their bits. */
  public void copyTrackedCounts(BitSet indexes) {
    CountList known = new CountList();
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      int count = findCount(index);
      if (count != CandidateTable.ABSENT) {
        indexes.clear(index);
        known.add(index, count);
      }
    }
    counts.addTracked(known);
  }

  private int findCount(int index) {
    int parent = findDeepIndex(plan.getParent(index));
    int item = deepItems[plan.getItem(index)];
    // The tiers may have added two items in different orders.
    if (parent == Plan.ABSENT || item == Plan.ABSENT || item >= deepPlan.getItem(parent)) {
      return CandidateTable.ABSENT;
    }
    int child = deepPlan.findChild(parent, item);
    long key = Plan.createKey(parent, item);
    return child != Plan.ABSENT
        ? deepCounts.getTrackedCount(child)
        : deepPlan.isJoin(key) ? deepCounts.findCandidateCount(key) : CandidateTable.ABSENT;
  }

  private int findDeepIndex(int index) {
    if (index == Plan.ROOT) {
      return Plan.ROOT;
    }
    int parent = findDeepIndex(plan.getParent(index));
    return parent == Plan.ABSENT ? Plan.ABSENT : findDeepChild(parent, index);
  }

  private int findDeepChild(int deepParent, int index) {
    return deepPlan.findChild(deepParent, deepItems[plan.getItem(index)]);
  }

  /**
   * Clears the bits of those {@code expansions} that need no scan, and sends their joins to {@code
   * sink}, except the joins with an expansion that remains.
   */
  public void copyJoins(BitSet expansions, CandidateSink sink, ScanContext context) {
    ImplicitBounds bounds = deepCounts.getImplicitBounds();
    if (Math.max(bounds.getCommonBound(), bounds.findMaxSuspectBound()) > counts.getWatermark()) {
      return;
    }
    BitSet prefixes = new BitSet();
    expansions.stream().map(plan::getParent).forEach(prefixes::set);
    for (int prefix : prefixes.stream().toArray()) {
      int deepPrefix = findDeepIndex(prefix);
      if (deepPrefix != Plan.ABSENT) {
        copyJoinsOf(listOperands(prefix, deepPrefix, expansions), deepPrefix, expansions);
      }
      if (joins.size() >= CHUNK_SIZE) {
        sink.acceptCandidates(joins);
        joins = new CountList();
        context.checkCancellation();
      }
    }
    sink.acceptCandidates(joins);
  }

  /**
   * Returns the children of {@code prefix} that both tiers expand, or none if they have joins above
   * the watermark that neither the deeper tier nor the scan of the other expansions would count.
   */
  private IntArrayList listOperands(int prefix, int deepPrefix, BitSet expansions) {
    IntArrayList operands = new IntArrayList();
    for (int offset = plan.getChildStart(prefix); offset < plan.getChildEnd(prefix); offset++) {
      int child = plan.getChild(offset);
      if (!plan.isExpanded(child)) {
        continue;
      }
      int deepChild = findDeepChild(deepPrefix, child);
      if (deepChild != Plan.ABSENT && deepPlan.isExpanded(deepChild)) {
        operands.add(child);
      } else if (!expansions.get(child) && counts.getTrackedCount(child) > counts.getWatermark()) {
        return new IntArrayList();
      }
    }
    return operands;
  }

  private void copyJoinsOf(IntArrayList operands, int deepPrefix, BitSet expansions) {
    operands.forEach(
        (int operand) -> operandsByDeepItem[deepItems[plan.getItem(operand)]] = operand);
    operands.forEach((int operand) -> {
      int deepIndex = findDeepChild(deepPrefix, operand);
      CountVisitor visitor =
          (deepItem, count) ->
              addJoin(operand, operandsByDeepItem[(int) deepItem], count, expansions);
      deepCounts.visitExplicitRow(deepIndex, visitor);
      for (int offset = deepPlan.getChildStart(deepIndex), end = deepPlan.getChildEnd(deepIndex);
          offset < end;
          offset++) {
        visitor.visitCount(
            deepPlan.getChildItem(offset), deepCounts.getTrackedCount(deepPlan.getChild(offset)));
      }
    });
    operands.forEach((int operand) -> {
      operandsByDeepItem[deepItems[plan.getItem(operand)]] = Plan.ROOT;
      expansions.clear(operand);
    });
  }

  private void addJoin(int operand, int sibling, int count, BitSet expansions) {
    if (count > counts.getWatermark()
        && sibling != Plan.ROOT
        && (expansions.get(operand) || expansions.get(sibling))) {
      int parent = plan.getItem(operand) > plan.getItem(sibling) ? operand : sibling;
      int item = Math.min(plan.getItem(operand), plan.getItem(sibling));
      if (plan.findChild(parent, item) == Plan.ABSENT) {
        joins.add(Plan.createKey(parent, item), count);
      }
    }
  }
}
