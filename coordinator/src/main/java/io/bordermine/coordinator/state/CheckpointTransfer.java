package io.bordermine.coordinator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.wire.CheckpointRequest;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Copies the leader's checkpoint file to a follower, one chunk at a time and over a connection of
 * its own. Followers pull, so one that returns with an empty disk gets a checkpoint at once.
 */
final class CheckpointTransfer implements Closeable {
  private static final String DOWNLOAD_NAME = CheckpointFile.NAME + ".download";
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(20);

  private final String id;
  private final Disk disk;
  private final Map<String, PeerChannel> channels = new HashMap<>();
  // An open file keeps its content when a newer checkpoint replaces it during a transfer.
  private final Map<String, Disk.File> filesByReader = new HashMap<>();

  CheckpointTransfer(NodeRuntime runtime, RaftSettings settings) {
    id = settings.id();
    disk = runtime.disk();
    settings
        .peers()
        .forEach(peer -> channels.put(peer.getId(), new PeerChannel(runtime, peer, CHUNK_TIMEOUT)));
  }

  /** Downloads the checkpoint of {@code leaderId} if that is a peer and its header differs. */
  void copyFrom(String leaderId) throws IOException {
    PeerChannel channel = channels.get(leaderId);
    if (channel == null) {
      return;
    }
    ByteString chunk = requestChunk(channel, 0);
    try (Disk.File local = disk.open(CheckpointFile.NAME)) {
      if (chunk.isEmpty() || chunk.equals(readRange(local, 0, Frames.HEADER_BYTES))) {
        return;
      }
    }
    try (Disk.File download = disk.open(DOWNLOAD_NAME)) {
      download.truncate(0);
      for (long offset = 0; !chunk.isEmpty(); chunk = requestChunk(channel, offset)) {
        download.write(offset, chunk.asReadOnlyByteBuffer());
        download.sync();
        offset += chunk.size();
      }
      disk.rename(DOWNLOAD_NAME, CheckpointFile.NAME);
    } finally {
      disk.delete(DOWNLOAD_NAME);
    }
  }

  private ByteString requestChunk(PeerChannel channel, long offset) throws IOException {
    return channel
        .call(
            PeerRequest.newBuilder()
                .setCheckpoint(CheckpointRequest.newBuilder().setSender(id).setOffset(offset)))
        .getPayload();
  }

  synchronized ByteString readChunk(CheckpointRequest request) throws IOException {
    boolean first = request.getOffset() == 0;
    if (first) {
      Disk.File previous = filesByReader.put(request.getSender(), disk.open(CheckpointFile.NAME));
      if (previous != null) {
        previous.close();
      }
    }
    Disk.File file = filesByReader.get(request.getSender());
    if (file == null) {
      throw new IOException("no checkpoint transfer to " + request.getSender() + " has started");
    }
    return readRange(file, request.getOffset(), first ? Frames.HEADER_BYTES : Frames.CHUNK_BYTES);
  }

  private static ByteString readRange(Disk.File file, long offset, int maxLength)
      throws IOException {
    byte[] bytes = new byte[Math.clamp(file.size() - offset, 0, maxLength)];
    file.read(offset, ByteBuffer.wrap(bytes));
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  @Override
  public synchronized void close() throws IOException {
    channels.values().forEach(PeerChannel::close);
    for (Disk.File file : filesByReader.values()) {
      file.close();
    }
  }
}
