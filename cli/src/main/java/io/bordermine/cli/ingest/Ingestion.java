package io.bordermine.cli.ingest;

/**
 * The identity of the batches that one input produced.
 *
 * @param generation increases when an input is ingested again after all its batches have expired,
 *     because a site never accepts a batch id twice
 */
record Ingestion(String source, int generation, Destination destination) {}
