package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.documents.AttachmentStore;
import io.bordermine.coordinator.state.documents.DocumentService;
import io.bordermine.coordinator.state.documents.PeerValues;
import io.bordermine.coordinator.state.documents.ValueFiles;
import io.bordermine.coordinator.state.documents.ValueReplicator;
import io.bordermine.coordinator.state.io.Attachments;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.leadership.CopyReports;
import io.bordermine.coordinator.state.leadership.LeaderTerm;
import io.bordermine.coordinator.state.leadership.LossAcceptance;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.coordinator.state.log.DiskWitness;
import io.bordermine.coordinator.state.log.LocalStateLog;
import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.coordinator.state.membership.MembershipEditor;
import io.bordermine.coordinator.state.membership.NodeReplacement;
import io.bordermine.coordinator.state.model.ChangeHistory;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.raft.RaftSettings;
import io.bordermine.coordinator.state.raft.RaftStateLog;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.ChangeMarks;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.health.DiskMonitor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.ratis.server.leader.LeaderState;
import org.jspecify.annotations.Nullable;

/** The state store of one coordinator, alone or in a group of three. Thread-safe. */
public final class CoordinatorStore implements ClusterStateStore, AutoCloseable {

  private static final String NOT_LEADER = "this coordinator is not the leader";
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final StateLog log;
  private final DiskMonitor disk;

  private final ValueReplicator attachmentReplicator;
  private final ValueFiles attachmentFiles;
  private final DocumentService documents;
  private final List<SiteNodes> initialSites;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Map<String, NodeReplacement.Handover> handovers = new ConcurrentHashMap<>();
  private volatile @Nullable LeaderTerm leaderTerm;
  private volatile Set<String> foundingSites = Set.of();
  private volatile long machineId;
  private boolean membershipComplete;
  private boolean lossRecorded;
  private boolean loggingLostChanges;
  private final CopyReports copyReports = new CopyReports(List.of());
  private @Nullable SharedSettings configuredSettings;
  private volatile Runnable changeListener = () -> {};

  private record Subscription(Executor executor, Listener listener) {}

  CoordinatorStore(
      DiskMonitor disk,
      String id,
      List<NodeEndpoint> peers,
      StateLog log,
      List<SiteNodes> initialSites,
      @Nullable PeerValues simulatedPeers)
      throws IOException {
    NodeRuntime runtime = disk.getRuntime();
    this.disk = disk;
    this.loop = runtime.loop();
    this.random = runtime.random();
    this.log = log;
    this.initialSites = List.copyOf(initialSites);
    Predicate<String> shouldCopyFrom =
        peerId -> log.getLeaderId().filter(List.of(id, peerId)::contains).isPresent();
    deleteCheckpointFiles(runtime.disk());
    attachmentFiles = new ValueFiles(runtime.disk(), Attachments.FILE_PREFIX);
    attachmentReplicator = new ValueReplicator(runtime, attachmentFiles, peers, shouldCopyFrom);
    documents =
        new DocumentService(
            runtime,
            log,
            this::requireTerm,
            new AttachmentStore(
                runtime,
                attachmentFiles,
                simulatedPeers == null ? attachmentReplicator : simulatedPeers));
    disk.start(() -> {});
    log.start(new RoleHandler());
  }

