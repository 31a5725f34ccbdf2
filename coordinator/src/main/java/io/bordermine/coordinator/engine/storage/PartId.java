package io.bordermine.coordinator.engine.storage;

/** Identifies one file of the reply log. */
record PartId(long segmentStart, int part) {}
