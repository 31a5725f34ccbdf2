package io.bordermine.client;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * What a load has for one partition.
 *
 * @param date null for the undated partition
 * @param contentHash the sum of {@link SiteLoader#computeContentHash} over its batches, if known
 */
public record PartitionInput(
    @Nullable LocalDate date, long basketCount, @Nullable Long contentHash) {
  public PartitionInput(@Nullable LocalDate date, long basketCount) {
    this(date, basketCount, null);
  }
}
