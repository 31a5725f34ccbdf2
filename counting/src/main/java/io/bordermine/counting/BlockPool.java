package io.bordermine.counting;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Small off-heap blocks that are reused once released. The collector frees a block that is not, but
 * it cannot be relied on: an old object may wait for weeks in a heap that is half empty.
 * Thread-safe.
 */
final class BlockPool {
  /** Each power of two has this many block sizes, which wastes at most an eighth of a block. */
  private static final int SIZES_PER_DOUBLING = 8;

  private static final int MIN_SIZE_STEP = 16;

  private final Map<Long, Deque<WeakReference<MemorySegment>>> freeBlocks = new HashMap<>();

  /** Returns at least {@code byteCount} bytes with any content. */
  MemorySegment acquireBlock(long byteCount) {
    long step = Math.max(MIN_SIZE_STEP, Long.highestOneBit(byteCount) / SIZES_PER_DOUBLING);
    long blockBytes = Math.ceilDiv(byteCount, step) * step;
    MemorySegment block = pollBlock(blockBytes);
    return block != null ? block : Arena.ofAuto().allocate(blockBytes, Short.BYTES);
  }

  synchronized void releaseBlock(MemorySegment block) {
    getFreeBlocks(block.byteSize()).push(new WeakReference<>(block));
  }

  private synchronized @Nullable MemorySegment pollBlock(long blockBytes) {
    Deque<WeakReference<MemorySegment>> blocks = getFreeBlocks(blockBytes);
    MemorySegment block = null;
    while (block == null && !blocks.isEmpty()) {
      block = blocks.pop().get();
    }
    return block;
  }

  private Deque<WeakReference<MemorySegment>> getFreeBlocks(long blockBytes) {
    return freeBlocks.computeIfAbsent(blockBytes, _ -> new ArrayDeque<>());
  }
}
