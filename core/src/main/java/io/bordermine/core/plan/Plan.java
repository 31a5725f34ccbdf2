package io.bordermine.core.plan;

import io.bordermine.core.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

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
  /** The heap of a plan that shares no nodes with another. */
  public static final int BYTES_PER_ITEMSET = 22;

  public static final int ROOT = 0;
  public static final int ABSENT = -1;

  /** The plan that tracks only the root. Its version is 0. */
  public static final Plan EMPTY =
      new Plan(
          new long[] {0},
          0,
          0,
          0,
          PlanScope.ALL,
          List.of(),
          PrefixTree.EMPTY,
          BitSet.valueOf(new long[] {1}));

  /** An excess is rounded up to a power of two of at most the quota divided by this. */
  private static final int HEADROOM_DIVISOR = 8;

  private static final int HASH_CHUNK_LENGTH = 1024;

  /** The version after each number of deltas. The last is that of this plan. */
  private final long[] versions;

  private final double quotaSupport;
  private final int minQuota;
  private final long tierId;
  private final PlanScope scope;
  private final List<String> itemNames;
  private final PrefixTree tree;
  private final BitSet expanded;

  private Plan(
      long[] versions,
      double quotaSupport,
      int minQuota,
      long tierId,
      PlanScope scope,
      List<String> itemNames,
      PrefixTree tree,
      BitSet expanded) {
    this.versions = versions;
    this.quotaSupport = quotaSupport;
    this.minQuota = minQuota;
    this.tierId = tierId;
    this.scope = scope;
    this.itemNames = itemNames;
    this.tree = tree;
    this.expanded = expanded;
  }

  /** Returns the successor of this plan. Existing indexes and item ids keep their meaning. */
  public Plan extend(PlanDelta delta) {
    return extendAll(List.of(delta));
  }

  /** Applies {@code deltas} in order, without building the plans in between. */
  public Plan extendAll(List<PlanDelta> deltas) {
    if (deltas.isEmpty()) {
      return this;
    }
    long[] keys =
        new long
            [deltas.stream()
                .mapToInt(delta -> delta.itemNames().size() + delta.candidateKeys().length)
                .sum()];
    List<String> newNames = new ArrayList<>(itemNames);
    BitSet newExpanded = BitSet.valueOf(expanded.toLongArray());
    long[] newVersions = Arrays.copyOf(versions, versions.length + deltas.size());
    int deltaCount = getDeltaCount();
    int keyCount = 0;
    for (PlanDelta delta : deltas) {
      for (String name : delta.itemNames()) {
        keys[keyCount++] = createKey(ROOT, newNames.size());
        newNames.add(name);
      }
      for (long key : delta.candidateKeys()) {
        checkKey(key, keys, size() + keyCount);
        keys[keyCount++] = key;
      }
      for (int expandedIndex : delta.expandedIndexes()) {
        if (expandedIndex < 0 || expandedIndex >= size() + keyCount) {
          throw new IllegalArgumentException(
              "expanded index %d is outside a plan of size %d"
                  .formatted(expandedIndex, size() + keyCount));
        }
        newExpanded.set(expandedIndex);
      }
      newVersions[deltaCount + 1] = computeVersion(newVersions[deltaCount], delta);
      deltaCount++;
    }
    return new Plan(
        newVersions,
        deltas.getLast().quotaSupport(),
        deltas.getLast().minQuota(),
        deltas.getLast().tierId(),
        getDeltaCount() == 0 ? deltas.getFirst().scope() : scope,
        newNames.size() == itemNames.size() ? itemNames : List.copyOf(newNames),
        tree.addNodes(keys),
        newExpanded);
  }

  private void checkKey(long key, long[] addedKeys, int index) {
    int parent = getKeyParent(key);
    int item = getKeyItem(key);
    if (parent <= ROOT
        || parent >= index
        || item < 0
        || item >= (parent < size() ? getItem(parent) : getKeyItem(addedKeys[parent - size()]))) {
      throw new IllegalArgumentException(
          "plan index %d cannot have parent %d and item %d".formatted(index, parent, item));
    }
  }

  /** Returns whether some deltas, or none, turn this plan into {@code other}. */
  public boolean isPredecessorOf(Plan other) {
    return scope.equals(other.scope)
        && tree.isPrefixOf(other.tree)
        && itemNames.equals(other.itemNames.subList(0, itemNames.size()))
        && findAddedExpansions(other).isEmpty();
  }

  /** Returns whether {@code version} is this plan or one that it was built from. */
  public boolean isBuiltFrom(long version) {
    return Arrays.stream(versions).anyMatch(earlier -> earlier == version);
  }

  public PlanOutline createOutline() {
    return new PlanOutline(
        getVersion(),
        size(),
        itemNames.size(),
        quotaSupport,
        minQuota,
        tierId,
        BitSet.valueOf(expanded.toLongArray()));
  }

  /** Returns the version with {@code outline}, if it is this plan or one that it was built from. */
  public Optional<Plan> restorePredecessor(PlanOutline outline) {
    for (int deltaCount = getDeltaCount(); deltaCount > 0; deltaCount--) {
      if (versions[deltaCount] == outline.version()) {
        return Optional.of(
            new Plan(
                Arrays.copyOf(versions, deltaCount + 1),
                outline.quotaSupport(),
                outline.minQuota(),
                outline.tierId(),
                scope,
                itemNames.subList(0, outline.itemCount()),
                tree.truncateTo(outline.size()),
                BitSet.valueOf(outline.expanded().toLongArray())));
      }
    }
    return Optional.empty();
  }

  private static long computeVersion(long baseVersion, PlanDelta delta) {
    int nameBytes = delta.itemNames().stream().mapToInt(name -> 4 + 2 * name.length()).sum();
    ByteBuffer buffer = ByteBuffer.allocate(24 + nameBytes);
    buffer.putLong(baseVersion).putDouble(delta.quotaSupport());
    buffer.putInt(delta.itemNames().size()).putInt(delta.candidateKeys().length);
    for (String name : delta.itemNames()) {
      buffer.putInt(name.length());
      name.chars().forEach(character -> buffer.putChar((char) character));
    }

    MessageDigest digest = Digests.createSha256();
    if (delta.hasTierParameters()) {
      PlanScope scope = delta.scope();
      long mapping = scope.mapping() == null ? 0 : scope.mapping().getDigest();
      ItemMapping.addStrings(
          digest, List.of(String.valueOf(delta.tierId()), String.valueOf(delta.minQuota())));
      scope.predicate().addToDigest(digest);
      ItemMapping.addStrings(digest, List.of(String.valueOf(mapping)));
      ItemMapping.addStrings(digest, scope.requiredItems());
      for (ItemGroup group : scope.requiredGroups()) {
        ItemMapping.addStrings(
            digest, List.of("", group.word(), String.valueOf(group.items().size())));
        ItemMapping.addStrings(digest, group.items().stream().sorted().toList());
      }
    }
    digest.update(buffer.array());
    hashArrays(delta.candidateKeys(), delta.expandedIndexes(), digest);
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private static void hashArrays(long[] keys, int[] indexes, MessageDigest digest) {
    ByteBuffer chunk = ByteBuffer.allocate(Long.BYTES * HASH_CHUNK_LENGTH);
    for (int start = 0; start < keys.length; start += HASH_CHUNK_LENGTH) {
      int length = Math.min(HASH_CHUNK_LENGTH, keys.length - start);
      chunk.asLongBuffer().put(keys, start, length);
      digest.update(chunk.array(), 0, Long.BYTES * length);
    }
    for (int start = 0; start < indexes.length; start += HASH_CHUNK_LENGTH) {
      int length = Math.min(HASH_CHUNK_LENGTH, indexes.length - start);
      chunk.asIntBuffer().put(indexes, start, length);
      digest.update(chunk.array(), 0, Integer.BYTES * length);
    }
  }

  /** Returns the number of deltas between the empty plan and this one. */
  public int getDeltaCount() {
    return versions.length - 1;
  }

  /** Returns a hash of the itemsets, their order and marks, the quota, the tier and the scope. */
  public long getVersion() {
    return versions[getDeltaCount()];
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
    return tree.size;
  }

  /** Returns the name of each item id. */
  public List<String> getItemNames() {
    return itemNames;
  }

  public int getParent(int index) {
    return tree.parents[index];
  }

  /** Returns the item that the itemset adds to its parent, which is its lowest id. */
  public int getItem(int index) {
    return tree.items[index];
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
    return tree.getChildStart(index);
  }

  /** Returns the offset after the last child. */
  public int getChildEnd(int index) {
    return tree.getChildEnd(index);
  }

  /** Returns the plan index of the child at {@code offset}. */
  public int getChild(int offset) {
    return tree.children[offset];
  }

  /** Returns the item of the child at {@code offset}. */
  public int getChildItem(int offset) {
    return tree.childItems[offset];
  }

  /**
   * Returns the index of the itemset that adds {@code item} to {@code index}, or {@link #ABSENT}.
   */
  public int findChild(int index, int item) {
    if (index == ROOT) {
      // The root has a child for each item id.
      return item >= 0 && item < itemNames.size() ? getChild(getChildStart(ROOT) + item) : ABSENT;
    }
    int offset =
        Arrays.binarySearch(tree.childItems, getChildStart(index), getChildEnd(index), item);
    return offset < 0 ? ABSENT : tree.children[offset];
  }

  /** Returns whether {@code key}, a key of this plan or a successor, is a join in this plan. */
  public boolean isJoin(long key) {
    int parent = getKeyParent(key);
    int sibling = isExpanded(parent) ? findChild(getParent(parent), getKeyItem(key)) : ABSENT;
    return sibling != ABSENT && isExpanded(sibling);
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

  /** Returns whether this version and {@code other} take little more memory than one of them. */
  @SuppressWarnings("ReferenceEquality")
  public boolean sharesNodesWith(Plan other) {
    return tree.parents == other.tree.parents;
  }
}
