package io.bordermine.site.log;

/**
 * What the log retains of a batch after its payload has been reclaimed.
 *
 * @param contentHash independent of the order of baskets and of the items within a basket
 */
public record BatchSummary(int basketCount, long contentHash, int payloadSize, int payloadCrc) {
  /** Returns whether the {@code length} bytes at {@code offset} are this batch's payload. */
  boolean matchesPayload(byte[] bytes, int offset, int length) {
    return length == payloadSize && Checksums.computeCrc(bytes, offset, length) == payloadCrc;
  }

  public boolean hasSameContent(BatchSummary other) {
    return basketCount == other.basketCount && contentHash == other.contentHash;
  }
}
