package io.bordermine.coordinator.state.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.wire.ValueChanges;
import io.bordermine.coordinator.state.wire.ValueHeader;
import io.bordermine.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A map from keys to versioned values, one file each. The highest version of a key wins, so
 * coordinators can merge their maps in any order. Thread-safe; methods block on the disk.
 */
public final class ValueFiles {
  public static final int CHUNK_BYTES = 1 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(ValueFiles.class);

  /** Deletions are remembered in memory only, for peers that have missed them. */
  private static final int MAX_DELETION_COUNT = 16_384;

  /** The bits of a version below its term. A new leader thus overrides values that it lacks. */
  private static final int COUNTER_BITS = 36;

  private final Disk disk;
  private final String prefix;

  /** Ordered by change number. */
  private final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

  /** The keys whose files could not be read. A file stays until its key is written or deleted. */
  private final Set<String> damagedKeys = new TreeSet<>();

  private final Queue<Entry> deletions = new ArrayDeque<>();
  private final AtomicLong temporaryFileCount = new AtomicLong();
  private long changeCount;
  private long highestVersion;
  private long discardCount;

  private record Entry(ValueHeader header, long changeNumber, long byteCount) {}

  /** Indexes the files of {@code disk} whose names start with {@code prefix} and a hyphen. */
  public ValueFiles(Disk disk, String prefix) throws IOException {

    this.disk = disk;
    this.prefix = prefix;
    for (String name : disk.listFiles()) {
      if (name.startsWith(prefix + "-") && name.endsWith(".tmp")) {
        disk.delete(name);
      } else if (name.startsWith(prefix + "-")) {
        indexFile(name);
      }
    }
    // A rename by the previous process may exist only in the page cache.
    disk.syncDirectory();
  }

