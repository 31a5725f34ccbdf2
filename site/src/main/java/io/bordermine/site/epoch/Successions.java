package io.bordermine.site.epoch;

import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.site.epoch.wire.DiskCondition;
import io.bordermine.site.epoch.wire.NodeState;
import io.bordermine.site.epoch.wire.Phase;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the epoch that a voting copy proposes. Its replica is the second voter. */
final class Successions {
  private static final long DROP_TIMEOUT_MILLIS = 10_000;

  private final Peers peers;
  private final Directives directives;

  /** For how long each member has been unable to answer a survey, by its id. */
  private Map<Long, Long> absentMillis = new HashMap<>();

  Successions(Peers peers, Directives directives) {
    this.peers = peers;
    this.directives = directives;
  }

  static long getMaxEpochNumber(NodeState state) {
    return Math.max(
        Math.max(state.getEpoch().getNumber(), state.getAttemptedEpoch()),
        Epochs.getReconciledEpoch(state.getGeneration()));
  }

  void advanceTime(long millis, SiteEpoch epoch) {
    Map<Long, Long> next = new HashMap<>();
    epoch
        .getMembersList()
        .forEach(member ->
            next.put(member.getId(), absentMillis.getOrDefault(member.getId(), 0L) + millis));
    peers.listConnected().stream()
        .filter(peer -> peer.getPhase() != Phase.RECOVERING && peer.getPhase() != Phase.STORING)
        .filter(peer -> peer.getDisk() != DiskCondition.FAILED)
        .forEach(peer -> next.remove(peer.getMember().getId()));
    absentMillis = next;
  }

  /**
   * Ends the absence of the spare of {@code epoch}, which no tick may have seen since its return.
   * The pair would otherwise leave that epoch just when the spare reports that it is ready.
   */
  void onEpochStored(SiteEpoch epoch) {
    if (epoch.getSpareProcess() != 0) {
      absentMillis.remove(epoch.getMembers(Epochs.PAIR_SIZE).getId());
    }
  }

  /** Returns the process, if it is connected and works toward or in the epoch of {@code own}. */
  Optional<NodeState> findInEpoch(long processId, NodeState own) {
    return peers
        .findConnected(processId)
        .filter(peer -> peer.getChangeId() == own.getChangeId() && peer.getPhase() != Phase.IDLE)
        .filter(peer -> !directives.hasEnded(peer.getMember(), own.getEpoch()));
  }

  Optional<NodeState> findVoter(long processId, NodeState own) {
    return findInEpoch(processId, own).filter(peer -> peer.getPhase() == Phase.VOTING);
  }

  Optional<NodeState> findUsableSpare(NodeState own) {
    return findVoter(own.getEpoch().getSpareProcess(), own)
        .filter(spare -> spare.getDisk() != DiskCondition.FAILED);
  }

  /** Returns whether a survey would put another member in the place of a copy that cannot write. */
  boolean hasBetterPair(NodeState own, NodeState partner) {
    NodeState failed = own.getDisk() == DiskCondition.FAILED ? own : partner;
    return failed.getDisk() == DiskCondition.FAILED
        && !areBothStalling(own, partner)
        && failed.getGeneration() <= Math.min(own.getGeneration(), partner.getGeneration())
        && peers.listConnected().stream()
            .filter(peer ->
                peer.getPhase() != Phase.RECOVERING && peer.getDisk() != DiskCondition.FAILED)
            .filter(peer -> !areBothStalling(failed, peer))
            .anyMatch(peer ->
                Epochs.containsMember(Epochs.listOtherMembers(own.getEpoch()), peer.getMember()));
  }

  /** Returns whether two other members of the stored epoch could form a pair. */
  boolean canOthersFormPair(NodeState own) {
    return peers.listConnected().stream()
            .filter(peer ->
                peer.getPhase() != Phase.RECOVERING && peer.getDisk() != DiskCondition.FAILED)
            .filter(
                peer -> Epochs.containsMember(own.getEpoch().getMembersList(), peer.getMember()))
            .filter(peer -> !areBothStalling(own, peer))
            .count()
        >= Epochs.PAIR_SIZE;
  }

  /** A change of epoch needs many syncs, and gains nothing between such disks. */
  private static boolean areBothStalling(NodeState first, NodeState second) {
    return first.getStalling() && second.getStalling();
  }

  static long getPartnerId(NodeState own) {
    SiteEpoch epoch = own.getEpoch();
    return own.getProcessId() == epoch.getPrimaryProcess()
        ? epoch.getReplicaProcess()
        : epoch.getPrimaryProcess();
  }

  Optional<SiteEpoch.Builder> findSuccessor(NodeState own) {
    return own.getCannotStore()
        ? Optional.empty()
        : findFailover(own).or(() -> findMemberChange(own));
  }

