package io.bordermine.site.epoch;

import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.protocol.wire.SiteWait;
import io.bordermine.site.epoch.wire.Change;
import io.bordermine.site.epoch.wire.Change.Step;
import io.bordermine.site.epoch.wire.DiskCondition;
import io.bordermine.site.epoch.wire.NodeState;
import io.bordermine.site.epoch.wire.NodeStateOrBuilder;
import io.bordermine.site.epoch.wire.Phase;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's part in the epochs of its site. After each event, the caller applies {@link
 * #getActiveRole} and {@link #isServing}, starts {@link #takeDiskTask}, and sends {@link
 * #getState}, in that order.
 *
 * <pre>
 * From            Trigger                                              To
 * RECOVERING      the disk has been read                               IDLE
 * VOTING          a copy proposes a succession                         JOINED, as its leader
 * VOTING          another voter proposes one with this process         STORING
 * any, not busy   nobody is busy, and all members can answer           READING_LOG, as leader
 * any, not busy   a survey invites this process                        READING_LOG
 * READING_LOG     the last write has ended                             JOINED
 * JOINED          the second voter has stored the succession's epoch   STORING
 * JOINED          the survey has all answers; a replacement goes last  STORING
 * IDLE            a voter's later epoch names this process as spare    STORING
 * STORING         the epoch is durable                                 STORED
 * STORED          all have stored it                                   RECONCILING in the pair,
 *                                                                      VOTING as spare, or IDLE
 * RECONCILING     both have stored its generation, or another votes    VOTING
 * any             the disk cannot store an epoch, but two others can   IDLE
 * any             the change has failed, or the epoch is superseded    IDLE
 * </pre>
 *
 * A process that leaves VOTING never votes in that epoch again, so any two successors of an epoch
 * would need a voter in common.
 */
public final class EpochState {
  /** Each further member waits this much longer before it leads a survey. */
  private static final long SURVEY_DELAY_MILLIS = 1000;

  /** After this long, a pair with a failed disk lets a survey choose another. */
  private static final long RECONCILIATION_TIMEOUT_MILLIS = 2000;

  private final RandomGenerator random;
  private final NodeState.Builder own;
  private final Peers peers;
  private final Directives directives = new Directives();
  private final Successions successions;
  private NodeState published;
  private ActiveRole activeRole = ActiveRole.NONE;
  private @Nullable DiskTask diskTask;
  private @Nullable SiteWait wait;
  private Position knownPosition = Position.getDefaultInstance();
  private long knownHistoryId;

  /** The leader of the survey that this process has joined; 0 in any other change. */
  private long surveyorId;

  private long stalledMillis;
  private long phaseMillis;
  private boolean serving;
  private boolean needsConfirmation;

  /**
   * What the process does with its log: {@code PRIMARY}, {@code REPLICA}, {@code FOLLOWER} or
   * {@code NO_ROLE}. A pair keeps replicating while it changes the other members.
   */
  public record ActiveRole(SiteRole role, SiteEpoch epoch) {
    public static final ActiveRole NONE =
        new ActiveRole(SiteRole.NO_ROLE, SiteEpoch.getDefaultInstance());
  }

  /** It runs after all earlier writes to the log, and is repeated until it succeeds. */
  public sealed interface DiskTask {
    /** Ends with {@link #onLogRead}. If the disk blocks, a running write must not commit. */
    record ReadLog() implements DiskTask {}

    /** Stores {@code epoch} and then, unless it is 0, a generation; see {@link #onEpochStored}. */
    record StoreEpoch(SiteEpoch epoch, long generation) implements DiskTask {}
  }

  public EpochState(SiteMember member, RandomGenerator random) {
    this.random = random;
    own = NodeState.newBuilder().setProcessId(createId()).setMember(member).setVersion(1);
    peers = new Peers(own.getProcessId());
    successions = new Successions(peers, directives);
    published = own.build();
  }

  public NodeState getState() {
    return published;
  }

  public ActiveRole getActiveRole() {
    return activeRole;
  }

  public Optional<DiskTask> takeDiskTask() {
    Optional<DiskTask> task = Optional.ofNullable(diskTask);
    diskTask = null;
    return task;
  }

  /** Returns whether the process is a reconciled copy, and knows of no pair without it. */
  public boolean isServing() {
    return serving;
  }

  /** Returns whether a read needs another process to vote in {@link #getVotedEpochId}. */
  public boolean needsConfirmation() {
    return needsConfirmation;
  }

