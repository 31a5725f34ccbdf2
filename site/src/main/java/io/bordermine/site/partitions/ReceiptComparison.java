package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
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
import java.util.stream.Stream;

/** Decides each receipt and void of one insert or upsert. */
final class ReceiptComparison {
  private final PartitionLog log;
  private final Partition partition;
  private final ReceiptTable table;
  private final InsertOptions options;
  private final InsertOutcome outcome;
  private final BasketHashes hashes;
  private final boolean replaces;

  /** For the location of each receipt to remove, the request's basket or, beyond those, void. */
  private final Long2IntMap changed = new Long2IntLinkedOpenHashMap();

  private boolean hasNewKey;

  /** The first value of {@link #changed} whose id has another padding than the stored one. */
  private int respelledIndex = -1;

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
  }

  /** Completes the outcome or throws the refusal, and changes nothing. */
  void compareRequest() throws IOException {
    outcome.skipRepeatedReceipts();
    new ErasedReceipts(log, partition.epochDay).skipReceipts(outcome);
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
    if (hasNewKey) {
      outcome.checkTimeIds();
      checkTimeOffsets(load == null ? options.additional() : load.statesAdditional());
    }
    checkSpelling();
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
            ? table.findReceipt(key, hashes.keys().getPadding(basket), itemHash)
            : ReceiptTable.ABSENT;
    if (slot != ReceiptTable.ABSENT
        && table.hasItems(slot, itemHash)
        && !(replaces && table.lacksHour(slot, hashes.getHourCode(basket)))) {
      outcome.skipped.set(basket);
    } else if (!replaces && table.isSuperseded(key, itemHash)) {
      outcome.skipped.set(basket);
      outcome.outdatedCount++;
    } else if (slot != ReceiptTable.ABSENT) {
      changeReceipt(slot, basket, hashes.keys().getPadding(basket));
    } else if (isVoided(key) && !options.reinstates()) {
      outcome.skipped.set(basket);
      outcome.voidedCount++;
    } else {
      hasNewKey = true;
    }
  }

  /**
   * A file may be read again with any content, so no load lifts a tombstone by default. A till
   * sends each write once, so its upsert reinstates a receipt, unless it is the sale that the void
   * awaits.
   */
  private boolean isVoided(long key) {
    return table.matchedTombstones.contains(key)
        ? !replaces || options.load() != null
        : table.unmatchedTombstones.contains(key);
  }

  private void compareVoids() {
    ReceiptKeys voids = hashes.absentKeys();
    LongSet absentKeys = new LongOpenHashSet();
    for (int index = 0; index < voids.keys().length; index++) {
      long key = voids.keys()[index];
      long slot = table.findReceipt(key, voids.getPadding(index), 0);
      if (slot != ReceiptTable.ABSENT) {
        if (!changed.containsKey(table.getLocation(slot))) {
          changeReceipt(slot, hashes.idHashes().length + index, voids.getPadding(index));
          outcome.matchedVoids.add(index);
        }
      } else if ((replaces || options.load() != null) && absentKeys.add(key)) {
        addVoidOfAbsentReceipt(key, index);
      }
    }
  }

  private void addVoidOfAbsentReceipt(long key, int index) {
    if (table.matchedTombstones.contains(key)) {
      outcome.repeatedMatchedVoids.add(index);
      return;
    }
    outcome.unmatchedCount++;
    if (table.unmatchedTombstones.contains(key)) {
      outcome.repeatedUnmatchedVoids.add(index);
    } else {
      outcome.unmatchedVoids.add(index);
      hasNewKey = true;
    }
  }

  private void changeReceipt(long slot, int index, int padding) {
    changed.put(table.getLocation(slot), index);
    if (respelledIndex < 0 && !table.hasPadding(slot, padding)) {
      respelledIndex = index;
    }
  }

  /**
   * A time without an offset may be any instant, so its id cannot be compared with one that has.
   */
  private void checkTimeOffsets(boolean statesAdditional) {
    if (!statesAdditional
        && Stream.of(hashes.keys(), hashes.absentKeys())
            .anyMatch(
                keys -> keys.timeKinds() != 0 && keys.hasOtherTimeKind(table.getTimeKinds()))) {
      throw log.createConflict(
          partition.epochDay,
          "has ids whose times differ from the input's in having an offset or not, and may be the same receipts; write the times"
              + " alike, pass the whole date with --replace-dates, or pass --additional (additional=true) for other receipts");
    }
  }

  /** A till of an earlier release may use "01" and "1" for two receipts, and must not lose one. */
  private void checkSpelling() throws IOException {
    if (respelledIndex >= 0
        && !options.checkIdSpellings()
        && !options.idFields().isStated()
        && !partition.hasLoad) {
      throw log.createConflict(
          partition.epochDay,
          ("has the id '%s' in another spelling, with other items; to correct that receipt, pass replace=true and"
                  + " checkIdSpellings=true; another receipt needs an id that differs in more than its padding")
              .formatted(outcome.request.readId(respelledIndex)));
    }
  }

  private void addRevisions() throws IOException {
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
    if (!changed.isEmpty()) {
      checkChangedIds();
    }
  }

  /** Keys are hashes, so the ids themselves decide before a receipt is removed. */
  private void checkChangedIds() throws IOException {
    BatchContent request = BatchCodec.decodeBatch(outcome.request.payload());
    for (Revision revision : outcome.revisions) {
      long sequence = revision.insertSequence();
      BatchContent stored = log.store.requireContent(sequence);
      IdFields storedFields = partition.getIdFields(log.index.getHeader(sequence));
      for (int basket : revision.basketIndexes()) {
        int index = changed.get(ReceiptTable.createLocation(sequence, basket));
        if (!ReceiptKeys.normalizeId(request.getId(index), outcome.idFields)
            .equals(ReceiptKeys.normalizeId(stored.getId(basket), storedFields))) {
          throw log.createConflict(
              partition.epochDay,
              "has another receipt whose id has the same hash as '%s'; give the new receipt another id"
                  .formatted(outcome.request.readId(index)));
        }
      }
    }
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
