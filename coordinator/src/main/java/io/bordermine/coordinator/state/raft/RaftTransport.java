package io.bordermine.coordinator.state.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.io.PeerChannel;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.ProtoUtils;

/**
 * Carries the messages of Ratis over the node port, and passes each through the recovery gate. A
 * request is checked before and after its execution, because a promise may be given meanwhile.
 */
public final class RaftTransport implements RaftServerRpc, ServerFactory {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PEER_CHECK_INTERVAL = Duration.ofMillis(20);

  /**
   * After a pause, Ratis steps down under the server's lock and waits up to 5 s for its appenders.
   * An appender that handled a rejection in that moment would wait for the same lock.
   */
  private static final Duration REJECTION_DELAY = Duration.ofMillis(200);

  private final RecoveryGate gate;
  private final BooleanSupplier defersCandidacy;

  private final Map<String, PeerChannel> channels = new HashMap<>();
  private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();

  private final AtomicBoolean voteRequested = new AtomicBoolean();
  private volatile boolean closed;
  private long votedTerm;
  private LogProof voterProof = LogProof.POSSIBLY_STALE;

  RaftTransport(
      NodeRuntime runtime,
      List<NodeEndpoint> peers,
      RecoveryGate gate,
      BooleanSupplier defersCandidacy) {
    this.gate = gate;
    this.defersCandidacy = defersCandidacy;

    peers.forEach(peer ->
        channels.put(
            peer.getId(), new PeerChannel(runtime, peer, PeerChannel.RAFT_SERVICE, CALL_TIMEOUT)));
  }

  /** Returns the best evidence of the peers that voted for this one in {@code term}. */
  synchronized LogProof getVoterProof(long term) {
    return votedTerm == term ? voterProof : LogProof.POSSIBLY_STALE;
  }

  private synchronized void recordVote(long term, LogProof proof) {
    if (term > votedTerm || (term == votedTerm && proof.compareTo(voterProof) > 0)) {
      votedTerm = term;
      voterProof = proof;
    }
  }

  /** Returns whether the server has requested a vote since the last call. */
  boolean takeVoteActivity() {
    return voteRequested.getAndSet(false);
  }

  /**
   * Keeps this leader from stepping down after a short pause, or while a live follower waits for a
   * slow disk or link.
   */
  void recordFollowerContact(String peerId) {
    LogAppender appender = appenders.get(peerId);
    // Ratis times its heartbeats by the same field, so it is updated only during a call.
    if (appender != null && requireNonNull(channels.get(peerId)).hasCallInFlight()) {
      appender.getFollower().updateLastRpcResponseTime();
    } else if (appender != null) {
      appender.triggerHeartbeat();
    }
  }

  /** Restarts the election timer of {@code server} by an append that changes nothing else. */
  void recordLeaderContact(RaftServer server, String leaderId, long term) throws IOException {
    if (gate.allowsPeer(leaderId) && gate.allowsLeader(term)) {
      var _ = server.appendEntriesAsync(createEmptyAppend(leaderId, term));
    }
  }