  /** Returns the id of the epoch in which the process votes, or 0. */
  public long getVotedEpochId() {
    return own.getPhase() == Phase.VOTING ? own.getChangeId() : 0;
  }

  /** Returns whether a read can succeed, by the last states of the other voters. */
  public boolean canConfirmReads() {
    SiteEpoch epoch = own.getEpoch();
    return !needsConfirmation
        || (own.getPhase() == Phase.VOTING
            ? Stream.of(Successions.getPartnerId(published), epoch.getSpareProcess())
                .anyMatch(id -> successions.findInEpoch(id, published).isPresent())
            : own.getBusy());
  }

  /** Returns whether the pair that this process follows may admit it as the spare. */
  public boolean isAdmissible() {
    return successions.isAdmissible(own.getMember(), activeRole.epoch());
  }

  /** Returns whether {@code member} may copy the log. The former host of a node must not. */
  public boolean permitsFollower(SiteMember member) {
    return directives.permitsSpare(member)
        || Epochs.containsMember(own.getEpoch().getMembersList(), member);
  }

  public Optional<SiteWait> findWait() {
    return Optional.ofNullable(wait);
  }

  public List<NodeState> listLivePeers() {
    return peers.listLive();
  }

  /** Returns a position that the reconciled log of {@code epoch} must contain. */
  public Position getKnownPosition(SiteEpoch epoch) {
    return epoch.getHistoryId() == knownHistoryId
            && knownPosition.getSequence() > epoch.getMinPosition().getSequence()
        ? knownPosition
        : epoch.getMinPosition();
  }

  /** {@code epoch} is the default instance if the disk has none. */
  public void onRecovered(SiteEpoch epoch, long generation, boolean predatesLoggedRestores) {
    requirePhase(Phase.RECOVERING);
    own.setPredatesLoggedRestores(predatesLoggedRestores);
    own.setEpoch(epoch).setGeneration(generation).setPhase(Phase.IDLE);
    advance();
  }

  /** Returns false if {@code state} is only a heartbeat, and nothing has changed. */
  public boolean onPeerState(NodeState state) {
    if (state.getMember().getId() == own.getMember().getId()
        || directives.excludesMember(state.getMember(), own.getEpoch())
        || !peers.addState(state)) {
      return false;
    }
    advance();
    return true;
  }

  /** The process has probably ended, so its silence need not be awaited. */
  public void onPeerLost(long processId) {
    peers.markSilent(processId);
    advance();
  }

  public void onDirective(SiteDirective directive) {
    directives.addDirective(directive);
    addKnownPosition(directive.getKnownEpoch().getHistoryId(), directive.getKnownPosition());
    advance();
  }

  public void onTick(long elapsedMillis) {
    peers.advanceTime(elapsedMillis);
    successions.advanceTime(elapsedMillis, own.getEpoch());
    stalledMillis += elapsedMillis;
    phaseMillis += elapsedMillis;
    advance();
  }

  public void onCondition(DiskCondition disk, boolean canOverwrite, boolean caughtUp) {
    boolean cannotStore = disk == DiskCondition.FAILED && !canOverwrite;
    if (own.getDisk() != disk
        || own.getCannotStore() != cannotStore
        || own.getCaughtUp() != caughtUp) {
      own.setDisk(disk).setCannotStore(cannotStore).setCaughtUp(caughtUp);
      advance();
    }
  }

  public void onStalling(boolean stalling) {
    if (own.getStalling() != stalling) {
      own.setStalling(stalling);
      advance();
    }
  }

  public void onLogRead(long generation, long length, long committed) {
    requirePhase(Phase.READING_LOG);
    own.setGeneration(generation).setLength(length).setCommitted(committed).setPhase(Phase.JOINED);
    advance();
  }

  /** Returns false once the process has abandoned the change that led to {@code epoch}. */
  public boolean isStoring(SiteEpoch epoch) {
    return own.getPhase() == Phase.STORING && own.getChangeId() == epoch.getId();
  }

  public void onEpochStored(SiteEpoch epoch) {
    if (!isStoring(epoch)) {
      return;
    }
    own.setEpoch(epoch).setPhase(Phase.STORED);
    needsConfirmation = epoch.getSpareProcess() != 0;
    successions.onEpochStored(epoch);
    advance();
  }

  /** Both copies have stored {@code generation}, in the epoch with {@code epochId}. */
  public void onReconciled(long epochId, long generation) {
    if (own.getPhase() == Phase.RECONCILING && own.getChangeId() == epochId) {
      serving = true;
      startVoting(generation);
      advance();
    }
  }

