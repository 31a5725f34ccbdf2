package io.bordermine.coordinator.routing;

import io.bordermine.protocol.wire.CopyStatus;

/**
 * The last heartbeat of one copy of a site, and the link that it arrived on.
 *
 * @param servingSinceNanos when the copy last connected or finished its recovery
 */
public record SiteCopy(
    CopyStatus status, ChildLink link, long lastContactNanos, long servingSinceNanos) {
  public String getNode() {
    return status.getNode();
  }

  public boolean isConnected() {
    return link.isOpen() && !status.getDisconnected();
  }
}
