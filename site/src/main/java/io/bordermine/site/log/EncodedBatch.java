package io.bordermine.site.log;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A batch in its stored form. */
public record EncodedBatch(BatchSummary summary, byte[] payload) {
  private static final long HASH_SEED = 0x9E3779B97F4A7C15L;

  /** Compresses and hashes {@code batch}. This is too slow for an event loop. */
  public static EncodedBatch of(BasketBatch batch) {
    byte[] payload = BatchCodec.encodeBatch(batch);
    int crc = Checksums.computeCrc(payload, 0, payload.length);
    return new EncodedBatch(
        new BatchSummary(batch.getBasketCount(), hashContent(batch), payload.length, crc), payload);
  }

  /** Sums mixed hashes at both levels, so that no sorting is needed to ignore order. */
  private static long hashContent(BasketBatch batch) {
    long[] nameHashes = hashNames(batch.packedNames());
    int[] offsets = batch.offsets();
    int[] items = batch.items();
    long batchHash = 0;
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      long basketHash = HASH_SEED;
      for (int index = offsets[basket]; index < offsets[basket + 1]; index++) {
        basketHash += nameHashes[items[index]];
      }
      batchHash += HashCommon.murmurHash3(basketHash);
    }
    return batchHash;
  }

  private static long[] hashNames(PackedNames names) {
    int[] offsets = names.getOffsets();
    var padded =
        ByteBuffer.wrap(Arrays.copyOf(names.getBytes(), names.getBytes().length + Long.BYTES));
    long[] hashes = new long[names.size()];
    for (int code = 0; code < hashes.length; code++) {
      int end = offsets[code + 1];
      long hash = HASH_SEED;
      for (int offset = offsets[code]; offset < end; offset += Long.BYTES) {
        int excessBits = Byte.SIZE * Math.max(0, offset + Long.BYTES - end);
        hash = HashCommon.murmurHash3(hash + (padded.getLong(offset) >>> excessBits));
      }
      hashes[code] = HashCommon.murmurHash3(hash + end - offsets[code]);
    }
    return hashes;
  }
}
