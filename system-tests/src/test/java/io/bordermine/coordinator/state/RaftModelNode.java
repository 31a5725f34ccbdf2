package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.RaftModel.DurableState;
import io.bordermine.coordinator.state.RaftModel.RaftEntry;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.log.DiskWitness;
import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.raft.CommitReportExchange;
import io.bordermine.coordinator.state.raft.LeadershipPolicy;
import io.bordermine.coordinator.state.raft.RaftNode;
import io.bordermine.coordinator.state.raft.RaftTransport;
import io.bordermine.coordinator.state.raft.RecoveryGate;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.PeerStatusRequest;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.health.DiskMonitor;
import io.bordermine.simulation.SimulatedNode;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Textbook Raft with pre-votes, behind the real {@link RecoveryGate}, {@link DiskWitness} and
 * {@link LeadershipPolicy}. It calls them where {@link RaftNode} and {@link RaftTransport} do.
 */
final class RaftModelNode implements StateLog {
  private static final String FILE_NAME = "raft.log";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  final CoordinatorStore store;
  private final RaftModel group;
  private final SimulatedNode machine;
  private final String id;
  private final NodeRuntime runtime;
  private final RecoveryGate gate;
  private final LeadershipPolicy policy;
  private final DiskMonitor disk;
  private final CommitReportExchange commitReports = new CommitReportExchange();
  private final DiskWitness witness;
  private final List<RaftModelChannel> channels;
  private final Queue<PendingAppend> appends = new ArrayDeque<>();
  private DurableState durable;
  private RaftEntry committed = RaftEntry.NONE;
  private String leaderId = "";
  private long lastContactNanos;
  private Vote electingVote = new Vote(0, false, LogProof.POSSIBLY_STALE);
  private long leadingTerm;
  private @Nullable RoleListener listener;

  private record PendingAppend(RaftEntry entry, CompletableFuture<Void> result) {}

  private record Vote(long term, boolean granted, LogProof proof) {}

  private interface ReplyHandler<T> {
    void handleReply(T reply) throws IOException;
  }

  RaftModelNode(
      RaftModel group,
      SimulatedNode machine,
      NodeRuntime runtime,
      List<NodeEndpoint> peers,
      List<SiteNodes> initialSites)
      throws IOException {
    this.group = group;
    this.machine = machine;
    this.runtime = runtime;
    id = machine.getHost();
    try (Disk.File file = runtime.disk().open(FILE_NAME)) {
      durable =
          Frames.readFrame(file, 0)
              .map(group::decodeState)
              .orElse(new DurableState(0, "", RaftEntry.NONE));
    }
    runtime.disk().syncDirectory();
    List<String> peerIds = peers.stream().map(NodeEndpoint::getId).toList();
    policy = new LeadershipPolicy(id);
    gate = new RecoveryGate(id, peerIds, runtime.random());
    witness =
        new DiskWitness(
            runtime.disk(),
            machine.mountSharedMemory(),
            runtime.random().nextLong(),
            readPosition());
    channels =
        peerIds.stream().map(peerId -> new RaftModelChannel(group, this, runtime, peerId)).toList();
    disk = new DiskMonitor(runtime, false);
    store =
        new CoordinatorStore(
            disk, id, List.of(), this, initialSites, new AttachmentPeerModel(group, id));
  }

  @Override
  public void start(RoleListener roleListener) {
    listener = roleListener;
    RaftModelChannel.serveRequests(group, this, runtime);
    channels.forEach(this::pollPeer);
    checkTimeouts();
  }

  /**
   * Returns the term in which this running node leads and has applied all earlier entries, or 0.
   */
  long getLeadingTerm() {
    return machine.isRunning() ? leadingTerm : 0;
  }

  boolean isRunning() {
    return machine.isRunning();
  }

  void scheduleElection() {
    runtime.loop().execute(() -> runUnlessDiskFails(this::startElection));
  }

  private void pollPeer(RaftModelChannel channel) {
    PeerStatusRequest request = gate.createStatusRequest(channel.peerId);
    Runnable scheduleNextPoll =
        () -> runtime.loop().schedule(POLL_INTERVAL, () -> pollPeer(channel));
    Tasks.addCallbacks(
        channel.sendRequest(peer -> peer.describeStatus(request)),
        runtime.loop(),
        status -> {
          handleStatus(channel, status);
          scheduleNextPoll.run();
        },
        failure -> {
          gate.recordFailure(channel.peerId, !(failure instanceof SocketTimeoutException));
          scheduleNextPoll.run();
        });
  }

