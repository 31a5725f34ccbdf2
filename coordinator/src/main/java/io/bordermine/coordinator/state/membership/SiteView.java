package io.bordermine.coordinator.state.membership;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.protocol.wire.SiteWait;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A site's record, beside what the leader hears from its nodes.
 *
 * @param leadershipMillis how long this coordinator has led
 */
public record SiteView(SiteRecord record, EngineStatus.SiteStatus status, long leadershipMillis) {
  /** Covers the timeout of the connections to a coordinator that lost power. */
  public static final Duration RECONNECTION_TIME = Duration.ofSeconds(12);

  /** Two heartbeat intervals and a half. */
  static final long MAX_SILENCE_MILLIS = 5_000;

  /** An aggregator repeats a heartbeat for this long. */
  private static final long MAX_RELAY_MILLIS = 2_500;

  /** Returns the record with the roles and the number of the site's current epoch. */
  public SiteRecord describeRoles() {
    return withRoles(record.toBuilder().setKnownEpoch(getEpoch()).build());
  }

  /** Returns {@code record} with the roles and the number of its logged epoch. */
  public static SiteRecord withRoles(SiteRecord record) {
    SiteEpoch epoch = record.getKnownEpoch();
    SiteRecord.Builder described =
        SiteEpochs.isEstablished(epoch)
            ? SiteNodes.fromRecord(record).withRoles(epoch).applyTo(record)
            : record.toBuilder();
    described.getPairBuilder().setEpoch(Math.max(epoch.getNumber(), record.getPair().getEpoch()));
    return described.build();
  }

  /** Returns the change that logs a failover, or a restore that a lost disk had logged. */
  public Optional<SiteChange> findUnloggedChange() {
    SiteEpoch logged = ClusterState.getLoggedEpoch(record);
    return streamMemberReports()
        .filter(report -> report.getSiteEpoch().getHistoryId() > logged.getHistoryId())
        .findFirst()
        .map(report ->
            SiteEpochs.findEstablishedEpoch(report)
                .orElseGet(() -> report.getSiteEpoch().toBuilder().clearPrimaryProcess().build()))
        .map(epoch ->
            new SiteChange(
                record,
                record.toBuilder().setKnownEpoch(epoch).build(),
                "adopted a restore that the site reports"))
        .or(() -> findFailover(logged))
        .or(() -> findForgottenReplacement(logged));
  }

  /** The logged epoch then supersedes the machine that a lost disk had declared lost. */
  private Optional<SiteChange> findForgottenReplacement(SiteEpoch logged) {
    SiteEpoch epoch = getEpoch();
    return record.getEndedMembershipsCount() == 0
            && SiteEpochs.isEstablished(epoch)
            && epoch.getAcceptedLossEpoch()
                > Math.max(epoch.getHistoryEpoch(), logged.getAcceptedLossEpoch())
        ? Optional.of(
            createChange(record.toBuilder(), "adopted a replacement that the site reports"))
        : Optional.empty();
  }

