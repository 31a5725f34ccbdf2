package io.bordermine.coordinator.state.membership;

import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The last heartbeats of one site's nodes.
 *
 * @param epoch the site's epoch in the membership
 * @param leadershipMillis how long this coordinator has led, which is the silence of a node that it
 *     has never heard
 */
public record SiteReports(long epoch, List<NodeStatus> nodes, long leadershipMillis) {
  static final long LIVE_SILENCE_MILLIS = 5_000;

  long getSilenceMillis(NodeEndpoint node) {
    return findStatus(node).map(NodeStatus::silenceMillis).orElse(leadershipMillis);
  }

  boolean isLive(NodeEndpoint node) {
    return findStatus(node).isPresent() && getSilenceMillis(node) < LIVE_SILENCE_MILLIS;
  }

  boolean isLiveAtOtherAddress(NodeEndpoint node) {
    return nodes.stream()
        .filter(status -> status.silenceMillis() < LIVE_SILENCE_MILLIS)
        .anyMatch(status -> NodeAddresses.isFromOtherAddress(status.report(), node));
  }

  /** Returns whether {@code node} serves in the current epoch and has no corrupt batch. */
  boolean isIntact(NodeEndpoint node) {
    return hasCurrentReport(node, report -> !report.getCorrupt())
        && findStatus(node).orElseThrow().serving();
  }

  boolean hasHealth(NodeEndpoint node, CopyHealth... healths) {
    return hasCurrentReport(node, report -> List.of(healths).contains(report.getHealth()));
  }

  boolean hasCurrentReport(NodeEndpoint node, Predicate<CopyStatus> condition) {
    return isLive(node)
        && findReport(node)
            .filter(report -> report.getEpoch() == epoch)
            .filter(condition)
            .isPresent();
  }

  /**
   * Returns the current report of {@code node}. Without one, a host that runs it at another address
   * stands in if {@code acceptOtherAddress} holds, because both copies may move at once.
   */
  Optional<CopyStatus> findRunningHost(
      NodeEndpoint node, Predicate<CopyStatus> acceptOtherAddress) {
    if (hasCurrentReport(node, _ -> true)) {
      return findReport(node);
    }
    return nodes.stream()
        .filter(status -> status.epoch() == epoch && status.silenceMillis() < LIVE_SILENCE_MILLIS)
        .map(NodeStatus::report)
        .filter(report -> NodeAddresses.isFromOtherAddress(report, node))
        .filter(acceptOtherAddress)
        .findFirst();
  }

  Optional<CopyStatus> findReport(NodeEndpoint node) {
    return findStatus(node).map(NodeStatus::report);
  }

  private Optional<NodeStatus> findStatus(NodeEndpoint node) {
    return nodes.stream()
        .filter(status -> status.node().equals(node.getId()))
        .filter(status -> !NodeAddresses.isFromOtherAddress(status.report(), node))
        .findFirst();
  }
}
