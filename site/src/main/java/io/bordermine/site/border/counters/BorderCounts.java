package io.bordermine.site.border.counters;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.PlanCounts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The counters of one plan: exact for tracked itemsets, untracked items and explicit candidates,
 * and bounds for implicit candidates. Reports treat an implicit candidate's excess as 0, so they
 * are exact while no bound is above the quota.
 */
public final class BorderCounts {
  private static final int LARGE_STEP_DIVISOR = 32;

  private final PagedCounters tracked;
  private final ItemCounts untrackedItems;
  private final CandidateTable explicit;
  private final ImplicitBounds implicit;
  private long quota;

  /** The same object for counters that derive from one scan, and therefore share their pages. */
  private Object origin = new Object();

  /** The number of explicit candidates after the last {@link #raiseWatermark}. */
  private long retainedCount;

  /** {@code maxItemBytes} limits the {@link Report#estimateItemBytes} of one report's items. */
  public BorderCounts(long quota, ItemDictionary dictionary, LongSupplier maxItemBytes) {
    this(
        quota,
        new PagedCounters(),
        new ItemCounts(dictionary, maxItemBytes),
        new CandidateTable(),
        new ImplicitBounds());
  }

  private BorderCounts(
      long quota,
      PagedCounters tracked,
      ItemCounts untrackedItems,
      CandidateTable explicit,
      ImplicitBounds implicit) {
    this.quota = quota;
    this.tracked = tracked;
    this.untrackedItems = untrackedItems;
    this.explicit = explicit;
    this.implicit = implicit;
  }

  public Object getOrigin() {
    return origin;
  }

  public long getQuota() {
    return quota;
  }

  public int getTrackedCount(int index) {
    return tracked.get(index);
  }

  public long getExplicitCount() {
    return explicit.size();
  }

  void visitExplicitRow(int parent, CountVisitor visitor) {
    explicit.visitRow(parent, visitor);
  }

  public void listExplicitItems(int parent, IntArrayList items) {
    explicit.visitRow(parent, (item, _) -> items.add((int) item));
  }

  /** Returns the explicit candidates with counts of 0. */
  public CandidateTable copyExplicitKeys() {
    return explicit.copyKeys();
  }

  /**
   * Subtracts {@code decreases} from the explicit counts, and appends the keys that it lacks to
   * {@code missingKeys}. Returns the change.
   */
  public Report subtractExplicitCounts(CandidateTable decreases, LongArrayList missingKeys) {
    return Report.ofExcesses(explicit.subtractCounts(decreases, quota, missingKeys));
  }

  /** Returns the count of a candidate, or {@link CandidateTable#ABSENT} if it has only a bound. */
  int findCandidateCount(long key) {
    int count = explicit.addIfPresent(key, 0);
    return count == CandidateTable.ABSENT && getWatermark() == 0 ? 0 : count;
  }

  public ImplicitBounds getImplicitBounds() {
    return implicit;
  }

  public int getWatermark() {
    return implicit.getWatermark();
  }

  public long getRetainedCount() {
    return retainedCount;
  }

  /** Stores the result of a window scan for itemsets that have no counters yet. */
  public void addScanResult(PlanCounts counts) {
    addTracked(counts.tracked());
    untrackedItems.updateCounts(counts.untrackedItems(), 1, Integer.MAX_VALUE);
  }

  public void addTracked(CountList counts) {
    tracked.addAll(counts);
  }

  /** Stores those exact counts of implicit or new candidates that are above the watermark. */
  public void addCandidates(SparseVector counts) {
    int watermark = getWatermark();
    explicit.insertAll(
        watermark == 0 || Arrays.stream(counts.values()).min().orElse(0) > watermark
            ? counts
            : counts.mapValues((_, count) -> count > watermark ? count : 0));
  }

  /** Makes the candidates implicit that are at most {@code watermark} and the quota. */
  public void raiseWatermark(int watermark) {
    // An update can lift the watermark above the quota, but a reported excess must stay explicit.
    explicit.retainAbove((int) Math.min(watermark, quota));
    implicit.raiseWatermark(watermark);
    retainedCount = explicit.size();
  }

  /** Moves the count of an item to plan index {@code index}. */
  public void trackItem(String name, int index) {
    tracked.add(index, untrackedItems.removeItem(name));
  }

