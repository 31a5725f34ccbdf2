package io.bordermine.coordinator.state;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.conf.Parameters;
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
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;

/** The two peers of one bare Ratis server. Public because Ratis instantiates it by name. */
public final class ScriptedPeers implements RpcType, ServerFactory, RaftServerRpc {
  final Queue<RequestVoteRequestProto> voteRequests = new ConcurrentLinkedQueue<>();
  final Queue<LogAppender> appenders = new ConcurrentLinkedQueue<>();
  final AtomicInteger heartbeatCount = new AtomicInteger();
  final AtomicInteger entryCount = new AtomicInteger();
  volatile boolean grantingVotes;
  volatile boolean reportingEmptyLogs;
  volatile boolean failingAppends;

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) {
    voteRequests.add(request);
    var reply =
        RequestVoteReplyProto.newBuilder()
            .setServerReply(createHeader(request.getServerRequest()).setSuccess(grantingVotes));
    if (reportingEmptyLogs) {
      reply.setLastEntry(TermIndex.INITIAL_VALUE.toProto());
    }
    return reply.build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (failingAppends) {
      throw new IOException("failingAppends is set");
    }
    boolean heartbeat = request.getEntriesCount() == 0;
    heartbeatCount.addAndGet(heartbeat ? 1 : 0);
    entryCount.addAndGet(request.getEntriesCount());
    long lastIndex =
        heartbeat
            ? request.getPreviousLog().getIndex()
            : request.getEntriesList().getLast().getIndex();
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(createHeader(request.getServerRequest()).setSuccess(true))
        .setTerm(request.getLeaderTerm())
        .setNextIndex(reportingEmptyLogs ? 0 : lastIndex + 1)
        .setResult(
            reportingEmptyLogs
                ? AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                : AppendEntriesReplyProto.AppendResult.SUCCESS)
        .build();
  }

  private static RaftRpcReplyProto.Builder createHeader(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId());
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    throw new IOException("scripted peers install no snapshot");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("scripted peers start no election");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(server, state, follower);
    appenders.add(appender);
    return appender;
  }

  @Override
  public String name() {
    return ScriptedPeers.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(name(), ScriptedPeers.class);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return this;
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("scripted", 0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId serverId, Exception e, boolean reconnect) {}

  @Override
  public void close() {}
}
