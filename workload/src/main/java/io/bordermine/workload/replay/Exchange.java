package io.bordermine.workload.replay;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * The documents that the analysts' process and the sites' processes exchange, as compressed JSON.
 */
final class Exchange {
  static final String STATE_PATH = "/v1/state";
  static final String LOADED_PATH = "/v1/loaded-sites";
  static final String COORDINATORS_PATH = "/v1/controlled-coordinators";
  static final String RECORDING_PATH = "/v1/recordings";
  static final String SAMPLE_PATH = "/v1/sample";
  static final String COUNTS_PATH = "/v1/counts";

  enum Stage {
    LOADING,
    STREAMING,
    REPAIRING,
    STOPPED,
    SAMPLED
  }

  /** Both times are on the analysts' monotonic clock. */
  record State(Scenario scenario, Stage stage, long clockNanos, long streamStartNanos) {}

  record Sample(
      Scope scope, Restriction restriction, Baskets itemsets, List<Map<String, Long>> cuts) {}

  /** For each sample and cut, the encoded differences from the counts at the previous cut. */
  record Counts(List<String> sites, List<List<byte[]>> differences) {}

  private Exchange() {}

  static byte[] encodeDocument(Object document) {
    return Zstd.compress(JsonMapper.shared().writeValueAsBytes(document));
  }

  static <T> T decodeDocument(InputStream input, Class<T> type) throws IOException {
    try (InputStream decompressed = new ZstdInputStream(input)) {
      return JsonMapper.shared().readValue(decompressed.readAllBytes(), type);
    }
  }

  /** Binary, because the analysts' process adds up to a billion counts. */
  static byte[] encodeCounts(long[] counts) {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES * counts.length);
    for (long count : counts) {
      buffer.putInt(Math.toIntExact(count));
    }
    return Zstd.compress(buffer.array(), 1);
  }

  static IntBuffer decodeCounts(byte[] encoded, int length) {
    return ByteBuffer.wrap(Zstd.decompress(encoded, Integer.BYTES * length)).asIntBuffer();
  }
}
