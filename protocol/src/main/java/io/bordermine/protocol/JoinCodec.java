package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Codes the count changes of inserts along a plan, in less than half the bytes of {@link
 * VectorCodec}. A join changes only if both of its operands do, and by no more than either, so no
 * other itemset takes any bits. One breadth-first traversal serves both directions. See
 * journal/decisions/join-codec.md.
 */
public final class JoinCodec {
  /** Higher changes continue in the Elias gamma code. */
  private static final int UNARY_LIMIT = 14;

  private static final int DEPTH_COUNT = 6;
  private static final int MAGNITUDE_COUNT = 12;
  private static final int HISTORY_COUNT = 8;
  private static final int VALUE_CONTEXT_COUNT =
      DEPTH_COUNT * MAGNITUDE_COUNT * MAGNITUDE_COUNT * HISTORY_COUNT;

  /** After the unary bits: those of a width, by the limit's width, and one for all lower bits. */
  private static final int WIDTH_CONTEXT = VALUE_CONTEXT_COUNT * UNARY_LIMIT;

  private static final int RAW_CONTEXT = WIDTH_CONTEXT + Integer.SIZE * Integer.SIZE;
  private static final int CONTEXT_COUNT = RAW_CONTEXT + 1;
  private static final int PREFETCH_COUNT = 64;

  private final Plan tree;
  private final int planSize;
  private final RangeCoder coder;

  /** The changes that an encoder writes, by plan index. */
  private final IntUnaryOperator source;

  /** The changed itemsets so far. Those with one parent are adjacent, by ascending item. */
  private int[] indexes = new int[1024];

  private int[] changes = new int[indexes.length];
  private int[] items = new int[indexes.length];
  private int[] parents = new int[indexes.length];
  private int size;

  /** By item: the change of the current itemset's sibling that ends in it. */
  private final int[] siblingChanges;

  private final int[] childStarts = new int[PREFETCH_COUNT];
  private final int[] childEnds = new int[PREFETCH_COUNT];
  private int[] joinOffsets = {};

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  private JoinCodec(Plan tree, int planSize, RangeCoder coder, IntUnaryOperator source) {
    this.tree = tree;
    this.planSize = planSize;
    this.coder = coder;
    this.source = source;
    siblingChanges = new int[tree.getItemNames().size()];
  }

  /** Returns nothing if no set of inserted baskets has {@code vector} as its counts. */
  public static Optional<ByteString> encode(Plan plan, SparseVector vector) {
    if (vector.size() == 0
        || Arrays.stream(vector.values()).anyMatch(change -> change >>> 31 != 0)) {
      return Optional.empty();
    }
    var encoder = new RangeCoder.Encoder(CONTEXT_COUNT);
    var codec = new JoinCodec(plan, plan.size(), encoder, indexChanges(vector, plan.size()));
    codec.codeChanges();
    // A coded change is never above the true one, so equal sums imply equal vectors.
    return Arrays.stream(codec.changes, 0, codec.size).asLongStream().sum()
            == Arrays.stream(vector.values()).sum()
        ? Optional.of(encoder.finishBytes())
        : Optional.empty();
  }

  /** Finds a value by the rank of its key in a bitmap, which stays in the cache. */
  private static IntUnaryOperator indexChanges(SparseVector vector, int planSize) {
    long[] words = createRankBitmap(planSize, vector.size(), offset -> (int) vector.keys()[offset]);
    int[] values = Arrays.stream(vector.values()).mapToInt(value -> (int) value).toArray();
    return index -> {
      int mask = -((int) words[index >> 5] >>> index & 1);
      return values[computeRank(words, index) & mask] & mask;
    };
  }

