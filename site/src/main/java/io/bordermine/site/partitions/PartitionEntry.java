package io.bordermine.site.partitions;

import io.bordermine.site.log.wire.PartitionKind;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A line of the listing of partitions; see docs/ingestion-api.md. */
public record PartitionEntry(
    @Nullable LocalDate date,
    @Nullable String kind,
    long basketCount,
    int batchCount,
    List<String> idFields,
    List<String> sources,
    boolean claimed,
    boolean overwritten,
    boolean unconfirmed) {
  static PartitionEntry of(Partition partition) {
    return new PartitionEntry(
        DayRange.toDate(partition.epochDay),
        partition.kind == PartitionKind.PARTITION_KIND_NONE ? null : formatKind(partition.kind),
        partition.basketCount,
        partition.batchCount,
        partition.idFields.fields(),
        List.copyOf(partition.sources.keySet()),
        partition.claimed,
        partition.overwritten,
        partition.unconfirmedBatch != null);
  }

  static String formatKind(PartitionKind kind) {
    return kind.name().substring("PARTITION_KIND_".length()).toLowerCase(Locale.ROOT);
  }
}
