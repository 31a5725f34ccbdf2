package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The content of an approximate answer: intervals at a cut, and the itemsets that it lists. */
public final class Approximation {
  /**
   * Below this change of the basket count, estimates are not scaled, so that answers share rows. It
   * exceeds a day of a 90-day window: a deep tier's scaled copy costs over ten times its snapshot.
   */
  private static final double MIN_SCALED_CHANGE = 0.02;

  private final SearchSpace space;
  private final Plan plan;
  private final long[] estimates;

  private final CutChanges widening;

  /** No count at the cut is higher. */
  private final long maxCount;

  private final long minCount;

  /**
   * A lower bound of {@code counts} below this influences no bound, estimate or row, because the
   * widths that are added to it can be public. It is 1 for a copy, which has the masked intervals.
   */
  private final long minDisclosedCount;

  private final IntArrayList extraIndexes = new IntArrayList();
  private final CountSnapshot counts;

  /** Weak, because each of hundreds of waiting queries would retain a bit for each itemset. */
  private WeakReference<@Nullable BitSet> listedIndexes = new WeakReference<>(null);

  /** Every itemset with this estimate or a higher one is listed. */
  private long minEstimate;

  private long unlistedBound;

  /** The intervals of a snapshot at a later cut, which the answers at all thresholds share. */
  record SharedIntervals(
      CutChanges widening,
      long minDisclosedCount,
      float[] predictedSupports,
      Approximation unlisted) {}

  private Approximation(
      SearchSpace space,
      CountSnapshot counts,
      CutChanges widening,
      long maxCount,
      long minCount,
      long minDisclosedCount) {
    this.space = space;
    this.plan = counts.getPlan();
    this.estimates = counts.getColumns().getFirst();
    this.counts = counts;
    this.widening = widening;
    this.maxCount = maxCount;
    this.minCount = minCount;
    this.minDisclosedCount = minDisclosedCount;
  }

  /**
   * Widens {@code snapshot} to a later cut.
   *
   * @param predictedSupports by plan index, for the itemsets of a step in progress; may be empty
   */
  public static Approximation create(
      TierSnapshot snapshot,
      CutChanges widening,
      long minCount,
      long minDisclosedCount,
      float[] predictedSupports) {
    return create(snapshot, widening, minCount, minDisclosedCount, predictedSupports, _ -> false);
  }

  /**
   * Also lists what was frequent before the uncounted expiries. They lower each bound and estimate,
   * even of an itemset that the reachable sites make frequent by themselves.
   */
  public static Approximation createConverged(
      TierSnapshot snapshot, CutChanges widening, long minCount, long minDisclosedCount) {
    // Scaling the estimates also gives an interval to each itemset with an exact count.
    IntPredicate counted =
        index ->
            widening.expired() > 0
                && index < snapshot.getLayout().settled().size()
                && snapshot.getLowerBound(index) >= Math.max(minCount, minDisclosedCount);
    return create(snapshot, widening, minCount, minDisclosedCount, new float[0], counted);
  }

