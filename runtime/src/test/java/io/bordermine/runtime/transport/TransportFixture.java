package io.bordermine.runtime.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.system.ThreadEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Networks on loopback whose connections record their events. */
final class TransportFixture implements AutoCloseable {
  static final String CLUSTER_ID = "test";
  static final Duration FAST_TICK = Duration.ofMillis(400);
  private static final int TIMEOUT_SECONDS = 60;

  final ThreadEventLoop loop = new ThreadEventLoop("test-loop");
  final BlockingQueue<Endpoint> accepted = new LinkedBlockingQueue<>();
  private final List<TcpNetwork> networks = new ArrayList<>();

  record Events(BlockingQueue<byte[]> messages, BlockingQueue<String> closes, Semaphore progress)
      implements Connection.Handler {
    Events() {
      this(new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>(), new Semaphore(0));
    }

    @Override
    public void onMessage(byte[] message) {
      messages.add(message);
    }

    @Override
    public void onBulkProgress() {
      progress.release();
    }

    @Override
    public void onClose(String reason) {
      closes.add(reason);
    }
  }

  record Endpoint(Connection connection, Events events) {
    byte[] takeMessage() throws InterruptedException {
      return requireNonNull(events.messages.poll(TIMEOUT_SECONDS, SECONDS), events::toString);
    }

    String takeCloseReason() throws InterruptedException {
      return requireNonNull(events.closes.poll(TIMEOUT_SECONDS, SECONDS), "no close");
    }
  }

  TcpNetwork addNetwork(TcpNetwork network) {
    networks.add(network);
    return network;
  }

  TcpNetwork createNetwork(@Nullable Credentials credentials) {
    return addNetwork(new TcpNetwork(CLUSTER_ID, credentials, 1));
  }

  Address startListening(TcpNetwork network) throws IOException {
    network.listen(
        "service",
        loop,
        connection -> {
          var events = new Events();
          accepted.add(new Endpoint(connection, events));
          return events;
        });
    return new Address("127.0.0.1", network.bind("127.0.0.1", 0), "service");
  }

  Endpoint openConnection(Network network, Address address) {
    var events = new Events();
    return new Endpoint(network.connect(address, loop, events), events);
  }

  Endpoint takeAccepted() throws InterruptedException {
    return requireNonNull(accepted.poll(TIMEOUT_SECONDS, SECONDS), "no connection");
  }

  static void assertContains(String expected, String actual) {
    assertTrue(actual.contains(expected), actual);
  }

  @Override
  public void close() {
    networks.forEach(TcpNetwork::close);
    loop.close();
  }
}
