package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.wire.ValueHeader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/** Merges the value files of two {@link RaftModelNode}s, as the threads of a real store do. */
final class ValueCopyModel {

  private ValueCopyModel() {}

  private record Value(ValueHeader header, Queue<byte[]> chunks) {}

  /** A small {@code maxValueCount} lets a leader change interrupt a series of transfers. */
  static void pullValues(
      RaftModelChannel channel,
      CoordinatorStore store,
      Function<CoordinatorStore, ValueFiles> getFiles,
      int maxValueCount) {
    ValueFiles target = getFiles.apply(store);
    Tasks.addCallbacks(
        channel.sendRequest(
            peer -> readNewerValues(getFiles.apply(peer.store), target, maxValueCount)),
        store.getLoop(),
        values -> writeValues(values, target),
        _ -> {});
  }

  private static List<Value> readNewerValues(
      ValueFiles source, ValueFiles target, int maxValueCount) throws IOException {
    List<ValueHeader> headers =
        source.listChanges(0).getHeadersList().stream()
            .filter(header ->
                target.isNewer(header)
                    && (!header.getDeleted() || target.containsKey(header.getKey())))
            .sorted(Comparator.comparingLong(ValueHeader::getVersion))
            .limit(maxValueCount)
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
