package io.bordermine.cli.node;

import io.bordermine.cli.configuration.Role;
import io.bordermine.cli.configuration.SiteConfiguration;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.site.SiteNode;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.border.BorderService;
import io.bordermine.site.border.SharedResources;
import io.bordermine.site.ingestion.SiteRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** Starts the site nodes of one process. */
final class SiteWiring {
  /** The rest of the heap is for plans, scans and batches in transit. */
  private static final double BORDER_HEAP_FRACTION = 0.25;

  /** Other uses do not grow with the heap, so counts get twice their fraction above this size. */
  private static final long LARGE_HEAP_BYTES = 2L << 30;

  private final NodeContext context;
  private final long borderBytesPerNode;
  private final SharedResources shared = new SharedResources();

  private SiteWiring(NodeContext context, int nodeCount) {
    this.context = context;
    long heapBytes = Runtime.getRuntime().maxMemory();
    long weightedBytes = heapBytes + Math.max(0, heapBytes - LARGE_HEAP_BYTES);
    borderBytesPerNode = (long) (weightedBytes * BORDER_HEAP_FRACTION / nodeCount);
  }

  static RoleServices startSites(NodeContext context) throws IOException {
    List<SiteConfiguration> sites = context.cluster().listHostedSites(context.processId());
    var wiring = new SiteWiring(context, sites.size());
    var routes = new SiteRoutes();
    List<SiteNode> nodes = new ArrayList<>();
    for (SiteConfiguration site : sites) {
      SiteNode node = wiring.createNode(site);
      node.start();
      routes.addSite(node.getIngestion());
      nodes.add(node);
    }
    return new RoleServices(
        routes::registerRoutes,
        () ->
            nodes.stream()
                .map(SiteNode::getNotReadyReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse(""));
  }

  private SiteNode createNode(SiteConfiguration site) throws IOException {
    Path directory = SiteConfiguration.resolveLogDirectory(context.dataDirectory(), site.id());
    DirectoryIdentity.claimDirectory(directory, context.cluster().clusterId(), List.of(site.id()));
    Network network =
        site.link() == null
            ? context.network()
            : context
                .network()
                .withLinkLimit(site.link(), address -> address.service().equals(Uplink.SERVICE));
    SiteAssignment assignment =
        SiteAssignment.newBuilder()
            .setSite(site.id())
            .setPrimary(context.createEndpoint(site.primary()))
            .setReplica(context.createEndpoint(site.replica()))
            .build();
    int windowDays = Objects.requireNonNullElse(context.cluster().settings().windowDays(), 0);
    return new SiteNode(
        context.executors().createRuntime(network, new FileDisk(directory)),
        new SiteSettings(context.createEndpoint(context.processId()), assignment, windowDays),
        new BorderService.Settings(
            site.id(), context.processId(), selectParents(site), borderBytesPerNode, shared),
        context.metrics());
  }

  /** The nodes of a site share one order of aggregators, and each starts at another index. */
  private Uplink.Parents selectParents(SiteConfiguration site) {
    List<Address> aggregators =
        new ArrayList<>(context.listAddresses(Role.AGGREGATOR, Uplink.SERVICE));
    if (aggregators.isEmpty()) {
      return new Uplink.Parents(context.listAddresses(Role.COORDINATOR, Uplink.SERVICE), true);
    }
    Collections.shuffle(aggregators, new SplittableRandom(site.id().hashCode()));
    Collections.rotate(aggregators, site.getProcessIds().indexOf(context.processId()));
    return new Uplink.Parents(aggregators, false);
  }
}
