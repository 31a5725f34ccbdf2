package io.bordermine.site.epoch;

import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.wire.EndedMembership;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteWait;
import io.bordermine.site.epoch.wire.Change;
import io.bordermine.site.epoch.wire.DiskCondition;
import io.bordermine.site.epoch.wire.NodeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whom a survey must ask, by what the nodes report, and the epoch that follows from their answers.
 *
 * <p>An epoch that has acknowledged a write was stored by two members of its predecessor, or by all
 * of them. One disk is lost at a time, so the members of each reported epoch lead to the next.
 */
final class SurveyPlan {
  private final List<NodeState> states;
  private final Directives directives;
  private final long historyId;
  private final long lossEpoch;
  private final long reconciledEpoch;
  private final List<SiteEpoch> epochs;
  private final List<SiteMember> requiredMembers = new ArrayList<>();
  private final List<SiteMember> omittedMembers = new ArrayList<>();

  /** {@code states} are those of all processes that can answer. */
  SurveyPlan(List<NodeState> states, Directives directives) {
    this.states = states;
    this.directives = directives;
    List<SiteEpoch> reported =
        Stream.concat(
                states.stream().map(NodeState::getEpoch), Stream.of(directives.getKnownEpoch()))
            .toList();
    historyId = reported.stream().mapToLong(SiteEpoch::getHistoryId).max().orElseThrow();
    lossEpoch =
        states.stream()
            .filter(state -> state.getEpoch().getHistoryId() == historyId)
            .mapToLong(Epochs::getReconciledLossEpoch)
            .reduce(0, Math::max);
    reconciledEpoch =
        states.stream()
            .filter(state -> isCurrent(state.getEpoch()))
            .mapToLong(state -> Epochs.getReconciledEpoch(state.getGeneration()))
            .reduce(0, Math::max);
    // The highest epoch alone may be one that was abandoned, and lack a member.
    epochs =
        reported.stream()
            .filter(epoch -> isCurrent(epoch) && epoch.getMembersCount() > 0)
            .filter(epoch -> epoch.getNumber() >= reconciledEpoch)
            .sorted(Epochs.ORDER.reversed())
            .toList();
    epochs.forEach(this::requireMembers);
  }

  private boolean isCurrent(SiteEpoch epoch) {
    return epoch.getHistoryId() == historyId && epoch.getAcceptedLossEpoch() >= lossEpoch;
  }

  private void requireMembers(SiteEpoch epoch) {
    List<SiteMember> members = new ArrayList<>(epoch.getMembersList());
    for (EndedMembership ended : directives.getEndedMemberships()) {
      if (epoch.getNumber() <= ended.getMaxEpoch()
          && members.removeIf(member -> NodeAddresses.isSameMember(member, ended.getMember()))) {
        if (Epochs.containsMember(epoch.getMembersList(), ended.getMember())) {
          addMember(omittedMembers, ended.getMember());
        }
        // The lost machine may have been the only link from this epoch to a later one.
        members.addAll(ended.getSuccessorsList());
      }
    }
    for (SiteMember member : members) {
      addMember(requiredMembers, findState(member).map(NodeState::getMember).orElse(member));
    }
  }

  private static void addMember(List<SiteMember> members, SiteMember member) {
    if (!Epochs.containsMember(members, member)) {
      members.add(member);
    }
  }

  private Optional<NodeState> findState(SiteMember member) {
    return states.stream()
        .filter(state -> NodeAddresses.isSameMember(state.getMember(), member))
        .findAny();
  }

  /** Returns the processes of the required members, those of the last pair first. */
  List<NodeState> listParticipants() {
    return requiredMembers.stream().flatMap(member -> findState(member).stream()).toList();
  }

  /** Returns what the survey lacks. */
  Optional<SiteWait> findWait() {
    List<SiteMember> silentMembers =
        requiredMembers.stream().filter(member -> findState(member).isEmpty()).toList();
    if (omittedMembers.size() > 1) {
      return createWait(SiteWait.Reason.RESTORE, omittedMembers);
    }
    if (!silentMembers.isEmpty()) {
      return createWait(SiteWait.Reason.SILENT_MEMBERS, silentMembers);
    }
    if (epochs.isEmpty() || (!directives.isReceived() && needsDirective())) {
      return createWait(SiteWait.Reason.COORDINATOR, List.of());
    }
    List<SiteMember> ambiguousMembers = listAmbiguousMembers();
    if (!ambiguousMembers.isEmpty()) {
      return createWait(SiteWait.Reason.AMBIGUOUS_LOG, ambiguousMembers);
    }
    return requiredMembers.size() < Epochs.PAIR_SIZE
        ? createWait(SiteWait.Reason.NO_REPLACEMENT, omittedMembers)
        : Optional.empty();
  }