  /** The log lacks a committed record, or may: only a new epoch lets it serve again. */
  public void onLogInvalid(Position missing) {
    addKnownPosition(own.getEpoch().getHistoryId(), missing);
    serving = false;
    activeRole = ActiveRole.NONE;
    own.setSurvivor(false);
    if (!awaitsDisk(own)) {
      abandonChange();
    }
    advance();
  }

  private void advance() {
    own.clearLiveProcesses();
    peers.listLive().forEach(peer -> own.addLiveProcesses(peer.getProcessId()));
    if (own.getPhase() != Phase.RECOVERING && isSuperseded()) {
      serving = false;
    }
    while (shouldYieldToOthers() ? abandonChange() : (!awaitsDisk(own) && applyTransition())) {
      stalledMillis = 0;
      phaseMillis = 0;
    }
    own.setBusy(isBusy());
    wait = findFailedParticipant().orElse(null);
    // A process whose disk has stalled must not keep the others from a survey without it.
    if (own.getBusy()
        || peers.listLive().stream().anyMatch(peer -> peer.getBusy() && !awaitsDisk(peer))) {
      stalledMillis = 0;
    } else if (!awaitsDisk(own)) {
      startSurveyOrWait();
    }
    if (own.getPhase() == Phase.IDLE || own.getEpoch().getSpareProcess() == own.getProcessId()) {
      selectFollowedPair();
    }
    publishState();
  }

  /** Returns whether the others could go on without this disk, but would wait for it. */
  private boolean shouldYieldToOthers() {
    if (!own.getCannotStore() || !successions.canOthersFormPair(own.build())) {
      return false;
    }
    return switch (own.getPhase()) {
      case VOTING, RECONCILING -> true;
      case STORING -> !mustStayInSurvey();
      default -> false;
    };
  }

  /** Leaving a survey fails it, which helps only if the next one need not wait for this disk. */
  private boolean mustStayInSurvey() {
    return findSurveyLeader()
        .filter(leader -> leader.getChange().getStep() != Step.COMPLETE)
        .filter(leader ->
            // A leader of release 0.5.0 reports no attempt, and waits for every disk.
            leader.getAttemptedEpoch() == 0
                || (surveyorId != own.getProcessId()
                    && isOptional(own.getProcessId(), leader.getChange()))
                || !isOptionalInNextSurvey())
        .isPresent();
  }

  private boolean isOptionalInNextSurvey() {
    SurveyPlan plan = createPlan();
    return plan.findWait().isEmpty() && isOptional(own.getProcessId(), plan.createChange(0));
  }

  private static boolean isOptional(long processId, Change change) {
    return change.getOptionalProcessesList().contains(processId);
  }

  private boolean applyTransition() {
    if (own.getPhase() != Phase.IDLE && surveyorId == 0 && isSuperseded()) {
      return abandonChange();
    }
    return switch (own.getPhase()) {
          case IDLE -> joinAsSpare();
          case JOINED -> surveyorId == 0 ? continueSuccession() : continueSurvey();
          case STORED -> surveyorId == 0 ? startStoredEpoch() : continueSurvey();
          case RECONCILING -> followVoters();
          case VOTING -> acceptSuccession() || proposeSuccession();
          default -> false;
        }
        || acceptSurvey();
  }

  private boolean isSuperseded() {
    SiteEpoch epoch = own.getEpoch();
    return directives.getKnownEpoch().getHistoryId() > epoch.getHistoryId()
        || directives.hasEnded(own.getMember(), epoch)
        || peers.listLive().stream().anyMatch(peer -> Epochs.supersedes(peer, own.build()));
  }

  private Optional<SiteWait> findFailedParticipant() {
    return peers.listLive().stream()
        .filter(isInChange(Phase.STORING))
        .filter(peer ->
            peer.getDisk() != DiskCondition.HEALTHY
                && !awaitsDisk(own)
                && own.getPhase() != Phase.VOTING)
        .findFirst()
        .map(peer ->
            SiteWait.newBuilder()
                .setReason(SiteWait.Reason.FAILED_DISK)
                .addMembers(peer.getMember())
                .build());
  }