  private static Approximation create(
      TierSnapshot snapshot,
      CutChanges widening,
      long minCount,
      long minDisclosedCount,
      float[] predictedSupports,
      IntPredicate retained) {
    Approximation shared =
        getSharedIntervals(snapshot, widening, minDisclosedCount, predictedSupports);
    var result =
        new Approximation(
            shared.space,
            shared.counts,
            shared.widening,
            shared.maxCount,
            Math.max(minCount, minDisclosedCount),
            shared.minDisclosedCount);

    result.listItemsets(shared.unlistedBound, retained);
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // A step has one array of predictions.
  private static Approximation getSharedIntervals(
      TierSnapshot snapshot,
      CutChanges widening,
      long minDisclosedCount,
      float[] predictedSupports) {
    synchronized (snapshot.sharedIntervals) {
      SharedIntervals last = snapshot.sharedIntervals.get();
      if (last == null
          || !last.widening().equals(widening)
          || last.minDisclosedCount() != minDisclosedCount
          || (last.predictedSupports() != predictedSupports
              && last.predictedSupports().length + predictedSupports.length > 0)) {
        last =
            new SharedIntervals(
                widening,
                minDisclosedCount,
                predictedSupports,
                computeIntervals(snapshot, widening, minDisclosedCount, predictedSupports));
        snapshot.sharedIntervals.set(last);
      }
      return last.unlisted();
    }
  }

  /** Returns an approximation that lists nothing, and bounds only the untracked itemsets. */
  private static Approximation computeIntervals(
      TierSnapshot snapshot,
      CutChanges widening,
      long minDisclosedCount,
      float[] predictedSupports) {
    TierLayout layout = snapshot.getLayout();
    long basketCount = widening.adjustBasketCount(layout.basketCount(), layout.space().scope());
    long maxCount =
        layout.space().scope().limitsBaskets() ? basketCount + widening.inserted() : basketCount;

    Approximation result =
        new Approximation(
            layout.space(),
            snapshot.getCounts(),
            widening,
            maxCount,
            Long.MAX_VALUE,
            minDisclosedCount);

    long maskedBound =
        minDisclosedCount == 1 ? 0 : minDisclosedCount - 1 + layout.absent().getQuotaSum();
    long untrackedBound =
        Math.min(
            maxCount, Math.max(snapshot.getUntrackedBound(), maskedBound) + widening.inserted());
    double growth = (double) basketCount / Math.max(1, layout.basketCount());
    int predictedEnd = Math.min(predictedSupports.length, layout.plan().size());
    if (Math.abs(growth - 1) > MIN_SCALED_CHANGE
        || predictedEnd > layout.settled().size()
        || result.hasScaledSmallCount()) {
      result = result.scaleEstimates(layout.settled().size(), growth);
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
    return createCopy(newSpace, newPlan, columns);
  }

  /**
   * Returns a copy whose estimates below the index {@code end} are multiplied by {@code growth}.
   */
  private Approximation scaleEstimates(int end, double growth) {
    long[][] columns = new long[3][plan.size()];
    for (int index = 0; index < plan.size(); index++) {
      long lower = getLowerBound(index);
      long upper = getUpperBound(index);
      columns[0][index] =
          index == Plan.ROOT || index >= end || estimates[index] < 0
              ? getEstimate(index)
              : Math.clamp(
                  isMasked(index) ? 0 : Math.round(growth * estimates[index]), lower, upper);
      columns[1][index] = lower;
      columns[2][index] = upper;
    }
    return createCopy(space, plan, columns);
  }

  private Approximation createCopy(SearchSpace newSpace, Plan newPlan, long[][] columns) {
    return new Approximation(
        newSpace,
        new CountSnapshot(newPlan, columns[0], columns[1], columns[2]),
        CutChanges.NONE,
        maxCount,
        minCount,
        1);
  }

  /** Only a copy may be changed, and only before it lists anything. */
  private void setInterval(int index, long estimate, long lower, long upper) {
    estimates[index] = Math.clamp(estimate, lower, upper);
    counts.getColumns().get(1)[index] = lower;
    counts.getColumns().get(2)[index] = upper;
  }

  private static boolean isMasked(CountSnapshot counts, int index, long minDisclosedCount) {
    return minDisclosedCount > 1
        && counts.getEstimate(index) >= 0
        && counts.getLowerBound(index) < minDisclosedCount;
  }

  private boolean isMasked(int index) {
    return isMasked(counts, index, minDisclosedCount);
  }

  /** Returns whether a listing of {@code counts} could have a masked itemset, by its estimate. */
  private boolean hasScaledSmallCount() {
    return minDisclosedCount > 1
        && IntStream.range(Math.max(1, counts.getFirstBoundedIndex()), plan.size())
            .anyMatch(index -> estimates[index] >= minDisclosedCount && isMasked(index));
  }

  private long getEstimate(int index) {
    return isMasked(index) ? 0 : Math.min(maxCount, estimates[index]);
  }

  private long getLowerBound(int index) {
    return isMasked(index) ? 0 : Math.max(0, counts.getLowerBound(index) - widening.expired());
  }

  private long getUpperBound(int index) {
    long margin = isMasked(index) ? minDisclosedCount - 1 - counts.getLowerBound(index) : 0;
    return Math.min(maxCount, counts.getUpperBound(index) + margin + widening.inserted());
  }

  /**
   * Lists by estimate, by upper bound within the allowance, and each of {@code retained} that may
   * be frequent.
   */
  private void listItemsets(long untrackedBound, IntPredicate retained) {
    long minLowerBound =
        Math.max(minDisclosedCount, minCount - TierSnapshot.computeAllowance(minCount));
    // Most intervals have no width before the widening, and are listed from one count upward.
    long minListedCount =
        maxCount < minCount
            ? Long.MAX_VALUE
            : Math.min(
                minCount,
                Math.max(minCount - widening.inserted(), minLowerBound + widening.expired()));
    long highestCount = counts.findHighestExactCountBelow(minListedCount);
    long highestEstimate = Math.max(0, highestCount);
    unlistedBound =
        Math.max(
            untrackedBound,
            highestCount < 0 ? 0 : Math.min(maxCount, highestCount + widening.inserted()));
    boolean listsUncertainRow =
        counts.findHighestExactCountBelow(minCount + widening.expired()) >= minListedCount;
    int firstBoundedIndex = counts.getFirstBoundedIndex();
    for (int index = Math.max(1, firstBoundedIndex); index < plan.size(); index++) {
      long upper = estimates[index] < 0 ? 0 : getUpperBound(index);
      boolean isEstimateFrequent = getEstimate(index) >= minCount;
      if (upper < minCount
          || !(isEstimateFrequent
              || getLowerBound(index) >= minLowerBound
              || retained.test(index))) {
        unlistedBound = Math.max(unlistedBound, upper);
        highestEstimate = Math.max(highestEstimate, estimates[index]);
      } else {
        listsUncertainRow |= getLowerBound(index) < minCount;
        if (!isEstimateFrequent) {
          extraIndexes.add(index);
        }
      }
    }
    // A later answer at this cut drops a row that proves infrequent, which must not raise the
    // bound.
    if (listsUncertainRow) {
      unlistedBound = Math.max(unlistedBound, minCount - 1);
    }
    // Rows above a threshold are shared with other answers, while extra rows are stored for each.
    minEstimate = Math.min(minCount, highestEstimate + 1);
    extraIndexes.removeIf((int index) -> estimates[index] >= minEstimate);
    if (minListedCount < minEstimate) {
      Arrays.stream(counts.selectIndexes(minListedCount, minEstimate - 1))
          .filter(index -> index < firstBoundedIndex)
          .forEach(extraIndexes::add);
    }
  }

  /** Only a further answer at the same cut needs this set. */
  private synchronized BitSet getListed() {
    BitSet listed = listedIndexes.get();
    if (listed == null) {
      long[] words = new long[plan.size() / Long.SIZE + 1];
      for (int index = 1; index < plan.size(); index++) {
        words[index / Long.SIZE] |= ((minEstimate - 1 - estimates[index]) >>> 63) << index;
      }
      listed = BitSet.valueOf(words);
      extraIndexes.intStream().forEach(listed::set);
      listedIndexes = new WeakReference<>(listed);
    }
    return listed;
  }

  /**
   * Returns the intersection with the stream's previous answer at the same cut, because a
   * recomputed bound can be weaker. Both must have the same space.
   */
  public Approximation intersect(Approximation previous) {
    if (previous.counts.equals(counts)
        && previous.widening.equals(widening)
        && previous.minCount == minCount
        && previous.minDisclosedCount == minDisclosedCount
        && previous.minEstimate == minEstimate
        && previous.extraIndexes.equals(extraIndexes)) {
      return previous;
    }
    Approximation result = refines(previous) ? this : copyIntersection(previous);
    // A dropped row was uncertain, and so is within the previous bound too.
    if (minCount <= previous.minCount) {
      result.unlistedBound = Math.min(result.unlistedBound, previous.unlistedBound);
    }
    return result;
  }

  private Approximation copyIntersection(Approximation previous) {
    var union = new PlanUnion(plan, previous.plan, List.of());
    int[] sources = previous.getListed().stream().toArray();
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
          Math.max(previous.getLowerBound(source), result.counts.getLowerBound(index)),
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
    retained.or(getListed());
    result.listItemsets(Math.min(unlistedBound, previous.unlistedBound), retained::get);
    return result;
  }

  /**
   * Returns the listed itemsets that lie in {@code subspace}, in the form of a tier of that space.
   */
  public Approximation restrictTo(SearchSpace subspace) {
    var union = new PlanUnion(Plan.EMPTY, plan, subspace.scope().requiredItems());
    int[] sources = getListed().stream().filter(index -> isInSpace(index, subspace)).toArray();
    int[] indexes = Arrays.stream(sources).map(union::addItemset).toArray();
    Approximation result = copyIntervals(subspace, union.buildPlan(), 1);
    BitSet retained = new BitSet();
    for (int row = 0; row < sources.length; row++) {
      int source = sources[row];
      retained.set(indexes[row]);
      result.setInterval(
          indexes[row], getEstimate(source), getLowerBound(source), getUpperBound(source));
    }
    result.listItemsets(unlistedBound, retained::get);
    return result;
  }

  private boolean isInSpace(int index, SearchSpace subspace) {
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
    BitSet listedNow = getListed();
    BitSet listedBefore = previous.getListed();
    return listedBefore.stream()
            .allMatch(index ->
                estimates[index] >= 0 && (listedNow.get(index) || getUpperBound(index) < minCount))
        && listedNow.stream()
            .allMatch(index ->
                listedBefore.get(index)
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
