package io.bordermine.client;

/**
 * The acknowledgement of {@link SiteLoader#expirePartitions}. Of the batches that the automatic
 * window had retained, an administrator's request purges those that it names, and another keeps
 * them.
 */
public record ExpiryReply(
    long sequence,
    long basketCount,
    int batchCount,
    long purgedBasketCount,
    int purgedBatchCount,
    int keptBatchCount) {}