  /** Moves a candidate's count to plan index {@code index}. Returns false if it is unknown. */
  public boolean trackCandidate(long key, int index) {
    int count = explicit.clearCount(key);
    if (count == CandidateTable.ABSENT) {
      implicit.removeSuspect(key);
      return implicit.getWatermark() == 0;
    }
    tracked.add(index, count);
    return true;
  }

  /**
   * Turns the counters of {@code plan} into those of its predecessor {@code base}.
   *
   * @param polledJoins the indexes in {@code plan} of the joins of {@code base}
   */
  public void revertSteps(Plan plan, Plan base, BitSet polledJoins) {
    BitSet extendedRows = new BitSet();
    findExtendedPrefixes(base, plan).stream()
        .flatMap(prefix -> IntStream.range(plan.getChildStart(prefix), plan.getChildEnd(prefix)))
        .forEach(offset -> extendedRows.set(plan.getChild(offset)));
    explicit.retainKeys(extendedRows, base::isJoin);
    implicit.removeSuspects(key -> !base.isJoin(key));
    CountList absent = new CountList();
    for (int index = base.size(); index < plan.size(); index++) {
      int count = tracked.add(index, -tracked.get(index));
      long key = Plan.createKey(plan.getParent(index), plan.getItem(index));
      if (plan.getParent(index) == Plan.ROOT) {
        untrackedItems.addItem(plan.getItemNames().get(plan.getItem(index)), count);
      } else if (polledJoins.get(index)
          && count > 0
          && explicit.addIfPresent(key, count) == CandidateTable.ABSENT) {
        absent.add(key, count);
      }
    }
    explicit.insertAll(absent.toVector());
    quota = base.getQuota(getTrackedCount(Plan.ROOT));
  }

  /** Returns the itemsets whose children have joins in {@code plan} that {@code base} lacks. */
  private static BitSet findExtendedPrefixes(Plan base, Plan plan) {
    BitSet prefixes = new BitSet();
    plan.findAddedExpansions(base).stream().map(plan::getParent).forEach(prefixes::set);
    return prefixes;
  }

  /**
   * Adds ({@code sign} 1) or removes ({@code sign} -1) the counts of baskets. Returns the change.
   */
  public Report updateCounts(SparseVector differences, CountList itemDifferences, int sign) {
    for (int index = 0; index < differences.size(); index++) {
      differences.values()[index] *= sign;
      tracked.add((int) differences.keys()[index], (int) differences.values()[index]);
    }
    return new Report(
        differences, SparseVector.EMPTY, untrackedItems.updateCounts(itemDifferences, sign, quota));
  }

  /** Does the same as {@link #updateCounts} for candidates. */
  public Report updateCandidates(SparseVector differences, int sign) {
    VectorBuilder excessChanges = new VectorBuilder();
    VectorBuilder absent = new VectorBuilder();
    for (int index = 0; index < differences.size(); index++) {
      long key = differences.keys()[index];
      int difference = sign * (int) differences.values()[index];
      int previous = explicit.addIfPresent(key, difference);
      if (previous != CandidateTable.ABSENT) {
        excessChanges.add(key, computeExcessChange(previous, difference));
      } else {
        absent.add(key, difference);
        if (implicit.getWatermark() == 0) {
          excessChanges.add(key, computeExcessChange(0, difference));
        }
      }
    }
    if (implicit.getWatermark() == 0) {
      explicit.insertAll(absent.build());
    } else {
      implicit.addDifferences(absent.build(), quota);
    }
    return Report.ofExcesses(excessChanges.build());
  }

  private long computeExcessChange(long previous, int difference) {
    return Plan.computeExcess(previous + difference, quota) - Plan.computeExcess(previous, quota);
  }

  /**
   * Stores the exact window {@code counts} of those candidates that are implicit. Returns the
   * change.
   */
  public Report resolveCandidates(SparseVector counts) {
    SparseVector resolved =
        counts.mapValues((key, count) ->
            count > getWatermark() && explicit.addIfPresent(key, 0) == CandidateTable.ABSENT
                ? count
                : 0);
    addCandidates(resolved);
    return Report.ofExcesses(resolved.mapValues((_, count) -> Plan.computeExcess(count, quota)));
  }

  public void setQuota(long newQuota) {
    quota = newQuota;
  }

