package io.bordermine.site;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.WindowSettings;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.LogSettings;
import java.time.Instant;
import java.time.LocalDate;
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
 * @param windowDays the length of the automatic window; 0 if only clients expire batches
 * @param timeZone defines the days of the automatic window and of undated batches
 * @param sharedMemory files of this copy that outlive the process but not a reboot, if any can
 * @param sharesCoordinatorHost whether a node of the site is on a coordinator's host
 */
public record SiteSettings(
    NodeEndpoint node,
    SiteAssignment initialAssignment,
    List<NodeEndpoint> initialSpares,
    int windowDays,
    ZoneId timeZone,
    LogSettings log,
    @Nullable Disk sharedMemory,
    boolean sharesCoordinatorHost) {

  /** Creates the settings of a copy without shared memory. */
  public SiteSettings(
      NodeEndpoint node,
      SiteAssignment initialAssignment,
      List<NodeEndpoint> initialSpares,
      int windowDays,
      ZoneId timeZone,
      LogSettings log) {
    this(node, initialAssignment, initialSpares, windowDays, timeZone, log, null, false);
  }

  /** Creates the settings of a site in UTC that has no spare. */
  public SiteSettings(NodeEndpoint node, SiteAssignment initialAssignment, int windowDays) {
    this(node, initialAssignment, List.of(), windowDays, ZoneOffset.UTC, LogSettings.DEFAULT);
  }

  public SiteSettings withSharedMemory(@Nullable Disk memory) {
    return new SiteSettings(
        node,
        initialAssignment,
        initialSpares,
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

  /** Returns the date of a wall-clock reading in the site's time zone. */
  public LocalDate toDate(long timeMillis) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), timeZone);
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
