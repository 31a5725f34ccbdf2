package io.bordermine.coordinator.state.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.LogHistory;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/** Applies committed Raft entries to the cluster state, and stores its snapshots. */
public final class RaftStateMachine extends BaseStateMachine {
  /** The reply to an entry that took effect. */
  static final Message APPLIED = Message.valueOf("applied");

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Runnable onRoleChange;
  private volatile ClusterState state = ClusterState.EMPTY;
  private volatile LogHistory history = LogHistory.getDefaultInstance();
  private volatile TermIndex lastVerifiedEntry = TermIndex.INITIAL_VALUE;
  private volatile boolean paused;
  private volatile boolean logFailed;

  public RaftStateMachine(Runnable onRoleChange) {
    this.onRoleChange = onRoleChange;
  }

  ClusterState getState() {
    return state;
  }

  LogHistory getHistory() {
    return history;
  }

  TermIndex getLastVerifiedEntry() {
    return lastVerifiedEntry;
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public void pause() {
    paused = true;
  }

  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      Path path = snapshot.getFile().getPath();
      try (Disk.File file = openDirectory(path).open(path.getFileName().toString())) {
        byte[] payload =
            Frames.readFrame(file, 0)
                .orElseThrow(() -> new IOException("snapshot " + path + " is corrupt"));
        StateChange content = StateChange.parseFrom(payload);
        state = ClusterState.EMPTY.applyChange(content);
        history = LogHistories.describeSnapshot(content, snapshot.getTermIndex());
        // Ratis does not sync a snapshot that it has received from the leader.
        file.sync();
      }
      openDirectory(path).syncDirectory();
      setLastAppliedTermIndex(snapshot.getTermIndex());
    } else if (paused) {
      throw new IOException("the snapshot from the leader cannot be loaded");
    }
    paused = false;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    StateChange change = parseChange(entry);
    boolean effective = change.getTerm() == entry.getTerm();
    if (effective) {
      state = state.applyChange(change);
      if (change.getVerified()) {
        lastVerifiedEntry = TermIndex.valueOf(entry);
      }
    }
    history = LogHistories.appendEntry(history, entry, change);
    updateLastAppliedTermIndex(TermIndex.valueOf(entry));
    return CompletableFuture.completedFuture(effective ? APPLIED : Message.EMPTY);
  }

  static StateChange parseChange(LogEntryProto entry) {
    try {
      return StateChange.parseFrom(entry.getStateMachineLogEntry().getLogData().toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    Path path = storage.getSnapshotFile(applied.getTerm(), applied.getIndex()).toPath();
    StateChange content =
        state.toSnapshot().toBuilder().putAllTermIds(history.getTermIdsMap()).build();
    Frames.replaceFile(openDirectory(path), path.getFileName().toString(), content.toByteArray());
    FileInfo file = new FileInfo(path, writeDigest(path));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(file, applied));
    return applied.getIndex();
  }

  /** Ratis would install an empty digest file after a failed write, and then load no snapshot. */
  static MD5Hash writeDigest(Path snapshot) throws IOException {
    var digest = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(Files.readAllBytes(snapshot)));
    FileDisk.replaceFile(
        MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath(),
        digest + " *" + snapshot.getFileName() + "\n");
    return digest;
  }

  private static Disk openDirectory(Path file) throws IOException {
    return new FileDisk(requireNonNull(file.getParent()));
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public void notifyLeaderReady() {
    onRoleChange.run();
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leaderId) {
    onRoleChange.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    onRoleChange.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailed = true;
  }
}
