package io.bordermine.site.replication;

import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Disk;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.epoch.EpochState;
import io.bordermine.site.epoch.EpochState.ActiveRole;
import io.bordermine.site.epoch.EpochState.DiskTask;
import io.bordermine.site.epoch.wire.DiskCondition;
import io.bordermine.site.epoch.wire.NodeState;
import io.bordermine.site.epoch.wire.PeerMessage;
import io.bordermine.site.epoch.wire.Phase;
import io.bordermine.site.log.HistoryFile;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.CopyState.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Connects an {@link EpochState} to the disk, the other nodes and the log. Confined to the event
 * loop unless a method says otherwise.
 */
final class EpochDriver implements RoleRunner.Listener {
  private static final long TICK_MILLIS = 500;

  /** A pair without a third node has no failover to be quick for. */
  private static final long PAIR_TICK_MILLIS = 1000;

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Copy copy;
  private final SiteSettings settings;
  private final Disk disk;
  private final EpochFiles files;
  private final HistoryFile history;
  private final Optional<CommitWitness> witness;
  private final EpochState epochs;
  private final RoleRunner roleRunner;
  private final PeerChannel channel;
  private final ReadConfirmations reads;
  private SiteDirective directive = SiteDirective.getDefaultInstance();
  private Cancellable timer = () -> {};
  private boolean closed;

  /** The id of the survey that awaits this node's answer, or 0. */
  private long pendingSurveyId;

  /** The id of the last epoch that the process began to store. */
  private long attemptedEpochId;

  private volatile boolean predatesLoggedRestores;

  /** The last epoch in which the copy has reconciled while it serves, and else the stored one. */
  private volatile SiteEpoch epoch = SiteEpoch.getDefaultInstance();

  private volatile CopyStatus status = CopyStatus.getDefaultInstance();
  private volatile RecordId knownRecord = RecordId.ORIGIN;

  /** The last record that a leader has missed in this history. It need not be the highest. */
  private volatile RecordId missingRecord = RecordId.ORIGIN;

  private volatile boolean spareReady;
  private volatile boolean primaryLive;

  EpochDriver(Copy copy, WriteQueue writes, Optional<CommitWitness> witness) {
    this.copy = copy;
    this.witness = witness;
    disk = copy.runtime().disk();
    settings = copy.settings();
    files = new EpochFiles(disk);
    epochs = new EpochState(settings.getMember(), copy.runtime().random());
    history = new HistoryFile(disk);
    roleRunner = new RoleRunner(copy, history, writes, this, this::findRequiredRecord);
    channel = new PeerChannel(copy, epochs.getState(), this::handleMessage, this::handleLoss);
    reads = new ReadConfirmations(epochs, channel::sendToAll);
  }

  /** Runs {@code recoverLog} in the disk queue, and then takes part in the site's epochs. */
  void start(DiskQueue.Action recoverLog) {
    channel.start();
    runTick(0);
    submitRecovery(recoverLog);
  }

  private void submitRecovery(DiskQueue.Action recoverLog) {
    runDiskTask(
        "recover the log",
        () -> {
          recoverLog.run();
          EarlierReleases.migrateGeneration(disk, settings, copy.store());
          SiteEpoch stored = files.readEpoch(settings, copy.store().getGeneration());
          history.readFile(copy.store().hasNeverReconciled());
          predatesLoggedRestores = EarlierReleases.predatesLoggedRestores(disk);
          files.allocateSlots();
          return stored;
        },
        stored -> {
          epochs.onRecovered(stored, copy.store().getGeneration(), predatesLoggedRestores);
          copy.state().setStage(CopyHealth.STARTING, "the site is starting an epoch");
          connectPeers();
        },
        () -> submitRecovery(recoverLog));
  }

  void close() {
    if (!closed) {
      closed = true;
      copy.state().setEpoch(epoch.getNumber(), false, false);
      roleRunner.applyActiveRole(ActiveRole.NONE, epoch);
      timer.cancel();
      channel.cancel();
      reads.refuseReads();
    }
  }

  /** Any thread may call it. */
  ActiveRole getActiveRole() {
    return roleRunner.getActiveRole();
  }

  /** Any thread may call it. */
  SiteEpoch getEpoch() {
    return epoch;
  }

  /** Any thread may call it. */
  SiteRole getRole() {
    return status.getRole();
  }

