package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.LeadershipHistory;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.Membership;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * At which sites one leadership knows the last published position. Confined to the event loop,
 * except for {@link #isFenced}. See journal/decisions/uncertain-sites.md.
 *
 * <p>A possibly stale leader logs its uncertainty, so that it binds every later leader. A witnessed
 * one keeps it in memory until the sites' echoes decide between the other two cases. Uncertainty is
 * resolved only after the disks on former hosts are fenced, which means that none can be proven.
 */
final class CutCertainty {
  private final long leadershipId;
  private final LongSupplier machineId;
  private final boolean logPredatesEchoes;
  private volatile LogProof proof;
  private volatile boolean fenced;

  CutCertainty(LogProof logProof, ClusterState state, long leadershipId, LongSupplier machineId) {
    this.leadershipId = leadershipId;
    this.machineId = machineId;
    LeadershipHistory history = state.getLeaderships();
    logPredatesEchoes = state.isInitialized() && history.ids().isEmpty();
    proof = logProof == LogProof.COMPLETE && history.awaitingEcho() ? LogProof.WITNESSED : logProof;
    if (proof == LogProof.WITNESSED && !state.isInitialized()) {
      // Nothing has been published from this log.
      proof = LogProof.COMPLETE;
    }
  }

  LogProof getProof() {
    return proof;
  }

  boolean isFenced(ClusterState state) {
    return fenced
        || (proof == LogProof.COMPLETE && state.getLeaderships().fencingSites().isEmpty());
  }

  /** A log without ids gets its first with the fence, so that a restart still recognizes it. */
  boolean defersLeadershipId(ClusterState state) {
    return logPredatesEchoes && !isFenced(state);
  }

  boolean isUncertain(ClusterState state, String site) {
    return proof != LogProof.COMPLETE || state.getUncertainSites().contains(site);
  }

  Set<String> listUncertainMembers(ClusterState state) {
    return state.getMembership().getSites().stream()
        .filter(site -> isUncertain(state, site))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the uncertain members that may hold the only mark of a lost change. An earlier member
   * has the mark of each later one's addition.
   */
  Set<String> listUnreportedMembers(ClusterState state) {
    return streamUnreportedMembers(state).collect(Collectors.toCollection(TreeSet::new));
  }

  /** Each changed heartbeat calls this, so it stops at the first such member. */
  boolean hasUnreportedMember(ClusterState state) {
    return streamUnreportedMembers(state).findAny().isPresent();
  }

  private Stream<String> streamUnreportedMembers(ClusterState state) {
    LeadershipHistory history = state.getLeaderships();
    return state.getMembership().members().stream()
        .filter(member ->
            proof != LogProof.COMPLETE
                || (history.possiblyIncomplete()
                    && member.joinedVersion() <= history.uncertaintyVersion()
                    && isUncertain(state, member.site())))
        .map(Membership.Member::site);
  }

  /** Returns whether every site is certain, without visiting the members. */
  boolean isCertain(ClusterState state) {
    return proof == LogProof.COMPLETE && state.getUncertainSites().isEmpty();
  }

  void recordEchoes(ClusterState state, List<CopyStatus> reports) {
    var echoes = new StoredLeadershipIds(state, reports);
    if (proof == LogProof.WITNESSED) {
      proof = echoes.evaluateDisk();
    } else if (proof == LogProof.COMPLETE && !isFenced(state)) {
      fenced = echoes.isFenced(leadershipId, machineId.getAsLong());
    }
  }

  /** No earlier leadership has published, so no other disk has a higher cut. */
  void recordFirstStart() {
    if (proof == LogProof.WITNESSED) {
      proof = LogProof.COMPLETE;
    }
  }

  void abandonEchoes() {
    if (proof == LogProof.WITNESSED) {
      proof = LogProof.POSSIBLY_STALE;
    }
  }

  /** The sites of an earlier release store no id, so only the operator can vouch for its log. */
  void recordStatement(boolean formerDisksDeleted) {
    if (formerDisksDeleted || logPredatesEchoes) {
      abandonEchoes();
      fenced = true;
    }
  }

  /** Adds this leader's uncertainty to {@code change}, which applies to {@code state}. */
  void addUncertainty(ClusterState state, StateChange.Builder change) {
    LeadershipHistory history = state.getLeaderships();
    if (history.awaitingEcho() != (proof == LogProof.WITNESSED)) {
      change.setAwaitingEcho(proof == LogProof.WITNESSED);
    }
    if (proof == LogProof.WITNESSED && change.getEventsCount() > 0) {
      change.addAllEchoSites(StoredLeadershipIds.listQuorumSites(state));
    }
    boolean confirming = change.getConfirmedSitesCount() > 0;
    if (confirming) {
      change.setMachineId(machineId.getAsLong());
    }
    if (proof == LogProof.POSSIBLY_STALE) {
      ClusterState next = state.applyChange(change.build());
      Set<String> confirmed = Set.copyOf(change.getConfirmedSitesList());
      next.streamKnownSites()
          .filter(site -> !next.getUncertainSites().contains(site) && !confirmed.contains(site))
          .forEach(change::addUncertainSites);
      change.setPossiblyIncomplete(true).setUncertaintyVersion(next.getMembership().version());
      if (!confirming && history.fencingSites().isEmpty()) {
        change.addAllFencingSites(
            StoredLeadershipIds.listQuorumSites(state.isInitialized() ? state : next));
      }
    }
  }

  /** Takes note of a durable {@code change}, whose result is {@code state}. */
  void recordChange(ClusterState state, StateChange change) {
    if (change.getPossiblyIncomplete() && state.isInitialized()) {
      // The log now holds the doubt.
      proof = LogProof.COMPLETE;
    }
  }
}