  private boolean isBusy() {
    NodeState state = own.build();
    SiteEpoch epoch = own.getEpoch();
    return switch (own.getPhase()) {
      case READING_LOG, STORING, STORED -> true;
      case JOINED -> listInvitedIds().stream().allMatch(id -> peers.findConnected(id).isPresent());
      case RECONCILING ->
          successions
              .findInEpoch(Successions.getPartnerId(state), state)
              .filter(partner ->
                  phaseMillis < RECONCILIATION_TIMEOUT_MILLIS
                      || !successions.hasBetterPair(state, partner))
              .isPresent();
      case VOTING ->
          Epochs.isInPair(own.getProcessId(), epoch)
              ? successions.findInEpoch(Successions.getPartnerId(state), state).isPresent()
                  || successions.findUsableSpare(state).isPresent()
              : own.getDisk() != DiskCondition.FAILED
                  && Stream.of(epoch.getPrimaryProcess(), epoch.getReplicaProcess())
                      .anyMatch(id -> successions.findInEpoch(id, state).isPresent());
      default -> false;
    };
  }

  // Succession

  private boolean proposeSuccession() {
    if (!Epochs.isInPair(own.getProcessId(), own.getEpoch())) {
      return false;
    }
    Optional<SiteEpoch.Builder> successor = successions.findSuccessor(own.build());
    successor.ifPresent(epoch -> {
      Change.Builder change =
          Change.newBuilder()
              .setSuccessor(epoch.setId(createId()))
              .putInvitations(epoch.getReplicaProcess(), own.getChangeId());
      leaveEpoch(epoch.getId(), 0, keepsPair(change.getSuccessor()));
      own.setChange(change).setPhase(Phase.JOINED);
    });
    return successor.isPresent();
  }

  private boolean acceptSuccession() {
    Optional<NodeState> leader = findInviter(Step.SUCCESSION);
    leader.ifPresent(peer -> {
      SiteEpoch successor = peer.getChange().getSuccessor();
      leaveEpoch(successor.getId(), 0, keepsPair(successor));
      storeEpoch(successor, 0);
    });
    return leader.isPresent();
  }

  /** A silent second voter is awaited, because the alternative is a survey of all members. */
  private boolean continueSuccession() {
    SiteEpoch successor = own.getChange().getSuccessor();
    Optional<NodeState> second = peers.findLastState(successor.getReplicaProcess());
    if (second.filter(peer -> peer.getEpoch().getId() == successor.getId()).isPresent()) {
      return storeEpoch(successor, 0);
    }
    return second.filter(this::hasDeclined).isPresent() && abandonChange();
  }

  private boolean joinAsSpare() {
    Optional<SiteEpoch> epoch =
        peers.listLive().stream()
            .filter(peer -> peer.getPhase() == Phase.VOTING)
            .map(NodeState::getEpoch)
            .filter(voted -> voted.getSpareProcess() == own.getProcessId())
            .filter(voted ->
                voted.getNumber() > Math.max(own.getEpoch().getNumber(), own.getAttemptedEpoch()))
            .max(Epochs.ORDER);
    epoch.ifPresent(voted -> {
      leaveEpoch(voted.getId(), 0, activeRole.role() == SiteRole.FOLLOWER);
      storeEpoch(voted, Epochs.getMinGeneration(voted));
    });
    return epoch.isPresent();
  }

  private boolean keepsPair(SiteEpoch successor) {
    return successor.getPrimaryProcess() == own.getEpoch().getPrimaryProcess()
        && successor.getReplicaProcess() == own.getEpoch().getReplicaProcess();
  }

  // Survey

  private void startSurveyOrWait() {
    SurveyPlan plan = createPlan();
    wait = plan.findWait().orElse(null);
    List<NodeState> participants = plan.listParticipants();
    int rank =
        participants.stream().map(NodeState::getProcessId).toList().indexOf(own.getProcessId());
    // A leader cannot complete its survey before it has stored the epoch.
    int delayCount = rank + (own.getCannotStore() ? participants.size() : 0);
    if (wait == null
        && rank >= 0
        && participants.stream().noneMatch(NodeState::getBusy)
        && stalledMillis >= delayCount * SURVEY_DELAY_MILLIS) {
      Change.Builder change = Change.newBuilder().setStep(Step.SURVEY);
      participants.stream()
          .filter(state -> state.getProcessId() != own.getProcessId())
          .forEach(state -> change.putInvitations(state.getProcessId(), state.getChangeId()));
      joinSurvey(createId(), own.getProcessId());
      own.setChange(change).setBusy(true);
    }
  }

