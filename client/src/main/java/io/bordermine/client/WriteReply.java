package io.bordermine.client;

/** The acknowledgement of an insert or an expiry. {@code basketCount} is that batch's. */
public record WriteReply(long sequence, long basketCount, boolean duplicate) {}
