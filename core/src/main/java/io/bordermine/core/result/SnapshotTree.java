package io.bordermine.core.result;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The tree of a listing, in the order of its plan. A bitmap of the selected plan indexes gives the
 * row of each parent, so nothing is sorted and the batches are independent.
 */
public final class SnapshotTree implements ItemsetTree {
  private static final int UNUSED_ITEM = -1;

  private static final int[] NO_ITEMS = {};

  private final CountSnapshot snapshot;
  private final Plan plan;
  private final boolean exact;
  private final long unlistedUpperBound;
  private final UnaryOperator<ItemsetTable> boundsMapper;

  /** The listed itemsets and their ancestors. */
  private final PlanRows rows;

  private final BitSet unlistedIndexes = new BitSet();
  private final IntArrayList batchStartWords = IntArrayList.of(0);

  /** The index in {@link #itemNames} of each item id of the plan. */
  private final int[] itemIndexes;

  private final String[] itemNames;

  /**
   * Unless {@code listing} is exact, {@code boundsMapper} applies its widening and any mask. It
   * gets tables without items, and may shift a bound only by a constant, within fixed limits, and
   * set the lowest lower bounds to 0.
   */
  public SnapshotTree(
      ItemsetListing listing, long unlistedUpperBound, UnaryOperator<ItemsetTable> boundsMapper) {
    this.boundsMapper = boundsMapper;
    this.unlistedUpperBound = unlistedUpperBound;
    snapshot = listing.snapshot();
    plan = snapshot.getPlan();
    exact = listing.exact();
    boolean[] usedItems = new boolean[plan.getItemNames().size()];
    rows = new PlanRows(selectRows(listing, usedItems));
    if (exact && !unlistedIndexes.isEmpty()) {
      throw createMissingSubsetError(unlistedIndexes.nextSetBit(0));
    }
    itemIndexes = new int[usedItems.length];
    List<String> names = new ArrayList<>();
    for (int item = 0; item < usedItems.length; item++) {
      itemIndexes[item] = UNUSED_ITEM;
      if (usedItems[item] || rows.findRow(plan.findChild(Plan.ROOT, item)) != PlanRows.ABSENT) {
        itemIndexes[item] = names.size();
        names.add(plan.getItemNames().get(item));
      }
    }
    itemNames = names.toArray(String[]::new);
    for (int endWord = 1; endWord <= rows.getWordCount(); endWord++) {
      int rowCount = rows.getFirstRow(endWord) - rows.getFirstRow(batchStartWords.topInt());
      if (endWord == rows.getWordCount() || rowCount >= BATCH_ROW_COUNT) {
        batchStartWords.add(endWord);
      }
    }
  }

  /**
   * Returns a bit for each row. An itemset that is listed by its exact count has all its subsets
   * listed, so only the others are visited, and mark their items in {@code usedItems}.
   */
  private long[] selectRows(ItemsetListing listing, boolean[] usedItems) {
    long[] words = snapshot.selectItemsets(listing.minEstimate(), Long.MAX_VALUE).copyWords();
    int firstBoundedWord = snapshot.getFirstBoundedIndex() / Long.SIZE;
    int[] bounded = PlanSelection.listBits(words, firstBoundedWord, words.length);
    for (int index : listing.extraIndexes()) {
      words[index >>> 6] |= 1L << index;
    }
    for (int[] indexes : List.of(bounded, listing.extraIndexes())) {
      for (int index : indexes) {
        addAncestors(index, words, usedItems);
      }
    }
    return words;
  }

  private void addAncestors(int index, long[] words, boolean[] usedItems) {
    usedItems[plan.getItem(index)] = true;
    for (int parent = plan.getParent(index);
        parent != Plan.ROOT && (words[parent >>> 6] & (1L << parent)) == 0;
        parent = plan.getParent(parent)) {
      words[parent >>> 6] |= 1L << parent;
      unlistedIndexes.set(parent);
      usedItems[plan.getItem(parent)] = true;
    }
  }

  private static IllegalArgumentException createMissingSubsetError(int planIndex) {
    return new IllegalArgumentException(
        "a listing by exact counts lacks a subset, near plan index " + planIndex);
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
    int[] indexes = listIndexes(batchIndex);
    TreeRows counted = readCounts(batchIndex, indexes, snapshot.gatherEstimates(indexes));
    return new TreeRows(
        findParents(indexes),
        findItems(indexes),
        counted.counts(),
        counted.bounds(),
        counted.unlistedRows());
  }

  @Override
  public TreeBase createBase() {
    return new TreeBase(plan.getVersion(), rows);
  }