  private boolean acceptSurvey() {
    Optional<NodeState> leader = findInviter(Step.SURVEY).filter(_ -> !isBusy());
    leader.ifPresent(peer -> joinSurvey(peer.getChangeId(), peer.getProcessId()));
    return leader.isPresent();
  }

  private void joinSurvey(long changeId, long leaderId) {
    // The other two voters may have gone on without this copy, and the next epoch has no spare.
    serving &= !needsConfirmation;
    leaveEpoch(changeId, leaderId, false);
    own.setPhase(Phase.READING_LOG);
    diskTask = new DiskTask.ReadLog();
  }

  private Optional<NodeState> findSurveyLeader() {
    return (surveyorId == own.getProcessId()
            ? Optional.of(own.build())
            : peers.findConnected(surveyorId))
        .filter(leader -> leader.getChangeId() == own.getChangeId() && leader.hasChange());
  }

  private boolean continueSurvey() {
    Optional<NodeState> leader = findSurveyLeader();
    if (leader.isEmpty()) {
      return abandonChange();
    }
    Change change = leader.get().getChange();
    if (own.getPhase() == Phase.JOINED && mayStore(own.getProcessId(), change)) {
      // A copy that was omitted as lost has missed the writes of a later epoch.
      serving &= own.getEpoch().getNumber() >= change.getReconciledEpoch();
      serving &= own.getLength() >= change.getCommitted();
      addKnownPosition(change.getSuccessor().getHistoryId(), change.getKnownPosition());
      return storeEpoch(change.getSuccessor(), 0);
    }
    if (change.getStep() == Step.COMPLETE) {
      return startStoredEpoch();
    }
    return surveyorId == own.getProcessId() && leadSurvey(change);
  }

  private boolean leadSurvey(Change change) {
    List<NodeState> invited =
        listInvitedIds().stream().flatMap(id -> peers.findConnected(id).stream()).toList();
    if (invited.size() < change.getInvitationsCount()
        || invited.stream().anyMatch(this::hasDeclined)) {
      return abandonChange();
    }
    if (change.getStep() == Step.SURVEY) {
      return invited.stream().allMatch(isInChange(Phase.JOINED)) && evaluateAnswers(change);
    }
    if (!invited.stream()
        .filter(peer -> mayStore(peer.getProcessId(), change))
        .allMatch(peer -> isInChange(Phase.STORED).test(peer) || isExempt(peer, change))) {
      return false;
    }
    boolean awaitsReplacement =
        change.getStep() == Step.STORE_AT_MEMBERS && change.getReplacementsCount() > 0;
    own.getChangeBuilder().setStep(awaitsReplacement ? Step.STORE_AT_REPLACEMENTS : Step.COMPLETE);
    return true;
  }

  /** A process outside the pair has stopped serving when it begins to store the epoch. */
  private boolean isExempt(NodeState peer, Change change) {
    return peer.getCannotStore()
        && isOptional(peer.getProcessId(), change)
        && isInChange(Phase.STORING).test(peer);
  }

  /** The answers may name other members than the states on which the survey began. */
  private boolean evaluateAnswers(Change change) {
    SurveyPlan plan = createPlan();
    List<NodeState> participants = plan.listParticipants();
    if (plan.findWait().isPresent()
        || participants.size() != change.getInvitationsCount() + 1
        || !participants.stream().allMatch(isInChange(Phase.JOINED))) {
      return abandonChange();
    }
    Change next = plan.createChange(own.getChangeId());
    own.setChange(
        next.toBuilder()
            .putAllInvitations(change.getInvitationsMap())
            .setKnownPosition(getKnownPosition(next.getSuccessor())));
    return true;
  }

  /** No member may be unaware of a replacement that has stored the epoch. */
  private static boolean mayStore(long processId, Change change) {
    return change.getStep() == Step.STORE_AT_REPLACEMENTS
        || (change.getStep() == Step.STORE_AT_MEMBERS
            && !change.getReplacementsList().contains(processId));
  }

  private SurveyPlan createPlan() {
    return new SurveyPlan(
        Stream.concat(Stream.of(own.build()), peers.listConnected().stream())
            .filter(state -> state.getPhase() != Phase.RECOVERING)
            .toList(),
        directives);
  }

  // Steps of both kinds of change

  private Optional<NodeState> findInviter(Step step) {
    return peers.listLive().stream()
        .filter(peer -> peer.hasChange() && peer.getChange().getStep() == step)
        .filter(peer ->
            Long.valueOf(own.getChangeId())
                .equals(peer.getChange().getInvitationsMap().get(own.getProcessId())))
        .findFirst();
  }

