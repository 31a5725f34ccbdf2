package io.bordermine.client;

/**
 * The acknowledgement of {@link SiteLoader#expirePartitions}. The purged batches are those that the
 * automatic window had retained.
 */
public record ExpiryReply(
    long sequence,
    long basketCount,
    int batchCount,
    long purgedBasketCount,
    int purgedBatchCount) {}