  private void handleStatus(RaftModelChannel channel, PeerStatus status) {
    long nowNanos = runtime.loop().nanoTime();
    gate.recordStatus(channel.peerId, status, readPosition());
    policy.setSyncDuration(group.syncDurationsByHost.getOrDefault(id, disk.getSyncDuration()));
    policy.recordStatus(channel.peerId, status, nowNanos);
    commitReports.recordStatus(channel.peerId, status);
    if (leadingTerm > 0 && appends.isEmpty() && status.getLeader().equals(id)) {
      if (!status.getCaughtUp()) {
        var _ =
            appendChange(
                StateChange.newBuilder()
                    .setTerm(leadingTerm)
                    .setVerified(getLeaderProof() == LogProof.COMPLETE)
                    .build());
      } else if (policy.takeTransferDecision(channel.peerId)) {
        group.startElection(channel.peerId);
      }
    }
    if (isLeader() || leaderId.equals(channel.peerId)) {

      AttachmentCopyModel.pullValues(channel, store, runtime.loop());
    }
    if (isLeader()) {
      sendEntries(channel);
    } else if (!leaderId.isEmpty()
        && policy.shouldStartElection(leaderId, readPosition(), channel.peerId, status, nowNanos)) {
      scheduleElection();
    }
  }

  private PeerStatus describeStatus(PeerStatusRequest request) {
    PeerStatus.Builder status =
        gate.answerStatusRequest(request, this::readPosition)
            .setLeader(leaderId)
            .setCaughtUp(getProof() == LogProof.COMPLETE);
    return policy
        .describeStatus(commitReports.describeStatus(status), runtime.loop().nanoTime())
        .build();
  }

  private void checkTimeouts() {
    long silenceNanos = runtime.loop().nanoTime() - lastContactNanos;
    if (silenceNanos > (isLeader() ? MAX_TIMEOUT_NANOS : MIN_TIMEOUT_NANOS)) {
      stepDown();
      requestVotes(durable.term() + 1, true);
    }
    runtime
        .loop()
        .schedule(Duration.ofMillis(runtime.random().nextInt(200, 700)), this::checkTimeouts);
  }

  private void startElection() throws IOException {
    stepDown();
    persistState(new DurableState(durable.term() + 1, id, durable.lastEntry()));
    requestVotes(durable.term(), false);
  }

  private void requestVotes(long term, boolean preVote) {
    RaftEntry lastEntry = durable.lastEntry();
    long ownTerm = durable.term();
    if (!gate.allowsCandidate(lastEntry.getPositionInTerm(term))) {
      runUnlessDiskFails(() -> adoptTerm(gate.getFenceTerm()));
      return;
    }
    for (RaftModelChannel channel : channels) {
      sendRaftRequest(
          channel,
          peer -> peer.handleVoteRequest(id, term, lastEntry, preVote),
          vote -> {
            if (!vote.granted()) {
              adoptTerm(vote.term());
            } else if (durable.term() == ownTerm && leaderId.isEmpty()) {
              if (preVote) {
                startElection();
              } else {
                startLeading(vote);
              }
            }
          });
    }
  }

  private Vote handleVoteRequest(
      String candidateId, long term, RaftEntry lastEntry, boolean preVote) throws IOException {
    if (!gate.allowsCandidate(lastEntry.getPositionInTerm(term))) {
      return new Vote(gate.getFenceTerm(), false, LogProof.POSSIBLY_STALE);
    }
    boolean eligible = term >= durable.term() && !durable.lastEntry().isAfter(lastEntry);
    if (preVote) {
      return new Vote(durable.term(), eligible && leaderId.isEmpty(), LogProof.POSSIBLY_STALE);
    }
    adoptTerm(term);
    boolean granted = eligible && List.of("", candidateId).contains(durable.votedFor());
    if (granted) {
      persistState(new DurableState(term, candidateId, durable.lastEntry()));
      lastContactNanos = runtime.loop().nanoTime();
    }
    return new Vote(durable.term(), granted, getProof());
  }

  private void startLeading(Vote vote) {
    leaderId = id;
    lastContactNanos = runtime.loop().nanoTime();
    electingVote = vote;
    var _ = appendChange(StateChange.newBuilder().setTerm(vote.term()).build());
  }

  @Override
  public CompletableFuture<Void> appendChange(StateChange change) {
    if (!isLeader() || change.getTerm() != durable.term()) {
      return CompletableFuture.failedFuture(
          new IOException("term " + change.getTerm() + " has ended"));
    }
    var append =
        new PendingAppend(durable.lastEntry().createSuccessor(change), new CompletableFuture<>());
    appends.add(append);
    runUnlessDiskFails(() -> {
      persistState(new DurableState(durable.term(), id, append.entry()));
      channels.forEach(this::sendEntries);
    });
    return append.result();
  }

  private void sendEntries(RaftModelChannel channel) {
    long term = durable.term();
    RaftEntry lastEntry = durable.lastEntry();
    RaftEntry committedEntry = committed;
    sendRaftRequest(
        channel,
        peer -> peer.handleEntries(id, term, lastEntry, committedEntry),
        peerTerm -> {
          adoptTerm(peerTerm);
          if (isLeader() && durable.term() == term) {
            lastContactNanos = runtime.loop().nanoTime();
            commitEntry(lastEntry);
          }
        });
  }

