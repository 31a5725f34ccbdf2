package io.bordermine.site.log;

import io.bordermine.counting.BasketBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch in its stored form.
 *
 * @param hashes null unless the batch has receipt ids
 */
public record EncodedBatch(BatchSummary summary, byte[] payload, @Nullable BasketHashes hashes) {
  public static EncodedBatch of(BasketBatch baskets) {
    return of(new BatchContent(baskets, null));
  }

  /** Compresses and hashes {@code content}. This is too slow for an event loop. */
  public static EncodedBatch of(BatchContent content) {
    byte[] payload = BatchCodec.encodeBatch(content);
    BasketHashes hashes = BasketHashes.of(content);
    int basketCount = content.baskets().getBasketCount();
    long contentHash = 0;
    long receiptHash = 0;
    for (int basket = 0; basket < basketCount; basket++) {
      contentHash += hashes.itemHashes()[basket];
      receiptHash += hashes.getReceiptHash(basket);
    }
    int crc = Checksums.computeCrc(payload, 0, payload.length);
    var receipts = new ReceiptSummary(receiptHash, 0, List.of());
    return new EncodedBatch(
        new BatchSummary(basketCount, contentHash, payload.length, crc, receipts),
        payload,
        receipts.hasIds() ? hashes : null);
  }

  public long getHeapBytes() {
    return payload.length + (hashes == null ? 0 : 2L * Long.BYTES * summary.basketCount());
  }
}
