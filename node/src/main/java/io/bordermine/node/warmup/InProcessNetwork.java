package io.bordermine.node.warmup;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One host's view of a network whose hosts all run on one event loop.
 *
 * @param acceptors of all hosts, by host and service
 */
record InProcessNetwork(
    String host, Map<String, Function<Connection, Connection.Handler>> acceptors)
    implements Network {
  @Override
  public Cancellable listen(
      String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
    acceptors.put(host + "/" + service, acceptor);
    return () -> acceptors.remove(host + "/" + service);
  }

  @Override
  public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
    var client = new Endpoint(loop);
    client.handler = handler;
    loop.execute(() -> {
      var acceptor = acceptors.get(address.host() + "/" + address.service());
      if (acceptor == null) {
        client.close();
      } else {
        var server = new Endpoint(loop);
        server.remote = client;
        client.remote = server;
        server.handler = acceptor.apply(server);
      }
    });
    return client;
  }

  private static final class Endpoint implements Connection, Connection.Peer {
    private final EventLoop loop;
    private @Nullable Endpoint remote;

    /** Null once the connection is closed. */
    private @Nullable Handler handler;

    Endpoint(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void send(byte[] message) {
      loop.execute(() -> {
        if (remote != null && remote.handler != null) {
          remote.handler.onMessage(message);
        }
      });
    }

    @Override
    public void sendBulk(byte[] message) {
      send(message);
    }

    @Override
    public void close() {
      loop.execute(() -> {
        Handler closed = handler;
        handler = null;
        if (closed != null) {
          closed.onClose("the connection is closed");
          if (remote != null) {
            remote.close();
          }
        }
      });
    }

    @Override
    public Peer getPeer() {
      return this;
    }

    @Override
    public long getSentBytes() {
      return 0;
    }

    @Override
    public boolean hasRole(String role) {
      return true;
    }

    @Override
    public boolean hostsSite(String site) {
      return true;
    }
  }
}
