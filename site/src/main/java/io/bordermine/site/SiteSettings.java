package io.bordermine.site;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.site.log.LogSettings;

/**
 * The configuration of one copy of one site.
 *
 * @param node this process; it is a spare unless the assignment names it
 * @param initialAssignment the site and its two nodes at epoch 0
 * @param windowDays the length of the automatic window; 0 if only clients expire batches
 */
public record SiteSettings(
    NodeEndpoint node, SiteAssignment initialAssignment, int windowDays, LogSettings log) {

  public SiteSettings(NodeEndpoint node, SiteAssignment initialAssignment, int windowDays) {
    this(node, initialAssignment, windowDays, LogSettings.DEFAULT);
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
