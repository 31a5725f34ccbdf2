package io.bordermine.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.TextNormalization;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The 64-bit hashes of each basket of a batch. A batch's stored hashes are their sums, which ignore
 * order without sorting and add up over batches.
 *
 * @param itemHashes independent of the order of a basket's items
 * @param idHashes {@link #NO_ID} for a basket without a receipt id; empty if none has one
 * @param normalizedIdHashes of the ids without their invisible differences; the array {@code
 *     idHashes} itself if no id has any
 * @param absentIdHashes of {@link BatchContent#absentIds}
 */
public record BasketHashes(
    long[] itemHashes, long[] idHashes, long[] normalizedIdHashes, long[] absentIdHashes) {
  public static final long NO_ID = 0;

  private static final long HASH_SEED = 0x9E3779B97F4A7C15L;
  static final String ID_FIELD_SEPARATOR = "\u001F";

  public static BasketHashes of(BatchContent content) {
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
    long[] idHashes = content.ids() == null ? new long[0] : hashIds(content.ids());
    return new BasketHashes(
        itemHashes,
        idHashes,
        hashNormalizedIds(content.ids(), idHashes),
        hashIds(content.absentIds()));
  }

  /** Returns the hash of a basket's id and items, or 0 if it has no id. */
  public long getReceiptHash(int basket) {
    return idHashes.length == 0 || idHashes[basket] == NO_ID
        ? 0
        : hashReceipt(idHashes[basket], itemHashes[basket]);
  }

  static long hashReceipt(long idHash, long itemHash) {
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

  /** Decodes one id at a time, because the strings of a whole request may exceed the heap. */
  static long[] hashNormalizedIds(@Nullable PackedNames ids, long[] idHashes) {
    if (ids == null || isPrintableAscii(ids.getBytes())) {
      return idHashes;
    }
    int[] offsets = ids.getOffsets();
    long[] hashes = idHashes.clone();
    for (int index = 0; index < hashes.length; index++) {
      var id =
          new String(ids.getBytes(), offsets[index], offsets[index + 1] - offsets[index], UTF_8);
      String normalizedId =
          Arrays.stream(id.split(ID_FIELD_SEPARATOR, -1))
              .map(TextNormalization::removeFormatting)
              .collect(Collectors.joining(ID_FIELD_SEPARATOR));
      if (!normalizedId.equals(id)) {
        hashes[index] = hashIds(PackedNames.of(new String[] {normalizedId}))[0];
      }
    }
    return Arrays.equals(hashes, idHashes) ? idHashes : hashes;
  }

  private static boolean isPrintableAscii(byte[] bytes) {
    for (byte value : bytes) {
      if (value < ' ' && value != ID_FIELD_SEPARATOR.charAt(0)) {
        return false;
      }
    }
    return true;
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
