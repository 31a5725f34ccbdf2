package io.bordermine.counting;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.util.function.LongFunction;

/**
 * One thread's buffer for encoding and decoding pages.
 *
 * <p>A page has 16 bits for each entry. A code that does not fit is stored as {@link #ESCAPE}, and
 * follows the entries with 32 bits.
 */
final class PageBuffer {
  private static final int ESCAPE = ItemDictionary.FIRST_WIDE_CODE;

  private short[] narrowEntries = new short[0];
  private int[] entries = new int[0];

  /** Returns the entry array, grown to at least {@code entryCount} with its content preserved. */
  int[] reserveEntries(int entryCount) {
    if (entries.length < entryCount + Primitives.PADDING) {
      entries = IntArrays.grow(entries, entryCount + Primitives.PADDING);
      narrowEntries = new short[entries.length];
    }
    return entries;
  }

  /** Copies the first {@code entryCount} entries to new memory of {@code allocator}. */
  MemorySegment writeEntries(int entryCount, LongFunction<MemorySegment> allocator) {
    int escapeCount = narrowEntries(entryCount);
    long offset = (long) Short.BYTES * entryCount;
    MemorySegment memory = allocator.apply(offset + (long) Integer.BYTES * escapeCount);
    // The overloads for arrays generate a class at their first call, which slows startup.
    MemorySegment.copy(MemorySegment.ofArray(narrowEntries), 0, memory, 0, offset);
    for (int index = 0; offset < memory.byteSize(); index++) {
      if (entries[index] >= ESCAPE) {
        memory.set(JAVA_INT_UNALIGNED, offset, entries[index]);
        offset += Integer.BYTES;
      }
    }
    return memory;
  }

  /** Returns the number of escaped entries. */
  private int narrowEntries(int entryCount) {
    int escapeCount = 0;
    for (int index = 0; index < entryCount; index++) {
      narrowEntries[index] = (short) Math.min(entries[index], ESCAPE);
      escapeCount += (ESCAPE - 1 - entries[index]) >>> 31;
    }
    return escapeCount;
  }

  /** Returns an array that starts with the page's entries and is valid until the next call. */
  int[] readPage(Segment.Page page) {
    int entryCount = page.entryCount();
    MemorySegment memory = page.memory();
    reserveEntries(entryCount);
    long offset = (long) Short.BYTES * entryCount;
    MemorySegment.copy(memory, 0, MemorySegment.ofArray(narrowEntries), 0, offset);
    page.owner().checkRetained();
    widenEntries(entryCount);
    for (int index = 0; offset < memory.byteSize(); index++) {
      if (entries[index] == ESCAPE) {
        entries[index] = memory.get(JAVA_INT_UNALIGNED, offset);
        offset += Integer.BYTES;
      }
    }
    page.owner().checkRetained();
    return entries;
  }

  /** Returns each occurrence of a code that does not fit in 16 bits. */
  static int[] readWideCodes(Segment.Page page) {
    return page.memory()
        .asSlice((long) Short.BYTES * page.entryCount())
        .toArray(JAVA_INT_UNALIGNED);
  }

  private void widenEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      entries[index] = narrowEntries[index] & 0xFFFF;
    }
  }
}
