package io.bordermine.site.replication;

import io.bordermine.site.log.ReceiptSummary;

/**
 * The acknowledgement of an operation that is durable on both copies.
 *
 * @param basketCount the baskets that it inserted, replacements included, or expired
 */
public record WriteResult(
    long sequence, int basketCount, boolean duplicate, ReceiptSummary receipts) {
  public WriteResult(long sequence, int basketCount, boolean duplicate) {
    this(sequence, basketCount, duplicate, ReceiptSummary.NONE);
  }
}
