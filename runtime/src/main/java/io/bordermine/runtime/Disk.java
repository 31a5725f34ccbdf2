package io.bordermine.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/** One directory of files. Operations block, and are durable only after the matching sync. */
public interface Disk {
  /** Opens a file for reading and writing, and creates it if it is absent. */
  File open(String name) throws IOException;

  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Deletes a file if it exists. */
  void delete(String name) throws IOException;

  /** Atomically renames a file, replacing {@code target}. */
  void rename(String source, String target) throws IOException;

  /** Makes earlier creations, deletions and renames durable. */
  void syncDirectory() throws IOException;

  /** Returns whether so little space is free that only irreplaceable data should be written. */
  default boolean isAlmostFull() throws IOException {
    return getSpareBytes() < 0;
  }

  /** Returns the free space above the reserve, which is 1 GiB or a tenth of a smaller disk. */
  default long getSpareBytes() {
    return getFreeBytes() - Math.min(1L << 30, getCapacityBytes() / 10);
  }

  default long getFreeBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the size of the whole file system. */
  default long getCapacityBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns zeroed memory of {@code arena} that the kernel can evict to this disk, or ordinary
   * memory if the disk has no space for it. Nothing of it outlives the process.
   */
  default MemorySegment allocatePageable(long byteCount, Arena arena) {
    return arena.allocate(byteCount, Long.BYTES);
  }

  /** An open file. Reads may run concurrently with one writer. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Fills {@code target}, or throws {@link java.io.EOFException}. */
    void read(long offset, ByteBuffer target) throws IOException;

    void write(long offset, ByteBuffer source) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;
  }
}
