package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.documents.ValueFiles;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.wire.ValueHeader;
import io.bordermine.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** Merges the attachments of two {@link RaftModelNode}s, as the threads of a real store do. */
final class AttachmentCopyModel {

  /** Makes catching up slow, so that a leader change or the loss of a disk often interrupts it. */
  private static final int MAX_VALUES_PER_TRANSFER = 1;

  private AttachmentCopyModel() {}

  private record Value(ValueHeader header, Queue<byte[]> chunks) {}

  static void pullValues(RaftModelChannel channel, CoordinatorStore store, EventLoop loop) {
    ValueFiles target = store.getAttachmentFiles();
    Tasks.addCallbacks(
        channel.sendRequest(peer -> readNewerValues(peer.store.getAttachmentFiles(), target)),
        loop,
        values -> writeValues(values, target),
        _ -> {});
  }

  private static List<Value> readNewerValues(ValueFiles source, ValueFiles target)
      throws IOException {
    List<ValueHeader> headers =
        source.listChanges(0).getHeadersList().stream()
            .filter(header ->
                target.isNewer(header)
                    && (!header.getDeleted() || target.containsKey(header.getKey())))
            .sorted(Comparator.comparingLong(ValueHeader::getVersion))
            .limit(MAX_VALUES_PER_TRANSFER)
            .toList();
    List<Value> values = new ArrayList<>();
    for (ValueHeader header : headers) {
      var chunks = new ArrayDeque<byte[]>();
      if (!header.getDeleted()) {
        try (ValueFiles.ChunkReader reader = source.openValue(header.getKey()).orElseThrow()) {
          do {
            chunks.add(reader.readChunk());
          } while (chunks.getLast().length == ValueFiles.CHUNK_BYTES);
        }
      }
      values.add(new Value(header, chunks));
    }
    return values;
  }

  private static void writeValues(List<Value> values, ValueFiles target) {
    try {
      for (Value value : values) {
        if (value.header().getDeleted()) {
          target.deleteValue(value.header());
        } else {
          target.writeValue(value.header(), value.chunks()::remove);
        }
      }
    } catch (IOException diskFailure) {
      // The next transfer repeats the remaining values.
    }
  }
}
