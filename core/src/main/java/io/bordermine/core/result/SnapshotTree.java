package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The tree of a listing, in the order of its plan. A bitmap of the selected plan indexes gives the
 * row of each parent, so nothing is sorted and the batches are independent.
 */
public final class SnapshotTree implements ItemsetTree {
  private final CountSnapshot snapshot;
  private final Plan plan;
  private final boolean exact;
  private final UnaryOperator<ItemsetTable> boundsMapper;

  /** A bit for each listed itemset and for each of their ancestors. */
  private final long[] words;

  /** The row of the first bit of each word. */
  private final int[] firstRows;

  private final BitSet unlistedIndexes = new BitSet();
  private final IntArrayList batchStartWords = IntArrayList.of(0);

  /** The index in {@link #itemNames} of each used item id of the plan. */
  private final int[] itemIndexes;

  private final String[] itemNames;

  /** Unless {@code listing} is exact, {@code boundsMapper} applies its widening and any mask. */
  public SnapshotTree(ItemsetListing listing, UnaryOperator<ItemsetTable> boundsMapper) {
    this.boundsMapper = boundsMapper;
    snapshot = listing.snapshot();
    plan = snapshot.getPlan();
    exact = listing.exact();
    words = snapshot.selectItemsets(listing.minEstimate(), Long.MAX_VALUE).copyWords();
    for (int index : listing.extraIndexes()) {
      words[index >>> 6] |= 1L << index;
    }
    boolean[] usedItems = new boolean[plan.getItemNames().size()];
    for (int wordIndex = words.length - 1; wordIndex >= 0; wordIndex--) {
      addAncestors(wordIndex, usedItems);
    }
    if (exact && !unlistedIndexes.isEmpty()) {
      throw new IllegalArgumentException(
          "an exact listing lacks the ancestor at plan index " + unlistedIndexes.nextSetBit(0));
    }
    itemIndexes = new int[usedItems.length];
    List<String> names = new ArrayList<>();
    for (int item = 0; item < usedItems.length; item++) {
      itemIndexes[item] = names.size();
      if (usedItems[item]) {
        names.add(plan.getItemNames().get(item));
      }
    }
    itemNames = names.toArray(String[]::new);
    firstRows = new int[words.length + 1];
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      firstRows[wordIndex + 1] = firstRows[wordIndex] + Long.bitCount(words[wordIndex]);
      if (wordIndex + 1 == words.length
          || firstRows[wordIndex + 1] - firstRows[batchStartWords.topInt()] >= BATCH_ROW_COUNT) {
        batchStartWords.add(wordIndex + 1);
      }
    }
  }

  /** Visits the bits of one word, including those that it adds, and marks their items. */
  private void addAncestors(int wordIndex, boolean[] usedItems) {
    for (long bits = words[wordIndex]; bits != 0; ) {
      int index = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
      bits &= bits - 1;
      usedItems[plan.getItem(index)] = true;
      int parent = plan.getParent(index);
      if ((words[parent >>> 6] & (1L << parent)) == 0 && parent != Plan.ROOT) {
        words[parent >>> 6] |= 1L << parent;
        unlistedIndexes.set(parent);
        bits |= parent >>> 6 == wordIndex ? 1L << parent : 0;
      }
    }
  }

  private int getRow(int planIndex) {
    return firstRows[planIndex >>> 6]
        + Long.bitCount(words[planIndex >>> 6] & ((1L << planIndex) - 1));
  }

  @Override
  public String[] getItemNames() {
    return itemNames;
  }

  @Override
  public int getBatchCount() {
    return batchStartWords.size() - 1;
  }

  @Override
  public TreeRows readBatch(int batchIndex) {
    int startWord = batchStartWords.getInt(batchIndex);
    int endWord = batchStartWords.getInt(batchIndex + 1);
    int firstRow = firstRows[startWord];
    int[] indexes = PlanSelection.listBits(words, startWord, endWord);
    int[] parents = new int[indexes.length];
    int[] items = new int[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      int parent = plan.getParent(indexes[row]);
      parents[row] = parent == Plan.ROOT ? TreeRows.NO_PARENT : getRow(parent);
      items[row] = itemIndexes[plan.getItem(indexes[row])];
    }
    BitSet unlistedRows = new BitSet();
    int startIndex = startWord * Long.SIZE;
    unlistedIndexes.get(startIndex, endWord * Long.SIZE).stream()
        .forEach(offset -> unlistedRows.set(getRow(startIndex + offset) - firstRow));
    long[] counts = snapshot.gatherEstimates(indexes);
    if (exact) {
      return new TreeRows(parents, items, counts, null, unlistedRows);
    }
    int[] offsets = IntStream.rangeClosed(0, indexes.length).toArray();
    ItemsetTable mapped =
        boundsMapper.apply(
            new ItemsetTable(
                itemNames, offsets, items, counts, snapshot.gatherBounds(indexes, counts)));
    return new TreeRows(parents, items, mapped.counts(), mapped.bounds(), unlistedRows);
  }
}
