package io.bordermine.site;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.LogSettings;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one copy of one site.
 *
 * @param memberId identifies this machine and its data directory; see {@code SiteMember.id}
 * @param node this process
 * @param configuredNodes addresses of the site's nodes, which may be outdated and assign no role
 * @param initialSettings apply until the coordinators have sent theirs
 * @param sharedMemory files of this copy that outlive the process but not a reboot, if any can
 */
public record SiteSettings(
    String site,
    long memberId,
    NodeEndpoint node,
    List<NodeEndpoint> configuredNodes,
    SharedSettings initialSettings,
    LogSettings log,
    @Nullable Disk sharedMemory) {
  /** Creates the settings of a copy without shared memory, whose window counts as confirmed. */
  public SiteSettings(
      String site,
      long memberId,
      NodeEndpoint node,
      List<NodeEndpoint> configuredNodes,
      int windowDays,
      ZoneId timeZone,
      LogSettings log) {
    this(
        site,
        memberId,
        node,
        configuredNodes,
        SharedSettings.newBuilder()
            .setVersion(1)
            .setWindowDays(windowDays)
            .setTimeZone(timeZone.getId())
            .build(),
        log,
        null);
  }

  public SiteSettings withSharedMemory(@Nullable Disk memory) {
    return new SiteSettings(site, memberId, node, configuredNodes, initialSettings, log, memory);
  }

  public SiteMember getMember() {
    return SiteMember.newBuilder().setId(memberId).setNode(node).build();
  }

  public String getSite() {
    return site;
  }
}
