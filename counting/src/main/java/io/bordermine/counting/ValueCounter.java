package io.bordermine.counting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.plan.PlanScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sums the amounts in the baskets of listed itemsets. Like {@link ItemsetMatcher}, it intersects
 * the bitmaps of a tile of baskets. The amounts of a bitmap's word are adjacent, so the rank of a
 * basket's bit finds its amount.
 */
public final class ValueCounter {
  private static final long LOW_MASK = 0xFFFFFFFFL;

  /** Ends a tile of very long baskets early. */
  private static final int MAX_LINE_COUNT = 1 << 18;

  private final Map<String, Set<String>> tags;
  private final MatchConditions conditions;

  /** The items that count as one of an itemset, each with its element of {@link #itemColumns}. */
  private final ByteStringIndex items = new ByteStringIndex(0);

  private final IntArrayList itemColumns = new IntArrayList();
  private final int[][] columnsByItemset;

  /** Takes itemsets of distinct items, after the mapping of {@code scope}. */
  public ValueCounter(List<List<String>> itemsets, PlanScope scope) {
    tags = scope.predicate().tags();
    Map<String, Integer> codes = new HashMap<>();
    itemsets.forEach(itemset -> itemset.forEach(name -> codes.putIfAbsent(name, codes.size())));
    conditions = new MatchConditions(codes.size());
    columnsByItemset = new int[itemsets.size()][];
    for (int index = 0; index < itemsets.size(); index++) {
      int[] itemCodes = itemsets.get(index).stream().mapToInt(codes::get).toArray();
      conditions.addItemset(itemCodes);
      columnsByItemset[index] =
          Arrays.stream(itemCodes).map(code -> conditions.columnsByCode[code]).toArray();
    }
    Map<String, String> mapping =
        scope.mapping() == null ? Map.of() : scope.mapping().getValuesByItem();
    mapping.forEach((item, value) -> addItem(item, codes.get(value)));
    codes.forEach((name, code) ->
        addItem(name, scope.mapsToLevel() || mapping.containsKey(name) ? null : code));
  }

  private void addItem(String item, @Nullable Integer code) {
    if (code != null) {
      byte[] bytes = item.getBytes(UTF_8);
      items.addKey(bytes, 0, bytes.length);
      itemColumns.add(conditions.columnsByCode[code]);
    }
  }

  /**
   * Returns the {@link ItemsetValues#TERM_COUNT terms} of the baskets that have the scope's tags.
   */
  public long[] sumValues(int batchCount, IntFunction<BasketBatch> reader, ScanContext context) {
    List<Tile> tiles =
        context.runLoop(
            batchCount, Tile::new, (tile, index) -> tile.addBatch(reader.apply(index), context));
    long[] terms = new long[1 + ItemsetValues.TERM_COUNT * columnsByItemset.length];
    for (Tile tile : tiles) {
      tile.matchBaskets();
      Arrays.setAll(terms, index -> terms[index] + tile.terms[index]);
    }
    for (int index = 1; index < terms.length; index += 2) {
      addTerms(terms, index, 0, 0);
    }
    return terms;
  }

  private static void addTerms(long[] terms, int index, long high, long low) {
    long lowSum = terms[index + 1] + low;
    terms[index] += high + (lowSum >>> Integer.SIZE);
    terms[index + 1] = lowSum & LOW_MASK;
  }

  /** The state of one thread. */
  private final class Tile {
    final long[] terms = new long[1 + ItemsetValues.TERM_COUNT * columnsByItemset.length];
    private final long[] words = new long[conditions.getTileLength()];

    /** For each word, the end of its amounts in {@link #rankedAmounts}; 0 until that is known. */
    private final int[] wordEnds = new int[words.length];

    private final long[] intersections = new long[conditions.size()];
    private final long[] basketAmounts = new long[ItemsetMatcher.TILE_SIZE];
    private int basketCount;

    // The lines whose items have columns.
    private int[] lineWords = new int[0];
    private byte[] lineBits = new byte[0];
    private long[] lineAmounts = new long[0];
    private long[] rankedAmounts = new long[0];
    private int lineCount;

