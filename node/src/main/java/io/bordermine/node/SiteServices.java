package io.bordermine.node;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.Uplink;
import io.bordermine.runtime.Address;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.border.BorderService;
import io.bordermine.site.border.resources.SharedResources;
import io.bordermine.site.log.LogSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The running site nodes of one process. */
public record SiteServices(List<SiteNode> nodes, SharedResources shared) {
  public static SiteServices start(NodeContext context) throws IOException {
    List<SiteConfiguration> sites = context.cluster().listHostedSites(context.processId());
    var shared = new SharedResources(context.tuning().border());
    // The first heartbeat of a copy already reports the capacity of the whole process.
    sites.forEach(site -> shared.budgetShares.updateShare(site.id(), 0));
    List<SiteNode> nodes = new ArrayList<>();
    for (SiteConfiguration site : sites) {
      SiteNode node =
          createNode(context, site, context.tuning().borderBytes() / sites.size(), shared);
      node.start();
      nodes.add(node);
    }
    return new SiteServices(List.copyOf(nodes), shared);
  }

  /** Returns an empty string once every node has caught up. */
  public String getNotReadyReason() {
    return nodes.stream()
        .map(SiteNode::getNotReadyReason)
        .filter(reason -> !reason.isEmpty())
        .findFirst()
        .orElse("");
  }

  public int getFinalizedVersion() {
    return nodes.stream()
        .mapToInt(node -> node.getIngestion().getLog().getFinalizedVersion())
        .max()
        .orElse(0);
  }

  public static SiteSettings createSettings(
      ClusterConfiguration cluster,
      String processId,
      SiteConfiguration site,
      long memberId,
      LogSettings log) {
    return new SiteSettings(
        site.id(),
        memberId,
        cluster.createEndpoint(processId),
        site.getProcessIds().stream().map(cluster::createEndpoint).toList(),
        cluster.settings().toSharedSettings(),
        log,
        null);
  }

  private static SiteNode createNode(
      NodeContext context, SiteConfiguration site, long borderBytes, SharedResources shared)
      throws IOException {
    return new SiteNode(
        context.platform().createSiteRuntime(site),
        createSettings(
                context.cluster(),
                context.processId(),
                site,
                context.platform().getMemberId(site),
                context.tuning().log())
            .withSharedMemory(context.platform().openSiteMemory(site).orElse(null)),
        new BorderService.Settings(
            site.id(), context.processId(), selectParents(context, site), borderBytes, shared),
        context.metrics());
  }

  private static Uplink.Parents selectParents(NodeContext context, SiteConfiguration site) {
    List<Address> aggregators = context.cluster().listUplinkAddresses(Role.AGGREGATOR);
    return aggregators.isEmpty()
        ? context.getCoordinatorParents()
        : Uplink.Parents.ofAggregators(
            aggregators, site.id(), site.getProcessIds().indexOf(context.processId()));
  }
}
