package io.bordermine.site.log.index;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.RecordHeader;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An off-heap map from sequence to {@link IndexEntry} and expiry sequence. Not thread-safe. */
public final class EntryTable {
  private static final int PAGE_ROWS = 1024;

  // The byte offsets of a row's fields. A header size of 0 marks an absent row.
  private static final int CHAIN_HASH = 0;
  private static final int EXPIRY_SEQUENCE = 8;
  private static final int SEGMENT = 16;
  private static final int FRAME_OFFSET = 24;
  private static final int FRAME_SIZE = 28;
  private static final int HEADER_OFFSET = 32;
  private static final int HEADER_SIZE = 36;
  private static final int HAS_PAYLOAD = 40;
  private static final int ROW_BYTES = 41;

  /** Complete pages move to a mapped block in groups of this many. */
  private static final int PAGES_PER_BLOCK = 8;

  private final Disk disk;
  private final Long2ObjectMap<Page> pages = new Long2ObjectOpenHashMap<>();
  private final Set<Page> completePages = new LinkedHashSet<>();

  /** The rows of consecutive sequences, followed by their encoded headers. */
  private static final class Page {
    SharedBlock block = new SharedBlock(new NativeBlock(PAGE_ROWS * ROW_BYTES));
    ByteBuffer buffer = block.acquireSlice(PAGE_ROWS * ROW_BYTES).position(PAGE_ROWS * ROW_BYTES);

    void moveBuffer(SharedBlock target, int capacity) {
      buffer = target.acquireSlice(capacity).put(buffer.flip());
      block.releaseSlice();
      block = target;
    }

    void resizeBuffer(int capacity) {
      moveBuffer(new SharedBlock(new NativeBlock(capacity)), capacity);
    }
  }

  /** A block that is freed with its last slice. */
  private static final class SharedBlock {
    final NativeBlock memory;
    long usedBytes;
    int sliceCount;

    SharedBlock(NativeBlock memory) {
      this.memory = memory;
    }

    ByteBuffer acquireSlice(int byteCount) {
      sliceCount++;
      usedBytes += byteCount;
      return memory.getMemory().asSlice(usedBytes - byteCount, byteCount).asByteBuffer();
    }

    void releaseSlice() {
      if (--sliceCount == 0) {
        memory.release();
      }
    }
  }

  public EntryTable(Disk disk) {
    this.disk = disk;
  }

  public boolean containsEntry(long sequence) {
    Page page = pages.get(sequence / PAGE_ROWS);
    return page != null && page.buffer.getInt(getRow(sequence) + HEADER_SIZE) != 0;
  }

  public IndexEntry getEntry(long sequence) {
    if (!containsEntry(sequence)) {
      throw new IndexOutOfBoundsException("the log has no record at sequence " + sequence);
    }
    ByteBuffer buffer = getBuffer(sequence);
    int row = getRow(sequence);
    byte[] header = new byte[buffer.getInt(row + HEADER_SIZE)];
    buffer.get(buffer.getInt(row + HEADER_OFFSET), header);
    return createEntry(
        RecordHeader.parseVerified(ByteBuffer.wrap(header), buffer.getLong(row + CHAIN_HASH)));
  }

  /** Returns where the record was last stored, even if its entry has been removed. */
  @Nullable IndexEntry findLastLocation(RecordHeader header) {
    long sequence = header.getSequence();
    return pages.containsKey(sequence / PAGE_ROWS)
            && getChainHash(sequence) == header.getId().chainHash()
        ? createEntry(header)
        : null;
  }

  private IndexEntry createEntry(RecordHeader header) {
    ByteBuffer buffer = getBuffer(header.getSequence());
    int row = getRow(header.getSequence());
    return new IndexEntry(
        header,
        buffer.getLong(row + SEGMENT),
        buffer.getInt(row + FRAME_OFFSET),
        buffer.getInt(row + FRAME_SIZE),
        buffer.get(row + HAS_PAYLOAD) != 0);
  }