  /** Returns whether this node is the spare, or could succeed it. Any thread may call it. */
  boolean isSpareReady() {
    return spareReady;
  }

  /**
   * Returns whether the primary of {@link #getActiveRole} is another process that runs. Any thread
   * may call it.
   */
  boolean isPrimaryLive() {
    return primaryLive;
  }

  /** Returns the listed nodes and the members. Of two with one id, the later is current. */
  List<NodeEndpoint> listKnownNodes() {
    return Stream.concat(
            (directive.getNodesCount() > 0 ? directive.getNodesList() : settings.configuredNodes())
                .stream(),
            epoch.getMembersList().stream().map(SiteMember::getNode))
        .toList();
  }

  boolean isRecovering() {
    return epochs.getState().getPhase() == Phase.RECOVERING;
  }

  void describeEpoch(CopyStatus.Builder target) {
    target.mergeFrom(status);
  }

  void applyDirective(SiteDirective received) {
    if (!closed) {
      directive = received;
      epochs.onDirective(received);
      connectPeers();
      applyState();
      // The leader may learn of a lost record from another coordinator after the reconciliation.
      Position known = epochs.getKnownPosition(epoch);
      if (epochs.isServing()
          && copy.getIndex().isComplete()
          && !copy.getIndex().containsRecord(RecordId.of(Positions.decode(known)))) {
        stopServing(known);
      }
    }
  }

  void confirmRead(Consumer<Boolean> callback) {
    if (closed) {
      callback.accept(false);
    } else {
      reads.confirmRead(callback);
    }
  }

  @Override
  public void onReconciled(long epochId) {
    if (!closed && epochs.getState().getPhase() == Phase.RECONCILING) {
      epochs.onReconciled(epochId, copy.store().getGeneration());
      applyState();
    }
  }

  @Override
  public boolean permitsFollower(SiteMember member) {
    return epochs.permitsFollower(member);
  }

  @Override
  public void onLogInvalid() {
    stopServing(Position.getDefaultInstance());
  }

  /** Leaves the epoch. No later one of this history reconciles without {@code missing}. */
  void stopServing(Position missing) {
    if (!closed && (epochs.isServing() || getActiveRole().role() == SiteRole.PRIMARY)) {
      if (missing.getSequence() > 0) {
        missingRecord = RecordId.of(Positions.decode(missing));
      }
      epochs.onLogInvalid(missing);
      applyState();
    }
  }

  /**
   * Returns whether this log has served without a record that a leader knows, or has committed
   * another in its place. Any thread may call it.
   */
  boolean mayReuseSequence() {
    RecordId known = knownRecord;
    LogIndex index = copy.getIndex();
    return index.isComplete()
        && (!index.containsRecord(missingRecord)
            || (index.getCommitted().sequence() >= known.sequence()
                && !index.containsRecord(known)));
  }

  /** Any thread may call it. */
  private RecordId findRequiredRecord() {
    RecordId missing = missingRecord;
    return copy.getIndex().containsRecord(missing) ? knownRecord : missing;
  }

  private void runTick(long elapsedMillis) {
    epochs.onTick(elapsedMillis);
    applyState();
    reads.advanceTime(elapsedMillis);
    if (epochs.isServing() && !epochs.needsConfirmation()) {
      // Without a voting spare, no pair can form without this copy.
      copy.lease().extendFrom(copy.runtime().loop().nanoTime());
    }
    channel.sendHeartbeat(elapsedMillis);
    connectPeers();
    boolean isLonePair = channel.getLinkCount() == 1 && epoch.getMembersCount() == 2;
    long interval = isLonePair && copy.state().isReplicating() ? PAIR_TICK_MILLIS : TICK_MILLIS;
    timer = copy.runtime().loop().schedule(Duration.ofMillis(interval), () -> runTick(interval));
  }

  /** A bundle may be outdated, so each source of addresses is used. */
  private void connectPeers() {
    List<NodeEndpoint> nodes = new ArrayList<>(settings.configuredNodes());
    nodes.addAll(directive.getNodesList());
    List<SiteEpoch> known = new ArrayList<>(List.of(epochs.getState().getEpoch()));
    known.add(directive.getKnownEpoch());
    epochs.listLivePeers().forEach(peer -> known.add(peer.getEpoch()));
    known.forEach(each -> each.getMembersList().forEach(member -> nodes.add(member.getNode())));
    channel.connectNodes(nodes);
  }

