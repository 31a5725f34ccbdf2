package io.bordermine.site;

import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.site.log.LogSettings;

/**
 * The configuration of one copy of one site.
 *
 * @param node the id of this process; it is a spare unless the assignment names it
 * @param initialAssignment the site and its two nodes at epoch 0
 * @param hasSpare whether the coordinators may replace a copy without an operator
 * @param windowDays the length of the automatic window; 0 if only clients expire batches
 */
public record SiteSettings(
    String node,
    SiteAssignment initialAssignment,
    boolean hasSpare,
    int windowDays,
    LogSettings log) {
  public SiteSettings(
      String node, SiteAssignment initialAssignment, boolean hasSpare, int windowDays) {
    this(node, initialAssignment, hasSpare, windowDays, LogSettings.DEFAULT);
  }

  public String getSite() {
    return initialAssignment.getSite();
  }
}
