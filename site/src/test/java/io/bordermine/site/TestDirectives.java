package io.bordermine.site;

import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.site.log.LogSettings;
import java.time.ZoneOffset;
import java.util.List;

/** What a coordinator and a bundle give to the nodes of a new site. */
public final class TestDirectives {
  private TestDirectives() {}

  /** The first two of {@code nodes} are the primary and the replica. */
  public static SiteDirective createSeed(List<NodeEndpoint> nodes) {
    SiteDirective.Builder seed = SiteDirective.newBuilder().addAllNodes(nodes);
    for (NodeEndpoint node : nodes.subList(0, 2)) {
      seed.getKnownEpochBuilder().addMembers(SiteMember.newBuilder().setNode(node));
    }
    return seed.build();
  }

  public static SiteAssignment createMessage(SiteDirective directive) {
    return SiteAssignment.newBuilder().setDirective(directive).build();
  }

  /** Returns a leader's time, which confirms any settings and vouches for no shutdown. */
  public static ActivePlans createAnnouncement(long timeMillis) {
    return ActivePlans.newBuilder().setTimeMillis(timeMillis).build();
  }

  /** Adds the monotonic clock of a leader that never restarts. */
  public static ActivePlans createAnnouncement(long timeMillis, long uptimeMillis) {
    return createAnnouncement(timeMillis).toBuilder()
        .setUptimeId(1)
        .setUptimeMillis(uptimeMillis)
        .build();
  }

  public static SiteSettings createSettings(
      String site, NodeEndpoint node, List<NodeEndpoint> nodes) {
    return new SiteSettings(
        site, nodes.indexOf(node) + 1, node, nodes, 0, ZoneOffset.UTC, LogSettings.DEFAULT);
  }
}