  private long handleEntries(
      String senderId, long term, RaftEntry lastEntry, RaftEntry committedEntry)
      throws IOException {
    if (!gate.allowsLeader(term)) {
      throw new IOException("leader term " + term + " does not pass the fence");
    }
    adoptTerm(term);
    if (term == durable.term()) {
      assertTrue(leaderId.isEmpty() || leaderId.equals(senderId), "two leaders in one term");
      leaderId = senderId;
      lastContactNanos = runtime.loop().nanoTime();
      if (lastEntry.isAfter(durable.lastEntry())) {
        persistState(new DurableState(term, durable.votedFor(), lastEntry));
      }
      commitEntry(committedEntry);
    }
    return durable.term();
  }

  private void commitEntry(RaftEntry entry) throws IOException {
    if (entry.isAfter(committed)) {
      committed = entry;
    }
    if (getProof() != LogProof.POSSIBLY_STALE) {
      witness.recordProgress(readPosition());
    }
    if (isLeader() && leadingTerm == 0) {
      leadingTerm = durable.term();
      long term = leadingTerm;
      LogProof proof = getLeaderProof();
      LoggerFactory.getLogger(RaftModelNode.class)
          .info("{} leads in term {} (log: {})", id, term, proof);
      runtime.loop().execute(() -> requireNonNull(listener).onLeading(term, proof));
    }
    while (!appends.isEmpty() && !appends.element().entry().isAfter(committed)) {
      appends.remove().result().complete(null);
    }
  }

  /** Both gates check the exchange. A failed request is repeated by the next poll or timeout. */
  private <T> void sendRaftRequest(
      RaftModelChannel channel, RaftModelChannel.Request<T> request, ReplyHandler<T> handler) {
    if (gate.allowsPeer(channel.peerId)) {
      Tasks.addCallbacks(
          channel.sendRequest(peer -> {
            if (!peer.gate.allowsPeer(id)) {
              throw new IOException("the gate refuses " + id);
            }
            return request.executeAt(peer);
          }),
          runtime.loop(),
          reply -> {
            if (gate.allowsPeer(channel.peerId)) {

              runUnlessDiskFails(() -> handler.handleReply(reply));
            }
          },
          _ -> {});
    }
  }

  private void adoptTerm(long term) throws IOException {
    if (term > durable.term()) {
      stepDown();
      persistState(new DurableState(term, "", durable.lastEntry()));
    }
  }

  private void stepDown() {
    leaderId = "";
    if (leadingTerm > 0) {
      leadingTerm = 0;
      runtime.loop().execute(requireNonNull(listener)::onFollowing);
    }
    while (!appends.isEmpty()) {
      appends.remove().result().completeExceptionally(new IOException("the leadership has ended"));
    }
  }

  private void persistState(DurableState next) throws IOException {
    Frames.replaceFile(runtime.disk(), FILE_NAME, group.encodeState(next));
    durable = next;
  }

  private void runUnlessDiskFails(Tasks.IoAction action) {
    try {
      action.run();
    } catch (IOException diskFailure) {
      stepDown();
    }
  }

  private RaftPosition readPosition() {
    return durable.lastEntry().getPositionInTerm(durable.term());
  }

  private boolean isLeader() {
    return leaderId.equals(id);
  }

  private LogProof getProof() {
    return witness.getProof(gate.isAboveFence(committed.lastVerified()));
  }

  private LogProof getLeaderProof() {
    return committed.lastVerified().getLastEntryTerm() == durable.term()
        ? LogProof.COMPLETE
        : DiskWitness.combineProofs(
            getProof(),
            electingVote.term() == durable.term() ? electingVote.proof() : LogProof.POSSIBLY_STALE);
  }

  @Override
  public List<CopyStatus> exchangeCommitReports(List<CopyStatus> reports) {
    return commitReports.exchangeReports(reports);
  }

  @Override
  public List<SharedSettings> exchangeConfiguredSettings(SharedSettings configured) {
    return commitReports.exchangeSettings(configured);
  }

  @Override
  public void setLoadingTiers(boolean loading) {
    policy.setLoadingTiers(loading);
  }

  @Override
  public void setReachableSiteCount(int siteCount) {
    policy.setReachableSiteCount(siteCount);
  }

  @Override
  public ClusterState getState() {
    return committed.state();
  }

  @Override
  public Optional<String> getLeaderId() {
    return leaderId.isEmpty() ? Optional.empty() : Optional.of(leaderId);
  }

  @Override
  public Optional<String> findProblem() {
    return !leaderId.isEmpty() && getProof() == LogProof.COMPLETE && !gate.isAwaitingPromise()
        ? Optional.empty()
        : Optional.of(
            "recovering=%s, leader=%s, term=%d"
                .formatted(gate.isRecovering(), leaderId, durable.term()));
  }

  @Override
  public void close() {}
}
