package io.bordermine.client;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unexpired batches of one site and date.
 *
 * @param date null for the undated partition
 * @param kind {@code receipts}, {@code snapshot} or {@code batches}; null if no write has set it
 * @param claimed whether it holds a share of a spread input
 * @param unconfirmed whether it has baskets that await an adoption
 */
public record PartitionEntry(
    @Nullable LocalDate date,
    @Nullable String kind,
    long basketCount,
    int batchCount,
    List<String> idFields,
    List<String> sources,
    boolean claimed,
    boolean overwritten,
    boolean unconfirmed) {}
