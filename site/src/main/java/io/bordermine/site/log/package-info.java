/**
 * The durable log of one site copy. {@link io.bordermine.site.log.LogStore} is the entry point; its
 * methods block, and {@link io.bordermine.site.log.index.LogIndex} answers from memory. This
 * package writes, recovers, compacts and backs up the segments, whose bytes {@code format} defines.
 *
 * <p>Segment files are never modified in place. A record that is repaired or replaced is appended
 * again, and recovery keeps the last valid frame of each sequence.
 */
package io.bordermine.site.log;
