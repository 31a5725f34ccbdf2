/**
 * Converts bytes to rows, and cells to dates, quantities and lists. The parsers of tables pass
 * their rows to a {@link io.bordermine.formats.parsing.RowSink}; those of baskets fill a {@link
 * io.bordermine.formats.parsing.ChunkBuilder}. No class here is thread-safe.
 */
package io.bordermine.formats.parsing;