  private Optional<SiteEpoch.Builder> findFailover(NodeState own) {
    // The other copy may be replacing this one, which must not win that race with a bad disk.
    boolean partnerLeads =
        peers
            .findConnected(getPartnerId(own))
            .filter(partner -> partner.getChangeId() != own.getChangeId())
            .filter(partner -> partner.hasChange() && partner.getBusy())
            .isPresent();
    return findUsableSpare(own)
        .filter(_ -> !partnerLeads)
        .filter(peers::isFresh)
        .filter(spare ->
            findInEpoch(getPartnerId(own), own)
                .map(partner -> shouldReplace(partner, spare, own))
                .orElse(true))
        .map(spare -> {
          SiteEpoch.Builder successor = createSuccessor(own, spare);
          // The other copy's disk may be all that a later survey has.
          own.getEpoch().getMembersList().stream()
              .filter(member -> !Epochs.containsMember(successor.getMembersList(), member))
              .forEach(successor::addMembers);
          return successor;
        });
  }

  private boolean shouldReplace(NodeState partner, NodeState spare, NodeState own) {
    int condition = partner.getDiskValue();
    return (condition > own.getDiskValue()
            && condition > spare.getDiskValue()
            && !areBothStalling(partner, own)
            && !areBothStalling(partner, spare))
        || directives.requestsHandover(partner.getMember(), own.getEpoch());
  }

  private Optional<SiteEpoch.Builder> findMemberChange(NodeState own) {
    SiteEpoch epoch = own.getEpoch();
    Optional<NodeState> replica =
        findVoter(epoch.getReplicaProcess(), own)
            .filter(peers::isFresh)
            .filter(peer -> !peer.getCannotStore());
    if (own.getProcessId() != epoch.getPrimaryProcess() || replica.isEmpty()) {
      return Optional.empty();
    }
    // Reads wait for the change, so a stalling pair only admits a spare that may replace a copy.
    boolean isStalling = own.getStalling() || replica.get().getStalling();
    Optional<NodeState> spare = findSpare(own).or(() -> findCandidate(epoch));
    boolean admitsSpare = spare.filter(candidate -> !isSpareOf(candidate, epoch)).isPresent();
    boolean dropsMember =
        !isStalling
            && Epochs.listOtherMembers(epoch).stream()
                .anyMatch(member -> shouldDrop(member, epoch));
    if (!admitsSpare && !dropsMember && !(epoch.getMigrated() && directives.isReceived())) {
      return Optional.empty();
    }
    SiteEpoch.Builder successor = createSuccessor(own, replica.get());
    spare.ifPresent(present ->
        successor
            .setNumber(Math.max(successor.getNumber(), getMaxEpochNumber(present) + 1))
            .setSpareProcess(present.getProcessId())
            .addMembers(present.getMember()));
    return Optional.of(successor);
  }

  private Optional<NodeState> findSpare(NodeState own) {
    SiteEpoch epoch = own.getEpoch();
    return peers
        .findConnected(epoch.getSpareProcess())
        .filter(spare -> isSpareOf(spare, epoch) && !shouldDrop(spare.getMember(), epoch));
  }

  /** Returns whether {@code peer} votes as the spare of {@code epoch}, or still may. */
  private static boolean isSpareOf(NodeState peer, SiteEpoch epoch) {
    return peer.getProcessId() == epoch.getSpareProcess()
        && (peer.getChangeId() == epoch.getId()
            ? peer.getPhase() != Phase.IDLE
            : peer.getEpoch().getNumber() < epoch.getNumber());
  }

  /** Operators and coordinators address a member by its node id, so no two may share one. */
  boolean isAdmissible(SiteMember member, SiteEpoch epoch) {
    return directives.permitsSpare(member)
        && Stream.of(Epochs.getPrimary(epoch), Epochs.getReplica(epoch))
            .noneMatch(copy -> copy.getNode().getId().equals(member.getNode().getId()));
  }

  private Optional<NodeState> findCandidate(SiteEpoch epoch) {
    return peers.listConnected().stream()
        .filter(peer ->
            peer.getCaughtUp() && !peer.getStalling() && peer.getDisk() != DiskCondition.FAILED)
        .filter(peer -> isAdmissible(peer.getMember(), epoch))
        .min(
            Comparator.comparing(NodeState::getDisk)
                .thenComparing(
                    peer -> !Epochs.containsMember(epoch.getMembersList(), peer.getMember())));
  }

  private boolean shouldDrop(SiteMember member, SiteEpoch epoch) {
    return absentMillis.getOrDefault(member.getId(), 0L) >= DROP_TIMEOUT_MILLIS
        || directives.hasEnded(member, epoch)
        || !directives.permitsSpare(member);
  }

  private SiteEpoch.Builder createSuccessor(NodeState primary, NodeState replica) {
    SiteEpoch epoch = primary.getEpoch();
    return epoch.toBuilder()
        .setNumber(Math.max(epoch.getNumber(), directives.getMaxEpochNumber()) + 1)
        .setPrimaryProcess(primary.getProcessId())
        .setReplicaProcess(replica.getProcessId())
        .clearSpareProcess()
        .clearMembers()
        .addMembers(primary.getMember())
        .addMembers(replica.getMember())
        .setMigrated(epoch.getMigrated() && !directives.isReceived());
  }
}
