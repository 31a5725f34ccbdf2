package io.bordermine.site.log.index;

import io.bordermine.runtime.Disk;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import org.jspecify.annotations.Nullable;

/** Zeroed memory outside the heap. The collector frees it unless {@link #release} has. */
final class NativeBlock {
  /** Closing a shared arena interrupts every thread, which a smaller block is not worth. */
  private static final long MIN_RELEASED_BYTES = 64 << 10;

  private static final Cleaner CLEANER = Cleaner.create();

  private final MemorySegment memory;
  private final Cleaner.Cleanable cleanable;

  NativeBlock(long byteCount) {
    this(byteCount, null);
  }

  /** With a {@code disk}, the kernel may write the block to it and reuse the memory. */
  @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
  NativeBlock(long byteCount, @Nullable Disk disk) {
    boolean small = byteCount < MIN_RELEASED_BYTES;
    Arena arena = small ? Arena.ofAuto() : Arena.ofShared();
    memory =
        disk == null
            ? arena.allocate(byteCount, Long.BYTES)
            : disk.allocatePageable(byteCount, arena);
    cleanable = small ? () -> {} : CLEANER.register(this, arena::close);
  }

  long getByteSize() {
    return memory.byteSize();
  }

  boolean isMapped() {
    return memory.isMapped();
  }

  MemorySegment getMemory() {
    return memory;
  }

  void release() {
    cleanable.clean();
  }
}
