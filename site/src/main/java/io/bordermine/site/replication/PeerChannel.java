package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.site.epoch.wire.NodeState;
import io.bordermine.site.epoch.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to each other node of the site, for states and confirmations of reads. */
final class PeerChannel implements Cancellable {
  /** A new connection is quicker than TCP's retransmission after a partition. */
  private static final long MAX_SILENT_MILLIS = 4000;

  /** Opens a connection, because a certificate is known only once a message has arrived. */
  private static final byte[] GREETING = PeerMessage.getDefaultInstance().toByteArray();

  private final PeerConnections peers;
  private final PeerRoutes routes;
  private final String ownAddress;
  private final BiConsumer<PeerMessage, Connection> receiver;
  private final LongConsumer onLoss;
  private final List<Link> links = new ArrayList<>();
  private Cancellable listener = () -> {};
  private final Set<String> unauthorizedAddresses = new TreeSet<>();
  private NodeState state;

  /** {@code onLoss} receives each process whose connection closed, and that refuses a new one. */
  PeerChannel(
      Copy copy,
      NodeState state,
      BiConsumer<PeerMessage, Connection> receiver,
      LongConsumer onLoss) {
    this.onLoss = onLoss;
    this.state = state;
    this.receiver = receiver;
    peers = new PeerConnections(copy, PeerConnections.EPOCH);
    routes = copy.routes();
    ownAddress = NodeAddresses.formatAddress(copy.settings().node());
  }

  void start() {
    listener = peers.acceptConnections(Link::new);
  }

  @Override
  public void cancel() {
    listener.cancel();
    List.copyOf(links).forEach(Link::close);
  }

  /** Returns the addresses whose certificates did not cover the site. */
  Set<String> getUnauthorizedAddresses() {
    return unauthorizedAddresses;
  }

  int getLinkCount() {
    return links.size();
  }

  /** Connects to those of {@code nodes} that have no connection in either direction. */
  void connectNodes(Collection<NodeEndpoint> nodes) {
    for (NodeEndpoint node : nodes) {
      connectNode(node, 0);
    }
  }

  private void connectNode(NodeEndpoint node, long formerProcessId) {
    String address = formatRoute(node);
    if (!address.equals(ownAddress) && links.stream().noneMatch(link -> link.reaches(address))) {
      Link link = new Link(node);
      link.formerProcessId = formerProcessId;
      link.connection.send(GREETING);
    }
  }

  private String formatRoute(NodeEndpoint node) {
    return NodeAddresses.formatAddress(routes.getRoute(node));
  }

  void sendHeartbeat(long elapsedMillis) {
    for (Link link : List.copyOf(links)) {
      link.silentMillis += elapsedMillis;
      if (link.silentMillis > MAX_SILENT_MILLIS) {
        link.close();
      }
    }
    sendToAll(encodeState());
  }

  void sendIfChanged(NodeState current) {
    if (current.getVersion() != state.getVersion()) {
      state = current;
      sendToAll(encodeState());
    }
  }

  void sendToAll(byte[] message) {
    for (Link link : links) {
      if (link.authorized) {
        link.connection.send(message);
      }
    }
  }

  private byte[] encodeState() {
    return PeerMessage.newBuilder().setState(state).build().toByteArray();
  }

  private final class Link implements Connection.Handler {
    final Connection connection;
    final @Nullable NodeEndpoint dialed;

    /** The first state that has arrived. */
    @Nullable NodeState peer;

    /** The process whose closed connection this one replaces, or 0. */
    long formerProcessId;

    boolean authorized;
    long silentMillis;

    Link(Connection accepted) {
      connection = accepted;
      dialed = null;
      links.add(this);
    }

    Link(NodeEndpoint node) {
      connection = peers.openConnection(node, this);
      dialed = routes.getRoute(node);
      links.add(this);
    }

    boolean reaches(String address) {
      return (dialed != null && address.equals(NodeAddresses.formatAddress(dialed)))
          || (peer != null && address.equals(formatRoute(peer.getMember().getNode())));
    }

    @Override
    public void onMessage(byte[] bytes) {
      if (!links.contains(this) || !authorizePeer()) {
        close();
        return;
      }
      try {
        PeerMessage message = PeerMessage.parseFrom(bytes);
        silentMillis = 0;
        if (peer == null && message.hasState()) {
          identifyPeer(message.getState());
        }
        receiver.accept(message, connection);
      } catch (InvalidProtocolBufferException _) {
        close();
      }
    }

    private boolean authorizePeer() {
      boolean wasAuthorized = authorized;
      authorized = peers.isAuthorized(connection);
      if (authorized && !wasAuthorized) {
        connection.send(encodeState());
      } else if (!authorized && dialed != null) {
        unauthorizedAddresses.add(NodeAddresses.formatAddress(dialed));
      }
      return authorized;
    }

    private void identifyPeer(NodeState first) {
      peer = first;
      if (dialed != null) {
        routes.removeRoutes(dialed);
        routes.addRoute(first.getMember().getNode(), dialed);
      }
      unauthorizedAddresses.remove(formatRoute(first.getMember().getNode()));
      // Both processes may have dialed. The one with the lower id closes its own connection.
      List<Link> duplicates =
          links.stream()
              .filter(link -> link.peer != null && link.peer.getProcessId() == first.getProcessId())
              .toList();
      if (state.getProcessId() < first.getProcessId()
          && duplicates.stream().anyMatch(link -> link.dialed == null)) {
        duplicates.stream().filter(link -> link.dialed != null).forEach(Link::close);
      }
    }

    @Override
    public void onClose(String reason) {
      if (!removeLink()) {
        return;
      }
      if (peer != null) {
        connectNode(peer.getMember().getNode(), peer.getProcessId());
      } else if (formerProcessId != 0 && !authorized) {
        onLoss.accept(formerProcessId);
      }
    }

    void close() {
      removeLink();
      connection.close();
    }

    private boolean removeLink() {
      boolean removed = links.remove(this);
      if (removed && dialed != null && peer == null) {
        routes.removeRoutes(dialed);
      }
      return removed;
    }
  }
}
