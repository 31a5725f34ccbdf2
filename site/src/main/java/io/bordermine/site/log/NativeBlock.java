package io.bordermine.site.log;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;

/** Zeroed memory outside the heap. The collector frees it unless {@link #release} has. */
final class NativeBlock {
  /** Closing a shared arena interrupts every thread, which a smaller block is not worth. */
  private static final long MIN_RELEASED_BYTES = 64 << 10;

  private static final Cleaner CLEANER = Cleaner.create();

  private final MemorySegment memory;
  private final Cleaner.Cleanable cleanable;

  @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
  NativeBlock(long byteCount) {
    boolean small = byteCount < MIN_RELEASED_BYTES;
    Arena arena = small ? Arena.ofAuto() : Arena.ofShared();
    memory = arena.allocate(byteCount, Long.BYTES);
    cleanable = small ? () -> {} : CLEANER.register(this, arena::close);
  }

  MemorySegment getMemory() {
    return memory;
  }

  void release() {
    cleanable.clean();
  }
}
