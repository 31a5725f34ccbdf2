package io.bordermine.site.replication;

/** The acknowledgement of an operation that is durable on both copies. */
public record WriteResult(long sequence, int basketCount, boolean duplicate) {}
