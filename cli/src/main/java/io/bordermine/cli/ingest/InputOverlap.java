package io.bordermine.cli.ingest;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.log.BasketHashes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Finds the baskets that several inputs of one command have. */
final class InputOverlap {
  private static final long NO_ITEMS = 0;

  private final Map<Target, Long2LongOpenHashMap> contentHashes = new HashMap<>();
  private boolean hasRepeat;
  private boolean hasConflict;
  private boolean hasUndatedConflict;

  private interface ReceiptVisitor {
    void accept(long idHash, long contentHash);
  }

  /** Marks the repeated receipts and the delegated baskets in each of {@code inputs}. */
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
    List<FileIngester> datedTables = tables.stream().filter(FileIngester::isDated).toList();
    for (FileIngester input : inputs) {
      if (input.hasIds() && !input.isDated()) {
        input.getPartitions().forEach(partition -> compareUndated(input, partition, datedTables));
      } else if (!input.hasIds() && !input.isSeparateTable()) {
        delegatePrefix(input, inputs);
      }
    }
  }

  boolean hasRepeatedId() {
    return hasRepeat;
  }

  /** Returns whether two receipts with one id have other items. */
  boolean hasConflict() {
    return hasConflict;
  }

  /** Returns whether an undated receipt has the id of a dated one with other items. */
  boolean hasUndatedConflict() {
    return hasUndatedConflict;
  }

  /** An undated receipt is the dated one with its site and id, as if that were loaded already. */
  private void compareUndated(
      FileIngester undated, Partition partition, List<FileIngester> datedTables) {
    if (datedTables.isEmpty()) {
      return;
    }
    var hashesById = new Long2LongOpenHashMap();
    visitReceipts(undated.getInput(), partition, hashesById::put);
    LongSet datedIds = new LongOpenHashSet();
    for (FileIngester table : datedTables) {
      for (Partition dated : table.getPartitions()) {
        if (Objects.equals(dated.site(), partition.site())) {
          visitReceipts(
              table.getInput(),
              dated,
              (idHash, contentHash) -> {
                if (hashesById.containsKey(idHash)) {
                  datedIds.add(idHash);
                  hasUndatedConflict |= hashesById.get(idHash) != contentHash;
                }
              });
        }
      }
    }
    hasRepeat |= !datedIds.isEmpty();
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      if (datedIds.contains(undated.getInput().getCell(SpooledInput.ID_HASH, basket))) {
        undated.delegateBaskets(basket, basket + 1);
      }
    }
  }

  /** Leaves an input to its appended version, whose batches would not reveal it. */
  private static void delegatePrefix(FileIngester input, List<FileIngester> inputs) {
    int basketCount = input.getInput().getBasketCount();
    for (FileIngester other : inputs) {
      if (basketCount >= SourceResolver.MIN_IDENTIFYING_BASKETS
          && basketCount < other.getInput().getBasketCount()
          && input.getPartitions().stream()
              .allMatch(partition -> startsWith(other, input.getInput(), partition))) {
        input.delegateBaskets(0, basketCount);
        input.setSource(other.getSource());
        return;
      }
    }
  }

  private static boolean startsWith(FileIngester longer, SpooledInput input, Partition prefix) {
    return longer.getPartitions(Objects.requireNonNullElse(prefix.site(), "")).stream()
        .filter(partition ->
            partition.getTarget().equals(prefix.getTarget()) && partition.size() >= prefix.size())
        .anyMatch(partition ->
            longer
                    .getInput()
                    .sumColumn(
                        SpooledInput.CONTENT_HASH,
                        partition.start(),
                        partition.start() + prefix.size())
                == ContentSum.of(input, prefix).hash());
  }

  /** Passes the id hash and the content hash of each receipt to {@code visitor}. */
  private static void visitReceipts(
      SpooledInput input, Partition partition, ReceiptVisitor visitor) {
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      visitor.accept(
          input.getCell(SpooledInput.ID_HASH, basket),
          input.getCell(SpooledInput.CONTENT_HASH, basket));
    }
    for (long idHash : hashEmptyIds(partition)) {
      visitor.accept(idHash, NO_ITEMS);
    }
  }

  private static long[] hashEmptyIds(Partition partition) {
    return BasketHashes.hashIds(PackedNames.of(partition.emptyIds().toArray(String[]::new)));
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
    for (long idHash : hashEmptyIds(partition)) {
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
