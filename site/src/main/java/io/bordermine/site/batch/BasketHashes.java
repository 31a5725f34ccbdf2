package io.bordermine.site.batch;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.plan.TagRules;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketTags;
import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The 64-bit hashes of each basket of a batch. A batch's stored hashes are their sums, which ignore
 * order without sorting and add up over batches.
 *
 * @param itemHashes of a basket's items, amounts and tags, in any order, but not of its hour
 * @param hourCodes see {@link #getHourCode}; empty if no basket has an hour
 * @param idHashes {@link #NO_ID} for a basket without a receipt id; empty if none has one
 * @param keys of the baskets' ids
 * @param absentIdHashes of {@link BatchContent#absentIds}
 * @param absentKeys of the same
 */
public record BasketHashes(
    long[] itemHashes,
    byte[] hourCodes,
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
    long[] itemHashes = sumTagHashes(batch);
    for (int basket = 0; basket < itemHashes.length; basket++) {
      long sum = HASH_SEED + itemHashes[basket];
      for (int index = offsets[basket]; index < offsets[basket + 1]; index++) {
        sum += nameHashes[items[index]];
      }
      if (batch.hasAmounts(basket)) {
        long[] amounts = requireNonNull(batch.amounts());
        for (int index = offsets[basket]; index < offsets[basket + 1]; index++) {
          sum += HashCommon.murmurHash3(nameHashes[items[index]] ^ amounts[index]);
        }
      }
      itemHashes[basket] = HashCommon.murmurHash3(sum);
    }
    PackedNames ids = content.ids();
    long[] idHashes = ids == null ? new long[0] : hashIds(ids);
    long[] absentIdHashes = hashIds(content.absentIds());
    return new BasketHashes(
        itemHashes,
        encodeHours(batch),
        idHashes,
        ids == null ? ReceiptKeys.NONE : ReceiptKeys.of(ids, idHashes, idFields),
        absentIdHashes,
        ReceiptKeys.of(content.absentIds(), absentIdHashes, idFields));
  }

  /** An untagged basket has the sum 0, and so the hash that earlier releases stored. */
  private static long[] sumTagHashes(BasketBatch batch) {
    long[] sums = new long[batch.getBasketCount()];
    for (BasketTags.Column column : batch.tags().columns()) {
      long[] valueHashes =
          hashNames(
              PackedNames.of(
                  column.values().stream()
                      .map(value -> column.name() + "=" + value)
                      .toArray(String[]::new)));
      long[] codeHashes = new long[valueHashes.length + 1];
      // The second round separates a tag from an item with the same text.
      Arrays.setAll(
          codeHashes,
          code ->
              code == 0 || TagRules.findHour(column.name(), column.getValue(code)) >= 0
                  ? 0
                  : HashCommon.murmurHash3(valueHashes[code - 1]));
      Arrays.setAll(sums, basket -> sums[basket] + codeHashes[column.getCode(basket)]);
    }
    return sums;
  }

  private static byte[] encodeHours(BasketBatch batch) {
    BasketTags.Column column = batch.tags().findColumn(TagRules.HOUR);
    if (column == null) {
      return new byte[0];
    }
    int[] hours = new int[column.values().size() + 1];
    Arrays.setAll(hours, code -> TagRules.findHour(TagRules.HOUR, column.getValue(code)));
    byte[] codes = new byte[batch.getBasketCount()];
    for (int basket = 0; basket < codes.length; basket++) {
      codes[basket] = (byte) (hours[column.getCode(basket)] + 1);
    }
    return codes;
  }

  /**
   * Returns the basket's hour plus 1, or 0 if it has none. A file has the hours that its till's
   * writes lack, so only a replacement compares them; see journal/decisions/tags.md.
   */
  public int getHourCode(int basket) {
    return hourCodes.length == 0 ? 0 : hourCodes[basket];
  }

  /** Returns a sum that changes with the hour of any basket, and is 0 without hours. */
  public long sumHourHashes() {
    long sum = 0;
    for (int basket = 0; basket < hourCodes.length; basket++) {
      sum +=
          hourCodes[basket] == 0
              ? 0
              : HashCommon.murmurHash3(
                  itemHashes[basket] + getReceiptHash(basket) + hourCodes[basket]);
    }
    return sum;
  }

  /** Returns the {@link ReceiptKeys#valueCount} of all ids. */
  public int getValueCount() {
    return ReceiptKeys.combineCounts(keys.valueCount(), absentKeys.valueCount());
  }

  /** Returns the first basket or, beyond those, absent id with an invalid time field, or -1. */
  public int findInvalidTime() {
    return keys.invalidTimeIndex() >= 0 || absentKeys.invalidTimeIndex() < 0
        ? keys.invalidTimeIndex()
        : itemHashes.length + absentKeys.invalidTimeIndex();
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
