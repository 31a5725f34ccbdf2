package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import java.time.LocalDate;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive baskets of a table that have the same site and date, if any.
 *
 * @param basketIds the id of each basket, or null if the input has no basket column. The values are
 *     in the order of the table's {@link IdField}s, joined by {@link #ID_SEPARATOR}.
 * @param basketsWithReturns the baskets that also have an item whose quantities sum below zero
 */
public record BasketChunk(
    @Nullable String site,
    @Nullable LocalDate date,
    BasketBatch baskets,
    @Nullable PackedNames basketIds,
    BitSet basketsWithReturns) {
  public static final char ID_SEPARATOR = '\u001F';
}
