package io.bordermine.site.replication;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import java.util.function.Function;

/** The connections of one service between the nodes of a site. */
final class PeerConnections {
  static final String REPLICATION = "replication";
  static final String FOLLOW = "follow";
  static final String EPOCH = "epoch";
  static final String SURVEY = "survey";

  /** Messages above this size, about one chunk, are flow-controlled and report their progress. */
  private static final int BULK_BYTES = 16_000;

  private final Network network;
  private final EventLoop loop;
  private final String site;
  private final String service;
  private final PeerRoutes routes;

  PeerConnections(Copy copy, String serviceType) {
    this(
        copy.runtime().network(),
        copy.runtime().loop(),
        copy.settings().getSite(),
        serviceType,
        copy.routes());
  }

  PeerConnections(Network network, EventLoop loop, String site, String serviceType) {
    this(network, loop, site, serviceType, new PeerRoutes());
  }

  private PeerConnections(
      Network network, EventLoop loop, String site, String serviceType, PeerRoutes routes) {
    this.routes = routes;
    this.network = network;
    this.loop = loop;
    this.site = site;
    service = serviceType + "/" + site;
  }

  Connection openConnection(NodeEndpoint peer, Connection.Handler handler) {
    NodeEndpoint route = routes.getRoute(peer);
    Address address = new Address(route.getHost(), route.getNodePort(), service);
    return network.connect(address, loop, handler);
  }

  Cancellable acceptConnections(Function<Connection, Connection.Handler> acceptor) {
    return network.listen(service, loop, acceptor);
  }

  /** Returns whether the peer's certificate permits it to exchange this site's baskets. */
  boolean isAuthorized(Connection connection) {
    return connection.getPeer().hostsSite(site);
  }

  static void sendMessage(Connection connection, byte[] message) {
    if (message.length > BULK_BYTES) {
      connection.sendBulk(message);
    } else {
      connection.send(message);
    }
  }
}