  /**
   * Releases before 0.3.0 stored a restore only at the coordinators. A longer log outside the pair
   * is then either abandoned, or the last one with acknowledged writes.
   */
  private List<SiteMember> listAmbiguousMembers() {
    SiteEpoch last = epochs.getFirst();
    // A process reports its length only once it has joined a survey.
    if (!last.getMigrated()
        || last.getId() != 0
        || last.getNumber() == 0
        || lossEpoch > 0
        || listParticipants().stream().anyMatch(state -> state.getChangeId() == 0)) {
      return List.of();
    }
    Map<Boolean, List<NodeState>> statesByIsSpare =
        listParticipants().stream()
            .collect(
                Collectors.partitioningBy(state ->
                    Epochs.containsMember(Epochs.listOtherMembers(last), state.getMember())));
    long pairLength =
        statesByIsSpare.getOrDefault(false, List.of()).stream()
            .mapToLong(NodeState::getLength)
            .reduce(0, Math::max);
    return statesByIsSpare.getOrDefault(true, List.of()).stream()
        .filter(state -> state.getPredatesLoggedRestores() && state.getCommitted() > pairLength)
        .map(NodeState::getMember)
        .toList();
  }

  /** Only a coordinator can tell restarted processes that one of their machines was replaced. */
  private boolean needsDirective() {
    return listParticipants().stream().noneMatch(NodeState::getSurvivor)
        && !epochs.stream().allMatch(SiteEpoch::getMigrated);
  }

  private Optional<SiteWait> createWait(SiteWait.Reason reason, List<SiteMember> members) {
    return Optional.of(
        SiteWait.newBuilder()
            .setReason(reason)
            .addAllMembers(members)
            .addAllAnswered(listParticipants().stream().map(NodeState::getMember).toList())
            .setMaxEpoch(getMaxEpochNumber())
            .build());
  }

  private long getMaxEpochNumber() {
    return states.stream()
        .mapToLong(Successions::getMaxEpochNumber)
        .reduce(directives.getMaxEpochNumber(), Math::max);
  }

  /** Returns the survey's next step, once every participant has answered. */
  Change createChange(long epochId) {
    List<NodeState> ordered = orderMembers();
    long number = getMaxEpochNumber() + 1;
    SiteEpoch last = epochs.getFirst();
    boolean startsHistory = historyId != 0 && last.getHistoryEpoch() == 0;
    SiteEpoch.Builder successor =
        SiteEpoch.newBuilder()
            .setNumber(number)
            .setId(epochId)
            .addAllMembers(ordered.stream().map(NodeState::getMember).toList())
            .setPrimaryProcess(ordered.get(0).getProcessId())
            .setReplicaProcess(ordered.get(1).getProcessId())
            .setHistoryId(historyId)
            .setHistoryEpoch(startsHistory ? number : last.getHistoryEpoch())
            .setAcceptedLossEpoch(
                startsHistory || !omittedMembers.isEmpty()
                    ? number
                    : epochs.stream()
                        .mapToLong(SiteEpoch::getAcceptedLossEpoch)
                        .reduce(0, Math::max))
            .setMigrated(
                !directives.isReceived() && epochs.stream().allMatch(SiteEpoch::getMigrated));
    if (last.hasMinPosition()) {
      successor.setMinPosition(last.getMinPosition());
    }
    return Change.newBuilder()
        .setStep(Change.Step.STORE_AT_MEMBERS)
        .setSuccessor(successor)
        .addAllOptionalProcesses(listOptionalProcesses(ordered, successor.build()))
        .setReconciledEpoch(reconciledEpoch)
        .setCommitted(
            ordered.stream()
                .filter(this::holdsCurrentHistory)
                .mapToLong(NodeState::getCommitted)
                .reduce(0, Math::max))
        .addAllReplacements(
            ordered.stream().filter(this::isReplacement).map(NodeState::getProcessId).toList())
        .build();
  }