  @Override
  public RowDifferences readDifferences(
      int batchIndex, @Nullable TreeBase base, @Nullable TreeBase ownBase) {
    int[] indexes = listIndexes(batchIndex);
    long[] counts = snapshot.gatherEstimates(indexes);
    List<long[]> offsets = exact ? List.of() : findConstantOffsets(batchIndex, counts);
    if (offsets == null) {
      TreeRows counted = readCounts(batchIndex, indexes, counts);
      counts = counted.counts();
      offsets =
          RowDifferences.subtractEstimates(
              counts, requireNonNull(counted.bounds()), counted.unlistedRows());
    }
    if (ownBase != null) {
      ownBase.setCounts(getFirstRow(batchIndex), counts);
    }
    long[] baseSteps = RowDifferences.ZEROS;
    if (base != null && base.precedes(plan)) {
      baseSteps = new long[indexes.length];
      indexes = base.subtractCounts(indexes, counts, baseSteps);
    }
    return RowDifferences.create(
        baseSteps, findParents(indexes), findItems(indexes), counts, offsets);
  }

  /**
   * Most batches of a converged answer have exact counts that reach no limit of the mapper, which
   * their two extremes prove. Returns null for any other.
   */
  private @Nullable List<long[]> findConstantOffsets(int batchIndex, long[] counts) {
    if (counts.length == 0
        || Math.min(plan.size(), getStartIndex(batchIndex + 1)) > snapshot.getFirstBoundedIndex()
        || !getUnlistedIndexes(batchIndex).isEmpty()) {
      return null;
    }
    long[] extremes = findExtremes(counts);
    ItemsetTable mapped = mapBounds(extremes, null);
    long[] lower = mapped.getIntervals().lower();
    long[] upper = mapped.getIntervals().upper();
    long range = extremes[1] - extremes[0];
    // A mask sets the small lower bounds to 0, which does not show at an extreme that is 0 anyway.
    return Arrays.equals(mapped.counts(), extremes)
            && lower[0] > 0
            && lower[1] - lower[0] == range
            && upper[1] - upper[0] == range
        ? List.of(
            new long[] {lower[0] - extremes[0]},
            new long[] {upper[0] - extremes[0]},
            RowDifferences.ZEROS)
        : null;
  }

  private static long[] findExtremes(long[] values) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (long value : values) {
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    return new long[] {minimum, maximum};
  }

  private int getStartIndex(int batchIndex) {
    return batchStartWords.getInt(batchIndex) * Long.SIZE;
  }

  private int getFirstRow(int batchIndex) {
    return rows.getFirstRow(batchStartWords.getInt(batchIndex));
  }

  /** Returns a set that starts at {@link #getStartIndex}. */
  private BitSet getUnlistedIndexes(int batchIndex) {
    return unlistedIndexes.get(getStartIndex(batchIndex), getStartIndex(batchIndex + 1));
  }

  private int[] listIndexes(int batchIndex) {
    return rows.listIndexes(
        batchStartWords.getInt(batchIndex), batchStartWords.getInt(batchIndex + 1));
  }

  private int[] findParents(int[] indexes) {
    int[] parents = new int[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      int parent = plan.getParent(indexes[row]);
      // The root has no row, and NO_PARENT equals ABSENT.
      parents[row] = rows.findRow(parent);
      if (parents[row] == PlanRows.ABSENT && parent != Plan.ROOT) {
        throw createMissingSubsetError(indexes[row]);
      }
    }
    return parents;
  }

  private int[] findItems(int[] indexes) {
    int[] items = new int[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      items[row] = itemIndexes[plan.getItem(indexes[row])];
      if (items[row] == UNUSED_ITEM) {
        throw createMissingSubsetError(indexes[row]);
      }
    }
    return items;
  }

  /** Returns a batch without its parents and items. */
  private TreeRows readCounts(int batchIndex, int[] indexes, long[] estimates) {
    BitSet unlistedRows = new BitSet();
    if (exact) {
      return new TreeRows(NO_ITEMS, NO_ITEMS, estimates, null, unlistedRows);
    }
    getUnlistedIndexes(batchIndex).stream()
        .map(offset -> rows.findRow(getStartIndex(batchIndex) + offset) - getFirstRow(batchIndex))
        .forEach(unlistedRows::set);
    ItemsetTable mapped = mapBounds(estimates, snapshot.gatherBounds(indexes, estimates));
    return new TreeRows(NO_ITEMS, NO_ITEMS, mapped.counts(), mapped.bounds(), unlistedRows)
        .hideUnlistedRows(unlistedUpperBound);
  }

  private ItemsetTable mapBounds(long[] estimates, ItemsetTable.@Nullable Bounds bounds) {
    return boundsMapper.apply(new ItemsetTable(itemNames, NO_ITEMS, NO_ITEMS, estimates, bounds));
  }
}
