package io.bordermine.cli.ingest;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.log.BasketHashes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the receipts of a command's inputs that have the site, date and id of an earlier one. */
final class InputOverlap {
  private static final long NO_ITEMS = 0;

  private final Map<Target, Long2LongOpenHashMap> contentHashes = new HashMap<>();
  private boolean hasRepeat;
  private boolean hasConflict;

  /** Marks the repeated receipts in each of {@code inputs}. */
  InputOverlap(List<FileIngester> inputs) {
    List<FileIngester> tables = inputs.stream().filter(FileIngester::hasIds).toList();
    Map<Target, Long> tableCounts =
        tables.stream()
            .flatMap(table -> table.getPartitions().stream())
            .collect(Collectors.groupingBy(Partition::getTarget, Collectors.counting()));
    for (FileIngester table : tables) {
      BitSet repeated = new BitSet();
      for (Partition partition : table.getPartitions()) {
        if (tableCounts.getOrDefault(partition.getTarget(), 0L) > 1) {
          addPartition(table.getInput(), partition, repeated);
        }
      }
      table.setRepeatedReceipts(repeated);
    }
    contentHashes.clear();
  }

  boolean hasRepeatedId() {
    return hasRepeat;
  }

  /** Returns whether two receipts with one id have other items. */
  boolean hasConflict() {
    return hasConflict;
  }

  private void addPartition(SpooledInput input, Partition partition, BitSet repeated) {
    Long2LongOpenHashMap hashesById =
        contentHashes.computeIfAbsent(partition.getTarget(), _ -> new Long2LongOpenHashMap());
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      repeated.set(
          basket,
          addReceipt(
              hashesById,
              input.getCell(SpooledInput.ID_HASH, basket),
              input.getCell(SpooledInput.CONTENT_HASH, basket)));
    }
    for (long idHash :
        BasketHashes.hashIds(PackedNames.of(partition.emptyIds().toArray(String[]::new)))) {
      addReceipt(hashesById, idHash, NO_ITEMS);
    }
  }

  /** Returns whether an earlier receipt has {@code idHash}. */
  private boolean addReceipt(Long2LongOpenHashMap hashesById, long idHash, long contentHash) {
    boolean repeated = hashesById.containsKey(idHash);
    hasConflict |= hashesById.put(idHash, contentHash) != contentHash && repeated;
    hasRepeat |= repeated;
    return repeated;
  }
}
