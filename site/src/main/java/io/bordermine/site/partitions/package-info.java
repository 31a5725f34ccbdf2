/**
 * Decides each write of a site from its keys. A partition is the unexpired batches of one date, and
 * all its state is derived from their records, so both copies and a restored backup agree on it.
 *
 * <p>{@link io.bordermine.site.partitions.WritePlanner} is the entry point. Everything is confined
 * to the primary's disk queue. See journal/decisions/loading-by-partition.md.
 */
package io.bordermine.site.partitions;
