package io.bordermine.benchmarks.multiplied;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.runtime.transport.LinkLimit;
import java.net.URI;

/**
 * A deployment of {@code create-multiplied-deployment}. Its aggregator stands for the multiplier,
 * and the hosts of all but the first {@code realSiteCount} sites do not exist.
 */
record Topology(ClusterConfiguration cluster, int realSiteCount) {
  private static final String VIRTUAL_HOST_SUFFIX = ".invalid";

  static Topology fromCluster(ClusterConfiguration cluster) {
    long realSiteCount =
        cluster.sites().stream()
            .filter(
                site -> !cluster.getProcess(site.primary()).getHost().endsWith(VIRTUAL_HOST_SUFFIX))
            .count();
    return new Topology(cluster, (int) realSiteCount);
  }

  int getSiteCount() {
    return cluster.sites().size();
  }

  int getRealIndex(int siteIndex) {
    return siteIndex % realSiteCount;
  }

  ProcessConfiguration getMultiplier() {
    return cluster.listProcesses(Role.AGGREGATOR).getFirst();
  }

  URI getControlUrl() {
    return URI.create("http://" + getMultiplier().url().getAuthority());
  }

  /** Of every 20 clones of a real site, one has the slowest link and five have the middle one. */
  LinkLimit getLink(int siteIndex) {
    return switch (siteIndex / realSiteCount % 20) {
      case 7 -> new LinkLimit(120, 2);
      case 1, 6, 10, 15, 16 -> new LinkLimit(60, 10);
      default -> new LinkLimit(30, 50);
    };
  }
}
