package io.bordermine.core.plan;

import io.bordermine.core.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * An immutable prefix tree of the <em>tracked</em> itemsets, whose exact counts all sites report.
 *
 * <p>Item ids roughly follow descending popularity. A path from the root has descending ids, so an
 * itemset's parent lacks its most popular item. Index 0 is the root, the empty itemset, and a
 * parent's index is below its children's.
 *
 * <p>Two <em>expanded</em> siblings {@code G+a} and {@code G+b} with {@code b < a} join to {@code
 * G+a+b}, whose key is {@code createKey(index of G+a, b)}. Every tracked itemset of two or more
 * items is such a join. The joins and single items that are not tracked are the
 * <em>candidates</em>. They include the negative border of the expanded itemsets and are never
 * materialized. A site bounds a candidate's count by its quota plus the candidate's {@linkplain
 * #computeExcess excess}.
 */
public final class Plan {
  public static final int ROOT = 0;
  public static final int ABSENT = -1;

  /** The plan that tracks only the root. Its version is 0. */
  public static final Plan EMPTY =
      new Plan(
          0,
          0,
          0,
          0,
          PlanScope.ALL,
          List.of(),
          new int[] {ABSENT},
          new int[] {Integer.MAX_VALUE},
          BitSet.valueOf(new long[] {1}));

  /** An excess is rounded up to a power of two of at most the quota divided by this. */
  private static final int HEADROOM_DIVISOR = 8;

  private final long version;
  private final double quotaSupport;
  private final int minQuota;
  private final long tierId;
  private final PlanScope scope;
  private final List<String> itemNames;
  private final int[] parents;
  private final int[] items;
  private final BitSet expanded;
  private final int[] childOffsets;
  private final int[] children;
  private final int[] childItems;

  private Plan(
      long version,
      double quotaSupport,
      int minQuota,
      long tierId,
      PlanScope scope,
      List<String> itemNames,
      int[] parents,
      int[] items,
      BitSet expanded) {
    this.version = version;
    this.quotaSupport = quotaSupport;
    this.minQuota = minQuota;
    this.tierId = tierId;
    this.scope = scope;
    this.itemNames = itemNames;
    this.parents = parents;
    this.items = items;
    this.expanded = expanded;
    this.childOffsets = new int[parents.length + 1];
    this.children = new int[parents.length - 1];
    this.childItems = new int[parents.length - 1];
    indexChildren();
  }

  private void indexChildren() {
    for (int index = 1; index < size(); index++) {
      childOffsets[parents[index]]++;
    }
    for (int index = 0; index < size(); index++) {
      childOffsets[index + 1] += childOffsets[index];
    }
    long[] entries = new long[children.length];
    for (int index = size() - 1; index > ROOT; index--) {
      entries[--childOffsets[parents[index]]] = (long) items[index] << 32 | index;
    }
    for (int index = 0; index < size(); index++) {
      if (getChildEnd(index) - getChildStart(index) > 1) {
        Arrays.sort(entries, getChildStart(index), getChildEnd(index));
      }
    }
    for (int offset = 0; offset < entries.length; offset++) {
      children[offset] = (int) entries[offset];
      childItems[offset] = (int) (entries[offset] >>> 32);
    }
  }

  /** Returns the successor of this plan. Existing indexes and item ids keep their meaning. */
  public Plan extend(PlanDelta delta) {
    return extendAll(List.of(delta));
  }

  /** Applies {@code deltas} in order, without building the plans in between. */
  public Plan extendAll(List<PlanDelta> deltas) {
    int newSize =
        size()
            + deltas.stream()
                .mapToInt(delta -> delta.itemNames().size() + delta.candidateKeys().length)
                .sum();
    List<String> newNames = new ArrayList<>(itemNames);
    int[] newParents = Arrays.copyOf(parents, newSize);
    int[] newItems = Arrays.copyOf(items, newSize);
    BitSet newExpanded = BitSet.valueOf(expanded.toLongArray());
    long newVersion = version;
    int index = size();
    for (PlanDelta delta : deltas) {
      for (String name : delta.itemNames()) {
        newItems[index++] = newNames.size();
        newNames.add(name);
      }
      for (long key : delta.candidateKeys()) {
        int parent = getKeyParent(key);
        int item = getKeyItem(key);
        if (parent <= ROOT || parent >= index || item < 0 || item >= newItems[parent]) {
          throw new IllegalArgumentException(
              "plan index %d cannot have parent %d and item %d".formatted(index, parent, item));
        }
        newParents[index] = parent;
        newItems[index++] = item;
      }
      for (int expandedIndex : delta.expandedIndexes()) {
        if (expandedIndex < 0 || expandedIndex >= index) {
          throw new IllegalArgumentException(
              "expanded index %d is outside a plan of size %d".formatted(expandedIndex, index));
        }
        newExpanded.set(expandedIndex);
      }
      newVersion = computeVersion(newVersion, delta);
    }
    return deltas.isEmpty()
        ? this
        : new Plan(
            newVersion,
            deltas.getLast().quotaSupport(),
            deltas.getLast().minQuota(),
            deltas.getLast().tierId(),
            version == EMPTY.version ? deltas.getFirst().scope() : scope,
            List.copyOf(newNames),
            newParents,
            newItems,
            newExpanded);
  }

  private static long computeVersion(long baseVersion, PlanDelta delta) {
    int nameBytes = delta.itemNames().stream().mapToInt(name -> 4 + 2 * name.length()).sum();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            24 + nameBytes + 8 * delta.candidateKeys().length + 4 * delta.expandedIndexes().length);
    buffer.putLong(baseVersion).putDouble(delta.quotaSupport());
    buffer.putInt(delta.itemNames().size()).putInt(delta.candidateKeys().length);
    for (String name : delta.itemNames()) {
      buffer.putInt(name.length());
      name.chars().forEach(character -> buffer.putChar((char) character));
    }
    Arrays.stream(delta.candidateKeys()).forEach(buffer::putLong);
    Arrays.stream(delta.expandedIndexes()).forEach(buffer::putInt);
    MessageDigest digest = Digests.createSha256();
    if (delta.hasTierParameters()) {
      PlanScope scope = delta.scope();
      long mapping = scope.mapping() == null ? 0 : scope.mapping().getDigest();
      ItemMapping.addStrings(
          digest,
          Stream.of(delta.tierId(), delta.minQuota(), scope.fromDate(), scope.toDate(), mapping)
              .map(String::valueOf)
              .toList());
      ItemMapping.addStrings(digest, scope.requiredItems());
    }
    return ByteBuffer.wrap(digest.digest(buffer.array())).getLong();
  }

  /** Returns a hash of the itemsets, their order and marks, the quota, the tier and the scope. */
  public long getVersion() {
    return version;
  }

  public double getQuotaSupport() {
    return quotaSupport;
  }

  public int getMinQuota() {
    return minQuota;
  }

  public long getTierId() {
    return tierId;
  }

  public PlanScope getScope() {
    return scope;
  }

  /** Returns the count up to which a site with {@code basketCount} baskets reports no candidate. */
  public long getQuota(long basketCount) {
    return computeQuota(quotaSupport, minQuota, basketCount);
  }

  /** Returns the quota of a site with {@code basketCount} baskets in scope. */
  public static long computeQuota(double quotaSupport, int minQuota, long basketCount) {
    return Math.max((long) (quotaSupport * basketCount), Math.min(minQuota, basketCount));
  }

  /**
   * Returns by how much a candidate's cap exceeds the quota. Rounding up leaves headroom, so that
   * most changes of {@code count} do not change the result.
   */
  public static long computeExcess(long count, long quota) {
    return computeExcess(count, quota, HEADROOM_DIVISOR);
  }

  /** Returns the excess under another headroom than the protocol's, for comparisons. */
  public static long computeExcess(long count, long quota, int headroomDivisor) {
    long step = Math.max(1, Long.highestOneBit(quota / headroomDivisor));
    return count <= quota ? 0 : (count - quota + step - 1) & -step;
  }

  /** Returns the number of tracked itemsets, including the root. */
  public int size() {
    return parents.length;
  }

  /** Returns the name of each item id. */
  public List<String> getItemNames() {
    return itemNames;
  }

  public int getParent(int index) {
    return parents[index];
  }

  /** Returns the item that the itemset adds to its parent, which is its lowest id. */
  public int getItem(int index) {
    return items[index];
  }

  /** Returns whether the itemset is expanded; false for an index beyond this plan. */
  public boolean isExpanded(int index) {
    return expanded.get(index);
  }

  /** Returns the indexes that this plan expands and {@code base} does not. */
  public BitSet findAddedExpansions(Plan base) {
    BitSet added = BitSet.valueOf(expanded.toLongArray());
    added.andNot(base.expanded);
    return added;
  }

  /** Returns the offset of the first child. Children are ordered by ascending item id. */
  public int getChildStart(int index) {
    return childOffsets[index];
  }

  /** Returns the offset after the last child. */
  public int getChildEnd(int index) {
    return childOffsets[index + 1];
  }

  /** Returns the plan index of the child at {@code offset}. */
  public int getChild(int offset) {
    return children[offset];
  }

  /** Returns the item of the child at {@code offset}. */
  public int getChildItem(int offset) {
    return childItems[offset];
  }

  /**
   * Returns the index of the itemset that adds {@code item} to {@code index}, or {@link #ABSENT}.
   */
  public int findChild(int index, int item) {
    int offset = Arrays.binarySearch(childItems, getChildStart(index), getChildEnd(index), item);
    return offset < 0 ? ABSENT : children[offset];
  }

  public static long createKey(int parent, int item) {
    return (long) parent << 32 | item;
  }

  public static int getKeyParent(long key) {
    return (int) (key >>> 32);
  }

  public static int getKeyItem(long key) {
    return (int) key;
  }
}
