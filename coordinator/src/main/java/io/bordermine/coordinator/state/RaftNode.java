package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.coordinator.state.wire.PeerStatus;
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
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server behind its recovery gate. After a failure a new instance recovers. */
final class RaftNode implements Closeable {
  private final RaftSettings settings;
  private final RecoveryGate gate;
  private final RaftTransport transport;
  private final RaftStateMachine stateMachine;
  private final RaftThreadGroup threads;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final DiskWitness witness;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final AtomicBoolean catchUpEntryInFlight = new AtomicBoolean();

  /** A term in which {@code node} leads and has applied all earlier entries. */
  record Leadership(RaftNode node, long term) {}

  RaftNode(NodeRuntime runtime, RaftSettings settings, @Nullable Disk memory, Runnable onRoleChange)
      throws IOException {
    this.settings = settings;
    gate = new RecoveryGate(settings.id(), settings.getPeerIds(), new SecureRandom());
    transport = new RaftTransport(runtime, settings.peers(), gate);
    threads = new RaftThreadGroup(settings.id());
    stateMachine = new RaftStateMachine(onRoleChange);
    Path logDirectory = settings.getLogDirectory();
    // The stored copy of the group has no checksum, and the group never changes.
    Files.deleteIfExists(logDirectory.resolve("raft-meta.conf"));
    // Ratis empties this file when a write of it fails. The gate makes a lost term harmless.
    Path termFile = logDirectory.resolve("raft-meta");
    if (Files.exists(termFile) && !isTermFileValid(termFile)) {
      writeTerm(termFile, 0);
    }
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
      long startIndex = division.getRaftLog().getStartIndex();
      if (startIndex > getSnapshotEntry().getIndex() + 1) {
        throw new IOException(
            "the log starts at index " + startIndex + " after snapshot " + getSnapshotEntry());
      }
      witness =
          new DiskWitness(runtime.disk(), memory, new SecureRandom().nextLong(), readPosition());
    } catch (IOException | RuntimeException e) {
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
      writeTerm(termFile, term);
    }
  }

  /** An unreadable term must not cost the log, which has checksums of its own. */
  private static boolean isTermFileValid(Path termFile) throws IOException {
    return Files.readString(termFile, StandardCharsets.ISO_8859_1)
        .matches("(#[ -~]*\n)*term=[0-9]{1,9}\nvotedFor=[\\w-]*\n");
  }

  private static void writeTerm(Path termFile, long term) throws IOException {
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
    return stateMachine.hasLogFailed() || threads.hasFailed() || !division.getInfo().isAlive();
  }

  /** Must be called periodically, so that {@link #hasFailed} covers an abandoned election. */
  void checkElection() {
    threads.checkElection(division.getInfo());
  }

  Optional<Leadership> findLeadership() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term && !hasFailed()
        ? Optional.of(new Leadership(this, term))
        : Optional.empty();
  }

  /**
   * An entry is lost only if both of its holders lose it before either has caught up. Every
   * majority then includes a coordinator that is not verified.
   */
  boolean isPossiblyStale(long term) {
    return stateMachine.getLastVerifiedEntry().getTerm() != term
        && !(isVerified() && transport.hasVerifiedVote(term));
  }

  Optional<String> getLeaderId() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(RaftPeerId::toString)
        .filter(leaderId -> !leaderId.equals(settings.id()) || division.getInfo().isLeaderReady());
  }

  Optional<String> findProblem() {
    if (gate.isRecovering()) {
      List<String> missing =
          settings.getPeerIds().stream()
              .filter(peerId -> gate.findStatus(peerId).isEmpty())
              .toList();
      return Optional.of("this coordinator has restarted and waits for coordinators " + missing);
    }
    if (getLeaderId().isEmpty()) {
      return Optional.of("the coordinators have no leader");
    }
    return isCaughtUp() ? Optional.empty() : Optional.of("this coordinator is catching up");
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
                  updateWitness();
                }));
  }

  private void updateWitness() throws IOException {
    if (isVerified()) {
      witness.recordProgress(readPosition());
    }
  }

  PeerReply.Builder handleRequest(PeerRequest request) throws IOException {
    if (request.hasStatus()) {
      return PeerReply.newBuilder()
          .setStatus(
              gate.answerStatusRequest(request.getStatus(), this::readPosition)
                  .setLeader(getLeaderId().orElse(""))
                  .setCaughtUp(isCaughtUp()));
    }
    PeerReply.Builder reply =
        PeerReply.newBuilder()
            .setVerified(isVerified())
            .setPayload(transport.handleRequest(server, request));
    updateWitness();
    return reply;
  }

  /** Asks {@code peerId} for its status and acts on the result. */
  void pollPeer(String peerId, PeerChannel channel) throws IOException {
    PeerStatus status;
    try {
      status =
          channel
              .call(PeerRequest.newBuilder().setStatus(gate.createStatusRequest(peerId)))
              .getStatus();
    } catch (IOException e) {
      gate.recordFailure(peerId, !(e instanceof SocketTimeoutException));
      return;
    }
    RaftPosition position = readPosition();
    gate.recordStatus(peerId, status, position);
    if (status.getLeader().equals(settings.id())
        && status.getPosition().getTerm() == position.getTerm()) {
      transport.recordFollowerContact(peerId);
      if (!status.getCaughtUp()) {
        appendCatchUpEntry();
      }
    }
    boolean leaderIsDead =
        status.getGivenPromise() != 0
            && getLeaderId()
                .filter(leaderId -> !leaderId.equals(peerId) && !leaderId.equals(settings.id()))
                .isPresent();
    int order = RecoveryGate.LAST_ENTRY_ORDER.compare(position, status.getPosition());
    if (leaderIsDead && (order > 0 || (order == 0 && settings.id().compareTo(peerId) < 0))) {
      startElection();
    }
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
                      .setVerified(!isPossiblyStale(term))
                      .build())
              .whenComplete((_, _) -> catchUpEntryInFlight.set(false));
    }
  }

  /** Skips the election timeout, by the request that a leader sends to transfer leadership. */
  private void startElection() throws IOException {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    if (leaderId != null) {
      server.startLeaderElection(
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(leaderId.toByteString())
                      .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftSettings.GROUP_ID)))
              .setLeaderLastEntry(getLastEntry().toProto())
              .build());
    }
  }

  private boolean isCaughtUp() {
    return gate.isAboveFence(toPosition(0, stateMachine.getLastAppliedTermIndex()));
  }

  private boolean isVerified() {
    return witness.isDiskCurrent()
        || gate.isAboveFence(toPosition(0, stateMachine.getLastVerifiedEntry()));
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
    return RecoveryGate.createPosition(term, lastEntry.getTerm(), lastEntry.getIndex());
  }

  @Override
  public void close() throws IOException {
    transport.close();
    server.close();
  }
}
