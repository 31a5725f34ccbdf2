package io.bordermine.coordinator.api;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.FrequentItemsets;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A table that is in memory or spilled to a file. The file is a raw copy of the arrays that only
 * this object reads.
 */
final class StoredTable {
  private static final int BLOCK_BYTES = 1 << 18;

  private final Path file;
  private final String[] itemNames;
  private final int rowCount;
  private final int itemCount;
  private final boolean exact;
  private final long basketCount;
  private final long minCount;
  private @Nullable FrequentItemsets resident;

  /** Null until the file is written. */
  private volatile @Nullable Long fileChecksum;

  StoredTable(FrequentItemsets itemsets, Path file) {
    ItemsetTable table = itemsets.getTable();
    this.file = file;
    itemNames = table.itemNames();
    rowCount = table.getRowCount();
    itemCount = table.items().length;
    exact = table.bounds() == null;
    basketCount = itemsets.getBasketCount();
    minCount = itemsets.getMinCount();
    resident = itemsets;
  }

  /** Returns the size in memory, including the subset links that an analysis adds. */
  long getByteCount() {
    long rowBytes = Integer.BYTES + (exact ? 1L : 3L) * Long.BYTES;
    return rowBytes * rowCount + 2L * Integer.BYTES * itemCount;
  }

  /** Returns the itemsets, after reading them back if they were spilled. */
  synchronized FrequentItemsets loadItemsets() throws IOException {
    if (resident == null) {
      resident = new FrequentItemsets(readFile(), basketCount, minCount);
    }
    return resident;
  }

  synchronized void spillToFile() throws IOException {
    if (resident != null && fileChecksum == null) {
      CRC32C checksum = new CRC32C();
      byte[] buffer = new byte[BLOCK_BYTES];
      try (OutputStream output = new CheckedOutputStream(Files.newOutputStream(file), checksum)) {
        for (MemorySegment block : splitIntoBlocks(resident.getTable())) {
          MemorySegment.ofArray(buffer).copyFrom(block);
          output.write(buffer, 0, (int) block.byteSize());
        }
      }
      fileChecksum = checksum.getValue();
    }
    resident = null;
  }

  private ItemsetTable readFile() throws IOException {
    ItemsetTable table =
        new ItemsetTable(
            itemNames,
            new int[rowCount + 1],
            new int[itemCount],
            new long[rowCount],
            exact ? null : new ItemsetTable.Bounds(new long[rowCount], new long[rowCount]));
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[BLOCK_BYTES];
    try (var input =
        new DataInputStream(new CheckedInputStream(Files.newInputStream(file), checksum))) {
      for (MemorySegment block : splitIntoBlocks(table)) {
        input.readFully(buffer, 0, (int) block.byteSize());
        block.copyFrom(MemorySegment.ofArray(buffer).asSlice(0, block.byteSize()));
      }
    }
    if (!Long.valueOf(checksum.getValue()).equals(fileChecksum)) {
      throw new IOException("checksum mismatch in " + file);
    }
    return table;
  }

  private List<MemorySegment> splitIntoBlocks(ItemsetTable table) {
    List<MemorySegment> arrays = new ArrayList<>();
    arrays.add(MemorySegment.ofArray(table.offsets()).asSlice(0, (rowCount + 1L) * Integer.BYTES));
    arrays.add(MemorySegment.ofArray(table.items()));
    arrays.add(MemorySegment.ofArray(table.counts()));
    if (table.bounds() != null) {
      arrays.add(MemorySegment.ofArray(table.bounds().lower()));
      arrays.add(MemorySegment.ofArray(table.bounds().upper()));
    }
    List<MemorySegment> blocks = new ArrayList<>();
    for (MemorySegment array : arrays) {
      for (long offset = 0; offset < array.byteSize(); offset += BLOCK_BYTES) {
        blocks.add(array.asSlice(offset, Math.min(BLOCK_BYTES, array.byteSize() - offset)));
      }
    }
    return blocks;
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }
}
