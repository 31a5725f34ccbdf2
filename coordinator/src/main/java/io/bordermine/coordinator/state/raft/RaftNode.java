package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.io.PeerChannel;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.log.DiskWitness;
import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.LogHistory;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.PeerStatusRequest;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server behind its recovery gate. After a failure a new instance recovers. */
public final class RaftNode implements Closeable {
  /** At one check a second, this exceeds two election timeouts. */
  private static final int MAX_CHECKS_WITHOUT_VOTE_REQUEST = 3;

  /** At one check a second, this exceeds the syncs of a slow disk. */
  static final int MAX_CHECKS_WITHOUT_SYNC = 10;

  static final String FAILURE_DESCRIPTION = "the Raft server has failed and is restarting";

  /** The leader refuses entries while it transfers leadership. */
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);

  private final RaftSettings settings;
  private final RaftDirectory directory;
  private final LeadershipPolicy policy;
  private final CommitReportExchange commitReports;
  private final RecoveryGate gate;
  private final RaftTransport transport;
  private final RaftStateMachine stateMachine;
  private final RaftThreadGroup threads;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final DiskWitness witness;
  private final LogHistory historyAtStart;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final AtomicBoolean catchUpEntryInFlight = new AtomicBoolean();
  private final AtomicInteger checksWithoutVoteRequest = new AtomicInteger();
  private final AtomicInteger checksWithoutSync = new AtomicInteger();
  private final AtomicLong checkedFlushIndex = new AtomicLong();
  private final Map<String, Boolean> logLossByPeerId = new ConcurrentHashMap<>();

  /** A term in which {@code node} leads and has applied all earlier entries. */
  record Leadership(RaftNode node, long term) {}

  RaftNode(
      NodeRuntime runtime,
      RaftSettings settings,
      @Nullable Disk memory,
      CommitReportExchange commitReports,
      Runnable onRoleChange)
      throws IOException {
    this.settings = settings;
    this.commitReports = commitReports;
    directory = new RaftDirectory(settings);
    long snapshotIndex = directory.prepareFiles();
    policy = new LeadershipPolicy(settings.id());
    gate = new RecoveryGate(settings.id(), settings.getPeerIds(), new SecureRandom());
    if (hasFollowed(settings)) {
      policy.markFormerFollower();
    }
    transport =
        new RaftTransport(
            runtime, settings.peers(), gate, () -> policy.defersCandidacy(System.nanoTime()));
    threads = new RaftThreadGroup(settings.id());
    stateMachine = new RaftStateMachine(onRoleChange);
    Path logDirectory = settings.getLogDirectory();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.id()))
            .setGroup(settings.createGroup())
            .setProperties(settings.createProperties())
            .setParameters(NodeRpcType.createParameters(transport))
            .setStateMachine(stateMachine)
            .setThreadGroup(threads)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(RaftSettings.GROUP_ID);
      if (stateMachine.getLastAppliedTermIndex().getIndex() < snapshotIndex) {
        throw new IOException("Ratis has not loaded the snapshot at index " + snapshotIndex);
      }
      historyAtStart = LogHistories.readHistory(division.getRaftLog(), stateMachine.getHistory());
      witness =
          new DiskWitness(runtime.disk(), memory, new SecureRandom().nextLong(), readPosition());
    } catch (IOException | RuntimeException e) {
      transport.close();
      server.close();
      throw e;
    }
    if (getLastEntry().getIndex() < getSnapshotEntry().getIndex()) {
      // Ratis cannot append to such a log. The next instance starts from the snapshot alone.
      server.close();
      deleteLogSegments(logDirectory);
    } else if (division.getInfo().getCurrentTerm() < getLastEntry().getTerm()) {
      // No candidate could pass the fence from such a term. The next instance has its log's term.
      long term = getLastEntry().getTerm();
      server.close();
      writeTerm(logDirectory.resolve("raft-meta"), term);
    }
  }

  /** An unreadable term must not cost the log, which has checksums of its own. */
  public static boolean isTermFileValid(Path termFile) {
    try {
      return Files.readString(termFile, StandardCharsets.ISO_8859_1)
          .matches("(#[ -~]*\n)*term=[0-9]{1,9}\nvotedFor=[\\w-]*\n");
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns whether there has been a term, and this coordinator was no candidate in the last. */
  private static boolean hasFollowed(RaftSettings settings) throws IOException {
    List<String> lines =
        Files.readAllLines(
            settings.getLogDirectory().resolve("raft-meta"), StandardCharsets.ISO_8859_1);
    return !lines.contains("term=0") && !lines.contains("votedFor=" + settings.id());
  }

  public static void writeTerm(Path termFile, long term) throws IOException {
    FileDisk.replaceFile(termFile, "term=" + term + "\nvotedFor=\n");
  }

  private static void deleteLogSegments(Path logDirectory) throws IOException {
    try (var segments = Files.newDirectoryStream(logDirectory, "log_*")) {
      for (Path segment : segments) {
        Files.delete(segment);
      }
    }
  }

  ClusterState getState() {
    return stateMachine.getState();
  }

  /** Ratis stops after a disk error and after a process pause of a minute. */
  boolean hasFailed() {
    return stateMachine.hasLogFailed()
        || threads.hasFailed()
        || checksWithoutVoteRequest.get() > MAX_CHECKS_WITHOUT_VOTE_REQUEST
        || !division.getInfo().isAlive();
  }

  /** Ratis may close itself on another thread, and {@link #close} then returns at once. */
  boolean hasReleasedFiles() {
    return division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED;
  }

  /**
   * Lets {@link #hasFailed} cover a candidate that could not persist its term, whose next election
   * Ratis never starts. Must be called once a second.
   */
  void checkElection() {
    boolean stalled = !transport.takeVoteActivity() && division.getInfo().isCandidate();
    checksWithoutVoteRequest.updateAndGet(count -> stalled ? count + 1 : 0);
  }

  /**
   * Returns whether this leader should leave the group to its two followers. Ratis keeps a leader
   * whose disk is stalled, or full beyond its preallocated segment. Must be called once a second.
   */
  boolean checkLeaderDisk(boolean unwritable) {
    long flushIndex = division.getRaftLog().getFlushIndex();
    boolean stalled =
        checkedFlushIndex.getAndSet(flushIndex) == flushIndex
            && (flushIndex < getLastEntry().getIndex() || directory.isSyncing());
    int checkCount = checksWithoutSync.updateAndGet(count -> stalled ? count + 1 : 0);
    return division.getInfo().isLeader()
        && settings.getPeerIds().stream()
            .allMatch(peerId -> gate.findStatus(peerId).filter(PeerStatus::getCaughtUp).isPresent())
        && (checkCount > MAX_CHECKS_WITHOUT_SYNC || unwritable);
  }

  boolean isHistoryAbandoned() {
    return gate.isHistoryAbandoned();
  }

  private LogHistory getHistory() {
    LogHistory applied = stateMachine.getHistory();
    return applied.getCommittedIndex() > historyAtStart.getCommittedIndex()
        ? applied
        : historyAtStart;
  }

  boolean hasLostMajority() {
    return Collections.frequency(logLossByPeerId.values(), true) + (isLogLost() ? 1 : 0) >= 2;
  }

  private boolean isLogLost() {
    return directory.isLogLost() && !isCaughtUp();
  }

  void setReachableSiteCount(int siteCount) {
    policy.setReachableSiteCount(siteCount);
  }

  void setLoadingTiers(boolean loading) {
    policy.setLoadingTiers(loading);
  }

  Optional<Leadership> findLeadership() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term && !hasFailed()
        ? Optional.of(new Leadership(this, term))
        : Optional.empty();
  }

  LogProof getLeaderProof(long term) {
    return stateMachine.getLastVerifiedEntry().getTerm() == term
        ? LogProof.COMPLETE
        : DiskWitness.combineProofs(getProof(), transport.getVoterProof(term));
  }

  Optional<String> getLeaderId() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(RaftPeerId::toString)
        .filter(leaderId -> !leaderId.equals(settings.id()) || division.getInfo().isLeaderReady());
  }

  Optional<String> findProblem() {
    if (hasFailed()) {
      return Optional.of(FAILURE_DESCRIPTION);
    }
    if (gate.isRecovering()) {
      List<String> conflicting = gate.listConflictingPeers();
      List<String> missing =
          settings.getPeerIds().stream()
              .filter(peerId -> gate.findStatus(peerId).isEmpty() && !conflicting.contains(peerId))
              .toList();
      if (missing.isEmpty() && !conflicting.isEmpty() && !isHistoryAbandoned()) {
        return Optional.of(
            "the Raft logs of %s and of coordinators %s have different histories: on the machine whose disk is outdated, run `bordermine cluster stop`, empty the data directory, and run `bordermine cluster start`"
                .formatted(settings.id(), conflicting));
      }
      return Optional.of(
          "this coordinator has restarted and waits for coordinators %s: run `bordermine cluster start` there, with an empty data directory if the machine is lost"
              .formatted(missing));
    }
    List<String> oneWayPeers = gate.listOneWayPeers();
    if (!isCaughtUp() && !oneWayPeers.isEmpty()) {
      return Optional.of(
          "coordinators %s do not reach this one; if it has moved, restart them with the new cluster.json"
              .formatted(oneWayPeers));
    }
    if (getLeaderId().isEmpty()) {
      return Optional.of("the coordinators have no leader");
    }
    return isCaughtUp() && !gate.isAwaitingPromise()
        ? Optional.empty()
        : Optional.of("this coordinator is catching up");
  }

  CompletableFuture<Void> appendChange(StateChange change) throws IOException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setCallId(nextCallId.incrementAndGet())
            .setServerId(server.getId())
            .setGroupId(RaftSettings.GROUP_ID)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(change.toByteArray())))
            .build();
    return server
        .submitClientRequestAsync(request)
        .thenCompose(reply ->
            Tasks.runAsync(
                Runnable::run,
                () -> {
                  if (!reply.isSuccess()
                      || !reply
                          .getMessage()
                          .getContent()
                          .equals(RaftStateMachine.APPLIED.getContent())) {
                    throw new IOException(
                        "the entry was not committed in term " + change.getTerm(),
                        reply.getException());
                  }
                  prepareAcknowledgement();
                }));
  }

  private void prepareAcknowledgement() throws IOException {
    RaftPosition position = readPosition();
    directory.syncSegmentNames(position.getLastEntryTerm());
    if (getProof() != LogProof.POSSIBLY_STALE) {
      witness.recordProgress(position);
    }
  }

  PeerReply.Builder handleRequest(PeerRequest request) throws IOException {
    if (request.hasStatus()) {
      return PeerReply.newBuilder().setStatus(answerPoll(request.getStatus()));
    }
    PeerReply.Builder reply =
        PeerReply.newBuilder()
            .setProof(getProof())
            .setPayload(transport.handleRequest(server, request));
    if (request.hasInstallSnapshot()) {
      directory.syncSnapshots();
    }
    prepareAcknowledgement();
    return reply;
  }

  private PeerStatus.Builder answerPoll(PeerStatusRequest request) throws IOException {
    String leaderId = getLeaderId().orElse("");
    if (leaderId.equals(request.getSender())
        && request.getLeaderTerm() == division.getInfo().getCurrentTerm()) {
      transport.recordLeaderContact(server, leaderId, request.getLeaderTerm());
    }
    PeerStatus.Builder status =
        gate.answerStatusRequest(request, this::readPosition)
            .setLeader(leaderId)
            .setLogLost(isLogLost())
            .setCaughtUp(isCaughtUp());
    if (request.getRecovering()) {
      status.setHistory(getHistory());
    }
    return commitReports.describeStatus(policy.describeStatus(status, System.nanoTime()));
  }

  /** Asks {@code peerId} for its status and acts on the result. */
  void pollPeer(String peerId, PeerChannel channel, Duration syncDuration) throws IOException {
    policy.setSyncDuration(syncDuration);
    if (isCaughtUp()) {
      directory.recordCatchUp();
    }
    PeerStatusRequest.Builder request = gate.createStatusRequest(peerId).toBuilder();
    // A new leader may need long to send an earlier entry before it is ready.
    long term = division.getInfo().getCurrentTerm();
    request.setLeaderTerm(division.getInfo().isLeader() ? term : 0);
    PeerStatus status;
    try {
      status = channel.call(PeerRequest.newBuilder().setStatus(request)).getStatus();
    } catch (IOException e) {
      gate.recordFailure(peerId, !(e instanceof SocketTimeoutException));
      return;
    }
    if (LogHistories.areConflicting(historyAtStart, status.getHistory())) {
      gate.recordConflict(peerId, status);
      return;
    }
    RaftPosition position = readPosition();
    logLossByPeerId.put(peerId, status.getLogLost());
    gate.recordStatus(peerId, status, position);
    long nowNanos = System.nanoTime();
    if (!gate.isRecovering()) {
      policy.recordRecovery(nowNanos);
    }
    policy.recordStatus(peerId, status, nowNanos);
    commitReports.recordStatus(peerId, status);
    if (status.getLeader().equals(settings.id())
        && status.getPosition().getTerm() == position.getTerm()) {
      transport.recordFollowerContact(peerId);
      if (!status.getCaughtUp()) {
        appendCatchUpEntry();
      } else if (policy.takeTransferDecision(peerId)) {
        transferLeadership(peerId);
      }
    }
    Optional<String> leaderId = getLeaderId();
    if (leaderId.isPresent()
        && policy.shouldStartElection(leaderId.get(), position, peerId, status, nowNanos)) {
      startElection(leaderId.get());
    }
  }

  private void transferLeadership(String peerId) throws IOException {
    LoggerFactory.getLogger(RaftNode.class)
        .warn(
            "Transferring leadership to {}, which reaches more sites or has a better disk", peerId);
    var _ =
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                clientId,
                server.getId(),
                RaftSettings.GROUP_ID,
                nextCallId.incrementAndGet(),
                RaftPeerId.valueOf(peerId),
                TRANSFER_TIMEOUT.toMillis()));
  }

  /**
   * A restarted follower has caught up once it applies an entry above its fence. Ratis also needs a
   * new entry to notice that a follower's log has become shorter.
   */
  private void appendCatchUpEntry() throws IOException {
    Optional<Leadership> leadership = findLeadership();
    if (leadership.isPresent() && catchUpEntryInFlight.compareAndSet(false, true)) {
      long term = leadership.get().term;
      var _ =
          appendChange(
                  StateChange.newBuilder()
                      .setTerm(term)
                      .setVerified(getLeaderProof(term) == LogProof.COMPLETE)
                      .build())
              .whenComplete((_, _) -> catchUpEntryInFlight.set(false));
    }
  }

  /** Skips the election timeout, by the request that a leader sends to transfer leadership. */
  private void startElection(String leaderId) throws IOException {
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(RaftTransport.createRequestHeader(leaderId))
            .setLeaderLastEntry(getLastEntry().toProto())
            .build());
  }

  /**
   * Only a verified entry lets this coordinator vouch for the log after the loss of another disk.
   */
  private boolean isCaughtUp() {
    return getProof() == LogProof.COMPLETE;
  }

  private LogProof getProof() {
    return witness.getProof(gate.isAboveFence(toPosition(0, stateMachine.getLastVerifiedEntry())));
  }

  private RaftPosition readPosition() {
    return toPosition(division.getInfo().getCurrentTerm(), getLastEntry());
  }

  private TermIndex getLastEntry() {
    return Objects.requireNonNullElseGet(
        division.getRaftLog().getLastEntryTermIndex(), this::getSnapshotEntry);
  }

  private TermIndex getSnapshotEntry() {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
  }

  private static RaftPosition toPosition(long term, TermIndex lastEntry) {
    return LogPositions.createPosition(term, lastEntry.getTerm(), lastEntry.getIndex());
  }

  @Override
  public void close() throws IOException {
    transport.close();
    server.close();
  }

  boolean isPeerSilent(String peerId) {
    // A poll fails only 2 s after a leader's loss, which is long after the election.
    return gate.hasFailedPoll(peerId) || policy.isSilent(peerId, System.nanoTime());
  }
}