  private void indexFile(String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      Optional<byte[]> frame = Frames.readFrame(file, 0);
      if (frame.isPresent()) {
        ValueHeader header = ValueHeader.parseFrom(frame.get());
        if (name.equals(getFileName(header.getKey()))) {
          recordChange(header, file.size());
          return;
        }
      }
    } catch (Frames.UnsupportedFormatException | AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      LOGGER.warn("Cannot read file {}, which a peer's copy may replace: {}", name, e.toString());
      return;
    }
    LOGGER.warn("Deleting file {}, which is incomplete or corrupt", name);
    disk.delete(name);
  }

  String getPrefix() {
    return prefix;
  }

  /** Returns a header that is newer than all known ones, and than those of earlier terms. */
  synchronized ValueHeader createHeader(String key, long term) {
    highestVersion = Math.max(highestVersion + 1, term << COUNTER_BITS);
    return ValueHeader.newBuilder().setKey(key).setVersion(highestVersion).build();
  }

  /** Returns whether {@code header} is newer than the local value or deletion of its key. */
  public synchronized boolean isNewer(ValueHeader header) {
    Entry entry = entries.get(header.getKey());
    return entry == null || entry.header.getVersion() < header.getVersion();
  }

  /** Returns whether this disk has a later value or deletion than {@code header}. */
  synchronized boolean supersedes(ValueHeader header) {
    Entry entry = entries.get(header.getKey());
    return entry != null && entry.header.getVersion() > header.getVersion();
  }

  public synchronized boolean containsKey(String key) {
    Entry entry = entries.get(key);
    return entry != null && !entry.header.getDeleted();
  }

  synchronized List<String> listKeys() {
    return Stream.concat(entries.keySet().stream().filter(this::containsKey), damagedKeys.stream())
        .toList();
  }

  /** Returns the size of all files except that of {@code key}. */
  synchronized long countOtherBytes(String key) {
    return entries.values().stream()
        .filter(entry -> !entry.header.getKey().equals(key))
        .mapToLong(Entry::byteCount)
        .sum();
  }

  /** Returns how many values were found damaged. A peer's older changes may replace them. */
  synchronized long getDiscardCount() {
    return discardCount;
  }

  /** Waits for at most {@code timeout} while there are only {@code knownChangeCount} changes. */
  @SuppressWarnings("WaitNotInLoop") // An early return is harmless.
  synchronized void awaitChange(long knownChangeCount, Duration timeout) {
    try {
      if (changeCount == knownChangeCount) {
        wait(timeout.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the headers that have changed since the first {@code knownChangeCount} changes. */
  public synchronized ValueChanges.Builder listChanges(long knownChangeCount) {
    return ValueChanges.newBuilder()
        .setChangeCount(changeCount)
        .addAllHeaders(
            entries.sequencedValues().reversed().stream()
                .takeWhile(entry -> entry.changeNumber > knownChangeCount)
                .map(Entry::header)
                .toList());
  }

  /**
   * Atomically stores a value, unless a newer one exists.
   *
   * @param readChunk returns the next {@link #CHUNK_BYTES} bytes of the value, or fewer at its end
   */
  public void writeValue(ValueHeader header, Tasks.IoTask<byte[]> readChunk) throws IOException {
    String temporaryName = prefix + "-" + temporaryFileCount.incrementAndGet() + ".tmp";
    try (Disk.File file = disk.open(temporaryName)) {
      long offset = Frames.writeFrame(file, 0, header.toByteArray());
      long syncedOffset = 0;
      byte[] chunk;
      do {
        if (disk.isAlmostFull()) {
          throw new IOException(
              "the coordinator's disk is almost full, and its remaining space is reserved for the cluster state; delete saved results or add space");
        }
        chunk = readChunk.run();
        offset = Frames.writeFrame(file, offset, chunk);
        if (offset - syncedOffset >= Frames.CHUNK_BYTES) {
          file.sync();
          syncedOffset = offset;
        }
      } while (chunk.length == CHUNK_BYTES);
      file.sync();
      installFile(temporaryName, header, offset);
    } finally {
      disk.delete(temporaryName);
    }
  }

  private synchronized void installFile(String temporaryName, ValueHeader header, long byteCount)
      throws IOException {
    if (isNewer(header)) {
      disk.rename(temporaryName, getFileName(header.getKey()));
      // Peers take a listed attachment for a durable one.
      disk.syncDirectory();
      recordChange(header, byteCount);
    }
  }

  /** Deletes the value of the key of {@code header}, unless it is newer. */
  public synchronized void deleteValue(ValueHeader header) throws IOException {
    if (isNewer(header)) {
      disk.delete(getFileName(header.getKey()));
      deletions.add(recordChange(header.toBuilder().setDeleted(true).build(), 0));
      if (deletions.size() > MAX_DELETION_COUNT) {
        Entry oldest = deletions.remove();
        entries.remove(oldest.header.getKey(), oldest);
      }
    }
  }

  /** Opens the value of {@code key}. The reader keeps its content if the value is replaced. */
  public synchronized Optional<ChunkReader> openValue(String key) throws IOException {
    Entry entry = entries.get(key);
    return entry == null || entry.header.getDeleted()
        ? Optional.empty()
        : Optional.of(new ChunkReader(entry, disk.open(getFileName(key))));
  }

  /** Indexes the file of {@code key} again if a read of it has failed. It may be the last copy. */
  synchronized void reindexValue(String key) throws IOException {
    if (!entries.containsKey(key) && disk.listFiles().contains(getFileName(key))) {
      indexFile(getFileName(key));
    }
  }

  private synchronized void discardDamagedValue(Entry entry) {
    if (entries.remove(entry.header.getKey(), entry)) {
      discardCount++;
      damagedKeys.add(entry.header.getKey());
    }
  }

  private synchronized Entry recordChange(ValueHeader header, long byteCount) {
    Entry entry = new Entry(header, ++changeCount, byteCount);
    entries.putLast(header.getKey(), entry);
    damagedKeys.remove(header.getKey());
    highestVersion = Math.max(highestVersion, header.getVersion());
    notifyAll();
    return entry;
  }

  private String getFileName(String key) {
    return prefix + "-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }

  /** Reads one value in verified chunks. Not thread-safe. */
  public final class ChunkReader implements Closeable {
    private final Entry entry;
    private final Disk.File file;
    private long offset;
    private boolean finished;

    private ChunkReader(Entry entry, Disk.File file) {
      this.entry = entry;
      this.file = file;
      offset = (long) Frames.HEADER_BYTES + entry.header.getSerializedSize();
    }

    ValueHeader getHeader() {
      return entry.header;
    }

    /** Moves to the chunk with {@code index}. */
    void seekChunk(long index) {
      offset =
          Frames.HEADER_BYTES
              + entry.header.getSerializedSize()
              + index * (Frames.HEADER_BYTES + CHUNK_BYTES);
    }

    /**
     * Returns the next chunk, which is short at the end. A corrupt or unreadable value leaves the
     * index, so that a peer's replaces it.
     */
    public byte[] readChunk() throws IOException {
      if (finished) {
        return new byte[0];
      }
      try {
        byte[] chunk =
            Frames.readFrame(file, offset)
                .orElseThrow(() ->
                    new IOException(
                        "%s \"%s\" is corrupt at offset %d"
                            .formatted(prefix, entry.header.getKey(), offset)));
        offset += Frames.HEADER_BYTES + chunk.length;
        finished = chunk.length < CHUNK_BYTES;
        return chunk;
      } catch (ClosedChannelException e) {
        // An interrupt of the reader says nothing about the file.
        throw e;
      } catch (IOException e) {
        discardDamagedValue(entry);
        throw e;
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
