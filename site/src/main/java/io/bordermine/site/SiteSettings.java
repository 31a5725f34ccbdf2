package io.bordermine.site;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.WindowSettings;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.LogSettings;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one copy of one site.
 *
 * @param memberId identifies this machine and its data directory; see {@code SiteMember.id}
 * @param node this process
 * @param configuredNodes addresses of the site's nodes, which may be outdated and assign no role
 * @param windowDays the length of the automatic window; 0 if only clients expire batches
 * @param timeZone defines the days of the automatic window and of undated batches
 * @param sharedMemory files of this copy that outlive the process but not a reboot, if any can
 * @param sharesCoordinatorHost whether a node of the site is on a coordinator's host
 */
public record SiteSettings(
    String site,
    long memberId,
    NodeEndpoint node,
    List<NodeEndpoint> configuredNodes,
    int windowDays,
    ZoneId timeZone,
    LogSettings log,
    @Nullable Disk sharedMemory,
    boolean sharesCoordinatorHost) {

  /** Creates the settings of a copy without shared memory. */
  public SiteSettings(
      String site,
      long memberId,
      NodeEndpoint node,
      List<NodeEndpoint> configuredNodes,
      int windowDays,
      ZoneId timeZone,
      LogSettings log) {
    this(site, memberId, node, configuredNodes, windowDays, timeZone, log, null, false);
  }

  public SiteSettings withSharedMemory(@Nullable Disk memory) {
    return new SiteSettings(
        site,
        memberId,
        node,
        configuredNodes,
        windowDays,
        timeZone,
        log,
        memory,
        sharesCoordinatorHost);
  }

  /** Returns the form in which processes compare their windows. UTC has one spelling in it. */
  public static WindowSettings encodeWindow(int windowDays, ZoneId timeZone) {
    ZoneId zone = timeZone.normalized();
    return WindowSettings.newBuilder()
        .setWindowDays(windowDays)
        .setTimeZone(zone.equals(ZoneOffset.UTC) ? "UTC" : zone.getId())
        .build();
  }

  public WindowSettings encodeWindow() {
    return encodeWindow(windowDays, timeZone);
  }

  /** Returns the date of a wall-clock reading in the site's time zone. */
  public LocalDate toDate(long timeMillis) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), timeZone);
  }

  public SiteMember getMember() {
    return SiteMember.newBuilder().setId(memberId).setNode(node).build();
  }

  public String getSite() {
    return site;
  }
}