  /** Adds an entry without an expiry, or replaces that of its sequence. */
  public void putEntry(IndexEntry entry) {
    long sequence = entry.getSequence();
    Page page = pages.computeIfAbsent(sequence / PAGE_ROWS, (long _) -> new Page());
    byte[] header = entry.header().toBytes();
    int headerOffset = page.buffer.position();
    if ((sequence + 1) % PAGE_ROWS == 0) {
      page.resizeBuffer(Math.addExact(headerOffset, header.length));
    } else if (header.length > page.buffer.remaining()) {
      page.resizeBuffer(Math.addExact(headerOffset, headerOffset / 2 + header.length));
    }
    int row = getRow(sequence);
    page.buffer
        .put(header)
        .putLong(row + CHAIN_HASH, entry.header().position().chainHash())
        .putLong(row + EXPIRY_SEQUENCE, 0)
        .putInt(row + HEADER_OFFSET, headerOffset)
        .putInt(row + HEADER_SIZE, header.length);
    setLocation(entry);
    if ((sequence + 1) % PAGE_ROWS == 0
        && completePages.add(page)
        && completePages.size() == PAGES_PER_BLOCK) {
      mapCompletePages();
    }
  }

  private void mapCompletePages() {
    long byteCount = completePages.stream().mapToLong(page -> page.buffer.position()).sum();
    var block = new SharedBlock(new NativeBlock(byteCount, disk));
    if (block.memory.isMapped()) {
      completePages.forEach(page -> page.moveBuffer(block, page.buffer.position()));
    } else {
      block.memory.release();
    }
    completePages.clear();
  }

  /** Updates everything but the header of an existing entry. */
  void setLocation(IndexEntry entry) {
    int row = getRow(entry.getSequence());
    getBuffer(entry.getSequence())
        .putLong(row + SEGMENT, entry.segment())
        .putInt(row + FRAME_OFFSET, entry.offset())
        .putInt(row + FRAME_SIZE, entry.size())
        .put(row + HAS_PAYLOAD, (byte) (entry.hasPayload() ? 1 : 0));
  }

  long getChainHash(long sequence) {
    return getBuffer(sequence).getLong(getRow(sequence) + CHAIN_HASH);
  }

  /** Returns the sequence that expired an insert, or 0. */
  long getExpirySequence(long insertSequence) {
    return getBuffer(insertSequence).getLong(getRow(insertSequence) + EXPIRY_SEQUENCE);
  }

  void setExpirySequence(long insertSequence, long expirySequence) {
    getBuffer(insertSequence).putLong(getRow(insertSequence) + EXPIRY_SEQUENCE, expirySequence);
  }

  public void removeEntry(long sequence) {
    getBuffer(sequence).putInt(getRow(sequence) + HEADER_SIZE, 0);
  }

  /** Removes the lowest entry, and frees its page if it is the last row. */
  void removeFirstEntry(long sequence) {
    removeEntry(sequence);
    if ((sequence + 1) % PAGE_ROWS == 0) {
      releasePage(sequence / PAGE_ROWS);
    }
  }

  /** Frees the pages that hold only sequences below {@code sequence}. */
  void releasePagesBefore(long sequence) {
    for (long pageNumber : pages.keySet().toLongArray()) {
      if (pageNumber < sequence / PAGE_ROWS) {
        releasePage(pageNumber);
      }
    }
  }

  private void releasePage(long pageNumber) {
    Page page = pages.remove(pageNumber);
    completePages.remove(page);
    page.block.releaseSlice();
  }

  Stream<NativeBlock> streamBlocks() {
    return pages.values().stream().map(page -> page.block.memory).distinct();
  }

  private ByteBuffer getBuffer(long sequence) {
    return pages.get(sequence / PAGE_ROWS).buffer;
  }

  private static int getRow(long sequence) {
    return (int) (sequence % PAGE_ROWS) * ROW_BYTES;
  }
}
