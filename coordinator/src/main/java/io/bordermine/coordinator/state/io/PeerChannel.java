package io.bordermine.coordinator.state.io;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.transport.TcpNetwork;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Blocking calls to one other coordinator, over a connection that reopens on demand. */
public final class PeerChannel implements AutoCloseable {
  public static final String RAFT_SERVICE = TcpNetwork.PRIORITY_PREFIX + "state";
  private static final String ROLE = "coordinator";

  /** Larger messages are flow-controlled, so that they build no queue in front of the polls. */
  private static final int MAX_UNCONTROLLED_BYTES = 32 << 10;

  /** A call's timeout grows by the time that its request takes at this rate, 0.5 Mbit/s. */
  private static final int MIN_BYTES_PER_MILLISECOND = 64;

  private final NodeRuntime runtime;
  private final Address address;
  private final Duration timeout;
  private final AtomicLong nextCallId = new AtomicLong();
  private @Nullable Session session;
  private boolean closed;

  /** Answers one request, on a thread of its own. */
  public interface RequestHandler {
    PeerReply.Builder handleRequest(PeerRequest request) throws IOException;
  }

  public PeerChannel(NodeRuntime runtime, NodeEndpoint peer, String service, Duration timeout) {
    this.runtime = runtime;
    this.address = new Address(peer.getHost(), peer.getNodePort(), service);
    this.timeout = timeout;
  }

  /** Serves calls from peers whose certificate has the coordinator role. */
  public static Cancellable serveRequests(
      NodeRuntime runtime, String service, Executor executor, RequestHandler handler) {
    return runtime
        .network()
        .listen(
            service, runtime.loop(), connection -> new Responder(connection, executor, handler));
  }

  /**
   * Sends {@code request} and waits for the reply.
   *
   * @throws SocketTimeoutException if the peer is silent, as opposed to refusing or failing
   */
  public PeerReply call(PeerRequest.Builder request) throws IOException {
    long callId = nextCallId.incrementAndGet();
    CompletableFuture<PeerReply> result = new CompletableFuture<>();
    Session current = registerCall(callId, result);
    try {
      byte[] message = request.setCallId(callId).build().toByteArray();
      sendMessage(current.connection, message);
      long timeoutMillis = timeout.toMillis() + message.length / MIN_BYTES_PER_MILLISECOND;
      PeerReply reply = result.get(timeoutMillis, TimeUnit.MILLISECONDS);
      if (reply.hasError()) {
        throw new IOException(reply.getError());
      }
      return reply;
    } catch (TimeoutException e) {
      // After a partition, a new connection is faster than TCP's retransmission backoff.
      current.connection.close();
      throw new SocketTimeoutException("no reply from " + address + " within " + timeout);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("call to " + address + " was interrupted");
    } finally {
      current.calls.remove(callId);
    }
  }

  public synchronized boolean hasCallInFlight() {
    return session != null && !session.calls.isEmpty();
  }

  private synchronized Session registerCall(long callId, CompletableFuture<PeerReply> result)
      throws IOException {
    if (closed) {
      throw new InterruptedIOException("the channel to " + address + " is closed");
    }
    if (session == null) {
      session = new Session();
    }
    session.calls.put(callId, result);
    return session;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (session != null) {
      session.connection.close();
    }
  }

  private static void sendMessage(Connection connection, byte[] message) {
    if (message.length > MAX_UNCONTROLLED_BYTES) {
      connection.sendBulk(message);
    } else {
      connection.send(message);
    }
  }

  private static <T> Optional<T> decodeMessage(
      Connection connection, Parser<T> parser, byte[] message) {
    try {
      if (connection.getPeer().hasRole(ROLE)) {
        return Optional.of(parser.parseFrom(message));
      }
    } catch (InvalidProtocolBufferException e) {
      // Handled like a peer with the wrong role.
    }
    connection.close();
    return Optional.empty();
  }

  private final class Session implements Connection.Handler {
    final Map<Long, CompletableFuture<PeerReply>> calls = new ConcurrentHashMap<>();
    final Connection connection = runtime.network().connect(address, runtime.loop(), this);

    @Override
    public void onMessage(byte[] message) {
      decodeMessage(connection, PeerReply.parser(), message)
          .ifPresent(reply -> {
            CompletableFuture<PeerReply> result = calls.get(reply.getCallId());
            if (result != null) {
              result.complete(reply);
            }
          });
    }

    @Override
    public void onClose(String reason) {
      synchronized (PeerChannel.this) {
        session = null;
      }
      calls.values().forEach(result -> result.completeExceptionally(new ConnectException(reason)));
    }
  }

  private record Responder(Connection connection, Executor executor, RequestHandler handler)
      implements Connection.Handler {
    @Override
    public void onMessage(byte[] message) {
      decodeMessage(connection, PeerRequest.parser(), message)
          .ifPresent(request -> executor.execute(() -> sendReply(request)));
    }

    private void sendReply(PeerRequest request) {
      PeerReply.Builder reply;
      try {
        reply = handler.handleRequest(request);
      } catch (IOException | RuntimeException e) {
        reply = PeerReply.newBuilder().setError(e.toString());
      }
      sendMessage(connection, reply.setCallId(request.getCallId()).build().toByteArray());
    }

    @Override
    public void onClose(String reason) {}
  }
}
