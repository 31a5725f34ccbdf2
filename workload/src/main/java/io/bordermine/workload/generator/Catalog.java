package io.bordermine.workload.generator;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The items and their demand. A customer draws <em>patterns</em>: single items, or bundles of
 * correlated items. Patterns {@code 2k} and {@code 2k + 1} are substitutes between which demand
 * drifts. journal/decisions/generator.md has the calibration of the constants.
 */
final class Catalog {
  static final int ITEM_COUNT = 45_000;
  static final int REGION_COUNT = 8;
  static final int STAPLE_COUNT = 100;

  private static final int BUNDLE_COUNT = 8_000;
  private static final double BUNDLE_DRAW_SHARE = 0.1;

  /** Lengths follow the popularity rank, not the seed, so that all seeds are equally hard. */
  private static final int[] BUNDLE_LENGTHS = {3, 2, 5, 4, 9, 3, 6, 2, 4, 7, 3, 5, 2, 8, 4, 3, 11};

  private static final int ALL_REGIONS = (1 << REGION_COUNT) - 1;
  private static final double REGIONAL_SHARE = 0.2;
  private static final double REGIONAL_DEVIATION = 0.3;

  private final int[] codesByRank = IntStream.rangeClosed(1, ITEM_COUNT).toArray();
  private final Assortment[] assortments = new Assortment[REGION_COUNT];
  private final BitSet stapleCodes = new BitSet();
  private final AliasTable popularity;

  /** What one region sells; bundle {@code b} is pattern {@code ITEM_COUNT + b}. */
  record Assortment(AliasTable demand, boolean[] stocked, Baskets bundles) {}

  Catalog(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    IntArrays.shuffle(codesByRank, Random.from(random));
    double[] weights = computeWeights();
    popularity = new AliasTable(Arrays.copyOf(weights, ITEM_COUNT));
    Arrays.stream(codesByRank, 0, STAPLE_COUNT).forEach(stapleCodes::set);
    int[] regionMasks = drawRegionMasks(random);
    int[][] bundleRanks = drawBundles(popularity, random);
    for (int region = 0; region < REGION_COUNT; region++) {
      boolean[] stocked = new boolean[weights.length];
      double[] demand = new double[weights.length];
      for (int pattern = 0; pattern < weights.length; pattern++) {
        stocked[pattern] = ((regionMasks[pattern] >> region) & 1) != 0;
        if (stocked[pattern]) {
          double preference = 1 + random.nextDouble(-REGIONAL_DEVIATION, REGIONAL_DEVIATION);
          demand[pattern] = preference * weights[pattern] / Integer.bitCount(regionMasks[pattern]);
        }
      }
      Baskets bundles =
          Baskets.copyOf(
              Arrays.stream(bundleRanks)
                  .map(ranks ->
                      Arrays.stream(ranks)
                          .filter(rank -> stocked[rank])
                          .map(this::getCode)
                          .toArray())
                  .toList());
      assortments[region] = new Assortment(new AliasTable(demand), stocked, bundles);
    }
  }

  /** Returns Zipf-Mandelbrot weights, with a steeper head for the staples. */
  private static double[] computeWeights() {
    double[] weights = new double[ITEM_COUNT + BUNDLE_COUNT];
    for (int rank = 0; rank < ITEM_COUNT; rank++) {
      weights[rank] = StrictMath.pow(rank + 750, -1.54) * (1 + 208 / (rank + 8.0));
    }
    for (int rank = 0; rank < BUNDLE_COUNT; rank++) {
      weights[ITEM_COUNT + rank] = StrictMath.pow(rank + 12, -0.6);
    }
    normalizeRange(weights, 0, ITEM_COUNT, 1 - BUNDLE_DRAW_SHARE);
    normalizeRange(weights, ITEM_COUNT, weights.length, BUNDLE_DRAW_SHARE);
    return weights;
  }

  private static void normalizeRange(double[] weights, int start, int end, double total) {
    double factor = total / Arrays.stream(weights, start, end).sum();
    for (int index = start; index < end; index++) {
      weights[index] *= factor;
    }
  }

  private static int[] drawRegionMasks(SplittableRandom random) {
    int[] masks = new int[ITEM_COUNT + BUNDLE_COUNT];
    for (int pattern = 0; pattern < masks.length; pattern += 2) {
      boolean regional =
          pattern % ITEM_COUNT >= STAPLE_COUNT && random.nextDouble() < REGIONAL_SHARE;
      Arrays.fill(
          masks, pattern, pattern + 2, regional ? random.nextInt(1, ALL_REGIONS) : ALL_REGIONS);
    }
    return masks;
  }

  private static int[][] drawBundles(AliasTable popularity, SplittableRandom random) {
    int[][] bundles = new int[BUNDLE_COUNT][];
    for (int bundle = 0; bundle < BUNDLE_COUNT; bundle++) {
      bundles[bundle] =
          IntStream.generate(() -> popularity.sampleIndex(random.nextLong()))
              .distinct()
              .limit(BUNDLE_LENGTHS[bundle % BUNDLE_LENGTHS.length])
              .toArray();
    }
    return bundles;
  }

  int getCode(int rank) {
    return codesByRank[rank];
  }

  boolean isStaple(int code) {
    return stapleCodes.get(code);
  }

  int sampleRank(long randomBits) {
    return popularity.sampleIndex(randomBits);
  }

  Assortment getAssortment(int siteIndex) {
    return assortments[siteIndex % REGION_COUNT];
  }
}
