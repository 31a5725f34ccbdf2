package io.bordermine.counting;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The counts of the values of a catalog level, and of all their pairs, from one pass over the
 * unmapped baskets. A bitmap for each value needs no copy, no sorting and no removal of duplicates.
 */
final class ValuePairs implements ItemsetSource {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** The bitmaps of 300 values for this many baskets fit in the L2 cache. */
  private static final int TILE_SIZE = 8192;

  /** The cost of an entry in a mapped copy and a {@link PairScan}, in vectors. */
  private static final int ENTRY_COST = 35;

  private final int basketCount;
  private final int[] valueCodes;

  /** The index of each dictionary code in {@link #valueCodes}, or -1. */
  private final int[] valuesByCode;

  /** A triangular matrix by value index, with each value's own count on the diagonal. */
  private final int[] cells;

  private final int[] itemCounts;

  /** {@code mapping} has, for each code, one of {@code valueCodes} or -1. */
  ValuePairs(List<Segment> segments, int[] mapping, int[] valueCodes, ScanContext context) {
    this.valueCodes = valueCodes;
    basketCount = Math.toIntExact(Segment.countBaskets(segments));
    valuesByCode = new int[mapping.length];
    Arrays.fill(valuesByCode, -1);
    for (int value = 0; value < valueCodes.length; value++) {
      valuesByCode[valueCodes[value]] = value;
    }

    // Separators and unmapped items go to a bitmap that is not counted.
    int[] offsets = new int[mapping.length];
    Arrays.setAll(
        offsets,
        code ->
            (mapping[code] > 0 ? valuesByCode[mapping[code]] : valueCodes.length)
                * Bitmaps.countWords(TILE_SIZE));
    List<Segment.Page> pages = Segment.listPages(segments);
    List<Tile> tiles =
        context.runLoop(
            pages.size(), () -> new Tile(offsets), (tile, index) -> tile.addPage(pages.get(index)));
    context.runLoop(tiles.size(), () -> tiles, (_, index) -> tiles.get(index).countPairs());
    cells = new int[getCell(valueCodes.length, 0)];
    tiles.forEach(tile -> Arrays.setAll(cells, cell -> cells[cell] + tile.sums[cell]));

    itemCounts = new int[mapping.length];
    for (int value = 0; value < valueCodes.length; value++) {
      itemCounts[valueCodes[value]] = cells[getCell(value, value)];
    }
  }

  static boolean isFaster(List<Segment> segments, int valueCount) {
    long vectorCount =
        Math.ceilDiv(Segment.countBaskets(segments), TILE_SIZE)
            * Bitmaps.countWords(TILE_SIZE)
            / Bitmaps.WORDS_PER_VECTOR;
    return valueCount <= PairMatrix.MAX_EXTENSION_COUNT
        && vectorCount * getCell(valueCount, 0) * PRIMITIVES.getIntersectionCost()
            <= ENTRY_COST * Segment.countEntries(Segment.listPages(segments));
  }

  private static int getCell(int higher, int lower) {
    return PairMatrix.getRowOffset(higher + 1) + lower;
  }

  @Override
  public int getBasketCount() {
    return basketCount;
  }

  @Override
  public int[] countItems() {
    return itemCounts;
  }

  @Override
  public <G extends SearchGuide> List<G> searchItemsets(
      Extensions items, int[] codes, boolean pairsOnly, Supplier<G> guideFactory) {
    G guide = guideFactory.get();
    int[] row = new int[items.getRankLimit()];
    for (int index = 1; index < items.size; index++) {
      if (items.nodes[index] != Extensions.NOT_VISITED) {
        int first = valuesByCode[codes[items.ranks[index]]];
        for (int other = 0; other < index; other++) {
          int second = valuesByCode[codes[items.ranks[other]]];
          row[items.ranks[other]] =
              cells[getCell(Math.max(first, second), Math.min(first, second))];
        }
        guide.visitRow(items.nodes[index], row, items.ranks, index, new Extensions());
      }
    }
    return List.of(guide);
  }

  /** One thread's bitmaps of the latest baskets, and its sums of the earlier ones. */
  private final class Tile {
    final int[] sums = new int[getCell(valueCodes.length + 1, 0)];
    private final PageBuffer buffer = new PageBuffer();
    private final Bitmaps bitmaps = new Bitmaps();
    private final long[] counts = new long[valueCodes.length + Primitives.COLUMN_COUNT];
    private final int[] offsetsByCode;
    private int lastBasket = -1;

    Tile(int[] offsetsByCode) {
      this.offsetsByCode = offsetsByCode;
      bitmaps.resize(valueCodes.length + 1, Bitmaps.countWords(TILE_SIZE));
    }

    void addPage(Segment.Page page) {
      int[] entries = buffer.readPage(page);
      for (int start = 0;
          (start = setBits(entries, start, page.entryCount())) < page.entryCount(); ) {
        countPairs();
      }
    }

    /** Returns {@code size}, or the index of the first basket that does not fit. */
    private int setBits(int[] entries, int start, int size) {
      long[] words = bitmaps.words;
      int basket = lastBasket;
      int index = start;
      for (; index < size; index++) {
        basket -= Entries.getSeparatorMask(entries[index]);
        if (basket == TILE_SIZE) {
          break;
        }
        words[offsetsByCode[entries[index]] + (basket >> 6)] |= 1L << basket;
      }
      lastBasket = basket;
      return index;
    }

    /** Adds the bitmaps' intersections to {@link #sums}, and clears them. */
    void countPairs() {
      for (int value = 0; value < valueCodes.length; value += 2) {
        PRIMITIVES.countIntersections(bitmaps, value, counts);
        int start = getCell(value, 0);
        int nextStart = getCell(value + 1, 0);
        for (int other = 0; other < value; other++) {
          sums[start + other] += (int) counts[other];
          sums[nextStart + other] += (int) (counts[other] >> Integer.SIZE);
        }
        sums[nextStart + value] += (int) (counts[value] >> Integer.SIZE);
        sums[start + value] += countBits(value);
        sums[nextStart + value + 1] += countBits(value + 1);
      }
      bitmaps.clearRange(0, valueCodes.length);
      lastBasket = -1;
    }

    private int countBits(int value) {
      int count = 0;
      for (int offset = bitmaps.getOffset(value); offset < bitmaps.getOffset(value + 1); offset++) {
        count += Long.bitCount(bitmaps.words[offset]);
      }
      return count;
    }
  }
}
