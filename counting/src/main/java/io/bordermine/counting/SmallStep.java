package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts what an {@link IncrementalScope} covers, without a search. Each new join contains a newly
 * expanded itemset, so a histogram of that itemset's few baskets counts all its joins. Immutable.
 */
final class SmallStep {
  /** Above this, matching the itemsets costs more than projecting all baskets. */
  private static final int MAX_ITEMSET_COUNT = 32_000;

  /** The same for their items together. Long itemsets have few distinct items to project. */
  private static final int MAX_TOTAL_LENGTH = 100_000;

  /** Bounds the memory of the counters. */
  private static final int MAX_JOIN_COUNT = 1 << 24;

  /** Above this, the histograms of the matches cost more than projecting all baskets. */
  private static final int MAX_MATCHES_PER_BASKET = 3;

  private static final Siblings NO_SIBLINGS = new Siblings(new int[0], new int[0]);

  private final BitSet expansions;
  private final Plan plan;
  private final int[] codes;
  private final List<Itemset> itemsets = new ArrayList<>();
  private long joinCount;
  private boolean rootReported;

  /** The expanded children of one parent: their plan indexes and their items' dictionary codes. */
  private record Siblings(int[] indexes, int[] codes) {}

  /** An itemset to find. The {@code index} of a candidate is {@link Plan#ABSENT}. */
  private record Itemset(long key, int index, boolean reported, int[] codes, Siblings siblings) {}

  private SmallStep(BitSet expansions, Plan plan, int[] codes) {
    this.expansions = expansions;
    this.plan = plan;
    this.codes = codes;
  }

  /**
   * Returns null if the step is too large.
   *
   * @param codes the dictionary code of each rank
   */
  static @Nullable SmallStep create(
      BitSet expansions, Plan plan, int[] codes, int[] trackedIndexes, long[] candidateKeys) {
    BitSet reported = new BitSet();
    Arrays.stream(trackedIndexes).forEach(reported::set);
    BitSet indexes = BitSet.valueOf(expansions.toLongArray());
    indexes.or(reported);
    if (indexes.cardinality() + candidateKeys.length > MAX_ITEMSET_COUNT
        || sumLengths(plan, indexes) > MAX_TOTAL_LENGTH) {
      return null;
    }
    SmallStep step = new SmallStep(expansions, plan, codes);
    step.addTracked(indexes, reported);
    for (long key : candidateKeys) {
      if (step.isCandidate(key)) {
        step.itemsets.add(new Itemset(key, Plan.ABSENT, true, step.listCodes(key), NO_SIBLINGS));
      }
    }
    // Itemsets with the same rarest item share most of their bitmaps.
    step.itemsets.sort(Comparator.comparingInt(itemset -> itemset.codes[0]));
    return step.joinCount <= MAX_JOIN_COUNT ? step : null;
  }

  private static int sumLengths(Plan plan, BitSet indexes) {
    int length = 0;
    for (int index = indexes.nextSetBit(1); index >= 0; index = indexes.nextSetBit(index + 1)) {
      for (int node = index; node != Plan.ROOT; node = plan.getParent(node)) {
        length++;
      }
    }
    return length;
  }

  private void addTracked(BitSet indexes, BitSet reported) {
    rootReported = reported.get(Plan.ROOT);
    Int2ObjectMap<Siblings> siblingsByParent = new Int2ObjectOpenHashMap<>();
    for (int index = indexes.nextSetBit(1); index >= 0; index = indexes.nextSetBit(index + 1)) {
      Siblings siblings =
          expansions.get(index)
              ? siblingsByParent.computeIfAbsent(plan.getParent(index), this::listSiblings)
              : NO_SIBLINGS;
      joinCount += siblings.indexes.length;
      long key = Plan.createKey(plan.getParent(index), plan.getItem(index));
      itemsets.add(new Itemset(key, index, reported.get(index), listCodes(key), siblings));
    }
  }

