package io.bordermine.client;

/** The acknowledgement of {@link SiteLoader#adoptBatches}, with what it has newly confirmed. */
public record AdoptionReply(long sequence, long basketCount, int partitionCount) {}
