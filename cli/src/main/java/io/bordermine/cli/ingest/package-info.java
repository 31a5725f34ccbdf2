/**
 * The commands {@code ingest} and {@code expire}. An <em>ingestion</em> is the set of batches that
 * one input file produced. Batch ids describe it completely, so the sites' logs are the only state
 * that a repeated run needs; see journal/ingest-resumption.md.
 */
package io.bordermine.cli.ingest;