  public static AppendEntriesRequestProto createEmptyAppend(String leaderId, long term) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(createRequestHeader(leaderId))
        .setLeaderTerm(term)
        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
        .build();
  }

  public static RaftRpcRequestProto.Builder createRequestHeader(String senderId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(senderId).toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftSettings.GROUP_ID));
  }

  /** Executes a peer's Raft request on {@code server} and returns the encoded reply. */
  ByteString handleRequest(RaftServer server, PeerRequest request) throws IOException {
    return switch (request.getBodyCase()) {
      case REQUEST_VOTE -> {
        var vote = RequestVoteRequestProto.parseFrom(request.getRequestVote().toByteArray());
        yield executeRequest(
            vote.getServerRequest(),
            () -> allowsVote(vote) ? server.requestVote(vote) : rejectVote(vote));
      }
      case APPEND_ENTRIES -> {
        var append = AppendEntriesRequestProto.parseFrom(request.getAppendEntries().toByteArray());
        requireAllowedLeader(append.getLeaderTerm());
        yield executeRequest(append.getServerRequest(), () -> server.appendEntries(append));
      }
      case INSTALL_SNAPSHOT -> {
        var install =
            InstallSnapshotRequestProto.parseFrom(request.getInstallSnapshot().toByteArray());
        requireAllowedLeader(install.getLeaderTerm());
        yield executeRequest(install.getServerRequest(), () -> server.installSnapshot(install));
      }
      case START_LEADER_ELECTION -> {
        var start =
            StartLeaderElectionRequestProto.parseFrom(
                request.getStartLeaderElection().toByteArray());
        yield executeRequest(start.getServerRequest(), () -> server.startLeaderElection(start));
      }
      default -> throw new IOException("unsupported request type " + request.getBodyCase());
    };
  }

  private ByteString executeRequest(RaftRpcRequestProto header, Tasks.IoTask<MessageLite> task)
      throws IOException {
    String peerId = header.getRequestorId().toStringUtf8();
    requireAllowedPeer(peerId);
    MessageLite reply = task.run();
    requireAllowedPeer(peerId);
    return encodeMessage(reply);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    voteRequested.set(true);
    String peerId = getRecipient(request.getServerRequest());
    // A candidate votes for itself, so its own fence applies too.
    if (!gate.allowsPeer(peerId)
        || !allowsVote(request)
        || (request.getPreVote() && defersCandidacy.getAsBoolean())) {
      return rejectVote(request);
    }
    PeerReply reply =
        callPeer(peerId, PeerRequest.newBuilder().setRequestVote(encodeMessage(request)));
    var vote = RequestVoteReplyProto.parseFrom(reply.getPayload().toByteArray());
    if (!request.getPreVote() && vote.getServerReply().getSuccess()) {
      recordVote(request.getCandidateTerm(), reply.getProof());
    }
    // Ratis ignores a voter that reports an empty log, so it would elect nobody after the loss of
    // two disks. The voter's fence already covers that case.
    return vote.toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    var reply =
        AppendEntriesReplyProto.parseFrom(
            callFollower(
                request.getServerRequest(),
                PeerRequest.newBuilder().setAppendEntries(encodeMessage(request))));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      sleepInterruptibly(REJECTION_DELAY);
    }
    return reply;
  }

  private static void sleepInterruptibly(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("replication has stopped");
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        callFollower(
            request.getServerRequest(),
            PeerRequest.newBuilder().setInstallSnapshot(encodeMessage(request))));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(
                getRecipient(request.getServerRequest()),
                PeerRequest.newBuilder().setStartLeaderElection(encodeMessage(request)))
            .getPayload()
            .toByteArray());
  }

  /** Waits for an absent follower, because Ratis would retry and log without a delay. */
  private byte[] callFollower(RaftRpcRequestProto header, PeerRequest.Builder request)
      throws IOException {
    String peerId = getRecipient(header);
    while (!closed && !isAvailable(peerId)) {
      sleepInterruptibly(PEER_CHECK_INTERVAL);
    }
    return callPeer(peerId, request).getPayload().toByteArray();
  }

  private boolean isAvailable(String peerId) {
    return gate.allowsPeer(peerId)
        && gate.findStatus(peerId).filter(status -> !status.getRecovering()).isPresent();
  }

  private PeerReply callPeer(String peerId, PeerRequest.Builder request) throws IOException {
    if (closed) {
      throw new InterruptedIOException("the Raft server has stopped");
    }
    PeerReply reply;
    try {
      reply = requireNonNull(channels.get(peerId)).call(request);
    } catch (SocketTimeoutException e) {
      // Ratis takes any InterruptedIOException for an interrupt, and ends the appender with an
      // error.
      var timeout = new IOException(e.getMessage());
      timeout.setStackTrace(new StackTraceElement[0]);
      throw timeout;
    }
    requireAllowedPeer(peerId);

    return reply;
  }

  private boolean allowsVote(RequestVoteRequestProto request) {
    // A pre-vote carries the term before the election.
    long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    var lastEntry = request.getCandidateLastEntry();
    return gate.allowsCandidate(
        LogPositions.createPosition(term, lastEntry.getTerm(), lastEntry.getIndex()));
  }

  /** The rejection's term raises the candidate's, so that its next election is above the fence. */
  private RequestVoteReplyProto rejectVote(RequestVoteRequestProto request) {
    RaftRpcRequestProto header = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId()))
        .setTerm(gate.getFenceTerm())
        .build();
  }

  private void requireAllowedPeer(String peerId) throws IOException {
    if (!gate.allowsPeer(peerId)) {
      throw new IOException("Raft messages of " + peerId + " are refused until recovery completes");
    }
  }

  private void requireAllowedLeader(long term) throws IOException {
    if (!gate.allowsLeader(term)) {
      throw new IOException(
          "leader term " + term + " does not pass fence term " + gate.getFenceTerm());
    }
  }

  private static String getRecipient(RaftRpcRequestProto header) {
    return header.getReplyId().toStringUtf8();
  }

  private static ByteString encodeMessage(MessageLite message) {
    return UnsafeByteOperations.unsafeWrap(message.toByteArray());
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(server, state, follower);
    appenders.put(follower.getId().toString(), appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new NodeRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("node-port", 0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId serverId, Exception e, boolean reconnect) {}

  @Override
  public void close() {
    closed = true;
    channels.values().forEach(PeerChannel::close);
  }
}
