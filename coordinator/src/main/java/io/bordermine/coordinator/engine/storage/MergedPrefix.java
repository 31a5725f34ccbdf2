package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.Reply;

/**
 * The first chunks of a vector, and their sum.
 *
 * @param sumId the id under which a follower keeps {@code sum}; 0 if none does
 */
public record MergedPrefix(SiteVector prefix, Reply sum, long sumId) {}
