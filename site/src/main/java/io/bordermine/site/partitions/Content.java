package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.site.log.format.BatchSummary;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of baskets, as sums that depend neither on their order nor on their batches.
 *
 * @param contentHash null if a client has stated only the count
 * @param receiptHash of the receipts and voids; 0 for baskets without ids
 */
public record Content(long basketCount, @Nullable Long contentHash, long receiptHash) {
  static final Content EMPTY = new Content(0, 0L, 0);

  static Content of(BatchSummary summary) {
    return new Content(
        summary.getRequestCount(),
        summary.contentHash(),
        summary.receipts().hash() + summary.receipts().corrections().emptyHash());
  }

  Content add(Content other) {
    return new Content(
        basketCount + other.basketCount,
        requireNonNull(contentHash) + requireNonNull(other.contentHash),
        receiptHash + other.receiptHash);
  }

  /** Returns whether this input equals {@code stored} as far as it is known. */
  boolean mayEqual(Content stored) {
    return contentHash == null
        ? basketCount == stored.basketCount && receiptHash == stored.receiptHash
        : equals(stored);
  }

  Content withoutIds() {
    return new Content(basketCount, contentHash, 0);
  }

  boolean isKnown() {
    return contentHash != null || basketCount == 0;
  }
}
