package io.bordermine.site.log.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.bordermine.runtime.Disk;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap multimap with linear probing, from a uniformly distributed, nonzero hash to a fixed
 * number of values. A slot is valid until the next addition or removal. Not thread-safe.
 */
public final class NativeHashTable {
  public static final long ABSENT = -1;

  private static final int MIN_CAPACITY = 64;
  private static final int MIN_MAPPED_CAPACITY = 1 << 16;

  /** The words of a slot: its hash, or 0 if it is free, and its values. */
  private final int slotWords;

  private final @Nullable Disk disk;
  private NativeBlock block;
  private long mask = MIN_CAPACITY - 1;
  private long size;

  /** With a {@code disk}, a large table is mapped from it. */
  public NativeHashTable(int valueCount, @Nullable Disk disk) {
    this.disk = disk;
    slotWords = 1 + valueCount;
    block = new NativeBlock(getByteSize());
  }

  public long size() {
    return size;
  }

  NativeBlock getBlock() {
    return block;
  }

  public long getByteSize() {
    return (mask + 1) * slotWords * Long.BYTES;
  }

  /** Returns the first slot with {@code hash}, or {@link #ABSENT}. */
  public long findSlot(long hash) {
    return findNextSlot(hash, hash - 1);
  }

  /**
   * Returns whether the table may contain each of {@code hashes}. Each needs one read and no
   * branch, so the cache misses overlap, and a later search or addition finds its slot cached.
   */
  public boolean[] findCandidates(long[] hashes) {
    boolean[] candidates = new boolean[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      candidates[index] = getHash(hashes[index] & mask) != 0;
    }
    return candidates;
  }

  public long findNextSlot(long hash, long previousSlot) {
    for (long slot = (previousSlot + 1) & mask; getHash(slot) != 0; slot = (slot + 1) & mask) {
      if (getHash(slot) == hash) {
        return slot;
      }
    }
    return ABSENT;
  }

  /** Grows the table so that it holds {@code entryCount} entries without another resize. */
  public void reserveSlots(long entryCount) {
    long newMask = mask;
    while (entryCount > newMask - newMask / 4) {
      newMask = 2 * newMask + 1;
    }
    if (newMask > mask) {
      resizeTable(newMask + 1);
    }
  }

  /** Returns a new slot, whose values the caller must set. */
  public long addSlot(long hash) {
    reserveSlots(++size);
    long slot = findFreeSlot(hash);
    setHash(slot, hash);
    return slot;
  }

  /** Shifts later entries back, so that no tombstones accumulate. */
  public void removeSlot(long slot) {
    long free = slot;
    for (long next = (free + 1) & mask; getHash(next) != 0; next = (next + 1) & mask) {
      if (((next - getHash(next)) & mask) >= ((next - free) & mask)) {
        copySlot(block.getMemory(), next, free);
        free = next;
      }
    }
    setHash(free, 0);
    if (--size < mask / 8 && mask >= MIN_CAPACITY) {
      resizeTable((mask + 1) / 2);
    }
  }

  public long getValue(long slot, int valueIndex) {
    return block.getMemory().getAtIndex(JAVA_LONG, slot * slotWords + 1 + valueIndex);
  }

  public void setValue(long slot, int valueIndex, long value) {
    block.getMemory().setAtIndex(JAVA_LONG, slot * slotWords + 1 + valueIndex, value);
  }

  public void release() {
    block.release();
  }

  private long getHash(long slot) {
    return block.getMemory().getAtIndex(JAVA_LONG, slot * slotWords);
  }

  private void setHash(long slot, long hash) {
    block.getMemory().setAtIndex(JAVA_LONG, slot * slotWords, hash);
  }

  private long findFreeSlot(long hash) {
    long slot = hash & mask;
    while (getHash(slot) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void copySlot(MemorySegment source, long sourceSlot, long targetSlot) {
    for (int word = 0; word < slotWords; word++) {
      long value = source.getAtIndex(JAVA_LONG, sourceSlot * slotWords + word);
      block.getMemory().setAtIndex(JAVA_LONG, targetSlot * slotWords + word, value);
    }
  }

  private void resizeTable(long capacity) {
    NativeBlock previous = block;
    long previousCapacity = mask + 1;
    block =
        new NativeBlock(
            capacity * slotWords * Long.BYTES, capacity < MIN_MAPPED_CAPACITY ? null : disk);
    mask = capacity - 1;
    for (long slot = 0; slot < previousCapacity; slot++) {
      long hash = previous.getMemory().getAtIndex(JAVA_LONG, slot * slotWords);
      if (hash != 0) {
        copySlot(previous.getMemory(), slot, findFreeSlot(hash));
      }
    }
    previous.release();
  }
}
