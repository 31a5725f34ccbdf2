package io.bordermine.formats;

import io.bordermine.counting.BasketBatch;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** Consecutive baskets of a file that have the same values in its site and date columns, if any. */
public record BasketChunk(@Nullable String site, @Nullable LocalDate date, BasketBatch baskets) {}
