package io.bordermine.site.replication;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import java.util.function.Function;

/** The connections of one service between the nodes of a site. */
final class PeerConnections {
  static final String REPLICATION = "replication";
  static final String REPAIR = "repair";

  /** Messages above this size are flow-controlled. */
  private static final int BULK_BYTES = 256 << 10;

  private final NodeRuntime runtime;
  private final String site;
  private final String service;

  PeerConnections(Copy copy, String serviceType) {
    runtime = copy.runtime();
    site = copy.settings().getSite();
    service = serviceType + "/" + site;
  }

  Connection openConnection(NodeEndpoint peer, Connection.Handler handler) {
    Address address = new Address(peer.getHost(), peer.getNodePort(), service);
    return runtime.network().connect(address, runtime.loop(), handler);
  }

  Cancellable acceptConnections(Function<Connection, Connection.Handler> acceptor) {
    return runtime.network().listen(service, runtime.loop(), acceptor);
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
