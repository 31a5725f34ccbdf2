package io.bordermine.workload.generator;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the baskets of one batch. */
final class BatchGenerator {
  private static final int MAX_TARGET_LENGTH = 260;
  private static final int MAX_LENGTH = MAX_TARGET_LENGTH + 128;
  private static final AliasTable TARGET_LENGTHS =
      new AliasTable(
          IntStream.rangeClosed(0, MAX_TARGET_LENGTH)
              .mapToDouble(BatchGenerator::computeLengthWeight)
              .toArray());

  private static final int PROMOTION_INTERVALS = 7 * Chain.DAY_INTERVALS;

  /** Of 4,096 draws, this many go to the chain's promoted items, one to each item. */
  private static final int CHAIN_PROMOTIONS = 60;

  private static final int SITE_PROMOTIONS = 20;
  private static final int PROMOTION_RANKS = 8_000;
  private static final int DRIFT_PERIOD_INTERVALS = 365 * Chain.DAY_INTERVALS;

  /** Sale items are frequent in the chain, so that their pairs are in the border. */
  private static final int SALE_FIRST_RANK = 1_500;

  private static final int SALE_ITEM_COUNT = 100;
  private static final double SALE_ITEM_PROBABILITY = 0.25;
  static final int LAUNCH_ITEM_COUNT = 1_600;
  private static final int LAUNCH_DRAWS = 25;
  private static final int RELEASE_ITEM_COUNT = 1_500;
  private static final int RELEASE_DRAWS = 6;
  private static final double RELEASE_ITEM_PROBABILITY = 0.6;

  /** Of 4,096 draws, this many go to the bundles that only the site sells. */
  private static final int OWN_BUNDLE_DRAWS = 24;

  private final long seed;
  private final Catalog catalog;
  private final Catalog.Assortment assortment;
  private final @Nullable SiteProfile profile;
  private final BatchKey key;
  private final long[] basketBitmap = new long[Chain.MAX_ITEM_CODE / 64 + 1];
  private final int[] offsets;
  private int[] items;
  private int basketCount;
  private int itemCount;

  BatchGenerator(Chain.Model model, long seed, Catalog catalog, BatchKey key, int capacity) {
    this.seed = seed;
    this.catalog = catalog;
    this.assortment = catalog.getAssortment(key.siteIndex());
    this.profile =
        model == Chain.Model.LOCAL
            ? new SiteProfile(combineHash(~seed, key.siteIndex()), catalog)
            : null;
    this.key = key;
    this.offsets = new int[capacity + 1];
    this.items = new int[11 * capacity + MAX_LENGTH];
  }

  /** A gamma distribution, plus about one bulk order of any length in 7,000 baskets. */
  private static double computeLengthWeight(int length) {
    return length == 0 ? 0 : StrictMath.sqrt(length) * StrictMath.exp(-length / 6.3) + 8e-6;
  }

  static long combineHash(long hash, long value) {
    return HashCommon.murmurHash3(hash * 0x9E3779B97F4A7C15L + value + 1);
  }

  void appendInterval(int interval, int count) {
    long siteSeed = combineHash(seed, key.siteIndex());
    SplittableRandom random =
        new SplittableRandom(
            combineHash(combineHash(siteSeed, key.kind().name().hashCode()), interval));
    for (int basket = 0; basket < count; basket++) {
      int start = itemCount;
      items = IntArrays.grow(items, start + MAX_LENGTH);
      addRegularItems(interval, random);
      addEventItems(random);
      for (int offset = start; offset < itemCount; offset++) {
        basketBitmap[items[offset] >> 6] = 0;
      }
      offsets[++basketCount] = itemCount;
    }
  }

