package io.bordermine.benchmarks.multiplied;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.protocol.Uplink;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.workload.generator.Chain;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A deployment of {@code create-multiplied-deployment}. Its first aggregator stands for the
 * multiplier, and the hosts of all but the first {@code realSiteCount} sites do not exist. The site
 * with the flash sale and the added site are presented only once.
 */
record Topology(ClusterConfiguration cluster, int realSiteCount) {
  static final int SALE_INDEX = 0;
  static final int FILE_LOAD_INDEX = 2;

  private static final int SINGLE_SITE_COUNT = 2;
  private static final String VIRTUAL_HOST_SUFFIX = ".invalid";

  static Topology fromCluster(ClusterConfiguration cluster) {
    long realSiteCount =
        cluster.sites().stream()
            .filter(
                site -> !cluster.getProcess(site.primary()).getHost().endsWith(VIRTUAL_HOST_SUFFIX))
            .count();
    Validation.checkRange("the number of real sites", realSiteCount, 6, cluster.sites().size());
    return new Topology(cluster, (int) realSiteCount);
  }

  int getSiteCount() {
    return cluster.sites().size();
  }

  /** Of ten real sites, this one has about the mean size. */
  int getAddedIndex() {
    return realSiteCount / 2;
  }

  int getRealIndex(int siteIndex) {
    if (siteIndex < realSiteCount) {
      return siteIndex;
    }
    int index = SALE_INDEX + 1 + (siteIndex - realSiteCount) % (realSiteCount - SINGLE_SITE_COUNT);
    return index < getAddedIndex() ? index : index + 1;
  }

  /** Returns the index of a site among the clones of its real site. */
  int getCloneIndex(int siteIndex) {
    return siteIndex < realSiteCount
        ? 0
        : 1 + (siteIndex - realSiteCount) / (realSiteCount - SINGLE_SITE_COUNT);
  }

  /**
   * Returns a third of the sites: all clones of the largest real site, and then those of the
   * smallest ones. An original is included only with all its clones, which depend on it.
   */
  Set<String> selectThirdOfSites() {
    Chain chain = new Chain(0, realSiteCount, Integer.MAX_VALUE);
    long maxSize =
        IntStream.range(0, realSiteCount).mapToLong(chain::getSiteSize).max().orElseThrow();
    return IntStream.range(0, getSiteCount())
        .filter(index -> index != SALE_INDEX && index != getAddedIndex())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                    (Integer index) -> chain.getSiteSize(getRealIndex(index)) % maxSize)
                .thenComparing(Comparator.reverseOrder()))
        .limit(getSiteCount() / 3)
        .map(Chain::formatSiteId)
        .collect(Collectors.toSet());
  }

  ProcessConfiguration getMultiplier() {
    return cluster.listProcesses(Role.AGGREGATOR).getFirst();
  }

  /** Returns the parents of a clone's copy: the other aggregators, or else the coordinators. */
  Uplink.Parents selectParents(String site, int copyIndex) {
    List<Address> aggregators = cluster.listUplinkAddresses(Role.AGGREGATOR);
    return aggregators.size() == 1
        ? new Uplink.Parents(cluster.listUplinkAddresses(Role.COORDINATOR), true)
        : Uplink.Parents.ofAggregators(aggregators.subList(1, aggregators.size()), site, copyIndex);
  }

  URI getControlUrl() {
    return URI.create("http://" + getMultiplier().url().getAuthority());
  }

  /** Of every 20 clones of a real site, one has the slowest link and five have the middle one. */
  LinkLimit getLink(int siteIndex) {
    return switch (getCloneIndex(siteIndex) % 20) {
      case 7 -> new LinkLimit(120, 2);
      case 1, 6, 10, 15, 16 -> new LinkLimit(60, 10);
      default -> new LinkLimit(30, 50);
    };
  }
}
