package io.bordermine.coordinator.state.documents;

import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.io.PeerChannel;
import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.coordinator.state.wire.ValueChangesRequest;
import io.bordermine.coordinator.state.wire.ValueChunk;
import io.bordermine.coordinator.state.wire.ValueChunkRequest;
import io.bordermine.coordinator.state.wire.ValueChunks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** Answers the requests of the peers' {@link ValueReplicator}s. Thread-safe. */
final class ValueServer implements PeerChannel.RequestHandler, AutoCloseable {
  /** Bounds the files that abandoned transfers keep open. */
  private static final int MAX_TRANSFER_COUNT = 16;

  /** How long a request for changes waits for one. */
  private static final Duration MAX_WAIT = Duration.ofMillis(200);

  private final ValueFiles files;
  private final SecureRandom random = new SecureRandom();
  private final long processId = random.nextLong();

  /** Ordered by last use. */
  private final SequencedMap<Long, ValueFiles.ChunkReader> transfers = new LinkedHashMap<>();

  ValueServer(ValueFiles files) {
    this.files = files;
  }

  @Override
  public PeerReply.Builder handleRequest(PeerRequest request) throws IOException {
    if (request.hasValueChunk()) {
      return PeerReply.newBuilder().setValueChunks(readChunks(request.getValueChunk()));
    }
    ValueChangesRequest cursor = request.getValueChanges();
    // The changes do not include the discard of a damaged value, so the peer must list them again.
    long listingId = processId + files.getDiscardCount();
    long knownChangeCount = cursor.getProcessId() == listingId ? cursor.getKnownChangeCount() : 0;

    files.awaitChange(knownChangeCount, MAX_WAIT);
    return PeerReply.newBuilder()
        .setValueChanges(files.listChanges(knownChangeCount).setProcessId(listingId));
  }

  private synchronized ValueChunks.Builder readChunks(ValueChunkRequest request)
      throws IOException {
    ValueChunks.Builder reply = ValueChunks.newBuilder();
    if (request.getKeysCount() == 0) {
      ValueFiles.ChunkReader reader = transfers.get(request.getTransferId());
      if (reader == null) {
        throw new IOException("transfer " + request.getTransferId() + " has ended");
      }
      return reply.addChunks(readChunk(request.getTransferId(), reader));
    }
    int byteCount = 0;
    for (int index = 0;
        index < request.getKeysCount() && byteCount < ValueFiles.CHUNK_BYTES;
        index++) {
      Optional<ValueFiles.ChunkReader> reader = files.openValue(request.getKeys(index));
      ValueChunk chunk =
          reader.isPresent()
              ? readChunk(random.nextLong(), reader.get())
              : ValueChunk.getDefaultInstance();
      byteCount += chunk.getContent().size();
      reply.addChunks(chunk);
    }
    return reply;
  }

  private ValueChunk readChunk(long transferId, ValueFiles.ChunkReader reader) throws IOException {
    transfers.putLast(transferId, reader);
    if (transfers.size() > MAX_TRANSFER_COUNT) {
      transfers.sequencedValues().removeFirst().close();
    }
    byte[] content = reader.readChunk();
    ValueChunk.Builder chunk =
        ValueChunk.newBuilder()
            .setHeader(reader.getHeader())
            .setContent(UnsafeByteOperations.unsafeWrap(content));
    if (content.length == ValueFiles.CHUNK_BYTES) {
      chunk.setTransferId(transferId);
    } else {
      transfers.sequencedValues().removeLast().close();
    }
    return chunk.build();
  }

  @Override
  public synchronized void close() {
    try {
      while (!transfers.isEmpty()) {
        transfers.sequencedValues().removeFirst().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