  /**
   * Returns the number of candidates of {@code plan} with an excess that have none in {@code base}.
   * A result of at most {@code limit} may be an upper bound, which is much cheaper.
   */
  public long countAddedExcesses(Plan base, Plan plan, long limit) {
    long baseQuota =
        base.getVersion() == Plan.EMPTY.getVersion()
            ? Long.MAX_VALUE
            : base.getQuota(getTrackedCount(Plan.ROOT));
    long[] total = {0};
    untrackedItems.visitCountsAbove(quota, (_, count) -> total[0] += count > baseQuota ? 0 : 1);
    if (total[0] + explicit.size() <= limit) {
      return total[0] + explicit.size();
    }
    // After a large step, one pass over the counts is cheaper than visiting its prefixes.
    if (plan.size() - base.size() > plan.size() / LARGE_STEP_DIVISOR) {
      long bound = total[0] + explicit.countAbove(quota);
      if (bound <= limit) {
        return bound;
      }
    }
    BitSet extendedPrefixes = findExtendedPrefixes(base, plan);
    if (quota >= baseQuota) {
      long bound =
          total[0] + extendedPrefixes.stream().mapToLong(prefix -> countJoins(plan, prefix)).sum();
      if (bound <= limit) {
        return bound;
      }
    }
    total[0] += explicit.countAbove(quota);
    if (total[0] > limit) {
      explicit.visitCountsAbove(
          Math.max(quota, baseQuota),
          (key, _) ->
              total[0] -=
                  !extendedPrefixes.get(plan.getParent(Plan.getKeyParent(key))) || base.isJoin(key)
                      ? 1
                      : 0);
    }
    return total[0];
  }

  /** Returns the number of untracked items above the quota. */
  public long countItemExcesses() {
    long[] total = {0};
    untrackedItems.visitCountsAbove(quota, (_, _) -> total[0]++);
    return total[0];
  }

  /** Returns the number of explicit joins of the children of {@code prefix}. */
  private long countJoins(Plan plan, int prefix) {
    return IntStream.range(plan.getChildStart(prefix), plan.getChildEnd(prefix))
        .mapToLong(offset -> explicit.getRowSize(plan.getChild(offset)))
        .sum();
  }

  /** Changes the quota. Returns the change of the excesses. */
  public Report changeQuota(long newQuota) {
    long oldQuota = quota;
    quota = newQuota;
    if (newQuota == oldQuota) {
      return Report.EMPTY;
    }
    VectorBuilder changes = new VectorBuilder();
    explicit.visitCountsAbove(
        Math.min(oldQuota, newQuota),
        (key, count) ->
            changes.add(
                key, Plan.computeExcess(count, quota) - Plan.computeExcess(count, oldQuota)));
    return new Report(
        SparseVector.EMPTY,
        changes.build(),
        untrackedItems.subtractExcesses(quota, untrackedItems, oldQuota));
  }

  /** Returns the report of these counts minus that of {@code base}. */
  public Report subtractReport(BorderCounts base) {
    return new Report(
        tracked.subtract(base.tracked),
        explicit.subtractExcesses(quota, base.explicit, base.quota),
        untrackedItems.subtractExcesses(quota, base.untrackedItems, base.quota));
  }

  /**
   * Returns the counts and excesses that {@code base} lacks. It must have the same baskets and
   * quota, so that no others have changed, except by a poll.
   */
  public Report reportAdditions(BorderCounts base) {
    return new Report(
        tracked.subtract(base.tracked),
        explicit.findAddedExcesses(quota, base.explicit),
        Collections.emptySortedMap());
  }

  public void writeTo(DataOutput output) throws IOException {
    untrackedItems.writeTo(output);
    output.writeLong(quota);
    tracked.writeTo(output);
    explicit.writeTo(output);
    implicit.writeTo(output);
  }

  public static BorderCounts readFrom(
      DataInput input, ItemDictionary dictionary, LongSupplier maxItemBytes) throws IOException {
    ItemCounts untrackedItems = ItemCounts.readFrom(input, dictionary, maxItemBytes);
    return new BorderCounts(
        input.readLong(),
        PagedCounters.readFrom(input),
        untrackedItems,
        CandidateTable.readFrom(input),
        ImplicitBounds.readFrom(input));
  }

  /** See {@link ItemCounts#release}. */
  public void release() {
    untrackedItems.release();
  }

  public BorderCounts copy() {
    BorderCounts copy =
        new BorderCounts(
            quota, tracked.copy(), untrackedItems.copy(), explicit.copy(), implicit.copy());
    copy.retainedCount = retainedCount;
    copy.origin = origin;
    return copy;
  }

  public long getByteSize() {
    return tracked.getByteSize()
        + untrackedItems.getByteSize()
        + explicit.getByteSize()
        + implicit.getByteSize();
  }
}
