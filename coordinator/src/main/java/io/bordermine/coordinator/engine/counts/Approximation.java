package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The content of an approximate answer: intervals at a cut, and the itemsets that it lists. */
public final class Approximation {
  /**
   * Below this change of the basket count, estimates are not scaled, so that answers share rows.
   */
  private static final double MIN_SCALED_CHANGE = 0.002;

  private final SearchSpace space;
  private final Plan plan;
  private final long[] estimates;
  private final long[] lowerBounds;
  private final long[] upperBounds;
  private final CutChanges widening;

  /** No count at the cut is higher. */
  private final long maxCount;

  private final long minCount;

  private final IntArrayList extraIndexes = new IntArrayList();
  private final CountSnapshot counts;
  private BitSet listed = new BitSet();

  /** Every itemset with this estimate or a higher one is listed. */
  private long minEstimate;

  private long unlistedBound;

  /** The intervals of a snapshot at a later cut, which the answers at all thresholds share. */
  record SharedIntervals(CutChanges widening, float[] predictedSupports, Approximation unlisted) {}

  private Approximation(
      SearchSpace space,
      Plan plan,
      long[][] columns,
      CountSnapshot counts,
      CutChanges widening,
      long maxCount,
      long minCount) {
    this.space = space;
    this.plan = plan;
    this.estimates = columns[0];
    this.lowerBounds = columns[1];
    this.upperBounds = columns[2];
    this.counts = counts;
    this.widening = widening;
    this.maxCount = maxCount;
    this.minCount = minCount;
  }

  /**
   * Widens {@code snapshot} to a later cut.
   *
   * @param predictedSupports by plan index, for the itemsets of a step in progress; may be empty
   */
  public static Approximation create(
      TierSnapshot snapshot, CutChanges widening, long minCount, float[] predictedSupports) {
    return create(snapshot, widening, minCount, predictedSupports, new BitSet());
  }

  /**
   * Also lists what was frequent before the uncounted expiries. They lower each bound and estimate,
   * even of an itemset that the reachable sites make frequent by themselves.
   */
  public static Approximation createConverged(
      TierSnapshot snapshot, CutChanges widening, long minCount) {
    BitSet counted = new BitSet();
    for (int index = 1;
        widening.expired() > 0 && index < snapshot.getLayout().settled().size();
        index++) {
      counted.set(index, snapshot.lowerBounds[index] >= minCount);
    }
    return create(snapshot, widening, minCount, new float[0], counted);
  }

