package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls from one {@link RaftModelNode} to another, subject to the faults of the network. */
final class RaftModelChannel implements Connection.Handler {
  private static final String SERVICE = "raft-model";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  final String peerId;
  private final RaftModel group;
  private final RaftModelNode owner;
  private final NodeRuntime runtime;
  private final Queue<CompletableFuture<?>> calls = new ArrayDeque<>();
  private @Nullable Connection connection;

  /** Runs at the peer. */
  interface Request<T> {
    T executeAt(RaftModelNode peer) throws IOException;
  }

  RaftModelChannel(RaftModel group, RaftModelNode owner, NodeRuntime runtime, String peerId) {
    this.group = group;
    this.owner = owner;
    this.runtime = runtime;
    this.peerId = peerId;
  }

  static void serveRequests(RaftModel group, RaftModelNode owner, NodeRuntime runtime) {
    runtime
        .network()
        .listen(
            SERVICE,
            runtime.loop(),
            accepted -> {
              var channel = new RaftModelChannel(group, owner, runtime, "");
              channel.connection = accepted;
              return channel;
            });
  }

  /** Fails with a {@link SocketTimeoutException} if the peer is silent. */
  <T> CompletableFuture<T> sendRequest(Request<T> request) {
    if (connection == null) {
      connection = runtime.network().connect(new Address(peerId, 0, SERVICE), runtime.loop(), this);
    }
    Connection current = connection;
    var result = new CompletableFuture<T>();
    calls.add(result);
    current.send(
        group.encodeMessage((peer, source) -> {
          CompletableFuture<T> reply = executeRequest(request, peer);
          source.send(
              group.encodeMessage((_, _) ->
                  Tasks.addCallbacks(
                      reply, Runnable::run, result::complete, result::completeExceptionally)));
        }));
    runtime
        .loop()
        .schedule(
            CALL_TIMEOUT,
            () -> {
              var _ = calls.remove();
              if (!result.isDone()) {
                result.completeExceptionally(new SocketTimeoutException());
                current.close();
              }
            });
    return result;
  }

  private static <T> CompletableFuture<T> executeRequest(Request<T> request, RaftModelNode peer) {
    try {
      return CompletableFuture.completedFuture(request.executeAt(peer));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void onMessage(byte[] message) {
    group.decodeMessage(message).deliverTo(owner, requireNonNull(connection));
  }

  @Override
  public void onClose(String reason) {
    connection = null;
    calls.stream()
        .filter(call -> !call.isDone())
        .forEach(call -> call.completeExceptionally(new ConnectException(reason)));
  }
}
