package io.bordermine.cli.ingest;

import io.bordermine.core.Validation;
import io.bordermine.site.batch.BasketHashes;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds the keys that one input has twice: in two files, or in two spellings. A site would see the
 * second only after it has stored the first.
 */
final class RepeatedReceipts {
  private RepeatedReceipts() {}

  /** Removes equal repeats from {@code partition}, and returns their number. Throws for others. */
  static int removeRepeats(SpooledInput input, Partition partition) {
    IntList baskets = partition.baskets();
    var firstBaskets = new Long2IntOpenHashMap();
    firstBaskets.defaultReturnValue(-1);
    int keptCount = 0;
    for (int index = 0; index < baskets.size(); index++) {
      int basket = baskets.getInt(index);
      long idHash = input.getCell(SpooledInput.ID_HASH, basket);
      int first = idHash == BasketHashes.NO_ID ? -1 : firstBaskets.putIfAbsent(idHash, basket);
      if (first < 0) {
        baskets.set(keptCount++, basket);
      } else if (input.getCell(SpooledInput.ITEM_HASH, first)
          != input.getCell(SpooledInput.ITEM_HASH, basket)) {
        throw Validation.createError(
            ("%s: the input has one receipt twice, with other items, values or tags%s. Ids that"
                    + " differ only in padding are equal. Pass --one-table if its lines are divided"
                    + " among the files, or add the column that separates them to --basket-column")
                .formatted(partition.formatName(), formatId(input, basket)));
      }
    }
    int removedCount = baskets.size() - keptCount;
    baskets.size(keptCount);
    return removedCount;
  }

  /** No message may hold the items. A spread input keeps no ids. */
  private static String formatId(SpooledInput input, int basket) {
    String line = input.decodeLines(IntList.of(basket)).getFirst();
    return line.startsWith("{\"id\"") ? ": id " + JsonMapper.shared().readTree(line).get("id") : "";
  }
}
