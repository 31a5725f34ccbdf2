package io.bordermine.site.log;

import io.bordermine.counting.BasketBatch;
import it.unimi.dsi.fastutil.HashCommon;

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
    long[] nameHashes = new long[batch.itemNames().length];
    for (int code = 0; code < nameHashes.length; code++) {
      String name = batch.itemNames()[code];
      long hash = HASH_SEED;
      for (int index = 0; index < name.length(); index++) {
        hash = HashCommon.murmurHash3(hash + name.charAt(index));
      }
      nameHashes[code] = hash;
    }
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
}
