package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.LeadershipHistory;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * At which sites one leadership knows the last published position. Confined to the event loop. See
 * journal/uncertain-sites.md.
 *
 * <p>A possibly stale leader logs its doubt, so that it binds every later leader. A witnessed one
 * keeps it in memory until the sites' echoes decide between the other two cases.
 */
final class CutCertainty {
  /** The sites whose positions this leadership has confirmed. */
  private final Set<String> confirmedSites = new HashSet<>();

  private LogProof proof;
  private boolean provenByEchoes;

  CutCertainty(LogProof logProof, LeadershipHistory history) {
    proof = logProof == LogProof.COMPLETE && history.awaitingEcho() ? LogProof.WITNESSED : logProof;
    if (proof == LogProof.WITNESSED && history.ids().isEmpty()) {
      // The log is from a release whose sites echo nothing.
      proof = LogProof.COMPLETE;
    }
  }

  LogProof getProof() {
    return proof;
  }

  boolean isProvenByEchoes() {
    return provenByEchoes;
  }

  boolean isUncertain(ClusterState state, String site) {
    return state.getUncertainSites().contains(site)
        || (proof != LogProof.COMPLETE && !confirmedSites.contains(site));
  }

  Set<String> listUncertainMembers(ClusterState state) {
    return state.getMembership().getSites().stream()
        .filter(site -> isUncertain(state, site))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns whether every site is certain, without visiting the members. */
  boolean isCertain(ClusterState state) {
    return proof == LogProof.COMPLETE && state.getUncertainSites().isEmpty();
  }

  void recordEchoes(ClusterState state, List<CopyStatus> reports) {
    if (proof == LogProof.WITNESSED) {
      proof = state.getLeaderships().evaluateEchoes(state, reports);
      provenByEchoes = proof == LogProof.COMPLETE;
    }
  }

  /** Adds this leader's doubt to {@code change}, which applies to {@code state}. */
  void describeDoubt(ClusterState state, StateChange.Builder change) {
    if (state.getLeaderships().awaitingEcho() != (proof == LogProof.WITNESSED)) {
      change.setAwaitingEcho(proof == LogProof.WITNESSED);
    }
    if (proof == LogProof.POSSIBLY_STALE) {
      ClusterState next = state.applyChange(change.build());
      Set<String> confirmed = Set.copyOf(change.getConfirmedSitesList());
      next.streamKnownSites()
          .filter(site -> !next.getUncertainSites().contains(site))
          .filter(site -> !confirmed.contains(site) && !confirmedSites.contains(site))
          .forEach(change::addUncertainSites);
    }
  }

  /**
   * Takes note of a durable {@code change}, whose result is {@code state}.
   *
   * @param publication whether the change publishes cuts, and is no command
   */
  void recordChange(ClusterState state, StateChange change, boolean publication) {
    confirmedSites.addAll(change.getConfirmedSitesList());
    if (proof == LogProof.COMPLETE || !listUncertainMembers(state).isEmpty()) {
      return;
    }
    boolean confirming = change.getConfirmedSitesCount() > 0;
    if (!publication && confirming) {
      proof = LogProof.COMPLETE;
    } else if (proof == LogProof.WITNESSED) {
      // The members have reported without proving the disk, so the retired sites stay uncertain.
      proof = LogProof.POSSIBLY_STALE;
    } else if (publication && !confirming && !state.getLeaderships().awaitingEcho()) {
      // Until this first answer, an added site may have repeated an addition that a disk lost.
      proof = LogProof.COMPLETE;
    }
  }
}