  private Siblings listSiblings(int parent) {
    IntArrayList indexes = new IntArrayList();
    IntArrayList itemCodes = new IntArrayList();
    for (int offset = plan.getChildStart(parent), end = plan.getChildEnd(parent);
        offset < end;
        offset++) {
      if (plan.isExpanded(plan.getChild(offset))) {
        indexes.add(plan.getChild(offset));
        itemCodes.add(codes[plan.getChildItem(offset) + 1]);
      }
    }
    return new Siblings(indexes.toIntArray(), itemCodes.toIntArray());
  }

  /** Returns the dictionary codes of the itemset with {@code key}, from the rarest. */
  private int[] listCodes(long key) {
    IntArrayList itemCodes = new IntArrayList();
    itemCodes.add(codes[Plan.getKeyItem(key) + 1]);
    for (int node = Plan.getKeyParent(key); node != Plan.ROOT; node = plan.getParent(node)) {
      itemCodes.add(0, codes[plan.getItem(node) + 1]);
    }
    return itemCodes.toIntArray();
  }

  private boolean isCandidate(long key) {
    return plan.findChild(Plan.getKeyParent(key), Plan.getKeyItem(key)) == Plan.ABSENT;
  }

  /** Returns null, without using {@code sink}, if a sample shows that a search is faster. */
  @Nullable PlanCounts count(Scan scan, CandidateSink sink) {
    MatchConditions conditions = new MatchConditions(scan.getCodeCount());
    itemsets.forEach(itemset -> conditions.addItemset(itemset.codes));
    if (joinCount > 0 && hasManyMatches(scan.samplePages(), conditions)) {
      return null;
    }
    @Nullable JoinCounts[] joins = new JoinCounts[itemsets.size()];
    for (int offset = 0; offset < joins.length; offset++) {
      int[] siblingCodes = itemsets.get(offset).siblings.codes;
      joins[offset] = siblingCodes.length > 1 ? new JoinCounts(siblingCodes) : null;
    }
    int[] counts =
        scan.matchItemsets(conditions, () -> new MatchBuffer(joins, scan.getCodeCount()));
    CountList tracked = new CountList();
    if (rootReported && scan.getBasketCount() > 0) {
      tracked.add(Plan.ROOT, scan.getBasketCount());
    }
    CandidateBuffer candidates = new CandidateBuffer(sink);
    for (int offset = 0; offset < joins.length; offset++) {
      Itemset itemset = itemsets.get(offset);
      if (itemset.reported && itemset.index != Plan.ABSENT && counts[offset] > 0) {
        tracked.add(itemset.index, counts[offset]);
      }
      if (counts[offset] > candidates.getWatermark()) {
        JoinCounts joinCounts = joins[offset];
        if (itemset.index == Plan.ABSENT) {
          candidates.add(itemset.key, counts[offset]);
        } else if (joinCounts != null) {
          reportJoins(itemset, joinCounts.counts, candidates);
        }
        candidates.flushIfFull();
      }
    }
    candidates.flush();
    return new PlanCounts(scan.getBasketCount(), tracked, new CountList());
  }

  private boolean hasManyMatches(Scan sample, MatchConditions conditions) {
    int[] counts = sample.matchItemsets(conditions, () -> null);
    long matchCount = 0;
    for (int offset = 0; offset < counts.length; offset++) {
      matchCount += itemsets.get(offset).siblings.codes.length > 1 ? counts[offset] : 0;
    }
    return matchCount > (long) MAX_MATCHES_PER_BASKET * sample.getBasketCount();
  }

  /** Of two newly expanded siblings, the one with the higher item reports their join. */
  private void reportJoins(Itemset itemset, int[] counts, CandidateBuffer candidates) {
    int item = Plan.getKeyItem(itemset.key);
    for (int offset = 0; offset < counts.length; offset++) {
      if (counts[offset] > candidates.getWatermark()) {
        int sibling = itemset.siblings.indexes[offset];
        int siblingItem = plan.getItem(sibling);
        long key =
            siblingItem < item
                ? Plan.createKey(itemset.index, siblingItem)
                : Plan.createKey(sibling, item);
        if ((siblingItem < item || !expansions.get(sibling)) && isCandidate(key)) {
          candidates.add(key, counts[offset]);
        }
      }
    }
  }
}
