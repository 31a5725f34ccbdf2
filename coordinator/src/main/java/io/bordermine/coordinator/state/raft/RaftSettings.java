package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.protocol.wire.NodeEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The configuration of one of three coordinators.
 *
 * @param peers the other two coordinators
 * @param directory holds the files of Ratis and nothing else
 */
public record RaftSettings(String id, List<NodeEndpoint> peers, Path directory) {
  public static final int SNAPSHOT_INTERVAL_ENTRIES = 1024;

  /** Equal in all clusters: the transport already refuses the nodes of another cluster. */
  public static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  public RaftSettings {
    if (peers.size() != 2) {
      throw new IllegalArgumentException("peers has " + peers.size() + " coordinators; expected 2");
    }
  }

  List<String> getPeerIds() {
    return peers.stream().map(NodeEndpoint::getId).toList();
  }

  /** Returns the directory in which Ratis keeps the log segments and the current term. */
  public Path getLogDirectory() {
    return directory.resolve(GROUP_ID.getUuid().toString(), "current");
  }

  public RaftGroup createGroup() {
    return RaftGroup.valueOf(
        GROUP_ID,
        Stream.concat(Stream.of(id), getPeerIds().stream())
            .map(member -> RaftPeer.newBuilder().setId(member).build())
            .toList());
  }

  public RaftProperties createProperties() {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new NodeRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

    // Ratis notices a silent leader after one to two of these timeouts. LeadershipPolicy acts
    // before the shortest, so that the two do not split the vote.
    Rpc.setTimeoutMin(properties, toDuration(1400));
    Rpc.setTimeoutMax(properties, toDuration(1700));
    Rpc.setFirstElectionTimeoutMin(properties, toDuration(200));
    Rpc.setFirstElectionTimeoutMax(properties, toDuration(700));
    Rpc.setSleepTime(properties, toDuration(100));
    // The default of 10 s blocks elections when the former leader has the longest log. This is also
    // the JVM pause after which a leader steps down, so it cannot be zero.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, TimeDuration.ONE_SECOND);
    // Requests are never repeated.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);

    // Logging the commit index would double the syncs of a publication.
    Log.setLogMetadataEnabled(properties, false);
    // The other policy truncates a segment at a failed read. RaftDirectory drops a torn tail.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(DocumentStore.MAX_DOCUMENT_BYTES + 1024L));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(Frames.CHUNK_BYTES));
    // A dead coordinator must not keep the log from being compacted.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 2);
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
