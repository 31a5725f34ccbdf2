package io.bordermine.site.log.format;

/**
 * What the log retains of a batch after its payload has been reclaimed.
 *
 * @param basketCount the baskets of this batch that the operation inserts or expires
 * @param contentHash of the items of all baskets in the request, skipped ones included
 */
public record BatchSummary(
    int basketCount, long contentHash, int payloadSize, int payloadCrc, ReceiptSummary receipts) {
  /**
   * Returns whether the {@code length} bytes at {@code offset} are this batch's payload, or its
   * {@link Redaction}.
   */
  boolean matchesPayload(byte[] bytes, int offset, int length) {
    return (length == payloadSize && Checksums.computeCrc(bytes, offset, length) == payloadCrc)
        || (length > 0 && Redaction.findSize(this, bytes, offset, length) == length);
  }

  /** Returns {@link #basketCount} plus the baskets of the batches that the operation activates. */
  public int getChangedCount() {
    return basketCount + receipts.countBaskets(Revision.Kind.ACTIVATE);
  }

  /** Returns the {@link #getChangedCount} of the batch's first insert. */
  public int getFirstChangedCount() {
    Relocation relocation = receipts.relocation();
    return relocation == null ? getChangedCount() : relocation.basketCount();
  }

  /** Returns the number of baskets in an insert's payload. */
  public int getStoredCount() {
    return receipts.isStaged() ? receipts.corrections().stagedCount() : basketCount;
  }

  public int getRequestCount() {
    return getStoredCount() + receipts.skippedCount();
  }

  /**
   * Compares the baskets of two requests. Ids count only if both have them, so that a client may
   * add them.
   */
  public boolean hasSameContent(BatchSummary other) {
    return getRequestCount() == other.getRequestCount()
        && contentHash == other.contentHash
        && (!receipts.hasIds()
            || !other.receipts.hasIds()
            || receipts.hash() == other.receipts.hash());
  }
}
