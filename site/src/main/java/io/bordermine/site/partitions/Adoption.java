package io.bordermine.site.partitions;

import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.RecordFields;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The statement that a site's batches from one date on have the right site and date. It is all that
 * adapts the batches of earlier releases, which stay unchanged, to partitions.
 *
 * @param idFields the names of the values of the stored ids, if stated
 */
public record Adoption(LocalDate fromDate, IdFields idFields, boolean dryRun) {
  /** What an adoption has newly confirmed. */
  public record Result(long sequence, long basketCount, int partitionCount) {}

  Result applyTo(PartitionLog log) throws IOException {
    DayRange range = DayRange.of(fromDate, null);
    Map<Integer, RecordFields> markers = new TreeMap<>();
    long basketCount = 0;
    for (Partition partition : log.listPartitions(range)) {
      if (partition.unconfirmedBatch != null
          || correctsIdFields(partition)
          || (!partition.adoptedIdFields.isStated()
              && !partition.hasUnnamedIds
              && namesOverwrittenIds(log, partition))) {
        List<RecordHeader> batches =
            log.streamBatches(DayRange.of(partition.epochDay)).filter(log.index::isActive).toList();
        markers.put(
            partition.epochDay,
            RecordFields.newBuilder()
                .setOrigin(Origin.ORIGIN_ADOPTION)
                .addAllIdFields(resolveIdFields(log, partition, batches).fields())
                .build());
        basketCount +=
            batches.stream()
                .filter(partition::isUnconfirmed)
                .mapToLong(log.index::countRemainingBaskets)
                .sum();
      }
    }
    int partitionCount = markers.size();
    int previousDay = range.firstDay() - 1;
    if (log.getPartition(previousDay).mayHoldNextDay) {
      markers.put(
          previousDay,
          RecordFields.newBuilder().setOrigin(Origin.ORIGIN_ADOPTION_BOUNDARY).build());
    }
    if (!dryRun) {
      for (Map.Entry<Integer, RecordFields> marker : markers.entrySet()) {
        log.addMarker("adoption", marker.getKey(), marker.getValue(), false);
      }
    }
    return new Result(log.getSequence(), basketCount, partitionCount);
  }

  /** The overwritten versions of receipts must keep a reload out, which needs their keys. */
  private boolean namesOverwrittenIds(PartitionLog log, Partition partition) throws IOException {
    if (idFields.size() < 2) {
      return false;
    }
    for (RecordHeader insert : log.streamBatches(DayRange.of(partition.epochDay)).toList()) {
      if (Partition.needsAdoption(insert)
          && Partition.hasIds(insert)
          && insert.fields().getIdFieldsCount() == 0
          && (partition.isUnconfirmed(insert) || partition.adoptedIdFields.isStated())
          && log.index.isOutdatedAt(insert, Long.MAX_VALUE)
          && log.store.requireHashes(insert.getSequence(), IdFields.UNSTATED).getValueCount()
              == idFields.size()) {
        return true;
      }
    }
    return false;
  }

  private boolean correctsIdFields(Partition partition) {
    IdFields adopted = partition.adoptedIdFields;
    return idFields.isStated()
        && adopted.size() == idFields.size()
        && !(idFields.size() == 1 ? adopted.matchesFields(idFields) : adopted.equals(idFields));
  }

  /** Returns the fields of the ids in those of {@code batches} that name none. */
  private IdFields resolveIdFields(
      PartitionLog log, Partition partition, List<RecordHeader> batches) throws IOException {
    int valueCount = 0;
    for (RecordHeader insert : batches) {
      if (EarlierBatchIds.isSpread(insert)) {
        throw log.createConflict(
            partition.epochDay,
            "has batch %s of a --spread load, whose baskets have no right site; expire it, or adopt from a later date"
                .formatted(insert.batchId()));
      }
      if (correctsIdFields(partition)
          && insert.summary().getStoredCount() + Partition.countTombstones(insert.fields()) > 0
          && Partition.hasIds(insert)
          && insert.fields().getIdFieldsCount() > 0) {
        throw log.createConflict(
            partition.epochDay,
            "was adopted with --id-fields %s, and batch %s was compared with those; replace the date with --replace-dates, or adopt from a later date"
                .formatted(String.join(",", partition.adoptedIdFields.fields()), insert.batchId()));
      }
      if (Partition.hasIds(insert) && insert.fields().getIdFieldsCount() == 0) {
        BasketHashes hashes = log.store.requireHashes(insert.getSequence(), IdFields.UNSTATED);
        valueCount = ReceiptKeys.combineCounts(valueCount, hashes.getValueCount());
      }
    }
    if (valueCount == 0) {
      return namesOverwrittenIds(log, partition) ? idFields : IdFields.UNSTATED;
    }
    IdFields fields =
        correctsIdFields(partition) ? idFields : partition.adoptedIdFields.orElse(idFields);
    if (valueCount == fields.size() || valueCount == 1) {
      return valueCount == fields.size() ? fields : IdFields.SCALAR;
    }
    throw log.createConflict(
        partition.epochDay,
        valueCount == ReceiptKeys.UNEQUAL_COUNTS
            ? "has ids with different numbers of values; expire it, or adopt from a later date"
            : "has ids with %d values; name them with --id-fields, in the order of the file's columns if ingest loaded them, or of basket_column if Python did"
                .formatted(valueCount));
  }
}
