package io.bordermine.site.partitions;

import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Erasure;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The ids that the erasures of one date keep out of later writes. */
final class ErasedReceipts {
  private final PartitionLog log;
  private final int epochDay;
  private final LongSet keys = new LongOpenHashSet(0);
  private final LongSet idHashes = new LongOpenHashSet(0);

  /** Ids of several values that were stored without field names. */
  private final Set<String> unnamedIds = new LinkedHashSet<>();

  ErasedReceipts(PartitionLog log, int epochDay) {
    this.log = log;
    this.epochDay = epochDay;
    for (RecordHeader record : log.index.getErasures().listRecords(epochDay)) {
      Erasure erasure = record.fields().getErasure();
      keys.addAll(erasure.getKeysList());
      idHashes.addAll(erasure.getIdHashesList());
      unnamedIds.addAll(erasure.getUnnamedIdsList());
    }
  }

  /** Skips the erased receipts as voided, or throws if the order of an id's values decides that. */
  void skipReceipts(InsertOutcome outcome) throws IOException {
    BasketHashes hashes = outcome.request.hashes();
    if (hashes == null || (keys.isEmpty() && unnamedIds.isEmpty())) {
      return;
    }
    IdFields idFields = outcome.idFields;
    if (!idFields.isStated() && hashes.getValueCount() != 1 && !keys.isEmpty()) {
      throw log.createConflict(
          epochDay,
          "has an erased receipt, which an id of several values without names may repeat; pass idFields in the order of the values");
    }
    IdFields unnamedFields =
        idFields.size() > 1 ? log.getPartition(epochDay).adoptedIdFields : idFields;
    boolean knowsOrder = unnamedFields.size() == idFields.size();
    LongSet erasedKeys = new LongOpenHashSet(keys);
    if (knowsOrder) {
      erasedKeys.addAll(ReceiptId.hashIds(List.copyOf(unnamedIds), unnamedFields, true));
    }
    LongSet ambiguousKeys = knowsOrder ? LongSet.of() : findAmbiguousKeys();
    long[] requestKeys = hashes.keys().keys();
    for (int basket = outcome.skipped.nextClearBit(0);
        basket < requestKeys.length;
        basket = outcome.skipped.nextClearBit(basket + 1)) {
      // Release 0.5.0 gave some spellings of a time other keys.
      if (erasedKeys.contains(requestKeys[basket])
          || (idFields.hasTime() && idHashes.contains(hashes.idHashes()[basket]))) {
        if (!isSecondReceipt(hashes, basket)) {
          outcome.skipped.set(basket);
          outcome.voidedCount++;
        }
      } else if (ambiguousKeys.contains(requestKeys[basket])) {
        throw log.createConflict(
            epochDay,
            ("has erased an id without field names, which may be the input's '%s' with its values in any order;"
                    + " state which receipt that was: erase it on this date with --receipt NAME=VALUE,NAME=VALUE")
                .formatted(
                    ReceiptId.formatId(
                        BatchCodec.decodeBatch(outcome.request.payload()).getId(basket),
                        idFields)));
      }
    }
  }

  /** Before 0.6.0, a till could store "01" beside the "1" that is erased. */
  private boolean isSecondReceipt(BasketHashes hashes, int basket) throws IOException {
    if (idHashes.contains(hashes.idHashes()[basket])) {
      return false;
    }
    ReceiptTable table = log.receipts.getTable(log.getPartition(epochDay), log.getTimeMillis());
    int padding = hashes.keys().getPadding(basket);
    long slot = table.findReceipt(hashes.keys().keys()[basket], padding, 0);
    return slot != ReceiptTable.ABSENT && table.hasPadding(slot, padding);
  }

  boolean hasKey(long key) {
    return keys.contains(key);
  }

  /** Returns the keys that the unnamed ids have in any order, unless later erasures name them. */
  LongSet findAmbiguousKeys() {
    List<LongSet> permutations = unnamedIds.stream().map(ReceiptId::hashPermutations).toList();
    LongSet ambiguousKeys = new LongOpenHashSet();
    for (LongSet permutedKeys : permutations) {
      if (permutedKeys.longStream().filter(keys::contains).count()
          < permutations.stream().filter(permutedKeys::equals).count()) {
        ambiguousKeys.addAll(permutedKeys);
      }
    }
    return ambiguousKeys;
  }
}
