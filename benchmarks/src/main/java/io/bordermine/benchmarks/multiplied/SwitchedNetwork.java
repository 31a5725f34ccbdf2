package io.bordermine.benchmarks.multiplied;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The network of a clone's copy, which has at most one connection to each address. While it is off,
 * connections fail, so the uplink keeps its state and retries like a real one. Confined to the real
 * site's event loop.
 */
final class SwitchedNetwork implements Network {
  private final Network delegate;
  private final Map<Address, Connection> connections = new HashMap<>();
  private boolean isOn;

  SwitchedNetwork(Network delegate) {
    this.delegate = delegate;
  }

  boolean isOn() {
    return isOn;
  }

  void setOn(boolean on) {
    isOn = on;
    if (!on) {
      List.copyOf(connections.values()).forEach(Connection::close);
      connections.clear();
    }
  }

  @Override
  public Cancellable listen(
      String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
    return delegate.listen(service, loop, acceptor);
  }

  @Override
  public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
    if (!isOn) {
      loop.execute(() -> handler.onClose("the site is off"));
      return new FailedConnection();
    }
    Connection connection = delegate.connect(address, loop, handler);
    connections.put(address, connection);
    return connection;
  }

  /** Discards what is sent. */
  static class FailedConnection implements Connection {
    @Override
    public void send(byte[] message) {}

    @Override
    public void sendBulk(byte[] message) {}

    @Override
    public Peer getPeer() {
      throw new IllegalStateException("a failed connection has no peer");
    }

    @Override
    public long getSentBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
