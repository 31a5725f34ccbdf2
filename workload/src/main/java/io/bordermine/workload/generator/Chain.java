package io.bordermine.workload.generator;

import io.bordermine.core.Validation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A seeded chain of sites. Intervals {@code 0} to {@code WINDOW_INTERVALS - 1} are its history. */
public final class Chain {
  public static final int INTERVAL_SECONDS = 600;
  public static final int DAY_INTERVALS = 144;
  public static final int WINDOW_INTERVALS = 90 * DAY_INTERVALS;
  public static final int FIRST_NEW_ITEM_CODE = Catalog.ITEM_COUNT + 1;
  public static final int MAX_ITEM_CODE = Catalog.ITEM_COUNT + 2 * BatchGenerator.LAUNCH_ITEM_COUNT;

  private static final int SIZE_RATIO = 20;
  private static final int TILL_RATE_FACTOR = 5;
  private static final int MAX_SITE_COUNT = 100_000;
  private static final long MAX_MEAN_SITE_BASKETS = 1_000_000_000;
  private static final int BULK_BATCH_BASKETS = 80_000;
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final long seed;
  private final Model model;
  private final Catalog catalog;
  private final long[] siteSizes;

  /** How the sites differ from each other. */
  public enum Model {
    /** The sites of a region differ only in their promotions. */
    REGIONAL,
    /** Each site also has its own assortment, preferences and bundles. */
    LOCAL
  }

  public Chain(long seed, int siteCount, long basketCount) {
    this(Model.REGIONAL, seed, siteCount, basketCount);
  }

  /** Creates a chain whose history has exactly {@code basketCount} baskets. */
  public Chain(Model model, long seed, int siteCount, long basketCount) {
    if (siteCount < 1
        || siteCount > MAX_SITE_COUNT
        || basketCount < 0
        || basketCount / siteCount > MAX_MEAN_SITE_BASKETS) {
      throw Validation.createError(
          "a chain needs 1 to %d sites and 0 to %d baskets per site, but has sites=%d and baskets=%d"
              .formatted(MAX_SITE_COUNT, MAX_MEAN_SITE_BASKETS, siteCount, basketCount));
    }
    this.seed = seed;
    this.catalog = new Catalog(seed);
    this.model = model;
    this.siteSizes = computeSiteSizes(siteCount, basketCount);
  }

  /**
   * Returns log-uniform sizes in a low-discrepancy order, so that consecutive sites, which share a
   * machine, have a total near the mean. Site 0 has about the median size.
   */
  private static long[] computeSiteSizes(int siteCount, long basketCount) {
    double[] points = new double[siteCount];
    Arrays.setAll(points, site -> (0.5 + site * GOLDEN_RATIO) % 1);
    double[] sorted = Arrays.stream(points).sorted().toArray();
    double[] prefixSums = new double[siteCount + 1];
    for (int site = 0; site < siteCount; site++) {
      double quantile = Arrays.binarySearch(sorted, points[site]) / Math.max(1.0, siteCount - 1);
      prefixSums[site + 1] = prefixSums[site] + StrictMath.pow(SIZE_RATIO, quantile);
    }
    double scale = basketCount / prefixSums[siteCount];
    long[] sizes = new long[siteCount];
    Arrays.setAll(
        sizes,
        site -> Math.round(prefixSums[site + 1] * scale) - Math.round(prefixSums[site] * scale));
    return sizes;
  }

  /** Returns the id that a local cluster gives to a site. */
  public static String formatSiteId(int siteIndex) {
    return String.format(Locale.ROOT, "site-%03d", siteIndex);
  }

  public static int parseSiteId(String site) {
    if (!site.matches("site-\\d{3,5}")) {
      throw Validation.createError(
          "generated baskets need the site ids site-000, site-001, ..., but one is '" + site + "'");
    }
    return Integer.parseInt(site.substring("site-".length()));
  }

  /** Returns the code of the item with the popularity {@code rank}, counted from 0. */
  public int getItemCode(int rank) {
    return catalog.getCode(rank);
  }

  public int getSiteCount() {
    return siteSizes.length;
  }

  /** Divides the history from {@code firstInterval} on into batches for bulk loading. */
  public List<BatchKey> splitHistory(int siteIndex, int firstInterval) {
    long intervals =
        (long) BULK_BATCH_BASKETS * WINDOW_INTERVALS / Math.max(1, siteSizes[siteIndex]);
    int step = Math.clamp(intervals, 1, WINDOW_INTERVALS);
    List<BatchKey> keys = new ArrayList<>();
    for (int start = firstInterval; start < WINDOW_INTERVALS; start += step) {
      keys.add(BatchKey.createRegular(siteIndex, start, Math.min(step, WINDOW_INTERVALS - start)));
    }
    return keys;
  }

  /** Divides the history from {@code firstInterval} on into batches that lie within one day. */
  public List<BatchKey> splitHistoryByDay(int siteIndex, int firstInterval) {
    long dayBaskets = siteSizes[siteIndex] * DAY_INTERVALS / WINDOW_INTERVALS;
    int step =
        Math.ceilDiv(DAY_INTERVALS, Math.clamp(dayBaskets / BULK_BATCH_BASKETS, 1, DAY_INTERVALS));
    List<BatchKey> keys = new ArrayList<>();
    for (int start = firstInterval;
        start < WINDOW_INTERVALS;
        start += keys.getLast().intervalCount()) {
      keys.add(
          BatchKey.createRegular(
              siteIndex, start, Math.min(step, DAY_INTERVALS - start % DAY_INTERVALS)));
    }
    return keys;
  }

  /** Returns the number of baskets in a site's history. */
  public long getSiteSize(int siteIndex) {
    return siteSizes[siteIndex];
  }

  public int countBaskets(BatchKey key) {
    return countBaskets(key, key.firstInterval(), key.firstInterval() + key.intervalCount());
  }

  private int countBaskets(BatchKey key, int startInterval, int endInterval) {
    long size = siteSizes[key.siteIndex()];
    int divisor =
        switch (key.kind()) {
          case REGULAR, ROLLOUT, RELEASE, SECOND_RELEASE, FILE -> WINDOW_INTERVALS;
          case TILL -> WINDOW_INTERVALS * INTERVAL_SECONDS / TILL_RATE_FACTOR;
          case SALE -> 100 * BatchKey.EVENT_INTERVALS;
          case LAUNCH -> 25 * BatchKey.EVENT_INTERVALS;
        };
    if (key.kind() == BatchKey.Kind.TILL) {
      size = Math.max(size, divisor);
    }
    return Math.toIntExact(size * endInterval / divisor - size * startInterval / divisor);
  }

  public Baskets generateBatch(BatchKey key) {
    BatchGenerator generator = new BatchGenerator(model, seed, catalog, key, countBaskets(key));
    for (int index = 0; index < key.intervalCount(); index++) {
      int interval = key.firstInterval() + index;
      generator.appendInterval(interval, countBaskets(key, interval, interval + 1));
    }
    return generator.getBaskets();
  }
}