  /** Releases 0.1.0 and 0.2.0 kept the tiers in these files. The tiers are counted again. */
  private static void deleteCheckpointFiles(Disk disk) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.equals("checkpoint") || name.startsWith("checkpoint-")) {
        disk.delete(name);
      }
    }
  }

  /**
   * Reads the state of a single coordinator from its disk, blocking the caller.
   *
   * @param initialSites the configured sites; those that are not members are added
   * @param memory files that outlive the process but not a reboot, for the {@link DiskWitness}
   */
  public static CoordinatorStore openSingle(
      NodeRuntime runtime, String id, List<SiteNodes> initialSites, @Nullable Disk memory)
      throws IOException {
    var disk = new DiskMonitor(runtime, false);
    return new CoordinatorStore(
        disk, id, List.of(), new LocalStateLog(disk.getRuntime(), id, memory), initialSites, null);
  }

  /**
   * Starts one of three coordinators, blocking the caller while it reads its disk. Ratis has its
   * own threads and files, so this store does not run in the simulation.
   *
   * @param runtime needs an event loop without long tasks, because Raft heartbeats pass through it
   */
  public static CoordinatorStore openReplicated(
      NodeRuntime runtime,
      RaftSettings settings,
      List<SiteNodes> initialSites,
      @Nullable Disk memory)
      throws IOException {
    var disk = new DiskMonitor(runtime, true);
    var log = new RaftStateLog(disk, settings, memory);
    return new CoordinatorStore(disk, settings.id(), settings.peers(), log, initialSites, null);
  }

  @Override
  public void subscribe(Executor executor, Listener listener) {
    Subscription subscription = new Subscription(executor, listener);
    loop.execute(() -> {
      subscriptions.add(subscription);
      announceLeadership(List.of(subscription));
    });
  }

  @Override
  public CompletableFuture<Void> publish(long term, long membershipVersion, Cut cut) {
    return runAsLeader((current, result) -> {
      if (current.getTerm() == term) {
        current.publishCut(membershipVersion, cut, result);
      } else {
        LeaderTerm.failRequest(
            result, "term %d has ended; the current term is %d".formatted(term, current.getTerm()));
      }
    });
  }

  @Override
  public List<CopyStatus> exchangeCommitReports(List<CopyStatus> reports) {
    return log.exchangeCommitReports(reports);
  }

  @Override
  public void reportCopies(List<CopyStatus> copies) {
    ClusterState state = log.getState();
    log.setReachableSiteCount(
        (int)
            copies.stream()
                .map(CopyStatus::getSite)
                .distinct()
                .filter(site -> state.findSite(site).isPresent())
                .count());
    loop.execute(() -> {
      copyReports.replaceAllReports(copies);
      recordChangeEchoes(copies);
    });
  }

  @Override
  public void reportLoadingTiers(boolean loading) {
    log.setLoadingTiers(loading);
  }

  @Override
  public void reportSiteCopies(String site, List<CopyStatus> copies) {
    loop.execute(() -> {
      copyReports.replaceSiteReports(site, copies);
      recordChangeEchoes(copies);
    });
  }

  /** The entry with the notice also logs the lost changes. The next report repeats a failed one. */
  private void recordChangeEchoes(List<CopyStatus> copies) {
    if (leaderTerm != null && leaderTerm.recordChangeEchoes(copies) && !loggingLostChanges) {
      loggingLostChanges = true;
      Tasks.addCallbacks(
          documents.saveDocument(LossNotice.DOCUMENT_NAME, new byte[0]),
          loop,
          _ -> loggingLostChanges = false,
          _ -> loggingLostChanges = false);
    }
  }

  @Override
  public SiteAssignment describeLastChange(SiteAssignment assignment, List<ChangeMark> echoes) {
    ClusterState state = log.getState();
    ChangeHistory changes = state.getChanges();
    return changes.getLastChange().getNumber() == 0
        ? assignment
        : assignment.toBuilder()
            .setLastChange(
                changes.getLastChange().toBuilder()
                    .setSiteRetired(state.isRetired(assignment.getSite())))
            .addAllCheckedChanges(
                echoes.stream()
                    .filter(changes::containsChange)
                    .map(ChangeMarks::getId)
                    .distinct()
                    .toList())
            .build();
  }

  @Override
  public SharedSettings getCurrentSettings() {
    LeaderTerm current = leaderTerm;
    return current != null && current.areSettingsCurrent()
        ? log.getState().getChanges().settings()
        : SharedSettings.getDefaultInstance();
  }

  @Override
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  @Override
  public void reportEvidence(List<CopyStatus> copies) {
    loop.execute(() -> {
      copyReports.replaceAllReports(copies);
      recordChangeEchoes(copies);
      if (leaderTerm != null) {
        if (echoesUnknownLeadership(copies, leaderTerm)) {
          recordLoss(leaderTerm);
        }
        leaderTerm.recordEvidence(copies, foundingSites);
      }
    });
  }

  /** Returns whether a site has heard a leader whose entries this log lacks. */
  private boolean echoesUnknownLeadership(List<CopyStatus> copies, LeaderTerm term) {
    long currentId = term.describeLeadership(SiteAssignment.getDefaultInstance()).getLeadershipId();
    List<Long> knownIds = log.getState().getLeaderships().ids();
    return copies.stream()
        .map(CopyStatus::getLastLeadershipId)
        .anyMatch(id -> id != 0 && id != currentId && !knownIds.contains(id));
  }

  private void recordLoss(LeaderTerm term) {
    if (!lossRecorded && !term.hasEnded()) {
      lossRecorded = true;
      Tasks.addCallbacks(
          documents.saveDocument(LossNotice.DOCUMENT_NAME, new byte[0]),
          loop,
          _ -> {},
          _ ->
              loop.schedule(
                  RETRY_DELAY,
                  () -> {
                    lossRecorded = false;
                    recordLoss(term);
                  }));
    }
  }

  @Override
  public void abandonEchoes() {
    loop.execute(() -> {
      if (leaderTerm != null) {
        leaderTerm.abandonEchoes();
      }
    });
  }

  /** Sets the id of the machine that all coordinators run on; 0 if there is none. */
  public void setMachineId(long machineId) {
    this.machineId = machineId;
  }

  /** Sets the sites that the cluster was created with. Its first start waits for most of them. */
  public void setFoundingSites(List<String> sites) {
    foundingSites = Set.copyOf(sites);
  }

  @Override
  public Optional<SiteAssignment> findAssignment(String site) {
    LeaderTerm current = leaderTerm;
    return log.getState()
        .findAssignment(site)
        .map(this::describeHandover)
        .map(assignment -> current == null ? assignment : current.describeLeadership(assignment));
  }

  /** Asks {@code site} for {@code handover} until that is set to null. It is not logged. */
  void setHandover(String site, NodeReplacement.@Nullable Handover handover) {
    if (!Objects.equals(
        handover, handover == null ? handovers.remove(site) : handovers.put(site, handover))) {
      changeListener.run();
    }
  }

  private SiteAssignment describeHandover(SiteAssignment assignment) {
    NodeReplacement.Handover handover = handovers.get(assignment.getSite());
    if (handover == null) {
      return assignment;
    }
    SiteAssignment.Builder described = assignment.toBuilder();
    described
        .getDirectiveBuilder()
        .setHandoverMemberId(handover.memberId())
        .clearNodes()
        .addAllNodes(handover.nodes());
    return described.build();
  }

  public DocumentStore getDocuments() {
    return documents;
  }

  /** Returns the id of the coordinator that was last known to lead, which may be this one. */
  public Optional<String> getLeaderId() {
    return log.getLeaderId();
  }

  /** Returns whether the last poll of {@code peerId} has failed, or is overdue. */
  public boolean isPeerSilent(String peerId) {
    return log.isPeerSilent(peerId);
  }

  /** Returns why this coordinator is not ready; empty if it has caught up and knows the leader. */
  public Optional<String> findProblem() {
    return log.findProblem()
        .or(disk.getHealth()::findProblem)
        .or(() ->
            log.getState().isInitialized()
                ? Optional.empty()
                : Optional.of("the first membership is not stored yet"))
        .or(documents::findProblem);
  }

  /** A leader whose disk has a problem hands over, whichever component has met it. */
  public DiskMonitor getDiskMonitor() {
    return disk;
  }

  @Override
  public void close() {
    disk.cancel();
    attachmentReplicator.close();
    log.close();
  }

  EventLoop getLoop() {
    return loop;
  }

  RandomGenerator getRandom() {
    return random;
  }

  ValueFiles getAttachmentFiles() {
    return attachmentFiles;
  }

  ClusterState getState() {
    return log.getState();
  }

  /** Logs the change that {@code createChange} computes from the state just before it. */
  CompletableFuture<Void> submitCommand(Function<ClusterState, StateChange.Builder> createChange) {
    return runAsLeader((current, result) -> current.submitCommand(createChange, result));
  }

  CompletableFuture<Void> recordStatement(boolean formerDisksDeleted) {
    return CompletableFuture.runAsync(
        () -> requireTerm().recordStatement(formerDisksDeleted), loop);
  }

  CompletableFuture<Void> confirmCut(Set<String> lowerSites) {
    return runAsLeader((current, result) -> current.confirmCut(lowerSites, result));
  }

  /**
   * Deletes the loss notice, unless a part outside {@code lostParts} differs from the lost state.
   */
  public CompletableFuture<Void> deleteLossNotice(Set<StatePart> lostParts) {
    return documents.deleteDocument(
        LossNotice.DOCUMENT_NAME,
        () -> new LossAcceptance(log.getState(), copyReports).requireAcceptedParts(lostParts));
  }

  CompletableFuture<Set<String>> listUncertainMembers() {
    return CompletableFuture.supplyAsync(
        () -> requireTerm().getLeaderState().uncertainSites(), loop);
  }

  CompletableFuture<Void> changeMembership(Function<MembershipEditor, StateChange.Builder> edit) {
    return submitCommand(
        state -> edit.apply(new MembershipEditor(state, loop.currentTimeMillis())));
  }

  /**
   * Adds or retires {@code site}, and completes once another site has stored the change. A change
   * of its nodes alone needs no other site.
   */
  CompletableFuture<Void> changeMembers(
      String site, Function<MembershipEditor, StateChange.Builder> edit) {
    return composeAsLeader(term -> {
      ClusterState state = log.getState();
      // A repeated request has no event, and its first attempt may be unconfirmed.
      boolean needsWitness =
          Stream.concat(
                  state.getEvents().stream(),
                  edit.apply(new MembershipEditor(state, 0)).getEventsList().stream())
              .filter(event -> event.getSite().equals(site))
              .reduce((_, later) -> later)
              .filter(event -> List.of("add", "retire").contains(event.getType()))
              .isPresent();
      return needsWitness
          ? term.getConfirmations().runChange(site, () -> changeMembership(edit))
          : changeMembership(edit);
    });
  }

  /** Runs {@code request} on the event loop, and fails on a follower. */
  <T> CompletableFuture<T> composeAsLeader(Function<LeaderTerm, CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> request.apply(requireTerm()), loop);
  }

  void initializeSettings(SharedSettings configured) {
    var _ = log.exchangeConfiguredSettings(configured);
    loop.execute(() -> {
      configuredSettings = configured;
      if (leaderTerm != null) {
        leaderTerm.initializeSettings(configured);
      }
    });
  }

  /** Returns whether this coordinator's state lacks a change that answers depend on. */
  public boolean isOutdated() {
    return log.getState().getChanges().outdated();
  }

  /** Returns the warning about lost changes, for the cluster's status. */
  public Optional<String> findLossWarning() {
    return isOutdated()
        ? Optional.of("queries are refused: " + LossNotice.REFUSAL)
        : LossNotice.findWarning(documents);
  }

  private LeaderTerm requireTerm() {
    LeaderTerm current = leaderTerm;
    if (current == null || !isMembershipComplete()) {
      throw new BordermineException(ErrorCode.UNAVAILABLE, NOT_LEADER);
    }
    return current;
  }

  private CompletableFuture<Void> runAsLeader(
      BiConsumer<LeaderTerm, CompletableFuture<Void>> request) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(() -> {
      if (leaderTerm == null) {
        LeaderTerm.failRequest(result, NOT_LEADER);
      } else {
        request.accept(leaderTerm, result);
      }
    });
    return result;
  }

  private void announceLeadership(List<Subscription> recipients) {
    if (leaderTerm != null && isMembershipComplete()) {
      LeaderState state = leaderTerm.getLeaderState();
      recipients.forEach(
          recipient -> recipient.executor.execute(() -> recipient.listener.onLeading(state)));
    }
  }

  /** At its start, a single coordinator's old disk may lack a site that answers must not omit. */
  private boolean isMembershipComplete() {
    if (!membershipComplete) {
      ClusterState state = log.getState();
      membershipComplete =
          log instanceof LocalStateLog
              ? new MembershipEditor(state, 0).findConfigurationChange(initialSites).isEmpty()
              : state.isInitialized();
    }
    return membershipComplete;
  }

  private void initializeMembership() {
    if (leaderTerm != null && !isMembershipComplete()) {
      Tasks.addCallbacks(
          changeMembership(editor ->
              editor.findConfigurationChange(initialSites).orElseGet(StateChange::newBuilder)),
          loop,
          _ -> initializeMembership(),
          _ -> loop.schedule(RETRY_DELAY, this::initializeMembership));
    }
  }

  private final class RoleHandler implements StateLog.RoleListener {
    @Override
    public void onLeading(long term, LogProof proof) {
      leaderTerm =
          new LeaderTerm(
              loop,
              log,
              term,
              random.nextLong() | 1,
              () -> machineId,
              proof,
              copyReports,
              () -> announceLeadership(subscriptions));
      leaderTerm.setChangeListener(() -> changeListener.run());
      lossRecorded = false;
      if (log.hasLostMajority() && log.getState().isInitialized()) {
        recordLoss(leaderTerm);
      }
      leaderTerm.start();
      announceLeadership(subscriptions);
      initializeMembership();
      documents.deleteUnusedAttachments(leaderTerm);
      recordChangeEchoes(copyReports.listReports());
      if (configuredSettings != null) {
        leaderTerm.initializeSettings(configuredSettings);
      }
    }

    @Override
    public void onFollowing() {
      subscriptions.forEach(
          recipient -> recipient.executor.execute(recipient.listener::onFollowing));
      requireNonNull(leaderTerm).end();
      leaderTerm = null;
    }
  }
}