    void addBatch(BasketBatch batch, ScanContext context) {
      BitSet selected = batch.tags().matchBaskets(tags, batch.getBasketCount());
      int[] columns = batch.amounts() == null ? new int[0] : findColumns(batch.packedNames());
      for (int basket = selected.nextSetBit(0);
          basket >= 0;
          basket = selected.nextSetBit(basket + 1)) {
        if (!batch.hasAmounts(basket)) {
          terms[0]++;
          continue;
        }
        addBasket(
            batch.items(),
            requireNonNull(batch.amounts()),
            batch.offsets()[basket],
            batch.offsets()[basket + 1],
            columns);
        if (basketCount == ItemsetMatcher.TILE_SIZE || lineCount >= MAX_LINE_COUNT) {
          matchBaskets();
          context.checkCancellation();
        }
      }
    }

    /** The column 0 belongs to no itemset. */
    private int[] findColumns(PackedNames names) {
      int[] offsets = names.getOffsets();
      int[] columns = new int[names.size()];
      for (int code = 0; code < columns.length; code++) {
        int index =
            items.findKey(names.getBytes(), offsets[code], offsets[code + 1] - offsets[code]);
        columns[code] = index < 0 ? 0 : itemColumns.getInt(index);
      }
      return columns;
    }

    private void addBasket(int[] codes, long[] amounts, int start, int end, int[] columns) {
      if (lineWords.length <= lineCount + end - start) {
        lineWords = IntArrays.grow(lineWords, lineCount + end - start + 1);
        lineBits = Arrays.copyOf(lineBits, lineWords.length);
        lineAmounts = Arrays.copyOf(lineAmounts, lineWords.length);
        rankedAmounts = new long[lineWords.length];
      }
      long sum = 0;
      int count = lineCount;
      for (int index = start; index < end; index++) {
        int column = columns[codes[index]];
        sum += amounts[index];
        lineWords[count] = column + (basketCount >> 6);
        lineBits[count] = (byte) basketCount;
        lineAmounts[count] = amounts[index];
        count += -column >>> 31;
      }
      lineCount = count;
      basketAmounts[basketCount++] = sum;
    }

    void matchBaskets() {
      rankAmounts();
      int count =
          Primitives.getInstance()
              .findIntersections(words, conditions.filters.elements(), intersections);
      for (int index = 0; index < count; index++) {
        sumItemset((int) (intersections[index] >>> 32), (int) intersections[index]);
      }
      for (int line = 0; line < lineCount; line++) {
        words[lineWords[line]] = 0;
        wordEnds[lineWords[line]] = 0;
      }
      lineCount = 0;
      basketCount = 0;
    }

    /** The lines that a mapping merges get one rank, and so add up. */
    private void rankAmounts() {
      for (int line = 0; line < lineCount; line++) {
        words[lineWords[line]] |= 1L << lineBits[line];
      }
      Arrays.fill(rankedAmounts, 0, lineCount, 0);
      int rankedCount = 0;
      for (int line = 0; line < lineCount; line++) {
        int word = lineWords[line];
        if (wordEnds[word] == 0) {
          rankedCount += Long.bitCount(words[word]);
          wordEnds[word] = rankedCount;
        }
        rankedAmounts[wordEnds[word] - Long.bitCount(words[word] >>> lineBits[line])] +=
            lineAmounts[line];
      }
    }

    private void sumItemset(int itemset, int wordMask) {
      int[] columns = columnsByItemset[itemset];
      long valueHigh = 0;
      long valueLow = 0;
      long basketHigh = 0;
      long basketLow = 0;
      for (int offsets = wordMask; offsets != 0; offsets &= offsets - 1) {
        int offset = Integer.numberOfTrailingZeros(offsets);
        long matches = -1;
        for (int column : columns) {
          matches &= words[column + offset];
        }
        for (; matches != 0; matches &= matches - 1) {
          int bit = Long.numberOfTrailingZeros(matches);
          long value = 0;
          for (int column : columns) {
            value +=
                rankedAmounts[
                    wordEnds[column + offset] - Long.bitCount(words[column + offset] >>> bit)];
          }
          long basketValue = basketAmounts[offset * Long.SIZE + bit];
          valueHigh += value >> Integer.SIZE;
          valueLow += value & LOW_MASK;
          basketHigh += basketValue >> Integer.SIZE;
          basketLow += basketValue & LOW_MASK;
        }
      }
      addTerms(terms, 1 + ItemsetValues.TERM_COUNT * itemset, valueHigh, valueLow);
      addTerms(terms, 3 + ItemsetValues.TERM_COUNT * itemset, basketHigh, basketLow);
    }
  }
}
