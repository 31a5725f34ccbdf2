package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.site.replication.wire.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until each running node has applied an erasure to its files. Confined to the event loop.
 */
final class ErasureConfirmation {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  private final Copy copy;
  private final List<NodeEndpoint> nodes;
  private final long sequence;
  private final CompletableFuture<List<String>> result;
  private final long startNanos;

  /** {@code result} receives the ids of the nodes that do not run. */
  ErasureConfirmation(
      Copy copy, List<NodeEndpoint> nodes, long sequence, CompletableFuture<List<String>> result) {
    this.copy = copy;
    this.nodes = nodes;
    this.sequence = sequence;
    this.result = result;
    startNanos = copy.runtime().loop().nanoTime();
  }

  void pollNodes() {
    var _ = new NodeSurvey(copy).collectReports(nodes).thenAccept(this::checkReports);
  }

  private void checkReports(List<NodeReport> reports) {
    List<String> lateIds =
        reports.stream()
            .filter(report -> report.getErasedSequence() < sequence)
            .map(NodeReport::getNode)
            .toList();
    List<String> archiveIds =
        reports.stream().filter(NodeReport::getHasArchive).map(NodeReport::getNode).toList();
    List<String> offlineIds =
        nodes.stream()
            .map(NodeEndpoint::getId)
            .filter(id -> reports.stream().noneMatch(report -> report.getNode().equals(id)))
            .toList();
    long elapsedNanos = copy.runtime().loop().nanoTime() - startNanos;
    // A node that refuses this one's connection may still run, and be ready until its lease ends.
    if ((!lateIds.isEmpty() && elapsedNanos < TIMEOUT.toNanos())
        || (!offlineIds.isEmpty() && elapsedNanos < ReadinessLease.DURATION.toNanos())) {
      copy.runtime().loop().schedule(POLL_INTERVAL, this::pollNodes);
    } else if (!lateIds.isEmpty()) {
      fail(
          ErrorCode.UNAVAILABLE,
          "the nodes %s have not yet rewritten their files; check `status`, and repeat the request",
          lateIds);
    } else if (!archiveIds.isEmpty()) {
      fail(
          ErrorCode.PRECONDITION_FAILED,
          "the nodes %s have files archive-*.log of an abandoned history, which may hold its items; delete those",
          archiveIds);
    } else {
      result.complete(offlineIds);
    }
  }

  private void fail(ErrorCode code, String problem, List<String> nodeIds) {
    result.completeExceptionally(
        new BordermineException(
            code,
            "the receipt is not in the window, but " + problem.replace("%s", nodeIds.toString())));
  }
}
