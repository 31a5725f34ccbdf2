package io.bordermine.formats.validation;

import io.bordermine.formats.InputException;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Finds receipts that occur in several tables of one command, by 64-bit hashes. */
public final class DuplicateReceiptCheck {
  public static final String ADVICE =
      "pass --one-table if its lines are divided among the files, or --separate-tables if each file numbers its own baskets";

  private final Long2LongOpenHashMap contentHashes = new Long2LongOpenHashMap();
  private boolean duplicatesKept;
  private long duplicateCount;

  /** Takes true for {@code keepsDuplicates} if the consumer recognizes equal receipts by id. */
  public void startTable(boolean keepsDuplicates) {
    duplicatesKept = keepsDuplicates;
    duplicateCount = 0;
  }

  public long getDuplicateCount() {
    return duplicateCount;
  }

  /** Returns whether to emit a receipt; {@code dateKey} is 0 if it has no date. */
  public boolean addReceipt(
      String site,
      long dateKey,
      String id,
      List<String> items,
      LongList amounts,
      List<String> tags) {
    long contentHash = 1;
    for (int index = 0; index < tags.size(); index += 2) {
      contentHash += hashText(hashText(1, tags.get(index)), tags.get(index + 1));
    }
    for (int index = 0; index < items.size(); index++) {
      contentHash += hashText(amounts.getLong(index), items.get(index));
    }
    long previous =
        contentHashes.put(
            hashText(hashText(HashCommon.murmurHash3(dateKey), site), id), contentHash);
    if (previous == 0) {
      return true;
    }
    if (previous != contentHash || (dateKey == 0 && !duplicatesKept)) {
      throw new InputException("basket '" + id + "' is also in an earlier file; " + ADVICE);
    }
    duplicateCount += duplicatesKept ? 0 : 1;
    return duplicatesKept;
  }

  public static long hashText(long seed, String text) {
    long hash = seed;
    for (int index = 0; index < text.length(); index++) {
      hash = HashCommon.mix(hash + text.charAt(index));
    }
    return HashCommon.murmurHash3(hash + text.length());
  }
}
