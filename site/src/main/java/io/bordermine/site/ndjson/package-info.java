/**
 * Parses NDJSON batches. This is not part of {@code ingestion}, which a one-site process excludes
 * from the optimizing compiler.
 */
package io.bordermine.site.ndjson;
