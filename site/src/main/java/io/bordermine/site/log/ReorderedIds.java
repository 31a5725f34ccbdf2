package io.bordermine.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.TextNormalization;
import io.bordermine.counting.PackedNames;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the receipts of a request that a date has with the fields of their ids in another order.
 * Receipt 3 of till 1 and receipt 1 of till 3 also have such ids, so only many equal baskets count.
 */
final class ReorderedIds {
  private static final int MIN_DISTINCT_BASKET_COUNT = 8;

  /** Bounds the memory. Of a larger request, evenly spaced receipts are compared. */
  private static final int MAX_RECEIPT_COUNT = 20_000;

  private static final Map<Integer, int[][]> ORDERS_BY_FIELD_COUNT =
      Map.of(
          2, new int[][] {{1, 0}},
          3, new int[][] {{0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}});

  private final long[] itemHashes;
  private final Long2IntOpenHashMap indexesByReorderedId = new Long2IntOpenHashMap();
  private final Map<LocalDate, DateMatches> matchesByDate = new HashMap<>();

  /** The request's receipts whose reordered id a date has, with equal and with other items. */
  private record DateMatches(BitSet equal, BitSet changed) {}

  ReorderedIds(@Nullable PackedNames ids, long[] itemHashes) {
    this.itemHashes = itemHashes;
    indexesByReorderedId.defaultReturnValue(-1);
    if (ids != null && ids.containsAny(BasketHashes.ID_FIELD_SEPARATOR)) {
      int[] offsets = ids.getOffsets();
      int stride = Math.ceilDiv(ids.size(), MAX_RECEIPT_COUNT);
      for (int receipt = 0; receipt < ids.size(); receipt += stride) {
        int length = offsets[receipt + 1] - offsets[receipt];
        addReorderedIds(new String(ids.getBytes(), offsets[receipt], length, UTF_8), receipt);
      }
    }
  }

  private void addReorderedIds(String id, int receipt) {
    String[] fields =
        Arrays.stream(id.split(BasketHashes.ID_FIELD_SEPARATOR, -1))
            .map(TextNormalization::removeFormatting)
            .toArray(String[]::new);
    String normalizedId = String.join(BasketHashes.ID_FIELD_SEPARATOR, fields);
    String[] reorderedIds =
        Arrays.stream(ORDERS_BY_FIELD_COUNT.getOrDefault(fields.length, new int[0][]))
            .map(order ->
                Arrays.stream(order)
                    .mapToObj(index -> fields[index])
                    .collect(Collectors.joining(BasketHashes.ID_FIELD_SEPARATOR)))
            .filter(reorderedId -> !reorderedId.equals(normalizedId))
            .toArray(String[]::new);
    for (long idHash : BasketHashes.hashIds(PackedNames.of(reorderedIds))) {
      indexesByReorderedId.putIfAbsent(idHash, receipt);
    }
  }

  void compareBasket(LocalDate date, long normalizedIdHash, long itemHash) {
    int receipt = indexesByReorderedId.get(normalizedIdHash);
    if (receipt >= 0) {
      DateMatches matches =
          matchesByDate.computeIfAbsent(date, _ -> new DateMatches(new BitSet(), new BitSet()));
      (itemHashes[receipt] == itemHash ? matches.equal : matches.changed).set(receipt);
    }
  }

  /** Passes the date and the index of each reordered receipt to {@code action}. */
  void forEachMatch(ObjIntConsumer<LocalDate> action) {
    matchesByDate.forEach((date, matches) -> {
      matches.changed.andNot(matches.equal);
      long distinctCount =
          matches.equal.stream().mapToLong(receipt -> itemHashes[receipt]).distinct().count();
      if (distinctCount >= MIN_DISTINCT_BASKET_COUNT
          && matches.equal.cardinality() > matches.changed.cardinality()) {
        matches.equal.stream().forEach(receipt -> action.accept(date, receipt));
      }
    });
  }
}