  private void addRegularItems(int interval, SplittableRandom random) {
    int season = (int) (256L * interval / DRIFT_PERIOD_INTERVALS);
    int end = itemCount + TARGET_LENGTHS.sampleIndex(random.nextLong());
    while (itemCount < end) {
      long bits = random.nextLong();
      int promotion = (int) (bits >>> 52);
      if (promotion < CHAIN_PROMOTIONS + SITE_PROMOTIONS) {
        addPromotedItem(promotion, interval / PROMOTION_INTERVALS);
        continue;
      }
      if (profile != null && promotion < CHAIN_PROMOTIONS + SITE_PROMOTIONS + OWN_BUNDLE_DRAWS) {
        addOwnBundle(profile, profile.selectOwnBundle(random.nextLong()), computeMemberMask(bits));
        continue;
      }
      int pattern = assortment.demand().sampleIndex(random.nextLong());
      // A triangle wave moves up to half of the demand to the substitute, whose phase is opposite.
      int phase = (byte) ((pattern >> 1) * 157 + (pattern << 7) + season);
      pattern ^= (((int) (bits >>> 44) & 255) - Math.abs(phase)) >>> 31;
      if (profile != null) {
        int preferred = profile.applyPreference(pattern, random.nextInt() & 255);
        pattern = assortment.stocked()[preferred] ? preferred : pattern;
      }
      if (pattern < Catalog.ITEM_COUNT) {
        addStockedItem(catalog.getCode(pattern));
      } else {
        addBundle(pattern - Catalog.ITEM_COUNT, computeMemberMask(bits));
      }
    }
  }

  /** Keeps each member of a bundle with probability 7/8. */
  private static int computeMemberMask(long bits) {
    return (int) (bits | (bits >>> 14) | (bits >>> 28));
  }

  private void addOwnBundle(SiteProfile site, long bundleSeed, int memberMask) {
    for (int member = 0; member < site.getOwnBundleLength(bundleSeed); member++) {
      int rank = site.getOwnBundleRank(bundleSeed, member);
      if (((memberMask >> member) & 1) != 0 && assortment.stocked()[rank]) {
        addStockedItem(catalog.getCode(rank));
      }
    }
  }

  private void addStockedItem(int code) {
    if (profile == null || profile.isStocked(code)) {
      addItem(code);
    }
  }

  private void addPromotedItem(int promotion, int week) {
    long scope = combineHash(seed, promotion < CHAIN_PROMOTIONS ? -1 : -2L - key.siteIndex());
    int rank = Math.floorMod(combineHash(combineHash(scope, week), promotion), PROMOTION_RANKS);
    if (assortment.stocked()[rank]) {
      addStockedItem(catalog.getCode(rank));
    }
  }

  private void addBundle(int bundle, int memberMask) {
    Baskets bundles = assortment.bundles();
    int start = bundles.offsets()[bundle];
    int length = bundles.offsets()[bundle + 1] - start;
    for (int mask = memberMask & ((1 << length) - 1); mask != 0; mask &= mask - 1) {
      addStockedItem(bundles.items()[start + Integer.numberOfTrailingZeros(mask)]);
    }
  }

  private void addEventItems(SplittableRandom random) {
    switch (key.kind()) {
      case REGULAR, FILE, TILL -> {}
      case RELEASE -> addReleaseItems(Chain.FIRST_NEW_ITEM_CODE, random);
      case SECOND_RELEASE -> addReleaseItems(Chain.FIRST_NEW_ITEM_CODE + LAUNCH_ITEM_COUNT, random);
      case SALE -> {
        for (int index = 0; index < SALE_ITEM_COUNT; index++) {
          if (random.nextDouble() < SALE_ITEM_PROBABILITY) {
            addItem(catalog.getCode(SALE_FIRST_RANK + index));
          }
        }
      }
      case LAUNCH, ROLLOUT -> {
        for (int draw = 0; draw < LAUNCH_DRAWS; draw++) {
          addItem(Catalog.ITEM_COUNT + 1 + random.nextInt(LAUNCH_ITEM_COUNT));
        }
      }
    }
  }

  private void addReleaseItems(int firstCode, SplittableRandom random) {
    if (random.nextDouble() < RELEASE_ITEM_PROBABILITY) {
      addItem(firstCode + LAUNCH_ITEM_COUNT - 1);
    }
    // With skewed demand, the items and their pairs reach a threshold one after another.
    for (int draw = 0; draw < RELEASE_DRAWS; draw++) {
      double uniform = random.nextDouble();
      addItem(firstCode + (int) (RELEASE_ITEM_COUNT * uniform * uniform * uniform));
    }
  }

  private void addItem(int code) {
    long word = basketBitmap[code >> 6];
    items[itemCount] = code;
    itemCount += (int) (~word >>> code) & 1;
    basketBitmap[code >> 6] = word | (1L << code);
  }

  Baskets getBaskets() {
    return new Baskets(items, offsets);
  }
}