  /** As after a failover, every epoch leads to {@code successor} if two of its members store it. */
  private List<Long> listOptionalProcesses(List<NodeState> ordered, SiteEpoch successor) {
    List<NodeState> pair = ordered.subList(0, Epochs.PAIR_SIZE);
    boolean isPairSufficient =
        successor.getAcceptedLossEpoch() != successor.getNumber()
            && epochs.stream()
                .allMatch(epoch ->
                    pair.stream()
                        .allMatch(copy ->
                            Epochs.containsMember(epoch.getMembersList(), copy.getMember())));
    return isPairSufficient
        ? ordered.stream().skip(Epochs.PAIR_SIZE).map(NodeState::getProcessId).toList()
        : List.of();
  }

  private boolean isReplacement(NodeState state) {
    return epochs.stream()
        .noneMatch(epoch -> Epochs.containsMember(epoch.getMembersList(), state.getMember()));
  }

  /** Puts the best log into the pair. Reconciliation gives it to the other, in either role. */
  private List<NodeState> orderMembers() {
    Comparator<NodeState> bestLogFirst =
        Comparator.comparing(this::holdsCurrentHistory)
            .thenComparingLong(NodeState::getGeneration)
            .thenComparingLong(NodeState::getLength)
            .thenComparing(state -> state.getDisk() != DiskCondition.FAILED)
            .reversed();
    List<NodeState> ordered = new ArrayList<>(listParticipants());
    ordered.sort(bestLogFirst);
    ordered.sort(Comparator.comparing(this::isReplaceable));
    NodeState best = ordered.removeFirst();
    ordered.sort(
        Comparator.comparing(this::isReplaceable)
            .thenComparingLong(state -> -countRecordsBeyond(state, best))
            .thenComparing(state -> !areConnected(state, best))
            .thenComparing(state -> state.getDisk() == DiskCondition.FAILED));
    boolean secondWasPrimary =
        NodeAddresses.isSameMember(
            ordered.getFirst().getMember(), Epochs.getPrimary(epochs.getFirst()));
    ordered.add(secondWasPrimary ? 1 : 0, best);
    return ordered;
  }

  /**
   * Returns whether the disk of {@code state} fails, and another has every record that it may have
   * served. Since its last reconciliation, it must have had only one partner.
   */
  private boolean isReplaceable(NodeState state) {
    SiteEpoch epoch = state.getEpoch();
    List<SiteMember> pair = List.of(Epochs.getPrimary(epoch), Epochs.getReplica(epoch));
    // Then any record from that partner is still there, and all others are of this generation.
    boolean hasPartnerKeptRunning =
        listParticipants().stream()
                .filter(other -> Epochs.isInPair(other.getProcessId(), epoch))
                .count()
            == Epochs.PAIR_SIZE;
    return state.getDisk() == DiskCondition.FAILED
        && epoch.getNumber() <= Epochs.getReconciledEpoch(state.getGeneration()) + 1
        && Epochs.isInPair(state.getProcessId(), epoch)
        && listParticipants().stream()
            .filter(partner ->
                Epochs.containsMember(pair, partner.getMember())
                    || (hasPartnerKeptRunning && partner.getGeneration() == state.getGeneration()))
            .filter(partner -> partner.getDisk() != DiskCondition.FAILED)
            .anyMatch(partner ->
                holdsCurrentHistory(partner)
                    && partner.getGeneration() >= state.getGeneration()
                    && partner.getLength() >= getRequiredLength(state, partner));
  }

  /** A restarted partner may have served records that its disk has lost since. */
  private static long getRequiredLength(NodeState state, NodeState partner) {
    return partner.getSurvivor() && Epochs.isInPair(partner.getProcessId(), state.getEpoch())
        ? state.getCommitted()
        : Math.max(state.getCommitted(), state.getLength());
  }

  private boolean holdsCurrentHistory(NodeState state) {
    SiteEpoch epoch = state.getEpoch();
    // Before an upgraded site's first epoch, the best log may predate its own `history_epoch`.
    long minEpoch =
        historyId == 0 ? Math.min(epoch.getHistoryEpoch(), lossEpoch) : epoch.getHistoryEpoch();
    return isCurrent(epoch) && Epochs.getReconciledEpoch(state.getGeneration()) >= minEpoch;
  }

  /** An interrupted reconciliation commits records without storing a generation. */
  private long countRecordsBeyond(NodeState state, NodeState best) {
    return holdsCurrentHistory(best) && !holdsCurrentHistory(state)
        ? 0
        : Math.max(0, state.getCommitted() - best.getCommitted());
  }

  private static boolean areConnected(NodeState first, NodeState second) {
    return first.getLiveProcessesList().contains(second.getProcessId())
        && second.getLiveProcessesList().contains(first.getProcessId());
  }
}
