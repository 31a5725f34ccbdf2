package io.bordermine.coordinator.routing;

import io.bordermine.protocol.wire.CopyStatus;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The last status of one copy of a site, and the link that it arrived on.
 *
 * @param contactNanos when the last heartbeat arrived; one with the same status updates only this
 * @param servingSinceNanos when the copy last connected or finished its recovery
 */
public record SiteCopy(
    CopyStatus status, ChildLink link, AtomicLong contactNanos, long servingSinceNanos) {
  public long lastContactNanos() {
    return contactNanos.get();
  }

  public String getNode() {
    return status.getNode();
  }

  public boolean isConnected() {
    return link.isOpen() && !status.getDisconnected();
  }
}
