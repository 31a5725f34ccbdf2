package io.bordermine.site.log.format;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A batch in its stored form.
 *
 * @param hashes null unless the batch has receipt ids
 * @param tagValues the values of each tag of a request
 * @param hourHash the {@link BasketHashes#sumHourHashes} of a request
 */
public record EncodedBatch(
    BatchSummary summary,
    byte[] payload,
    @Nullable BasketHashes hashes,
    Map<String, List<String>> tagValues,
    long hourHash) {
  public EncodedBatch(BatchSummary summary, byte[] payload, @Nullable BasketHashes hashes) {
    this(summary, payload, hashes, Map.of(), 0);
  }

  public static EncodedBatch of(BasketBatch baskets) {
    return of(new BatchContent(baskets, null));
  }

  public static EncodedBatch of(BatchContent content) {
    return of(content, IdFields.UNSTATED);
  }

  /** Compresses and hashes {@code content}. This is too slow for an event loop. */
  public static EncodedBatch of(BatchContent content, IdFields idFields) {
    byte[] payload = BatchCodec.encodeBatch(content);
    BasketHashes hashes = BasketHashes.of(content, idFields);
    int basketCount = content.baskets().getBasketCount();
    long contentHash = 0;
    long receiptHash = 0;
    for (int basket = 0; basket < basketCount; basket++) {
      contentHash += hashes.itemHashes()[basket];
      receiptHash += hashes.getReceiptHash(basket);
    }
    int crc = Checksums.computeCrc(payload, 0, payload.length);
    long emptyHash = Arrays.stream(hashes.absentIdHashes()).sum();
    var corrections =
        new ReceiptSummary.Corrections(emptyHash, 0, 0, ReceiptSummary.Corrections.NOT_STAGED);
    var receipts = new ReceiptSummary(receiptHash, 0, List.of(), corrections);
    return new EncodedBatch(
        new BatchSummary(basketCount, contentHash, payload.length, crc, receipts),
        payload,
        receipts.hasIds() || emptyHash != 0 ? hashes : null,
        content.baskets().tags().listValues(),
        hashes.sumHourHashes());
  }

  /** Returns this request with the keys that its ids have under {@code idFields}. */
  public EncodedBatch withIdFields(IdFields idFields) throws IOException {
    return new EncodedBatch(
        summary,
        payload,
        BasketHashes.of(BatchCodec.decodeBatch(payload), idFields),
        tagValues,
        hourHash);
  }

  /** Returns the batch of {@link BatchContent#skipBaskets}. */
  public EncodedBatch skipBaskets(BitSet skippedIndexes, int[] tombstoneIndexes, IdFields idFields)
      throws IOException {
    return skippedIndexes.isEmpty() && summary.receipts().corrections().emptyHash() == 0
        ? this
        : of(
            BatchCodec.decodeBatch(payload).skipBaskets(skippedIndexes, tombstoneIndexes),
            idFields);
  }

  public boolean hasBasketWithoutId() {
    return hashes == null
        ? summary.basketCount() > 0
        : Arrays.stream(hashes.idHashes()).anyMatch(idHash -> idHash == BasketHashes.NO_ID);
  }

  /** Returns the id of a basket, or beyond the baskets that of a receipt without items. */
  public String readId(int index) throws IOException {
    return BatchCodec.decodeBatch(payload).getId(index).replace(ReceiptKeys.SEPARATOR, ',');
  }

  public PackedNames decodeItemNames() {
    try {
      return BatchCodec.decodeItemNames(payload);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long getHeapBytes() {
    if (hashes == null) {
      return payload.length;
    }
    long arrayCount = hashes.keys().paddings().length == 0 ? 2 : 3;
    return payload.length
        + Long.BYTES * (arrayCount * summary.basketCount() + hashes.absentIdHashes().length);
  }
}
