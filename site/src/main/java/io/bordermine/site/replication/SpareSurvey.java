package io.bordermine.site.replication;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.EventLoop;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.wire.NodeReport;
import java.time.Duration;
import java.util.List;

/**
 * Asks the spares what they have committed, before two restarted copies serve: both may have old
 * disks. A spare that does not answer is not awaited, and reports its log when it next connects.
 */
final class SpareSurvey implements Cancellable {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);

  private final Copy copy;
  private final NodeSurvey survey;
  private final SiteAssignment assignment;
  private final long startNanos;
  private boolean cancelled;
  private volatile boolean complete;

  SpareSurvey(Copy copy, NodeSurvey survey, SiteAssignment assignment) {
    this.copy = copy;
    this.survey = survey;
    this.assignment = assignment;
    startNanos = copy.runtime().loop().nanoTime();
    requestReports();
  }

  /** Any thread may call it. */
  boolean isComplete() {
    return complete;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  private void requestReports() {
    List<String> copyIds =
        List.of(assignment.getPrimary().getId(), assignment.getReplica().getId());
    List<NodeEndpoint> spares =
        copy.settings().listConfiguredNodes().stream()
            .filter(node -> !copyIds.contains(node.getId()))
            .toList();
    if (!cancelled) {
      var _ = survey.collectReplies(spares).thenAccept(this::evaluateReports);
    }
  }

  private void evaluateReports(List<NodeReport> reports) {
    for (NodeReport report : reports) {
      var committed = new RecordId(report.getCommittedSequence(), report.getCommittedHash());
      copy.spareRecords()
          .addLog(
              new SpareRecords.SpareLog(report.getNode(), committed, report.getHistoryEpoch()),
              assignment);
    }
    EventLoop loop = copy.runtime().loop();
    complete =
        reports.stream().allMatch(report -> report.getRecoveringNode().isEmpty())
            || loop.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos();
    if (!complete) {
      loop.schedule(RETRY_INTERVAL, this::requestReports);
    }
  }
}
