package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.LogRecord;

/** A record of the reply log without its payload. */
public record LogEntry(Chunk chunk, LogRecord header) {}
