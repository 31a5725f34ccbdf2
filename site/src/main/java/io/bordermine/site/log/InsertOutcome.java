package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What one request skips and changes, while it is being compared with the log. */
final class InsertOutcome {
  /** Below the 8 MiB of a record header. */
  private static final int MAX_HEADER_BYTES = 8_000_000;

  /** The indexes of the baskets that are not stored. */
  final BitSet skipped = new BitSet();

  final List<Revision> revisions = new ArrayList<>();
  int voidedCount;
  int outdatedCount;

  /** Skips the baskets that repeat an earlier receipt of {@code request}. */
  InsertOutcome(EncodedBatch request) throws IOException {
    BasketHashes hashes = request.hashes();
    if (hashes == null) {
      return;
    }
    var firstBaskets = new Long2IntOpenHashMap(hashes.idHashes().length, Hash.FAST_LOAD_FACTOR);
    firstBaskets.defaultReturnValue(-1);
    for (int basket = 0; basket < hashes.idHashes().length; basket++) {
      long idHash = hashes.idHashes()[basket];
      int first = idHash == BasketHashes.NO_ID ? -1 : firstBaskets.putIfAbsent(idHash, basket);
      if (first < 0) {
        continue;
      }
      if (hashes.itemHashes()[first] != hashes.itemHashes()[basket]) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            "baskets %d and %d of the batch have the id '%s' but other items"
                .formatted(first + 1, basket + 1, request.readId(basket)));
      }
      skipped.set(basket);
    }
    for (long idHash : hashes.absentIdHashes()) {
      if (firstBaskets.containsKey(idHash)) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            "the batch has the id '%s' both with and without items"
                .formatted(request.readId(firstBaskets.get(idHash))));
      }
    }
  }

  void checkSize() {
    if (revisions.stream().mapToLong(revision -> revision.getEncodedSize(true)).sum()
        > MAX_HEADER_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the batch changes %d baskets in %d batches, which exceeds a record of %d bytes; split it"
              .formatted(
                  revisions.stream().mapToLong(Revision::basketCount).sum(),
                  revisions.size(),
                  MAX_HEADER_BYTES));
    }
  }
}
