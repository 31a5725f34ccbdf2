package io.bordermine.site;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.LogSettings;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one copy of one site.
 *
 * @param node this process; it is a spare unless the assignment names it
 * @param initialAssignment the site and its two nodes at epoch 0
 * @param initialSpares all other nodes of the site
 * @param initialSettings apply until the coordinators have sent theirs
 * @param sharedMemory files of this copy that outlive the process but not a reboot, if any can
 */
public record SiteSettings(
    NodeEndpoint node,
    SiteAssignment initialAssignment,
    List<NodeEndpoint> initialSpares,
    SharedSettings initialSettings,
    LogSettings log,
    @Nullable Disk sharedMemory) {
  /** Creates the settings of a copy without shared memory, whose window counts as confirmed. */
  public SiteSettings(
      NodeEndpoint node,
      SiteAssignment initialAssignment,
      List<NodeEndpoint> initialSpares,
      int windowDays,
      ZoneId timeZone,
      LogSettings log) {
    this(
        node,
        initialAssignment,
        initialSpares,
        SharedSettings.newBuilder()
            .setVersion(1)
            .setWindowDays(windowDays)
            .setTimeZone(timeZone.getId())
            .build(),
        log,
        null);
  }

  /** Creates the settings of a site in UTC that has no spare. */
  public SiteSettings(NodeEndpoint node, SiteAssignment initialAssignment, int windowDays) {
    this(node, initialAssignment, List.of(), windowDays, ZoneOffset.UTC, LogSettings.DEFAULT);
  }

  public SiteSettings withSharedMemory(@Nullable Disk memory) {
    return new SiteSettings(node, initialAssignment, initialSpares, initialSettings, log, memory);
  }

  /** Returns the site's nodes in this process's configuration, with this one. */
  public List<NodeEndpoint> listConfiguredNodes() {
    return Stream.concat(
            Stream.of(initialAssignment.getPrimary(), initialAssignment.getReplica()),
            initialSpares.stream())
        .toList();
  }

  /** Returns whether {@code assignment} gives both copies to other nodes. */
  public boolean isSpareIn(SiteAssignment assignment) {
    return assignment.hasPrimary()
        && !assignment.getPrimary().getId().equals(node.getId())
        && !assignment.getReplica().getId().equals(node.getId());
  }

  /** Returns whether {@code endpoint} is this process. A node that moves keeps its id. */
  public boolean isLocal(NodeEndpoint endpoint) {
    return endpoint.getId().equals(node.getId())
        && endpoint.getHost().equalsIgnoreCase(node.getHost())
        && endpoint.getNodePort() == node.getNodePort();
  }

  public String getSite() {
    return initialAssignment.getSite();
  }
}
