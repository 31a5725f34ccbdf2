package io.bordermine.workload.replay;

import io.bordermine.core.Validation;
import io.bordermine.workload.generator.Chain;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sites whose processes a workload stops, which therefore need processes of their own. They
 * depend only on the number of sites.
 *
 * @param absent is off throughout the day
 * @param firstGroup with {@code absent}, 1% of the sites; it alternates with {@code secondGroup}
 * @param replaced loses its primary, and needs a spare
 * @param outage the sites of {@code --outage}, with at most 1% of the baskets if one is that small
 */
public record FaultSites(
    String absent,
    List<String> firstGroup,
    List<String> secondGroup,
    String slow,
    String replaced,
    String added,
    List<String> outage) {
  private static final long MEAN_SITE_SIZE = 1_000_000;

  /** Prefers the largest sites of which 1% of the sites hold at most 1% of the baskets. */
  public static FaultSites selectSites(int siteCount) {
    // Site 0 has the flash sale.
    return selectSites(siteCount, 1);
  }

  /** The same, among the sites from {@code firstIndex} on. */
  public static FaultSites selectSites(int siteCount, int firstIndex) {
    int offCount = Math.max(2, siteCount / 100);
    Validation.checkArgument(
        siteCount - firstIndex >= 2 * offCount + 2,
        "site faults need at least %d sites, but --sites is %d"
            .formatted(firstIndex + 2 * offCount + 2, siteCount));
    Chain chain = new Chain(0, siteCount, siteCount * MEAN_SITE_SIZE);
    long maxOffBaskets = siteCount * MEAN_SITE_SIZE / 100;
    long maxSize = maxOffBaskets / offCount;
    List<Integer> indexes =
        IntStream.range(firstIndex, siteCount)
            .boxed()
            .sorted(
                Comparator.comparing((Integer site) -> chain.getSiteSize(site) > maxSize)
                    .thenComparingLong(site -> Math.abs(chain.getSiteSize(site) - maxSize)))
            .toList();
    List<String> ids = indexes.stream().map(Chain::formatSiteId).toList();
    long offBaskets = indexes.stream().limit(offCount).mapToLong(chain::getSiteSize).sum();
    return new FaultSites(
        ids.getFirst(),
        ids.subList(1, offCount),
        ids.subList(offCount, 2 * offCount - 1),
        ids.get(2 * offCount - 1),
        ids.get(2 * offCount),
        ids.get(2 * offCount + 1),
        ids.subList(0, offBaskets <= maxOffBaskets ? offCount : 1));
  }
}
