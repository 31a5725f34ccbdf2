package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.PackedNames;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive baskets of a file that have the same values in its site and date columns, if any.
 *
 * @param basketIds the id of each basket, or null if the input has no basket column. The values of
 *     several basket columns are joined by U+001F.
 */
public record BasketChunk(
    @Nullable String site,
    @Nullable LocalDate date,
    BasketBatch baskets,
    @Nullable PackedNames basketIds) {}
