package io.bordermine.site.replication;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.NodeEndpoint;
import java.util.HashMap;
import java.util.Map;

/**
 * The endpoints at which this process has reached nodes that announce another address, as behind a
 * proxy or NAT. Epochs and directives name only the announced one. Confined to the event loop.
 */
final class PeerRoutes {
  private final Map<String, NodeEndpoint> routesByAnnouncedAddress = new HashMap<>();

  /** Records that a connection to {@code dialed} has reached the node {@code announced}. */
  void addRoute(NodeEndpoint announced, NodeEndpoint dialed) {
    String address = NodeAddresses.formatAddress(announced);
    if (!address.equals(NodeAddresses.formatAddress(dialed))) {
      routesByAnnouncedAddress.put(address, dialed);
    }
  }

  /** Removes the routes through {@code dialed}, so that the announced address is tried again. */
  void removeRoutes(NodeEndpoint dialed) {
    String address = NodeAddresses.formatAddress(dialed);
    routesByAnnouncedAddress
        .values()
        .removeIf(route -> NodeAddresses.formatAddress(route).equals(address));
  }

  /** Returns the endpoint to dial for {@code node}. */
  NodeEndpoint getRoute(NodeEndpoint node) {
    return routesByAnnouncedAddress.getOrDefault(NodeAddresses.formatAddress(node), node);
  }
}
