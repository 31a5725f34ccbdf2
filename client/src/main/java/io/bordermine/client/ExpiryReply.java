package io.bordermine.client;

/** The acknowledgement of {@link SiteLoader#expirePartitions}. */
public record ExpiryReply(long sequence, long basketCount, int batchCount) {}
