package io.bordermine.site.batch;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The 64-bit hashes of each basket of a batch. A batch's stored hashes are their sums, which ignore
 * order without sorting and add up over batches.
 *
 * @param itemHashes independent of the order of a basket's items
 * @param idHashes {@link #NO_ID} for a basket without a receipt id; empty if none has one
 * @param keys of the baskets' ids
 * @param absentIdHashes of {@link BatchContent#absentIds}
 * @param absentKeys of the same
 */
public record BasketHashes(
    long[] itemHashes,
    long[] idHashes,
    ReceiptKeys keys,
    long[] absentIdHashes,
    ReceiptKeys absentKeys) {
  public static final long NO_ID = 0;

  private static final long HASH_SEED = 0x9E3779B97F4A7C15L;

  public static BasketHashes of(BatchContent content) {
    return of(content, IdFields.UNSTATED);
  }

  public static BasketHashes of(BatchContent content, IdFields idFields) {
    BasketBatch batch = content.baskets();
    long[] nameHashes = hashNames(batch.packedNames());
    int[] offsets = batch.offsets();
    int[] items = batch.items();
    long[] itemHashes = new long[batch.getBasketCount()];
    for (int basket = 0; basket < itemHashes.length; basket++) {
      long sum = HASH_SEED;
      for (int index = offsets[basket]; index < offsets[basket + 1]; index++) {
        sum += nameHashes[items[index]];
      }
      itemHashes[basket] = HashCommon.murmurHash3(sum);
    }
    PackedNames ids = content.ids();
    long[] idHashes = ids == null ? new long[0] : hashIds(ids);
    long[] absentIdHashes = hashIds(content.absentIds());
    return new BasketHashes(
        itemHashes,
        idHashes,
        ids == null ? ReceiptKeys.NONE : ReceiptKeys.of(ids, idHashes, idFields),
        absentIdHashes,
        ReceiptKeys.of(content.absentIds(), absentIdHashes, idFields));
  }

  /** Returns the {@link ReceiptKeys#valueCount} of all ids. */
  public int getValueCount() {
    return ReceiptKeys.combineCounts(keys.valueCount(), absentKeys.valueCount());
  }

  /** Returns the hash of a basket's id and items, or 0 if it has no id. */
  public long getReceiptHash(int basket) {
    return idHashes.length == 0 || idHashes[basket] == NO_ID
        ? 0
        : hashReceipt(idHashes[basket], itemHashes[basket]);
  }

  public static long hashReceipt(long idHash, long itemHash) {
    return HashCommon.murmurHash3(idHash + itemHash);
  }

  public static long[] hashIds(PackedNames ids) {
    long[] hashes = hashNames(ids);
    for (int basket = 0; basket < hashes.length; basket++) {
      if (ids.getOffsets()[basket] == ids.getOffsets()[basket + 1]) {
        hashes[basket] = NO_ID;
      }
    }
    return hashes;
  }

  private static long[] hashNames(PackedNames names) {
    int[] offsets = names.getOffsets();
    var padded =
        ByteBuffer.wrap(Arrays.copyOf(names.getBytes(), names.getBytes().length + Long.BYTES));
    long[] hashes = new long[names.size()];
    for (int code = 0; code < hashes.length; code++) {
      hashes[code] = hashRange(padded, offsets[code], offsets[code + 1]);
    }
    return hashes;
  }

  /** {@code padded} has at least seven bytes after {@code end}. */
  static long hashRange(ByteBuffer padded, int start, int end) {
    long hash = HASH_SEED;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      int excessBits = Byte.SIZE * Math.max(0, offset + Long.BYTES - end);
      hash = HashCommon.murmurHash3(hash + (padded.getLong(offset) >>> excessBits));
    }
    return HashCommon.murmurHash3(hash + end - start);
  }
}