  private void handleMessage(PeerMessage message, Connection connection) {
    switch (message.getBodyCase()) {
      case STATE -> {
        if (isClone(message.getState()) && !epochs.isServing() && epochs.getVotedEpochId() == 0) {
          close();
          copy.state()
              .setProblem(Source.EPOCH, WaitMessages.describeClone(message.getState().getMember()));
        } else if (epochs.onPeerState(message.getState())) {
          applyState();
          reads.repeatRequest();
        }
      }
      case CONFIRMATION_REQUEST ->
          reads.answerRequest(message.getConfirmationRequest(), connection);
      case CONFIRMATION -> reads.acceptConfirmation(message.getConfirmation());
      default -> {} // A message of a newer protocol version.
    }
  }

  /** The site would take the two processes for one member that keeps restarting. */
  private boolean isClone(NodeState peer) {
    return peer.getMember().getId() == settings.memberId()
        && !peer.getMember().getNode().getId().equals(settings.node().getId());
  }

  private void handleLoss(long processId) {
    epochs.onPeerLost(processId);
    applyState();
  }

  /** Reports a change of the disk's or the follower's condition without waiting for a tick. */
  void checkCondition() {
    var own = epochs.getState();
    if (own.getDisk() != getDiskCondition() || own.getCaughtUp() != isCaughtUp()) {
      copy.runtime().loop().execute(this::applyState);
    }
  }

  private DiskCondition getDiskCondition() {
    if (copy.state().getHealth() == CopyHealth.DISK_FAILED) {
      return DiskCondition.FAILED;
    }
    return copy.disk().getHealth().isSlow() ? DiskCondition.SLOW : DiskCondition.HEALTHY;
  }

  private boolean isCaughtUp() {
    return !copy.state().getFollowedNode().isEmpty();
  }

  private void applyState() {
    if (closed) {
      return;
    }
    applyOutputs();
    if (epochs.listLivePeers().stream().anyMatch(NodeState::getStalling)) {
      // The nodes may share their storage, and an idle one would notice that only later.
      copy.disk().getHealth().requestProbe();
    }
    epochs.onStalling(copy.disk().isStalling());
    epochs.onCondition(
        getDiskCondition(),
        copy.disk().canOverwrite() && !copy.state().hasProblem(Source.EPOCH_DISK),
        isCaughtUp());
    applyOutputs();
    if (pendingSurveyId != 0 && epochs.getState().getCannotStore()) {
      // The survey must not wait for a blocked write, which may still extend the log.
      copy.state().fenceCommits();
      copy.queue().submitAction(() -> {}, copy.state()::releaseCommits, _ -> {});
      answerSurvey();
    }
    applyOutputs();
    channel.sendIfChanged(epochs.getState());
    CopyStatus previous = status;
    status = createStatus();
    copy.state().setProblem(Source.EPOCH, describeProblem());
    if (!status.equals(previous)) {
      copy.state().notifyListeners();
    }
    reads.continueReads();
  }

  private void applyOutputs() {
    SiteEpoch stored = epochs.getState().getEpoch();
    ActiveRole activeRole = epochs.getActiveRole();
    knownRecord = RecordId.of(Positions.decode(epochs.getKnownPosition(activeRole.epoch())));
    if (Math.max(stored.getHistoryId(), activeRole.epoch().getHistoryId())
        != epoch.getHistoryId()) {
      missingRecord = RecordId.ORIGIN;
    }
    if (!epochs.isServing() || epochs.getVotedEpochId() != 0) {
      epoch = stored;
    }
    copy.state().setEpoch(epoch.getNumber(), epochs.isServing(), epochs.findWait().isPresent());
    primaryLive =
        epochs.listLivePeers().stream()
            .anyMatch(peer -> peer.getProcessId() == activeRole.epoch().getPrimaryProcess());
    roleRunner.applyActiveRole(activeRole, stored);
    epochs.takeDiskTask().ifPresent(this::startDiskTask);
  }

