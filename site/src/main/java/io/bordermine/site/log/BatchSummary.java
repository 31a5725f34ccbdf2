package io.bordermine.site.log;

/**
 * What the log retains of a batch after its payload has been reclaimed.
 *
 * @param basketCount the baskets that the operation inserts or expires
 * @param contentHash of the items of all baskets in the request, skipped ones included
 */
public record BatchSummary(
    int basketCount, long contentHash, int payloadSize, int payloadCrc, ReceiptSummary receipts) {
  /** Returns whether the {@code length} bytes at {@code offset} are this batch's payload. */
  boolean matchesPayload(byte[] bytes, int offset, int length) {
    return length == payloadSize && Checksums.computeCrc(bytes, offset, length) == payloadCrc;
  }

  /** Compares two requests. Ids count only if both have them, so that a client may add them. */
  public boolean hasSameContent(BatchSummary other) {
    return basketCount + receipts.skippedCount()
            == other.basketCount + other.receipts.skippedCount()
        && contentHash == other.contentHash
        && (!receipts.hasIds()
            || !other.receipts.hasIds()
            || receipts.hash() == other.receipts.hash());
  }
}
