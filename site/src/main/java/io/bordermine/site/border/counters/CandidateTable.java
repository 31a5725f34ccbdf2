package io.bordermine.site.border.counters;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * The exact counts of the explicit candidates, as compressed sparse rows of 3 or 4 bytes an entry.
 * A row holds the candidates with one parent. Rows are stored in blocks, so that an insertion
 * copies only the blocks that it changes.
 */
public final class CandidateTable {
  static final int ABSENT = -1;

  private static final int BLOCK_BITS = 8;
  private static final int BLOCK_ROWS = 1 << BLOCK_BITS;
  private static final Block EMPTY_BLOCK = new Block(0, 0, 0);

  private Block[] blocks = new Block[0];
  private long size;
  private long byteSize;

  public long size() {
    return size;
  }

  long getByteSize() {
    return byteSize;
  }

  /** Adds to the count of {@code key}, and returns its previous count or {@link #ABSENT}. */
  public int addIfPresent(long key, int difference) {
    Block block = getBlock(getBlockIndex(key));
    int offset = block.findOffset(key);
    if (offset == ABSENT) {
      return ABSENT;
    }
    int previous = block.counts.get(offset);
    if (difference != 0) {
      block.counts.set(offset, previous + difference);
    }
    return previous;
  }

  /** Sets the count of {@code key} to 0, and returns its previous count or {@link #ABSENT}. */
  int clearCount(long key) {
    Block block = getBlock(getBlockIndex(key));
    int offset = block.findOffset(key);
    if (offset == ABSENT) {
      return ABSENT;
    }
    int previous = block.counts.get(offset);
    block.counts.set(offset, 0);
    return previous;
  }

  int getRowSize(int parent) {
    Block block = getBlock(parent >> BLOCK_BITS);
    int row = parent & (BLOCK_ROWS - 1);
    return block.offsets.get(row + 1) - block.offsets.get(row);
  }

  /** Visits the item and the count of each candidate of {@code parent}. */
  void visitRow(int parent, CountVisitor visitor) {
    Block block = getBlock(parent >> BLOCK_BITS);
    int row = parent & (BLOCK_ROWS - 1);
    for (int offset = block.offsets.get(row), end = block.offsets.get(row + 1);
        offset < end;
        offset++) {
      visitor.visitCount(block.items.get(offset), block.counts.get(offset));
    }
  }

  /** Inserts counts whose keys are absent. */
  void insertAll(SparseVector counts) {
    long[] keys = counts.keys();
    for (int start = 0, end = 0; start < keys.length; start = end) {
      int blockIndex = getBlockIndex(keys[start]);
      while (end < keys.length && getBlockIndex(keys[end]) == blockIndex) {
        end++;
      }
      setBlock(blockIndex, getBlock(blockIndex).merge(counts, start, end));
    }
  }

