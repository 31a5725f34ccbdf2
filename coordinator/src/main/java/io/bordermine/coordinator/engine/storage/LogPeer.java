package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.bordermine.protocol.wire.LogReply;
import io.bordermine.protocol.wire.LogRequest;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls to the {@link LogServer} of one other coordinator. Confined to the event loop. */
final class LogPeer {
  static final String SERVICE = "coordinator-replies";

  private final NodeRuntime runtime;
  private final NodeEndpoint endpoint;
  private @Nullable Session session;
  private long lastCallId;

  LogPeer(NodeRuntime runtime, NodeEndpoint endpoint) {
    this.runtime = runtime;
    this.endpoint = endpoint;
  }

  String getId() {
    return endpoint.getId();
  }

  /** Starts the handshake now, which a later request then need not wait for. */
  void connect() {
    var _ = getSession();
  }

  private Session getSession() {
    if (session == null) {
      session = new Session();
    }
    return session;
  }

  /** Completes on the event loop, and fails if the peer refuses or is silent for the timeout. */
  CompletableFuture<LogReply> sendRequest(LogRequest.Builder request, Duration timeout) {
    Session current = getSession();
    CompletableFuture<LogReply> result = new CompletableFuture<>();
    current.calls.put(++lastCallId, result);
    current.connection.send(request.setCallId(lastCallId).build().toByteArray());
    // After a partition, a new connection is faster than TCP's retransmission backoff.
    Cancellable timer =
        runtime.loop().schedule(timeout, () -> current.onClose("no reply within " + timeout));
    return result.whenComplete((_, _) -> timer.cancel());
  }

  /** Closes the connection unless {@code message} is well-formed and from a coordinator. */
  static <T> Optional<T> decodeMessage(Connection connection, Parser<T> parser, byte[] message) {
    Optional<T> decoded;
    try {
      decoded =
          connection.getPeer().hasRole("coordinator")
              ? Optional.of(ReplyLog.parseWithoutCopy(parser, message))
              : Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      decoded = Optional.empty();
    }
    if (decoded.isEmpty()) {
      connection.close();
    }
    return decoded;
  }

  private final class Session implements Connection.Handler {
    final Map<Long, CompletableFuture<LogReply>> calls = new LinkedHashMap<>();
    final Connection connection =
        runtime
            .network()
            .connect(
                new Address(endpoint.getHost(), endpoint.getNodePort(), SERVICE),
                runtime.loop(),
                this);

    @Override
    public void onMessage(byte[] message) {
      LogReply reply = decodeMessage(connection, LogReply.parser(), message).orElse(null);
      CompletableFuture<LogReply> result = reply == null ? null : calls.remove(reply.getCallId());
      if (reply == null || result == null) {
        return;
      }
      if (reply.getRefused()) {
        result.completeExceptionally(new IOException(getId() + " has refused the request"));
      } else {
        result.complete(reply);
      }
    }

    @Override
    public void onClose(String reason) {
      if (equals(session)) {
        session = null;
        connection.close();
        List<CompletableFuture<LogReply>> failed = List.copyOf(calls.values());
        calls.clear();
        failed.forEach(result -> result.completeExceptionally(new IOException(reason)));
      }
    }
  }
}
