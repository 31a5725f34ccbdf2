package io.bordermine.runtime;

import java.util.function.Function;

/** Message connections between the nodes of one cluster. */
public interface Network {
  /** Accepts connections to {@code service}. The acceptor and its handlers run on {@code loop}. */
  Cancellable listen(
      String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor);

  /**
   * Starts to connect. Messages may be sent at once. The handler runs on {@code loop}, never within
   * this call, and a failure to connect is reported as a close.
   */
  Connection connect(Address address, EventLoop loop, Connection.Handler handler);

  /**
   * Returns a version that every peer implements, and below which no node is rolled back. It only
   * rises. Nothing that is stored or relayed may need a later one.
   */
  default int getClusterVersion() {
    return Release.CURRENT.version();
  }
}