  private boolean hasDeclined(NodeState invited) {
    if (invited.getChangeId() == own.getChangeId()) {
      return invited.getPhase() == Phase.IDLE;
    }
    Change change = own.getChange();
    return invited.getChangeId() != change.getInvitationsOrThrow(invited.getProcessId())
        || (surveyorId == 0 ? invited.getPhase() != Phase.VOTING : invited.getBusy());
  }

  private Predicate<NodeState> isInChange(Phase phase) {
    return state -> state.getChangeId() == own.getChangeId() && state.getPhase() == phase;
  }

  private List<Long> listInvitedIds() {
    return List.copyOf(own.getChange().getInvitationsMap().keySet());
  }

  private void leaveEpoch(long changeId, long newSurveyorId, boolean keepsActiveRole) {
    own.setChangeId(changeId).clearChange();
    surveyorId = newSurveyorId;
    activeRole = keepsActiveRole ? activeRole : ActiveRole.NONE;
  }

  private boolean abandonChange() {
    leaveEpoch(own.getChangeId(), 0, activeRole.role() == SiteRole.FOLLOWER);
    own.setPhase(Phase.IDLE);
    return true;
  }

  private boolean storeEpoch(SiteEpoch epoch, long generation) {
    serving &= Epochs.isInPair(own.getProcessId(), epoch);
    needsConfirmation |= epoch.getSpareProcess() != 0;
    own.setPhase(Phase.STORING).setAttemptedEpoch(epoch.getNumber());
    diskTask = new DiskTask.StoreEpoch(epoch, generation);
    return true;
  }

  /** A survey's leader keeps its change, so that the others learn of its completion. */
  private boolean startStoredEpoch() {
    SiteEpoch epoch = own.getEpoch();
    surveyorId = 0;
    if (Epochs.isInPair(own.getProcessId(), epoch)) {
      boolean isPrimary = own.getProcessId() == epoch.getPrimaryProcess();
      activeRole = new ActiveRole(isPrimary ? SiteRole.PRIMARY : SiteRole.REPLICA, epoch);
      own.setPhase(Phase.RECONCILING);
    } else if (own.getProcessId() == epoch.getSpareProcess()) {
      startVoting(Epochs.getMinGeneration(epoch));
    } else {
      own.setPhase(Phase.IDLE);
    }
    return true;
  }

  /** The primary votes first, and may end before it tells the replica. */
  private boolean followVoters() {
    boolean reconciled = peers.listLive().stream().anyMatch(isInChange(Phase.VOTING));
    if (reconciled) {
      serving = true;
      startVoting(Epochs.getMinGeneration(own.getEpoch()) + 1);
    }
    return reconciled;
  }

  private void startVoting(long generation) {
    own.setGeneration(generation).setSurvivor(true).setPhase(Phase.VOTING);
  }

  private void selectFollowedPair() {
    if (own.getPhase() == Phase.IDLE || own.getPhase() == Phase.VOTING) {
      peers.listLive().stream()
          .filter(peer -> peer.getPhase() == Phase.VOTING || peer.getPhase() == Phase.RECONCILING)
          .map(NodeState::getEpoch)
          .filter(epoch ->
              epoch.getMembersList().stream()
                  .limit(Epochs.PAIR_SIZE)
                  .noneMatch(member -> member.getId() == own.getMember().getId()))
          .max(Epochs.ORDER)
          .filter(_ -> !serving)
          .ifPresent(epoch -> activeRole = new ActiveRole(SiteRole.FOLLOWER, epoch));
    }
  }

  private void addKnownPosition(long historyId, Position position) {
    if (historyId > knownHistoryId
        || (historyId == knownHistoryId && position.getSequence() > knownPosition.getSequence())) {
      knownHistoryId = historyId;
      knownPosition = position;
    }
  }

  private static boolean awaitsDisk(NodeStateOrBuilder state) {
    Phase phase = state.getPhase();
    return phase == Phase.RECOVERING || phase == Phase.READING_LOG || phase == Phase.STORING;
  }

  private void publishState() {
    if (!own.build().equals(published)) {
      published = own.setVersion(own.getVersion() + 1).build();
    }
  }

  private void requirePhase(Phase expected) {
    if (own.getPhase() != expected) {
      throw new IllegalStateException("the phase is " + own.getPhase() + ", expected " + expected);
    }
  }

  private long createId() {
    return random.nextLong() | 1;
  }
}
