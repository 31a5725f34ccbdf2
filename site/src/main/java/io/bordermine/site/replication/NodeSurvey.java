package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.site.replication.wire.NodeReport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks the nodes of a site what they have committed, for a backup or an erasure. Confined to {@code
 * loop}.
 */
final class NodeSurvey {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final PeerConnections peers;

  NodeSurvey(Network network, EventLoop loop, String site) {
    this.loop = loop;
    peers = new PeerConnections(network, loop, site, PeerConnections.SURVEY);
  }

  /** Reaches the nodes as {@code copy} does. */
  NodeSurvey(Copy copy) {
    loop = copy.runtime().loop();
    peers = new PeerConnections(copy, PeerConnections.SURVEY);
  }

  /** Answers each request with the result of {@code reporter}, or refuses it if that is empty. */
  Cancellable answerRequests(Supplier<Optional<NodeReport>> reporter) {
    return peers.acceptConnections(connection ->
        new Connection.Handler() {
          @Override
          public void onMessage(byte[] message) {
            reporter
                .get()
                .filter(_ -> peers.isAuthorized(connection))
                .ifPresentOrElse(
                    report -> connection.send(report.toByteArray()), connection::close);
          }

          @Override
          public void onClose(String reason) {}
        });
  }

  /**
   * Returns the reports of those {@code nodes} that answer in time. Each uses a new connection, so
   * no report is older than this call.
   */
  CompletableFuture<List<NodeReport>> collectReports(Collection<NodeEndpoint> nodes) {
    var reports = nodes.stream().map(this::requestReport).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reports.stream().flatMap(report -> report.join().stream()).toList());
  }

  private CompletableFuture<Optional<NodeReport>> requestReport(NodeEndpoint node) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    Connection connection =
        peers.openConnection(
            node,
            new Connection.Handler() {
              @Override
              public void onMessage(byte[] message) {
                reply.complete(message);
              }

              @Override
              public void onClose(String reason) {
                reply.complete(new byte[0]);
              }
            });
    connection.send(new byte[1]);
    Cancellable timer = loop.schedule(REPLY_TIMEOUT, () -> reply.complete(new byte[0]));
    return reply.thenApply(message -> {
      Optional<NodeReport> report =
          parseReport(message)
              .filter(parsed ->
                  parsed.getNode().equals(node.getId()) && peers.isAuthorized(connection));
      timer.cancel();
      connection.close();
      return report;
    });
  }

  private static Optional<NodeReport> parseReport(byte[] message) {
    try {
      return Optional.of(NodeReport.parseFrom(message));
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }
}
