package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.Reply;

/** The first chunks of a vector, and their sum. */
public record MergedPrefix(SiteVector prefix, Reply sum) {}
