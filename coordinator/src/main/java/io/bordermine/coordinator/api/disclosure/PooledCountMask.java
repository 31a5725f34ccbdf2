package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A {@link SiteCountMask} that treats some sites as one, and shows only bounds for each of them.
 */
public final class PooledCountMask {
  private final long[] basketCounts;
  private final BitSet pooled = new BitSet();

  /** For each site, its index in {@link #mask}. */
  private final int[] maskIndexes;

  private final int maskedSiteCount;
  private final SiteCountMask mask;
  private final Disclosure disclosure;

  /**
   * The sites have the order of {@code basketCountsBySite}.
   *
   * @param hidesSizes whether the bounds of a pooled site must not depend on its own basket count
   */
  public PooledCountMask(
      Disclosure disclosure,
      Map<String, Long> basketCountsBySite,
      Set<String> pooledSites,
      boolean hidesSizes) {
    this.disclosure = disclosure;
    List<String> sites = List.copyOf(basketCountsBySite.keySet());
    basketCounts = basketCountsBySite.values().stream().mapToLong(Long::longValue).toArray();
    maskIndexes = new int[sites.size()];
    int nextIndex = 0;
    for (int site = 0; site < sites.size(); site++) {
      pooled.set(site, pooledSites.contains(sites.get(site)));
      int firstPooled = pooled.nextSetBit(0);
      maskIndexes[site] =
          pooled.get(site) && firstPooled < site ? maskIndexes[firstPooled] : nextIndex++;
    }
    maskedSiteCount = nextIndex;
    long[] sums = new long[maskedSiteCount];
    IntStream.range(0, sites.size()).forEach(site -> sums[maskIndexes[site]] += basketCounts[site]);
    mask = new SiteCountMask(disclosure, sums);
    if (hidesSizes) {
      Arrays.setAll(basketCounts, site -> sums[maskIndexes[site]]);
    }
  }

  public SiteCountMask.Counts maskCounts(List<CountInterval> counts) {
    List<CountInterval> sums =
        new ArrayList<>(Collections.nCopies(maskedSiteCount, CountInterval.ofCount(0)));
    for (int site = 0; site < counts.size(); site++) {
      sums.set(maskIndexes[site], sums.get(maskIndexes[site]).add(counts.get(site)));
    }
    if (!pooled.isEmpty()) {
      int poolIndex = maskIndexes[pooled.nextSetBit(0)];
      sums.set(poolIndex, maskExactTerms(sums.get(poolIndex), counts));
    }
    SiteCountMask.Counts masked = mask.maskCounts(sums);
    List<CountInterval> bySite = new ArrayList<>();
    for (int site = 0; site < counts.size(); site++) {
      CountInterval shown = masked.bySite().get(maskIndexes[site]);
      bySite.add(
          pooled.get(site)
              ? new CountInterval(
                  0, disclosure.maskUpperBound(Math.min(basketCounts[site], shown.upperBound())))
              : shown);
    }
    return new SiteCountMask.Counts(bySite, masked.total());
  }

  /** A lagging site's bounds can be public, so a small sum of the others must not shift them. */
  private CountInterval maskExactTerms(CountInterval poolSum, List<CountInterval> counts) {
    LongSummaryStatistics exact =
        pooled.stream()
            .mapToObj(counts::get)
            .filter(count -> count.computeWidth() == 0)
            .mapToLong(CountInterval::lowerBound)
            .summaryStatistics();
    return poolSum.computeWidth() == 0 || exact.getCount() == 0
        ? poolSum
        : new CountInterval(
            poolSum.lowerBound() - exact.getSum() + disclosure.maskLowerBound(exact.getSum()),
            poolSum.upperBound() - exact.getSum() + disclosure.maskUpperBound(exact.getSum()));
  }
}
