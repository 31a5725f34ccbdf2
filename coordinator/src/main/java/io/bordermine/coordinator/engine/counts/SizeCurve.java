package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import java.util.List;
import java.util.stream.IntStream;

/** The number of frequent itemsets as a function of {@code minCount}, in steps of about 4%. */
public final class SizeCurve {
  private static final int BUCKETS_PER_OCTAVE = 16;
  private static final int DROPPED_MANTISSA_BITS = 48;

  /** Smaller results are mostly single items, whose number says little about lower thresholds. */
  private static final int MIN_EXTRAPOLATED_SIZE = 5000;

  private static final int STEADY_OCTAVES = 3;
  private static final double ERROR_PER_OCTAVE = 0.15;

  /** The number of tracked itemsets in each bucket or a higher one. */
  private final int[] cumulativeSizes =
      new int[(Long.SIZE + STEADY_OCTAVES + 1) * BUCKETS_PER_OCTAVE];

  /** The same for the itemsets that add one item to the required ones. */
  private final int[] cumulativeItems = new int[cumulativeSizes.length];

  private final long basketCount;
  private final long expiredCount;
  private final long lowestCompleteCount;

  /** The most items that an itemset has besides the required ones. */
  private final int maxDepth;

  public SizeCurve(TierSnapshot snapshot) {
    this(snapshot, snapshot.getLayout().space());
  }

  /** Counts the itemsets of {@code space}, which the space of {@code snapshot} must include. */
  public SizeCurve(TierSnapshot snapshot, SearchSpace space) {
    basketCount = snapshot.getLayout().basketCount();
    expiredCount = snapshot.getLayout().countExpiredBaskets();
    lowestCompleteCount = snapshot.getPollableBound() + 1;
    maxDepth = space.maxLength() - space.scope().requiredItems().size();
    Plan plan = snapshot.getLayout().plan();
    if (space.equals(snapshot.getLayout().space())) {
      for (int index = 1; index < plan.size(); index++) {
        addCount(cumulativeSizes, snapshot.getLowerBound(index));
      }
      for (int offset = plan.getChildStart(Plan.ROOT);
          offset < plan.getChildEnd(Plan.ROOT);
          offset++) {
        addCount(cumulativeItems, snapshot.getLowerBound(plan.getChild(offset)));
      }
    } else {
      new SubspaceSearch(snapshot.getLayout(), space)
          .visitItemsets((index, depth) -> {
            addCount(cumulativeSizes, snapshot.getLowerBound(index));
            addCount(cumulativeItems, depth == 1 ? snapshot.getLowerBound(index) : 0);
          });
    }
    accumulateBuckets();
  }

  /**
   * Takes counts by plan index, which include all that reach {@code lowestCompleteCount}. Each
   * itemset counts as an item too.
   */
  public SizeCurve(long[] counts, long lowestCompleteCount, long basketCount) {
    this.basketCount = basketCount;
    expiredCount = 0;
    this.lowestCompleteCount = lowestCompleteCount;
    maxDepth = Integer.MAX_VALUE;
    addCounts(counts);
    System.arraycopy(cumulativeSizes, 0, cumulativeItems, 0, cumulativeSizes.length);
    accumulateBuckets();
  }

  private void addCounts(long[] counts) {
    for (int index = 1; index < counts.length; index++) {
      addCount(cumulativeSizes, counts[index]);
    }
  }

  private static void addCount(int[] buckets, long count) {
    if (count > 0) {
      buckets[findBucket(count)]++;
    }
  }

  private void accumulateBuckets() {
    for (int[] buckets : List.of(cumulativeSizes, cumulativeItems)) {
      for (int bucket = buckets.length - 2; bucket >= 0; bucket--) {
        buckets[bucket] += buckets[bucket + 1];
      }
    }
  }

  /** Returns the number of sets, the empty one included, of at most {@code maxLength} items. */
  static double countSubsets(double itemCount, int maxLength) {
    if (maxLength >= itemCount) {
      return Math.pow(2, itemCount);
    }
    double sum = 1;
    double combinations = 1;
    for (int length = 1; length <= maxLength && Double.isFinite(sum); length++) {
      combinations *= (itemCount - length + 1) / length;
      sum += combinations;
    }
    return sum;
  }

  private static int findBucket(long count) {
    return (int)
        ((Double.doubleToRawLongBits((double) count) - Double.doubleToRawLongBits(1))
            >> DROPPED_MANTISSA_BITS);
  }

  /** Returns the first bucket that holds no count below {@code count}. */
  private static int findBucketFrom(long count) {
    return count <= 1 ? 0 : findBucket(count - 1) + 1;
  }

