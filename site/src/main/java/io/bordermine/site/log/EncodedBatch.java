package io.bordermine.site.log;

import static java.util.Objects.requireNonNull;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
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
    long emptyHash = Arrays.stream(hashes.absentIdHashes()).sum();
    var corrections =
        new ReceiptSummary.Corrections(emptyHash, 0, 0, ReceiptSummary.Corrections.NOT_STAGED);
    var receipts = new ReceiptSummary(receiptHash, 0, List.of(), corrections);
    return new EncodedBatch(
        new BatchSummary(basketCount, contentHash, payload.length, crc, receipts),
        payload,
        receipts.hasIds() || emptyHash != 0 ? hashes : null);
  }

  /** Returns this request with the payload that {@code outcome} leaves of it. */
  EncodedBatch applyOutcome(InsertOutcome outcome, boolean staged) throws IOException {
    long emptyHash = summary.receipts().corrections().emptyHash();
    EncodedBatch stored =
        outcome.skipped.isEmpty() && emptyHash == 0
            ? this
            : of(BatchCodec.decodeBatch(payload).skipBaskets(outcome.skipped));
    int storedCount = stored.summary.basketCount();
    var corrections =
        new ReceiptSummary.Corrections(
            emptyHash,
            outcome.voidedCount,
            outcome.outdatedCount,
            staged ? storedCount : ReceiptSummary.Corrections.NOT_STAGED);
    return new EncodedBatch(
        new BatchSummary(
            staged ? 0 : storedCount,
            summary.contentHash(),
            stored.summary.payloadSize(),
            stored.summary.payloadCrc(),
            new ReceiptSummary(
                summary.receipts().hash(),
                outcome.skipped.cardinality(),
                outcome.revisions,
                corrections)),
        stored.payload,
        stored.hashes);
  }

  /** Returns the id of a basket, or beyond the baskets that of a receipt without items. */
  String readId(int index) throws IOException {
    BatchContent content = BatchCodec.decodeBatch(payload);
    int basketCount = content.baskets().getBasketCount();
    return index < basketCount
        ? requireNonNull(content.ids()).getStrings()[index]
        : content.absentIds().getStrings()[index - basketCount];
  }

  public PackedNames decodeItemNames() {
    try {
      return BatchCodec.decodeBatch(payload, false).baskets().packedNames();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A shared array takes its memory once.
  public long getHeapBytes() {
    if (hashes == null) {
      return payload.length;
    }
    long arrayCount = hashes.normalizedIdHashes() == hashes.idHashes() ? 2 : 3;
    return payload.length
        + Long.BYTES * (arrayCount * summary.basketCount() + hashes.absentIdHashes().length);
  }
}
