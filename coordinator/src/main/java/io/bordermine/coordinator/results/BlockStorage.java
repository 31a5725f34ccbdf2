package io.bordermine.coordinator.results;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Byte strings outside the heap or, once spilled, in a file. They are freed together. Thread-safe.
 */
@SuppressWarnings("MustBeClosedChecker") // freeMemory closes the arena.
final class BlockStorage implements BlockSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockStorage.class);

  private record Extent(long offset, int length, long checksum) {}

  private final Path file;
  private final RetentionBudget budget;

  /** The spilled blocks have the lowest indexes. */
  private final List<Extent> spilled = new ArrayList<>();

  private final List<MemorySegment> resident = new ArrayList<>();

  /** The indexes of deleted blocks are not reused, because caches refer to them. */
  private int deletedCount;

  /** In memory and in the file. It is read without waiting for a spill. */
  private final AtomicLong storedBytes = new AtomicLong();

  private Arena arena = Arena.ofShared();

  /** Charges its blocks to {@code budget}. */
  BlockStorage(Path file, RetentionBudget budget) {
    this.file = file;
    this.budget = budget;
  }

  /** Returns the index of the new block. */
  synchronized int addBlock(byte[] bytes) {
    resident.add(arena.allocateFrom(ValueLayout.JAVA_BYTE, bytes));
    budget.residentBytes.addAndGet(bytes.length);
    storedBytes.addAndGet(bytes.length);
    return deletedCount + spilled.size() + resident.size() - 1;
  }

  @Override
  public byte[] readBlock(int blockIndex) {
    Extent extent;
    synchronized (this) {
      int index = blockIndex - deletedCount;
      if (index >= spilled.size()) {
        return resident.get(index - spilled.size()).toArray(ValueLayout.JAVA_BYTE);
      }
      extent = spilled.get(index);
    }
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(extent.offset());
      byte[] bytes = new byte[extent.length()];
      if (input.readNBytes(bytes, 0, bytes.length) < bytes.length
          || computeChecksum(bytes) != extent.checksum()) {
        throw new IOException("checksum mismatch in " + file);
      }
      return bytes;
    } catch (IOException e) {
      LOGGER.warn("cannot read a spilled result: {}", e.toString());
      throw new BordermineException(
          ErrorCode.RESULT_EXPIRED, "the result was lost to a disk error; repeat the query");
    }
  }

  RetentionBudget getBudget() {
    return budget;
  }

  long getStoredBytes() {
    return storedBytes.get();
  }

  synchronized long getResidentBytes() {
    return resident.stream().mapToLong(MemorySegment::byteSize).sum();
  }

  /** Moves all blocks to the file. After a failure they are still in memory. */
  synchronized void spillBlocks() throws IOException {
    if (resident.isEmpty()) {
      return;
    }
    List<Extent> extents = new ArrayList<>();
    try (OutputStream output =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      long offset = Files.size(file);
      for (MemorySegment block : resident) {
        byte[] bytes = block.toArray(ValueLayout.JAVA_BYTE);
        output.write(bytes);
        extents.add(new Extent(offset, bytes.length, computeChecksum(bytes)));
        offset += bytes.length;
      }
    }
    spilled.addAll(extents);
    budget.spilledBytes.addAndGet(getResidentBytes());
    freeMemory();
  }

  synchronized void deleteBlocks() {
    deletedCount += spilled.size() + resident.size();
    budget.spilledBytes.addAndGet(getResidentBytes() - storedBytes.getAndSet(0));
    spilled.clear();
    freeMemory();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOGGER.warn("cannot delete a spilled result", e);
    }
  }

  synchronized void freeMemory() {
    if (!resident.isEmpty()) {
      budget.residentBytes.addAndGet(-getResidentBytes());
      resident.clear();
      arena.close();
      arena = Arena.ofShared();
    }
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
