package io.bordermine.site.log.index;

import io.bordermine.runtime.Disk;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A hash of the id and the baskets of each batch that this node has dropped. Thread-safe. */
public final class DroppedBatches {
  private static final String FILE_NAME = "dropped";

  private final Disk disk;
  private final LongSet hashes = new LongOpenHashSet();
  private final LongList unwrittenHashes = new LongArrayList();

  DroppedBatches(Disk disk) {
    this.disk = disk;
  }

  public synchronized void readHashes() throws IOException {
    if (disk.listFiles().contains(FILE_NAME)) {
      try (Disk.File file = disk.open(FILE_NAME)) {
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size() & -Long.BYTES);
        file.read(0, bytes);
        for (bytes.rewind(); bytes.hasRemaining(); ) {
          hashes.add(bytes.getLong());
        }
      }
    }
  }

  synchronized void addBatch(String batchId, long contentHash) {
    if (hashes.add(hashBatch(batchId, contentHash))) {
      unwrittenHashes.add(hashBatch(batchId, contentHash));
    }
  }

  public synchronized boolean containsBatch(String batchId, long contentHash) {
    return hashes.contains(hashBatch(batchId, contentHash));
  }

  public synchronized void writeHashes() throws IOException {
    if (!unwrittenHashes.isEmpty()) {
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * unwrittenHashes.size());
      unwrittenHashes.forEach((long hash) -> bytes.putLong(hash));
      try (Disk.File file = disk.open(FILE_NAME)) {
        file.write(file.size() & -Long.BYTES, bytes.flip());
        file.sync();
      }
      disk.syncDirectory();
      unwrittenHashes.clear();
    }
  }

  private static long hashBatch(String batchId, long contentHash) {
    return batchId
        .chars()
        .asLongStream()
        .reduce(contentHash, (hash, value) -> HashCommon.murmurHash3(hash + value));
  }
}
