package io.bordermine.coordinator.engine.counts;

import java.util.stream.IntStream;

/** The number of frequent itemsets as a function of {@code minCount}, in steps of about 4%. */
public final class SizeCurve {
  private static final int BUCKETS_PER_OCTAVE = 16;
  private static final int DROPPED_MANTISSA_BITS = 48;

  /** Smaller results are mostly single items, whose number says little about lower thresholds. */
  private static final int MIN_EXTRAPOLATED_SIZE = 5000;

  private static final int STEADY_OCTAVES = 3;

  /** The number of tracked itemsets in each bucket or a higher one. */
  private final int[] cumulativeSizes =
      new int[(Long.SIZE + STEADY_OCTAVES + 1) * BUCKETS_PER_OCTAVE];

  private final long basketCount;
  private final long lowestCompleteCount;

  public SizeCurve(TierSnapshot snapshot) {
    this(snapshot.lowerBounds, snapshot.getPollableBound() + 1, snapshot.getLayout().basketCount());
  }

  /** Takes counts by plan index, which include all that reach {@code lowestCompleteCount}. */
  public SizeCurve(long[] counts, long lowestCompleteCount, long basketCount) {
    this.basketCount = basketCount;
    this.lowestCompleteCount = lowestCompleteCount;
    for (int index = 1; index < counts.length; index++) {
      if (counts[index] > 0) {
        cumulativeSizes[findBucket(counts[index])]++;
      }
    }
    for (int bucket = cumulativeSizes.length - 2; bucket >= 0; bucket--) {
      cumulativeSizes[bucket] += cumulativeSizes[bucket + 1];
    }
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

  /** Extrapolates the slowest growth of the last octaves, which tends to underestimate the size. */
  public double estimateMinSize(long minCount) {
    int size = getProvenSize(lowestCompleteCount);
    if (size < MIN_EXTRAPOLATED_SIZE || minCount >= lowestCompleteCount) {
      return getProvenSize(minCount);
    }
    double exponent =
        IntStream.range(0, STEADY_OCTAVES).mapToDouble(this::computeExponent).min().orElseThrow();
    return size * Math.pow((double) lowestCompleteCount / minCount, exponent);
  }

  public boolean supportsExtrapolation() {
    return getProvenSize(lowestCompleteCount) >= MIN_EXTRAPOLATED_SIZE;
  }

  /** Extrapolates the last octave to the {@code minCount} that has {@code size} itemsets. */
  public long estimateCount(double size) {
    double ratio = (getProvenSize(lowestCompleteCount) + 1) / size;
    return (long)
        Math.ceil(lowestCompleteCount * Math.pow(ratio, 1 / Math.max(1, computeExponent(0))));
  }

  private double computeExponent(int octave) {
    long count = lowestCompleteCount << octave;
    return Math.log((getProvenSize(count) + 1.0) / (getProvenSize(2 * count) + 1)) / Math.log(2);
  }
}