  /** Returns a word for each 32 indexes: the number of keys before them, above a bit for each. */
  private static long[] createRankBitmap(int planSize, int keyCount, IntUnaryOperator getKey) {
    long[] words = new long[planSize / Integer.SIZE + 1];
    for (int offset = 0; offset < keyCount; offset++) {
      int index = getKey.applyAsInt(offset);
      words[index >> 5] |= 1L << (index & 31);
    }
    long rank = 0;
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      long bits = words[wordIndex];
      words[wordIndex] = rank << Integer.SIZE | bits;
      rank += Long.bitCount(bits);
    }
    return words;
  }

  /** Returns the number of keys below {@code index}. */
  private static int computeRank(long[] words, int index) {
    long word = words[index >> 5];
    return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ((1 << index) - 1));
  }

  /**
   * Decodes a vector, or throws {@link IllegalArgumentException} if the bytes are malformed.
   *
   * @param tree the encoder's plan or a successor
   * @param planSize the size of the encoder's plan
   */
  public static SparseVector decode(Plan tree, int planSize, ByteString bytes) {
    try {
      var decoder = new RangeCoder.Decoder(CONTEXT_COUNT, bytes);
      var codec = new JoinCodec(tree, planSize, decoder, _ -> 0);
      codec.codeChanges();
      if (!decoder.hasRemainingBytes()) {
        return codec.sortChanges();
      }
    } catch (BufferUnderflowException _) {
      // Reported below, like bytes that remain.
    }
    throw new IllegalArgumentException(
        "%d bytes are no join encoding for a plan of size %d".formatted(bytes.size(), planSize));
  }

  private void codeChanges() {
    reserveCapacity(1);
    codeChange(Plan.ROOT, 0, Plan.ABSENT, 0, Integer.MAX_VALUE);
    if (size > 0) {
      codeItems(changes[0]);
    }
    int depth = 1;
    int levelEnd = size;
    int firstSibling = 1;
    for (int position = 1, blockStart = 1, blockEnd = 1; position < size; position++) {
      if (position == levelEnd) {
        depth = Math.min(depth + 1, DEPTH_COUNT - 1);
        levelEnd = size;
      }
      if (position == blockEnd) {
        blockStart = position;
        blockEnd = Math.min(size, position + PREFETCH_COUNT);
        prefetchChildren(blockStart, blockEnd);
      }
      if (parents[position] != parents[position - 1]) {
        for (; firstSibling < position; firstSibling++) {
          siblingChanges[items[firstSibling]] = 0;
        }
      } else {
        int slot = position - blockStart;
        codeJoins(position, depth, selectJoins(childStarts[slot], childEnds[slot]));
      }
      siblingChanges[items[position]] = changes[position];
    }
  }

  /** Item ids follow popularity, so the two previous changes predict the next. */
  private void codeItems(int basketCount) {
    int end = tree.getChildEnd(Plan.ROOT);
    reserveCapacity(end - tree.getChildStart(Plan.ROOT));
    int previous = 0;
    int average = 0;
    for (int offset = tree.getChildStart(Plan.ROOT); offset < end; offset++) {
      if (tree.getChild(offset) < planSize) {
        int context = computeContext(0, average >> 2, previous + 1) + Math.min(average, 7);
        previous =
            codeChange(
                tree.getChild(offset), tree.getChildItem(offset), Plan.ROOT, context, basketCount);
        average += (8 * Math.min(previous, 1 << 20) - average) >> 2;
      }
    }
  }

  /** Overlaps the cache misses of the itemsets that have a changed sibling before them. */
  private void prefetchChildren(int start, int end) {
    for (int position = start; position < end; position++) {
      int index = indexes[position] & ((parents[position - 1] - parents[position] == 0) ? -1 : 0);
      childStarts[position - start] = tree.getChildStart(index);
      childEnds[position - start] = tree.getChildEnd(index);
    }
    int checksum = 0;
    for (int slot = 0; slot < end - start; slot++) {
      int offset = Math.max(0, childEnds[slot] - 1);
      checksum += tree.getChildItem(offset) + tree.getChild(offset);
    }
    prefetchChecksum = checksum;
  }

  /** Lists the children whose other operand has changed, without branching on that. */
  private int selectJoins(int start, int end) {
    joinOffsets = IntArrays.grow(joinOffsets, end - start, 0);
    int joinCount = 0;
    for (int offset = start; offset < end; offset++) {
      joinOffsets[joinCount] = offset;
      joinCount += -siblingChanges[tree.getChildItem(offset)] >>> 31;
    }
    return joinCount;
  }

  private void codeJoins(int position, int depth, int joinCount) {
    reserveCapacity(joinCount);
    int parentChange = changes[position];
    // Which of the last two joins have changed, below a leading 1.
    int history = 1;
    for (int join = 0; join < joinCount; join++) {
      int child = tree.getChild(joinOffsets[join]);
      if (child < planSize) {
        int item = tree.getChildItem(joinOffsets[join]);
        int siblingChange = siblingChanges[item];
        int change =
            codeChange(
                child,
                item,
                indexes[position],
                computeContext(depth, parentChange, siblingChange) + history,
                Math.min(parentChange, siblingChange));
        history = (history << 1 & 6) | (history & 4) | (-change >>> 31);
      }
    }
  }

  private static int computeContext(int depth, int first, int second) {
    return ((depth * MAGNITUDE_COUNT + computeMagnitude(first)) * MAGNITUDE_COUNT
            + computeMagnitude(second))
        * HISTORY_COUNT;
  }

  /** Separates 1, 2 and 3, and then each power of two. */
  private static int computeMagnitude(int change) {
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(change);
    return Math.min(Math.min(change, width + 1), MAGNITUDE_COUNT - 1);
  }

  /** Codes the change of {@code index}, up to {@code limit}, and appends it unless it is 0. */
  private int codeChange(int index, int item, int parent, int context, int limit) {
    int expected = source.applyAsInt(index);
    int change = coder.codeBit(context, -expected >>> 31);
    // Most joins have the limit 1, and take no branch on their bit.
    if (change * (limit - 1) != 0) {
      change = codeHigherChange(context, limit, Math.min(expected, limit));
    }
    indexes[size] = index;
    items[size] = item;
    parents[size] = parent;
    changes[size] = change;
    size += -change >>> 31;
    return change;
  }

  private int codeHigherChange(int context, int limit, int expected) {
    int change = 1;
    while (change < Math.min(limit, UNARY_LIMIT)
        && coder.codeBit(change * VALUE_CONTEXT_COUNT + context, (change - expected) >>> 31) != 0) {
      change++;
    }
    if (change < UNARY_LIMIT) {
      return change;
    }
    int rest = expected - UNARY_LIMIT + 1;
    int maxWidth = BitStream.getBitLength(limit) - 1;
    int width = 0;
    while (width < maxWidth
        && coder.codeBit(WIDTH_CONTEXT + maxWidth * Integer.SIZE + width, rest >> width > 1 ? 1 : 0)
            != 0) {
      width++;
    }
    long coded = 1;
    while (width-- > 0) {
      coded = coded << 1 | coder.codeBit(RAW_CONTEXT, rest >> width & 1);
    }
    return (int) Math.min(limit, coded + UNARY_LIMIT - 1);
  }

  private void reserveCapacity(int addedCount) {
    if (size + addedCount > indexes.length) {
      int capacity = 2 * (size + addedCount);
      indexes = Arrays.copyOf(indexes, capacity);
      changes = Arrays.copyOf(changes, capacity);
      items = Arrays.copyOf(items, capacity);
      parents = Arrays.copyOf(parents, capacity);
    }
  }

  /** The traversal visits an index once, so its rank is its offset in the sorted vector. */
  private SparseVector sortChanges() {
    long[] words = createRankBitmap(planSize, size, position -> indexes[position]);
    long[] keys = new long[size];
    long[] values = new long[size];
    for (int position = 0; position < size; position++) {
      int rank = computeRank(words, indexes[position]);
      keys[rank] = indexes[position];
      values[rank] = changes[position];
    }
    return new SparseVector(keys, values);
  }
}
