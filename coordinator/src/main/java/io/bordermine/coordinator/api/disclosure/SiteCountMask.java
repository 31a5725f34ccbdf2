package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Masks the small counts of one itemset at each site, and further sites until the total determines
 * none of them, even for a reader who knows this algorithm and the basket counts. See
 * journal/decisions/small-counts.md.
 */
public final class SiteCountMask {
  private final Disclosure disclosure;
  private final long[] basketCounts;

  /** Site indexes, the smallest site first. An order by count would reveal the counts. */
  private final int[] maskingOrder;

  /** The counts of one itemset, by site index and in total. */
  public record Counts(List<CountInterval> bySite, CountInterval total) {}

  SiteCountMask(Disclosure disclosure, long[] basketCounts) {
    this.disclosure = disclosure;
    this.basketCounts = basketCounts;
    maskingOrder =
        IntStream.range(0, basketCounts.length)
            .boxed()
            .sorted(Comparator.comparingLong(site -> basketCounts[site]))
            .mapToInt(Integer::intValue)
            .toArray();
  }

  Counts maskCounts(List<CountInterval> counts) {
    long minimum = disclosure.minDisclosedCount();
    List<CountInterval> shown = new ArrayList<>();
    MaskedGroup group = new MaskedGroup();
    for (int site = 0; site < counts.size(); site++) {
      CountInterval count = counts.get(site);
      shown.add(maskInterval(count));
      if (count.computeWidth() == 0 && count.lowerBound() < minimum) {
        group.addSite(
            site,
            count.lowerBound(),
            new CountInterval(0, Math.min(minimum - 1, basketCounts[site])));
      }
    }
    List<Integer> furtherSites = new ArrayList<>();
    for (int site : maskingOrder) {
      CountInterval count = counts.get(site);
      if (group.needsSite(minimum) && count.computeWidth() == 0 && count.lowerBound() >= minimum) {
        group.addSite(site, count.lowerBound(), new CountInterval(minimum, basketCounts[site]));
        furtherSites.add(site);
      }
    }
    CountInterval total =
        group.sites.isEmpty() ? CountInterval.ofCount(0) : maskInterval(group.getShownSum());
    for (int site : furtherSites) {
      // These bounds follow from the group's sum and the other sites' ranges alone.
      shown.set(
          site,
          new CountInterval(
              Math.max(minimum, total.lowerBound() - group.range.upperBound() + basketCounts[site]),
              Math.min(
                  basketCounts[site], total.upperBound() - group.range.lowerBound() + minimum)));
    }
    for (int site = 0; site < counts.size(); site++) {
      total = group.sites.get(site) ? total : total.add(shown.get(site));
    }
    return new Counts(shown, total);
  }

  private CountInterval maskInterval(CountInterval count) {
    return new CountInterval(
        disclosure.maskLowerBound(count.lowerBound()),
        disclosure.maskUpperBound(count.upperBound()));
  }

  /** Sites of which a reply shows only the sum. */
  private static final class MaskedGroup {
    final BitSet sites = new BitSet();

    /** What a reader knows of the sum without the total. */
    CountInterval range = CountInterval.ofCount(0);

    long sum;

    void addSite(int site, long count, CountInterval siteRange) {
      sites.set(site);
      sum += count;
      range = range.add(siteRange);
    }

    boolean needsSite(long margin) {
      return range.computeWidth() > 0
          && Math.min(sum - range.lowerBound(), range.upperBound() - sum) < margin;
    }

    /**
     * A sum at either end of its range determines every site, so it is merged with its neighbor.
     */
    CountInterval getShownSum() {
      if (range.computeWidth() <= 2) {
        return range;
      }
      if (sum <= range.lowerBound() + 1) {
        return new CountInterval(range.lowerBound(), range.lowerBound() + 1);
      }
      if (sum >= range.upperBound() - 1) {
        return new CountInterval(range.upperBound() - 1, range.upperBound());
      }
      return CountInterval.ofCount(sum);
    }
  }
}