  /** Removes the counts at or below {@code watermark}. */
  void retainAbove(int watermark) {
    for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
      setBlock(blockIndex, blocks[blockIndex].retainAbove(watermark));
    }
  }

  /** Removes those keys of {@code parents} that {@code isRetained} rejects. */
  void retainKeys(BitSet parents, LongPredicate isRetained) {
    for (int parent = parents.nextSetBit(0); parent >= 0; ) {
      int blockIndex = parent >> BLOCK_BITS;
      Block block = getBlock(blockIndex);
      if (block.size() > 0) {
        setBlock(
            blockIndex,
            block.retainKeys(
                blockIndex, key -> !parents.get(Plan.getKeyParent(key)) || isRetained.test(key)));
      }
      parent = parents.nextSetBit((blockIndex + 1) << BLOCK_BITS);
    }
  }

  long countAbove(long threshold) {
    return Arrays.stream(blocks).mapToLong(block -> block.counts.countAbove(threshold)).sum();
  }

  void visitCountsAbove(long threshold, CountVisitor visitor) {
    for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
      blocks[blockIndex].visitCountsAbove(blockIndex, threshold, visitor);
    }
  }

  /** Returns the excesses under {@code quota} minus those of {@code base} under its quota. */
  SparseVector subtractExcesses(long quota, CandidateTable base, long baseQuota) {
    VectorBuilder differences = new VectorBuilder();
    for (int blockIndex = 0;
        blockIndex < Math.max(blocks.length, base.blocks.length);
        blockIndex++) {
      Block block = getBlock(blockIndex);
      Block baseBlock = base.getBlock(blockIndex);
      if (quota != baseQuota || !block.hasSameBytes(baseBlock)) {
        block.subtractExcesses(blockIndex, quota, baseBlock, baseQuota, differences);
      }
    }
    return differences.build();
  }

  /** Returns the excesses under {@code quota} of the keys that {@code base} lacks. */
  SparseVector findAddedExcesses(long quota, CandidateTable base) {
    VectorBuilder excesses = new VectorBuilder();
    int[] starts = new int[BLOCK_ROWS + 1];
    int[] baseStarts = new int[BLOCK_ROWS + 1];
    for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
      Block block = blocks[blockIndex];
      Block baseBlock = base.getBlock(blockIndex);
      if (block.size() > 0 && !block.hasSameKeys(baseBlock)) {
        block.offsets.readAll(starts);
        baseBlock.offsets.readAll(baseStarts);
        block.listAddedExcesses(blockIndex, quota, starts, baseBlock, baseStarts, excesses);
      }
    }
    return excesses.build();
  }

  /**
   * Subtracts the counts of {@code decreases}, and appends the keys that it lacks to {@code
   * missingKeys}. Returns the change of the excesses under {@code quota}.
   */
  SparseVector subtractCounts(CandidateTable decreases, long quota, LongArrayList missingKeys) {
    VectorBuilder changes = new VectorBuilder();
    for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
      blocks[blockIndex].subtractCounts(
          blockIndex, decreases.getBlock(blockIndex), quota, changes, missingKeys);
    }
    return changes.build();
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(blocks.length);
    for (Block block : blocks) {
      block.offsets.writeTo(output);
      block.items.writeTo(output);
      block.counts.writeTo(output);
    }
  }

  static CandidateTable readFrom(DataInput input) throws IOException {
    CandidateTable table = new CandidateTable();
    for (int blockIndex = 0, blockCount = input.readInt(); blockIndex < blockCount; blockIndex++) {
      table.setBlock(
          blockIndex,
          new Block(
              PackedInts.readFrom(input), PackedInts.readFrom(input), PackedInts.readFrom(input)));
    }
    return table;
  }

  CandidateTable copy() {
    return copyBlocks(PackedInts::copy);
  }

  /** Returns a table with the same keys and counts of 0. */
  CandidateTable copyKeys() {
    return copyBlocks(counts -> new PackedInts(counts.size(), 0));
  }

  private CandidateTable copyBlocks(UnaryOperator<PackedInts> countCopier) {
    CandidateTable copy = new CandidateTable();
    for (int blockIndex = blocks.length - 1; blockIndex >= 0; blockIndex--) {
      Block block = blocks[blockIndex];
      if (block.size() > 0) {
        copy.setBlock(
            blockIndex, new Block(block.offsets, block.items, countCopier.apply(block.counts)));
      }
    }
    return copy;
  }

  private Block getBlock(int blockIndex) {
    return blockIndex < blocks.length ? blocks[blockIndex] : EMPTY_BLOCK;
  }

  private void setBlock(int blockIndex, Block block) {
    int length = blocks.length;
    if (blockIndex >= length) {
      blocks = Arrays.copyOf(blocks, blockIndex + 1 + blockIndex / 4);
      Arrays.fill(blocks, length, blocks.length, EMPTY_BLOCK);
    }
    size += block.size() - blocks[blockIndex].size();
    byteSize += block.getByteSize() - blocks[blockIndex].getByteSize();
    blocks[blockIndex] = block.size() == 0 ? EMPTY_BLOCK : block;
  }

  private static int getBlockIndex(long key) {
    return Plan.getKeyParent(key) >> BLOCK_BITS;
  }

  private static int getRow(long key) {
    return Plan.getKeyParent(key) & (BLOCK_ROWS - 1);
  }

  /** Only {@code counts} is modified, so copies of a table share the other two. */
  private record Block(PackedInts offsets, PackedInts items, PackedInts counts) {
    Block(int size, int maxItem, int maxCount) {
      this(
          new PackedInts(BLOCK_ROWS + 1, size),
          new PackedInts(size, maxItem),
          new PackedInts(size, maxCount));
    }

    int size() {
      return items.size();
    }

    long getByteSize() {
      return size() == 0 ? 0 : offsets.getByteSize() + items.getByteSize() + counts.getByteSize();
    }

    int findOffset(long key) {
      return findOffset(
          offsets.get(getRow(key)), offsets.get(getRow(key) + 1), Plan.getKeyItem(key));
    }

    private int findOffset(int start, int end, int item) {
      int offset = items.findLowerBound(start, end, item);
      return offset == end || items.get(offset) != item ? ABSENT : offset;
    }

    /** Returns this block with the elements of {@code added} from {@code start} to {@code end}. */
    Block merge(SparseVector added, int start, int end) {
      long[] keys = added.keys();
      int maxItem = items.getMaxValue();
      int maxCount = counts.getMaxValue();
      int[] addedEnds = new int[BLOCK_ROWS];
      for (int index = start; index < end; index++) {
        maxItem |= Plan.getKeyItem(keys[index]);
        maxCount |= (int) added.values()[index];
        addedEnds[getRow(keys[index])] = index + 1 - start;
      }
      Block merged = new Block(size() + end - start, maxItem, maxCount);
      for (int row = 0, addedEnd = 0; row < BLOCK_ROWS; row++) {
        addedEnd = Math.max(addedEnd, addedEnds[row]);
        merged.offsets.set(row + 1, offsets.get(row + 1) + addedEnd);
      }
      int copiedEnd = 0;
      for (int index = start, runEnd; index < end; index = runEnd) {
        int row = getRow(keys[index]);
        int offset =
            items.findLowerBound(
                Math.max(copiedEnd, offsets.get(row)),
                offsets.get(row + 1),
                Plan.getKeyItem(keys[index]));
        copyEntries(copiedEnd, offset, merged, index - start);
        copiedEnd = offset;
        runEnd = findRunEnd(keys, index, end, offset);
        merged.items.setRange(offset + index - start, keys, index, runEnd);
        merged.counts.setRange(offset + index - start, added.values(), index, runEnd);
      }
      copyEntries(copiedEnd, size(), merged, end - start);
      return merged;
    }

    /**
     * Returns the end of the keys from {@code start} on that precede the entry at {@code offset}.
     */
    private int findRunEnd(long[] keys, int start, int end, int offset) {
      if (offset == size()) {
        return end;
      }
      int firstRow = getRow(keys[start]);
      int row = firstRow;
      while (offsets.get(row + 1) <= offset) {
        row++;
      }
      long limit =
          Plan.createKey(Plan.getKeyParent(keys[start]) + row - firstRow, items.get(offset));
      int runEnd = start + 1;
      while (runEnd < end && keys[runEnd] < limit) {
        runEnd++;
      }
      return runEnd;
    }

    /** Returns this block without the counts at or below {@code watermark}. */
    Block retainAbove(int watermark) {
      return retainOffsets(offset -> counts.get(offset) > watermark);
    }

    Block retainKeys(int blockIndex, LongPredicate isRetained) {
      BitSet retained = new BitSet();
      for (int row = 0, offset = 0; row < BLOCK_ROWS; row++) {
        for (int end = offsets.get(row + 1); offset < end; offset++) {
          long key = Plan.createKey(blockIndex * BLOCK_ROWS + row, items.get(offset));
          retained.set(offset, isRetained.test(key));
        }
      }
      return retainOffsets(retained::get);
    }

    private Block retainOffsets(IntPredicate isRetained) {
      int retainedSize = 0;
      for (int offset = 0; offset < size(); offset++) {
        retainedSize += isRetained.test(offset) ? 1 : 0;
      }
      if (retainedSize == size()) {
        return this;
      }
      Block retained = new Block(retainedSize, items.getMaxValue(), counts.getMaxValue());
      for (int row = 0, offset = 0, next = 0; row < BLOCK_ROWS; row++) {
        for (int end = offsets.get(row + 1); offset < end; offset++) {
          if (isRetained.test(offset)) {
            retained.items.set(next, items.get(offset));
            retained.counts.set(next++, counts.get(offset));
          }
        }
        retained.offsets.set(row + 1, next);
      }
      return retained;
    }

    boolean hasSameBytes(Block other) {
      return counts.hasSameBytes(other.counts) && hasSameKeys(other);
    }

    boolean hasSameKeys(Block other) {
      return offsets.hasSameBytes(other.offsets) && items.hasSameBytes(other.items);
    }

    /**
     * Takes the offsets of both blocks. Most rows are short, so it handles runs of them at once.
     */
    void listAddedExcesses(
        int blockIndex,
        long quota,
        int[] starts,
        Block base,
        int[] baseStarts,
        VectorBuilder excesses) {
      for (int row = 0, endRow; row < BLOCK_ROWS; row = endRow) {
        int distance = starts[row] - baseStarts[row];
        endRow = row;
        while (endRow < BLOCK_ROWS && starts[endRow + 1] - baseStarts[endRow + 1] == distance) {
          endRow++;
        }
        if (endRow > row
            && items.hasSameRange(
                starts[row], starts[endRow], base.items, baseStarts[row], baseStarts[endRow])) {
          continue;
        }
        endRow = Math.max(endRow, row + 1);
        while (endRow < BLOCK_ROWS && baseStarts[endRow + 1] == baseStarts[endRow]) {
          endRow++;
        }
        int end = starts[endRow];
        for (int offset = counts.findAbove(starts[row], end, quota);
            offset < end;
            offset = counts.findAbove(offset + 1, end, quota)) {
          while (starts[row + 1] <= offset) {
            row++;
          }
          int item = items.get(offset);
          if (baseStarts[row] == baseStarts[row + 1]
              || base.findOffset(baseStarts[row], baseStarts[row + 1], item) == ABSENT) {
            excesses.add(
                Plan.createKey(blockIndex * BLOCK_ROWS + row, item),
                Plan.computeExcess(counts.get(offset), quota));
          }
        }
      }
    }

    /** Merges the rows of two blocks. A key that one of them lacks has no excess there. */
    void subtractExcesses(
        int blockIndex, long quota, Block base, long baseQuota, VectorBuilder differences) {
      for (int row = 0, offset = 0, baseOffset = 0; row < BLOCK_ROWS; row++) {
        int end = offsets.get(row + 1);
        int baseEnd = base.offsets.get(row + 1);
        if (end - offset == baseEnd - baseOffset
            && (offset == end
                || (quota == baseQuota
                    && counts.hasSameRange(offset, end, base.counts, baseOffset, baseEnd)
                    && items.hasSameRange(offset, end, base.items, baseOffset, baseEnd)))) {
          offset = end;
          baseOffset = baseEnd;
          continue;
        }
        while (true) {
          offset = counts.findAbove(offset, end, quota);
          baseOffset = base.counts.findAbove(baseOffset, baseEnd, baseQuota);
          if (offset == end && baseOffset == baseEnd) {
            break;
          }
          int item = offset < end ? items.get(offset) : Integer.MAX_VALUE;
          int baseItem = baseOffset < baseEnd ? base.items.get(baseOffset) : Integer.MAX_VALUE;
          long excess = item <= baseItem ? Plan.computeExcess(counts.get(offset++), quota) : 0;
          long baseExcess =
              baseItem <= item ? Plan.computeExcess(base.counts.get(baseOffset++), baseQuota) : 0;
          differences.add(
              Plan.createKey(blockIndex * BLOCK_ROWS + row, Math.min(item, baseItem)),
              excess - baseExcess);
        }
      }
    }

    void subtractCounts(
        int blockIndex, Block decreases, long quota, VectorBuilder changes, LongArrayList missing) {
      for (int row = 0, offset = 0; offset < size(); row++) {
        int other = decreases.offsets.get(row);
        int otherEnd = decreases.offsets.get(row + 1);
        for (int end = offsets.get(row + 1); offset < end; offset++) {
          int item = items.get(offset);
          long key = Plan.createKey(blockIndex * BLOCK_ROWS + row, item);
          while (other < otherEnd && decreases.items.get(other) < item) {
            other++;
          }
          int count = counts.get(offset);
          if (other < otherEnd && decreases.items.get(other) == item) {
            // A candidate that has become tracked keeps its entry, with a count of 0.
            int remainder = Math.max(0, count - decreases.counts.get(other++));
            counts.set(offset, remainder);
            if (count > quota) {
              changes.add(
                  key, Plan.computeExcess(remainder, quota) - Plan.computeExcess(count, quota));
            }
          } else if (count > 0) {
            missing.add(key);
          }
        }
      }
    }

    private void copyEntries(int start, int end, Block target, int displacement) {
      if (start < end) {
        items.copyRange(start, target.items, start + displacement, end - start);
        counts.copyRange(start, target.counts, start + displacement, end - start);
      }
    }

    void visitCountsAbove(int blockIndex, long threshold, CountVisitor visitor) {
      for (int offset = 0, row = 0, size = size(); offset < size; offset++) {
        int count = counts.get(offset);
        if (count > threshold) {
          while (offsets.get(row + 1) <= offset) {
            row++;
          }
          visitor.visitCount(
              Plan.createKey(blockIndex * BLOCK_ROWS + row, items.get(offset)), count);
        }
      }
    }
  }
}
