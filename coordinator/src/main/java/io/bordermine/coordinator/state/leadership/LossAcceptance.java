package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.state.model.ChangeHistory;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.StateChecksums;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses an operator's statement about {@code state} that would accept a loss without naming it.
 */
public record LossAcceptance(ClusterState state, CopyReports reports) {
  /** Throws if a part outside {@code acceptedParts} may differ from the state that was lost. */
  public void requireAcceptedParts(Set<StatePart> acceptedParts) {
    List<StatePart> lostParts = listLostParts();
    if (!acceptedParts.containsAll(lostParts)) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          ("the coordinators' state may differ from the one that they have lost: %s. Restore or"
                  + " repeat those changes, or accept their loss with --accept-loss-of %s (acceptLossOf)")
              .formatted(
                  lostParts.stream().map(this::describePart).collect(Collectors.joining("; ")),
                  lostParts.stream().map(StatePart::getName).collect(Collectors.joining(","))));
    }
  }

  /** Throws if one of {@code uncertainSites} is not among {@code acceptedSites}. */
  void requireAcceptedSites(Set<String> uncertainSites, Set<String> acceptedSites) {
    if (!acceptedSites.containsAll(uncertainSites)) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          ("the coordinators have started from empty or old disks, so answers could lack baskets"
                  + " that earlier ones had: %s. Start or retire those sites, or accept that with"
                  + " --accept-lower-cut %s (acceptLowerCut)")
              .formatted(
                  uncertainSites.stream()
                      .map(site ->
                          "%s would be at sequence %d"
                              .formatted(
                                  site, state.getPublishedCut().getPosition(site).sequence()))
                      .collect(Collectors.joining(", ")),
                  String.join(",", uncertainSites)),
          List.copyOf(uncertainSites));
    }
  }

  /** Returns whether {@code lost} shows a lost {@code replace-node} that no pair makes up for. */
  boolean mayTrustReplacedMachine(ChangeMark lost) {
    return ChangeWitnesses.streamChecksums(lost)
            .anyMatch(checksums ->
                checksums.getValuesCount() > 0
                    && StatePart.REPLACED_MACHINES.mayDiffer(state, checksums))
        && !listSitesWithoutPair().isEmpty();
  }

  private List<StatePart> listLostParts() {
    ChangeHistory history = state.getChanges();

    List<StateChecksums> recorded = history.getLastChange().getLostChecksumsList();
    List<StateChecksums> lost =
        recorded.isEmpty() && history.outdated()
            ? List.of(StateChecksums.getDefaultInstance())
            : recorded;
    return Arrays.stream(StatePart.values())
        .filter(part -> history.outdated() || part == StatePart.SAVED_RESULTS)
        .filter(part -> lost.stream().anyMatch(checksums -> part.mayDiffer(state, checksums)))
        .filter(part -> part != StatePart.REPLACED_MACHINES || !listSitesWithoutPair().isEmpty())
        .toList();
  }

  /** A pair that takes writes shows its own epoch, which supersedes every replaced machine. */
  private List<String> listSitesWithoutPair() {
    Set<String> replicating = reports.streamReplicatingSites(_ -> true).collect(Collectors.toSet());
    return state.getMembership().getSites().stream()
        .filter(site -> !replicating.contains(site))
        .toList();
  }

  private String describePart(StatePart part) {
    return switch (part) {
      case SITES ->
          "an add-site or retire-site (running sites that are no members: %s)"
              .formatted(
                  reports.listReports().stream()
                      .map(CopyStatus::getSite)
                      .distinct()
                      .filter(site -> state.findSite(site).isEmpty())
                      .toList());
      case REPLACED_MACHINES ->
          "a replace-node (a replaced machine may answer for the sites that take no writes: %s)"
              .formatted(listSitesWithoutPair());
      default -> "the " + part.getName().replace('-', ' ');
    };
  }
}
