/**
 * The durable log of one site copy. {@link io.bordermine.site.log.LogStore} is the entry point; its
 * methods block, and {@link io.bordermine.site.log.LogIndex} answers from memory.
 *
 * <p>Segment files are never modified in place. A record that is repaired or replaced is appended
 * again, and recovery keeps the last valid frame of each sequence.
 */
package io.bordermine.site.log;