  private static long getLowestCount(int bucket) {
    return (long)
        Math.ceil(
            Double.longBitsToDouble(
                Double.doubleToRawLongBits(1) + ((long) bucket << DROPPED_MANTISSA_BITS)));
  }

  public long getBasketCount() {
    return basketCount;
  }

  /** Returns the baskets that the sites had expired, in all their history, at the curve's cut. */
  public long getExpiredCount() {
    return expiredCount;
  }

  /** Returns a number of itemsets that certainly reach {@code minCount}. */
  public int getProvenSize(long minCount) {
    return cumulativeSizes[findBucketFrom(minCount)];
  }

  /** Returns the lowest {@code minCount} that is known to have at most {@code maxSize} itemsets. */
  public long findProvenCount(int maxSize) {
    int bucket = findBucket(lowestCompleteCount);
    while (cumulativeSizes[bucket] > maxSize) {
      bucket++;
    }
    return Math.max(lowestCompleteCount, getLowestCount(bucket));
  }

  /** Returns the lowest {@code minCount} of which every frequent itemset has been counted. */
  public long getLowestCompleteCount() {
    return lowestCompleteCount;
  }

  /**
   * Returns a size that tends to be too low. It extrapolates the slowest recent growth, continues
   * any slowdown, stays within the combinations of the frequent items, and allows for an error.
   */
  public double estimateMinSize(long minCount) {
    if (!supportsExtrapolation() || minCount >= lowestCompleteCount) {
      return getProvenSize(minCount);
    }
    return Math.min(
            extrapolate(cumulativeSizes, minCount),
            countSubsets(Math.floor(extrapolate(cumulativeItems, minCount)), maxDepth))
        / computeErrorRatio(minCount);
  }

  /** Returns a size that tends to be too high, even if few itemsets are known. */
  public double estimateMaxSize(long minCount) {
    double exponent = Math.max(1, computeExponent(cumulativeSizes, 0, 1));
    return (getProvenSize(lowestCompleteCount) + 1)
        * Math.pow(2, exponent * countOctaves(minCount))
        * Math.pow(computeErrorRatio(minCount), 2);
  }

  private double countOctaves(long minCount) {
    return Math.max(0, Math.log((double) lowestCompleteCount / minCount) / Math.log(2));
  }

  private double computeErrorRatio(long minCount) {
    return 1 + ERROR_PER_OCTAVE * countOctaves(minCount);
  }

  /** One large bundle is a jump in one interval, which the lowest of their exponents ignores. */
  private double extrapolate(int[] buckets, long minCount) {
    double exponent =
        IntStream.range(0, STEADY_OCTAVES)
            .mapToDouble(half -> computeExponent(buckets, half / 2.0, 0.5))
            .min()
            .orElseThrow();
    double slowdown =
        Math.max(
                0, computeExponent(buckets, STEADY_OCTAVES - 1, 1) - computeExponent(buckets, 0, 1))
            / (STEADY_OCTAVES - 1);
    double octaves = countOctaves(minCount);
    if (slowdown > 0) {
      octaves = Math.min(octaves, exponent / slowdown);
    }
    return buckets[findBucketFrom(lowestCompleteCount)]
        * Math.pow(2, octaves * (exponent - slowdown * octaves / 2));
  }

  public boolean supportsExtrapolation() {
    return getProvenSize(lowestCompleteCount) >= MIN_EXTRAPOLATED_SIZE;
  }

  /** Extrapolates the last octave to the {@code minCount} that has {@code size} itemsets. */
  public long estimateCount(double size) {
    double ratio = (getProvenSize(lowestCompleteCount) + 1) / size;
    double exponent = Math.max(1, computeExponent(cumulativeSizes, 0, 1));
    // The proven size is that of the next bucket's lowest count, which is up to 6% higher.
    long provenCount = getLowestCount(findBucketFrom(lowestCompleteCount));
    return (long) Math.ceil(provenCount * Math.pow(ratio, 1 / exponent));
  }

  /** Measures the growth over {@code width} octaves, from {@code start} above the lowest count. */
  private double computeExponent(int[] buckets, double start, double width) {
    int low = findBucketFrom((long) (lowestCompleteCount * Math.pow(2, start)));
    int high =
        Math.max(
            low + 1, findBucketFrom((long) Math.ceil(getLowestCount(low) * Math.pow(2, width))));
    return Math.log((buckets[low] + 1.0) / (buckets[high] + 1))
        / Math.log((double) getLowestCount(high) / getLowestCount(low));
  }
}
