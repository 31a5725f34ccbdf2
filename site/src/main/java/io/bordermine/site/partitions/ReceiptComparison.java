package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** Decides each receipt and void of one insert or upsert. */
final class ReceiptComparison {
  private final PartitionLog log;
  private final Partition partition;
  private final ReceiptTable table;
  private final InsertOptions options;
  private final InsertOutcome outcome;
  private final BasketHashes hashes;
  private final boolean replaces;
  private final boolean ignoresPadding;

  /** For the location of each receipt to remove, the request's basket or, beyond those, void. */
  private final Long2IntMap changed = new Long2IntLinkedOpenHashMap();

  private boolean hasNewKey;

  ReceiptComparison(
      PartitionLog log, Partition partition, InsertOptions options, InsertOutcome outcome)
      throws IOException {
    this.log = log;
    this.partition = partition;
    this.options = options;
    this.outcome = outcome;
    table = log.receipts.getTable(partition, log.getTimeMillis());
    hashes = requireNonNull(outcome.request.hashes());
    replaces = options.mode() == InsertOptions.Mode.REPLACE_RECEIPTS;
    ignoresPadding = ignoresPadding(options) || partition.hasLoad;
  }

  /** Release 0.4.0 promised tills that "01" and "1" are two ids. */
  static boolean ignoresPadding(InsertOptions options) {
    return options.checkIdSpellings() || options.idFields().isStated();
  }

  /** Completes the outcome or throws the refusal, and changes nothing. */
  void compareRequest() throws IOException {
    outcome.skipRepeatedReceipts(ignoresPadding);
    outcome.skipErasedReceipts(
        log, partition.epochDay, options.idFields().orElse(partition.idFields), ignoresPadding);
    long[] keys = hashes.keys().keys();
    boolean[] candidates = table.findCandidates(keys);
    for (int basket = 0; basket < keys.length; basket++) {
      if (keys[basket] != BasketHashes.NO_ID && !outcome.skipped.get(basket)) {
        compareReceipt(basket, candidates[basket]);
      }
    }
    compareVoids();
    String batchWithoutIds =
        partition.batchWithoutIds != null ? partition.batchWithoutIds : table.mixedBatch;
    Load load = options.load();
    boolean additional = load == null ? options.additional() : load.isAdditionalTo(partition);
    if (hasNewKey && batchWithoutIds != null && !additional) {
      throw LoadRules.createMissingIdsError(log, partition, batchWithoutIds);
    }
    if (!changed.isEmpty() && !replaces) {
      throw createConflictError();
    }
    addRevisions();
  }

  /** Takes the replaced and voided receipts out of the table, so the request must be appended. */
  void removeReceipts() {
    long[] keys = hashes.keys().keys();
    changed.forEach((location, index) ->
        table.removeReceipt(
            index < keys.length ? keys[index] : hashes.absentKeys().keys()[index - keys.length],
            location));
  }

  private void compareReceipt(int basket, boolean mayBeStored) {
    long key = hashes.keys().keys()[basket];
    long itemHash = hashes.itemHashes()[basket];
    long slot =
        mayBeStored
            ? table.findReceipt(key, hashes.keys().getPadding(basket), itemHash, ignoresPadding)
            : ReceiptTable.ABSENT;
    if (slot != ReceiptTable.ABSENT
        && table.hasItems(slot, itemHash)
        && !(replaces && table.lacksHour(slot, hashes.getHourCode(basket)))) {
      outcome.skipped.set(basket);
    } else if (!replaces && table.isSuperseded(key, itemHash)) {
      outcome.skipped.set(basket);
      outcome.outdatedCount++;
    } else if (slot != ReceiptTable.ABSENT) {
      changed.put(table.getLocation(slot), basket);
    } else if (isVoided(key, itemHash)) {
      outcome.skipped.set(basket);
      outcome.voidedCount++;
    } else {
      hasNewKey = true;
    }
  }

  /**
   * An upsert reinstates a voided receipt unless it may be the voided sale: the first that arrives
   * after its void, or a stored version in a file that is read again. A till sends each write once.
   */
  private boolean isVoided(long key, long itemHash) {
    return table.matchedTombstones.contains(key)
        ? !replaces || (options.load() != null && table.isSuperseded(key, itemHash))
        : table.unmatchedTombstones.contains(key);
  }

  private void compareVoids() {
    ReceiptKeys voids = hashes.absentKeys();
    LongSet unmatchedKeys = new LongOpenHashSet();
    for (int index = 0; index < voids.keys().length; index++) {
      long key = voids.keys()[index];
      long slot = table.findReceipt(key, voids.getPadding(index), 0, ignoresPadding);
      if (slot != ReceiptTable.ABSENT) {
        if (!changed.containsKey(table.getLocation(slot))) {
          changed.put(table.getLocation(slot), hashes.idHashes().length + index);
          outcome.matchedVoids.add(index);
        }
      } else if ((replaces || options.load() != null)
          && !table.matchedTombstones.contains(key)
          && unmatchedKeys.add(key)) {
        outcome.unmatchedCount++;
        if (replaces && !table.unmatchedTombstones.contains(key)) {
          outcome.unmatchedVoids.add(index);
          hasNewKey = true;
        }
      }
    }
  }

  private void addRevisions() {
    Map<Long, IntList> indexesByInsert = new TreeMap<>();
    changed
        .keySet()
        .longStream()
        .sorted()
        .forEach(location ->
            indexesByInsert
                .computeIfAbsent(ReceiptTable.getInsertSequence(location), _ -> new IntArrayList())
                .add(ReceiptTable.getBasketIndex(location)));
    indexesByInsert.forEach(
        (sequence, indexes) -> outcome.revisions.add(Revision.createRemoval(sequence, indexes)));
    outcome.checkSize();
  }

  /** Advises no replacement that could undo a correction. */
  private BordermineException createConflictError() throws IOException {
    String remedy =
        changed
                .keySet()
                .longStream()
                .map(ReceiptTable::getInsertSequence)
                .distinct()
                .filter(sequence -> sequence <= log.index.getTail().sequence())
                .mapToObj(log.index::getHeader)
                .map(RecordHeader::summary)
                .anyMatch(
                    owner -> owner.receipts().isStaged() || !owner.receipts().revisions().isEmpty())
            ? "the stored version is a correction, which an older export must not undo, so pass %s only with a newer one"
            : "to correct them, pass %s with all items of each receipt; other receipts that reuse an id need another date or id field";
    return log.createConflict(
        partition.epochDay,
        "has %d receipts with other items, values or tags than the input's, the first with id '%s'; %s"
            .formatted(
                changed.size(),
                outcome.request.readId(changed.values().iterator().nextInt()),
                remedy.replace("%s", options.load() == null ? "replace=true" : "--replace")));
  }
}