  private CopyStatus createStatus() {
    SiteRole role = getActiveRole().role();
    boolean votes = epochs.getVotedEpochId() != 0;
    boolean follows = role == SiteRole.FOLLOWER && isCaughtUp();
    if (role == SiteRole.FOLLOWER && votes) {
      role = SiteRole.VOTING_SPARE;
    } else if (!votes && !follows) {
      role = SiteRole.NO_ROLE;
    }
    long spareProcess = getActiveRole().epoch().getSpareProcess();
    spareReady =
        role == SiteRole.VOTING_SPARE
            || (follows
                && epochs.isAdmissible()
                && epochs.listLivePeers().stream()
                    .anyMatch(peer -> peer.getProcessId() == spareProcess));
    CopyStatus.Builder next =
        CopyStatus.newBuilder()
            .setMemberId(settings.memberId())
            .setHistoryId(epoch.getHistoryId())
            .setRole(role)
            .setUnconfirmed(epochs.isServing() && !epochs.canConfirmReads());
    if (epoch.getMembersCount() > 0
        && !(votes && directive.getKnownEpoch().getId() == epoch.getId())) {
      next.setSiteEpoch(epoch);
    }
    epochs.findWait().ifPresent(next::setWait);
    return next.build();
  }

  private String describeProblem() {
    if (status.hasWait()) {
      List<SiteMember> runningMembers =
          Stream.concat(Stream.of(epochs.getState()), epochs.listLivePeers().stream())
              .map(NodeState::getMember)
              .toList();
      return WaitMessages.describeWait(status.getWait(), settings.getSite(), runningMembers)
          + channel.getUnauthorizedAddresses().stream()
              .map(address -> "; the certificate of " + address + " does not cover the site")
              .collect(Collectors.joining());
    }
    if (getActiveRole().role() == SiteRole.FOLLOWER && !epochs.isAdmissible()) {
      return WaitMessages.describeUnlistedNode(settings.getSite(), settings.node().getId());
    }
    return "";
  }

  private void startDiskTask(DiskTask task) {
    switch (task) {
      case DiskTask.ReadLog _ -> readLog();
      case DiskTask.StoreEpoch store -> {
        attemptedEpochId = store.epoch().getId();
        submitStore(store, true);
      }
    }
  }

  private void readLog() {
    long surveyId = epochs.getState().getChangeId();
    pendingSurveyId = surveyId;
    copy.queue()
        .submitAction(
            () -> {},
            () -> {
              if (!closed && pendingSurveyId == surveyId) {
                answerSurvey();
                applyState();
              }
            },
            _ -> {});
  }

  private void answerSurvey() {
    pendingSurveyId = 0;
    LogIndex index = copy.getIndex();
    long committed = index.getCommitted().sequence();
    // No node has served a record that a primary never sent, so a failed disk may keep that alone.
    long maxLength =
        getDiskCondition() == DiskCondition.FAILED
            ? Math.max(committed, copy.state().getMaxSharedSequence())
            : Long.MAX_VALUE;
    epochs.onLogRead(
        copy.store().getGeneration(), Math.min(index.getTail().sequence(), maxLength), committed);
  }

  /** An abandoned epoch is repeated alone, to learn when the disk stores one again. */
  private void submitStore(DiskTask.StoreEpoch task, boolean isAwaited) {
    SiteEpoch next = task.epoch();
    runDiskTask(
        "store epoch " + next.getNumber(),
        () -> {
          if (isAwaited) {
            storeEpoch(task);
          } else {
            files.writeEpoch(next);
          }
          return next;
        },
        epochs::onEpochStored,
        () -> {
          if (attemptedEpochId == next.getId()) {
            submitStore(task, epochs.isStoring(next));
          }
        });
  }

  private void storeEpoch(DiskTask.StoreEpoch task) throws IOException {
    if (witness.isPresent() && task.epoch().getNumber() == task.epoch().getHistoryEpoch()) {
      // If all disks were lost, the restored site's numbers may be below the witness's.
      witness.get().deleteRecord();
    }
    files.writeEpoch(task.epoch());
    if (task.generation() != 0) {
      copy.store().startGeneration(task.generation());
    }
  }

  private <T> void runDiskTask(
      String description, DiskQueue.Task<T> task, Consumer<T> onSuccess, Runnable retry) {
    if (closed) {
      return;
    }
    copy.queue()
        .submitTask(
            task,
            result -> {
              if (!closed) {
                copy.state().setProblem(Source.EPOCH_DISK, "");
                onSuccess.accept(result);
                applyState();
              }
            },
            error -> {
              copy.state().setProblem(Source.EPOCH_DISK, "cannot " + description + ": " + error);
              copy.runtime().loop().schedule(RETRY_INTERVAL, retry);
              applyState();
            });
  }
}
