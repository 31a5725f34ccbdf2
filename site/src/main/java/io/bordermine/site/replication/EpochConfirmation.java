package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.site.replication.wire.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Learns the current assignment from the site's other nodes, while no coordinator sends it.
 *
 * <p>A copy that still serves has the published position, but it may have been replaced unnoticed,
 * and this node's disk may predate that. The replacement would know, so every node must answer.
 */
final class EpochConfirmation implements Cancellable {
  private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);
  private static final String PROBLEM = "waiting for a coordinator to confirm the epoch";

  private final Copy copy;
  private final NodeSurvey survey;
  private final long storedEpoch;
  private final boolean holdsCopy;
  private final Consumer<SiteAssignment> onConfirmed;
  private final Map<String, NodeEndpoint> otherNodes = new TreeMap<>();
  private Cancellable timer;
  private boolean cancelled;

  EpochConfirmation(
      Copy copy, NodeSurvey survey, SiteAssignment stored, Consumer<SiteAssignment> onConfirmed) {
    this.copy = copy;
    this.survey = survey;
    this.onConfirmed = onConfirmed;
    storedEpoch = stored.getEpoch();
    holdsCopy = !copy.settings().isSpareIn(stored);
    copy.settings().listConfiguredNodes().forEach(this::addNode);
    addCopies(stored);
    copy.state().setStage(CopyHealth.STARTING, PROBLEM);
    timer = copy.runtime().loop().schedule(SURVEY_INTERVAL, this::startSurvey);
  }

  @Override
  public void cancel() {
    cancelled = true;
    timer.cancel();
  }

  private void addCopies(SiteAssignment assignment) {
    if (assignment.hasPrimary()) {
      addNode(assignment.getPrimary());
      addNode(assignment.getReplica());
    }
    // An old disk can also hold a configuration from before a spare was added.
    assignment.getMemberNodesList().forEach(this::addNode);
  }

  private void addNode(NodeEndpoint node) {
    if (!node.getId().equals(copy.settings().node().getId())) {
      otherNodes.putIfAbsent(node.getId(), node);
    }
  }

  private void startSurvey() {
    var _ =
        survey
            .collectReports(otherNodes.values())
            .thenAccept(reports -> copy.runtime().loop().execute(() -> evaluateReports(reports)));
  }

  private void evaluateReports(List<NodeReport> reports) {
    if (cancelled) {
      return;
    }
    long highestEpoch =
        reports.stream()
            .mapToLong(report -> report.getAssignment().getEpoch())
            .reduce(storedEpoch, Math::max);
    Optional<SiteAssignment> current =
        reports.stream()
            .filter(NodeReport::getServing)
            .map(NodeReport::getAssignment)
            .filter(assignment -> assignment.getEpoch() == highestEpoch)
            .findFirst();
    current.ifPresent(this::addCopies);
    Set<String> silentNodes = new TreeSet<>(otherNodes.keySet());
    reports.forEach(report -> silentNodes.remove(report.getNode()));
    if (current.isPresent() && silentNodes.isEmpty()) {
      onConfirmed.accept(current.get());
      return;
    }
    String cause =
        current.isPresent()
            ? ", because nodes %s do not answer and may hold a later one; start them or restore the uplink"
                .formatted(silentNodes)
            : ", because no copy that kept running answers; restore the uplink";
    if (current.isEmpty() && !silentNodes.isEmpty() && holdsCopy) {
      cause += ", or start nodes " + silentNodes + "; " + CopyState.LOST_PEER_REMEDY;
    }
    copy.state().setStage(CopyHealth.STARTING, PROBLEM + cause);
    timer = copy.runtime().loop().schedule(SURVEY_INTERVAL, this::startSurvey);
  }
}