  private static Approximation create(
      TierSnapshot snapshot,
      CutChanges widening,
      long minCount,
      float[] predictedSupports,
      BitSet retained) {
    Approximation shared = getSharedIntervals(snapshot, widening, predictedSupports);
    var result =
        new Approximation(
            shared.space,
            shared.plan,
            new long[][] {shared.estimates, shared.lowerBounds, shared.upperBounds},
            shared.counts,
            shared.widening,
            shared.maxCount,
            minCount);
    result.listItemsets(shared.unlistedBound, retained);
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // A step has one array of predictions.
  private static Approximation getSharedIntervals(
      TierSnapshot snapshot, CutChanges widening, float[] predictedSupports) {
    synchronized (snapshot.sharedIntervals) {
      SharedIntervals last = snapshot.sharedIntervals.get();
      if (last == null
          || !last.widening().equals(widening)
          || (last.predictedSupports() != predictedSupports
              && last.predictedSupports().length + predictedSupports.length > 0)) {
        last =
            new SharedIntervals(
                widening,
                predictedSupports,
                computeIntervals(snapshot, widening, predictedSupports));
        snapshot.sharedIntervals.set(last);
      }
      return last.unlisted();
    }
  }

  /** Returns an approximation that lists nothing, and bounds only the untracked itemsets. */
  private static Approximation computeIntervals(
      TierSnapshot snapshot, CutChanges widening, float[] predictedSupports) {
    TierLayout layout = snapshot.getLayout();
    long basketCount = widening.adjustBasketCount(layout.basketCount(), layout.space().scope());
    long maxCount =
        layout.space().scope().limitsDates() ? basketCount + widening.inserted() : basketCount;

    Approximation result =
        new Approximation(
            layout.space(),
            layout.plan(),
            new long[][] {snapshot.estimates, snapshot.lowerBounds, snapshot.upperBounds},
            snapshot.getCounts(),
            widening,
            maxCount,
            Long.MAX_VALUE);
    long untrackedBound = Math.min(maxCount, snapshot.getUntrackedBound() + widening.inserted());
    double growth = (double) basketCount / Math.max(1, layout.basketCount());
    int predictedEnd = Math.min(predictedSupports.length, layout.plan().size());
    if (Math.abs(growth - 1) > MIN_SCALED_CHANGE || predictedEnd > layout.settled().size()) {
      result = result.copyIntervals(layout.space(), layout.plan(), layout.plan().size());
      for (int index = 1; index < layout.settled().size(); index++) {
        if (snapshot.estimates[index] >= 0) {
          result.setInterval(
              index,
              Math.round(growth * snapshot.estimates[index]),
              result.lowerBounds[index],
              result.upperBounds[index]);
        }
      }
      for (int index = layout.settled().size(); index < predictedEnd; index++) {
        result.setInterval(
            index, Math.round((double) predictedSupports[index] * basketCount), 0, untrackedBound);
      }
    }
    result.unlistedBound = untrackedBound;
    return result;
  }

  /**
   * Keeps the intervals below the index {@code copiedSize}, and hides the rest of {@code newPlan}.
   */
  private Approximation copyIntervals(SearchSpace newSpace, Plan newPlan, int copiedSize) {
    long[][] columns = new long[3][newPlan.size()];
    Arrays.fill(columns[0], copiedSize, newPlan.size(), -1);
    for (int index = 0; index < copiedSize; index++) {
      columns[0][index] = getEstimate(index);
      columns[1][index] = getLowerBound(index);
      columns[2][index] = getUpperBound(index);
    }
    return new Approximation(
        newSpace,
        newPlan,
        columns,
        new CountSnapshot(newPlan, columns[0], columns[1], columns[2]),
        CutChanges.NONE,
        maxCount,
        minCount);
  }

  private void setInterval(int index, long estimate, long lower, long upper) {
    estimates[index] = Math.clamp(estimate, lower, upper);
    lowerBounds[index] = lower;
    upperBounds[index] = upper;
  }

  private long getEstimate(int index) {
    return Math.min(maxCount, estimates[index]);
  }

  private long getLowerBound(int index) {
    return Math.max(0, lowerBounds[index] - widening.expired());
  }

  private long getUpperBound(int index) {
    return Math.min(maxCount, upperBounds[index] + widening.inserted());
  }

  /**
   * Lists by estimate, by upper bound within the allowance, and each of {@code retained} that may
   * be frequent.
   */
  private void listItemsets(long untrackedBound, BitSet retained) {
    long minLowerBound = minCount - TierSnapshot.computeAllowance(minCount);
    long[] words = new long[plan.size() / Long.SIZE + 1];
    long highestUpperBound = untrackedBound;
    long highestEstimate = 0;
    // Masks replace the branches that would be unpredictable. Each is 0 or all ones.
    for (int index = 1, size = plan.size(); index < size; index++) {
      long upper = getUpperBound(index) & ~(estimates[index] >> 63);
      long unlistedMask = (upper - minCount) >> 63;
      if ((~unlistedMask & (getEstimate(index) - minCount)) < 0) {
        if (getLowerBound(index) >= minLowerBound || retained.get(index)) {
          extraIndexes.add(index);
        } else {
          unlistedMask = -1;
        }
      }
      words[index / Long.SIZE] |= (unlistedMask + 1) << index;
      highestUpperBound = Math.max(highestUpperBound, upper & unlistedMask);
      highestEstimate = Math.max(highestEstimate, estimates[index] & unlistedMask);
    }
    listed = BitSet.valueOf(words);
    unlistedBound = highestUpperBound;
    // Rows above a threshold are shared with other answers, while extra rows are stored for each.
    minEstimate = Math.min(minCount, highestEstimate + 1);
    extraIndexes.removeIf((int index) -> estimates[index] >= minEstimate);
  }

  /**
   * Returns the intersection with the stream's previous answer at the same cut, because a
   * recomputed bound can be weaker. Both must have the same space.
   */
  public Approximation intersect(Approximation previous) {
    if (previous.counts.equals(counts)
        && previous.widening.equals(widening)
        && previous.minCount == minCount
        && previous.listed.equals(listed)) {
      return previous;
    }
    if (refines(previous)) {
      return this;
    }
    var union = new PlanUnion(plan, previous.plan, List.of());
    int[] sources = previous.listed.stream().toArray();
    int[] indexes = Arrays.stream(sources).map(union::addItemset).toArray();
    Approximation result = copyIntervals(space, union.buildPlan(), plan.size());
    BitSet retained = new BitSet();
    for (int row = 0; row < sources.length; row++) {
      int source = sources[row];
      int index = indexes[row];
      boolean known = result.estimates[index] >= 0;
      retained.set(index);
      result.setInterval(
          index,
          known ? getEstimate(index) : previous.getEstimate(source),
          Math.max(previous.getLowerBound(source), result.lowerBounds[index]),
          Math.min(previous.getUpperBound(source), known ? getUpperBound(index) : unlistedBound));
    }
    for (int index = 1; index < plan.size(); index++) {
      if (!retained.get(index) && estimates[index] >= 0) {
        result.setInterval(
            index,
            getEstimate(index),
            getLowerBound(index),
            Math.min(getUpperBound(index), previous.unlistedBound));
      }
    }
    retained.or(listed);
    result.listItemsets(Math.min(unlistedBound, previous.unlistedBound), retained);
    return result;
  }

  /**
   * Returns the listed itemsets that lie in {@code subspace}, in the form of a tier of that space.
   */
  public Approximation restrictTo(SearchSpace subspace) {
    var union = new PlanUnion(Plan.EMPTY, plan, subspace.scope().requiredItems());
    int[] sources = listed.stream().filter(index -> liesIn(index, subspace)).toArray();
    int[] indexes = Arrays.stream(sources).map(union::addItemset).toArray();
    Approximation result = copyIntervals(subspace, union.buildPlan(), 1);
    BitSet retained = new BitSet();
    for (int row = 0; row < sources.length; row++) {
      int source = sources[row];
      retained.set(indexes[row]);
      result.setInterval(
          indexes[row], getEstimate(source), getLowerBound(source), getUpperBound(source));
    }
    result.listItemsets(unlistedBound, retained);
    return result;
  }

  private boolean liesIn(int index, SearchSpace subspace) {
    Set<String> items = new HashSet<>(space.scope().requiredItems());
    for (int ancestor = index; ancestor != Plan.ROOT; ancestor = plan.getParent(ancestor)) {
      items.add(plan.getItemNames().get(plan.getItem(ancestor)));
    }
    return items.size() <= subspace.maxLength()
        && items.containsAll(subspace.scope().requiredItems())
        && subspace.scope().meetsGroups(items);
  }

  /** Detects the usual case, in which this answer can go on sharing its rows with other streams. */
  private boolean refines(Approximation previous) {
    if (plan.getVersion() != previous.plan.getVersion()
        || unlistedBound > Math.max(previous.unlistedBound, minCount - 1)) {
      return false;
    }
    return previous.listed.stream()
            .allMatch(index ->
                estimates[index] >= 0 && (listed.get(index) || getUpperBound(index) < minCount))
        && listed.stream()
            .allMatch(index ->
                previous.listed.get(index)
                    ? getLowerBound(index) >= previous.getLowerBound(index)
                        && getUpperBound(index) <= previous.getUpperBound(index)
                    : getUpperBound(index) <= previous.unlistedBound);
  }

  public SearchSpace getSpace() {
    return space;
  }

  public ItemsetListing getListing() {
    return new ItemsetListing(counts, minEstimate, extraIndexes.toIntArray(), false)
        .widen(widening.expired(), widening.inserted(), maxCount);
  }

  public long getUnlistedBound() {
    return unlistedBound;
  }
}