  private Optional<SiteChange> findFailover(SiteEpoch logged) {
    SiteEpoch epoch = getEpoch();
    List<SiteMember> copies = SiteEpochs.listCopies(epoch);
    List<String> replacedIds =
        SiteEpochs.listCopies(logged).stream()
            .filter(former ->
                copies.stream().noneMatch(copy -> NodeAddresses.isSameMember(former, copy)))
            .map(former -> former.getNode().getId())
            .toList();
    return replacedIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            createChange(
                record.toBuilder(), "moved the copy of " + String.join(" and ", replacedIds)));
  }

  /** Adds the current epoch to {@code next}, so that the log line has the current roles. */
  SiteChange createChange(SiteRecord.Builder next, String summary) {
    if (SiteEpochs.isEstablished(getEpoch())) {
      next.setKnownEpoch(getEpoch());
    }
    return new SiteChange(record, next.build(), summary);
  }

  /** Returns the last established epoch, or else the one from the last command. */
  SiteEpoch getEpoch() {
    SiteEpoch logged = ClusterState.getLoggedEpoch(record);
    SiteEpoch reported = status.directive().getKnownEpoch();
    return SiteEpochs.isSuccessor(reported, logged) ? reported : logged;
  }

  /** Returns the highest epoch number that any node or this coordinator has heard of. */
  long getMaxEpochNumber() {
    return status.copies().stream()
        .map(EngineStatus.NodeStatus::report)
        .flatMap(report ->
            Stream.of(
                report.getEpoch(),
                report.getSiteEpoch().getNumber(),
                report.getWait().getMaxEpoch()))
        .reduce(Math.max(getEpoch().getNumber(), record.getPair().getEpoch()), Math::max);
  }

  SiteNodes getNodes() {
    return SiteNodes.fromRecord(record);
  }

  Stream<CopyStatus> streamRunningReports() {
    return status.copies().stream()
        .filter(copy -> copy.connected() && copy.silenceMillis() < MAX_SILENCE_MILLIS)
        .map(EngineStatus.NodeStatus::report);
  }

  /** Returns the reports of the running machines whose memberships have not ended. */
  Stream<CopyStatus> streamMemberReports() {
    return streamRunningReports()
        .filter(report -> !SiteEpochs.hasEnded(report, status.directive()));
  }

  boolean takesWrites() {
    return streamMemberReports().anyMatch(report -> report.getHealth() == CopyHealth.REPLICATING);
  }

  /** Returns what the nodes with the last epoch wait for. Any other node is only cut off. */
  List<SiteWait> listWaits() {
    long epochNumber = streamMemberReports().mapToLong(CopyStatus::getEpoch).max().orElse(0);
    return streamMemberReports()
        .filter(report -> report.hasWait() && report.getEpoch() == epochNumber && !takesWrites())
        .map(CopyStatus::getWait)
        .toList();
  }

  /** Returns a number that changes while the site starts an epoch, or a node copies the log. */
  public long measureProgress() {
    return streamRunningReports()
        .filter(report -> report.getRole() == SiteRole.NO_ROLE)
        .mapToLong(CopyStatus::getLoggedSequence)
        .reduce(getEpoch().getNumber(), Long::sum);
  }

  /** Returns the reports from {@code node}. A replaced machine may run under the same name. */
  Stream<CopyStatus> streamRunningReports(NodeEndpoint node) {
    return streamRunningReports().filter(report -> NodeAddresses.isFromNode(report, node));
  }

  boolean isRunning(NodeEndpoint node) {
    return streamRunningReports(node).findAny().isPresent();
  }

  /** Returns whether {@code node} has run at some time in the last {@code millis}. */
  boolean hasRunWithin(NodeEndpoint node, long millis) {
    return status.copies().stream()
        .anyMatch(copy ->
            NodeAddresses.isFromNode(copy.report(), node)
                && copy.silenceMillis() + MAX_RELAY_MILLIS < millis);
  }

  boolean isRunning(SiteMember member) {
    return streamRunningReports().anyMatch(report -> SiteEpochs.isFromMember(report, member));
  }

  /**
   * Returns the node ids of the copies whose machines run, and for which the site does not wait.
   */
  public List<String> listRunningCopies() {
    List<String> awaitedIds =
        listWaits().stream()
            .flatMap(wait -> wait.getMembersList().stream())
            .map(member -> member.getNode().getId())
            .toList();
    return SiteEpochs.listCopies(getEpoch()).stream()
        .filter(this::isRunning)
        .map(member -> member.getNode().getId())
        .filter(id -> !awaitedIds.contains(id))
        .toList();
  }

  /** Returns whether a running node may not have connected to this leader yet. */
  boolean isLeaderNew() {
    return leadershipMillis < RECONNECTION_TIME.toMillis();
  }

  BordermineException createRefusal(String message) {
    return new BordermineException(ErrorCode.REPLICA_UNAVAILABLE, message, List.of(status.site()));
  }
}
