/**
 * Writes the Arrow IPC streaming format, with Zstandard buffers.
 *
 * <p>A stream is the message of an {@link io.bordermine.export.arrow.ArrowSchema}, its dictionary
 * if it has one, any number of {@link io.bordermine.export.arrow.RecordBatchBuilder record batches}
 * and an end marker. Each message is an independent byte array, so threads can encode batches
 * concurrently, and downloads can share them.
 *
 * <p>The metadata comes from the classes of {@code arrow-format}. Arrow's vector library is not
 * used, because it needs JVM options; see journal/decisions/arrow-streams.md.
 */
package io.bordermine.export.arrow;
