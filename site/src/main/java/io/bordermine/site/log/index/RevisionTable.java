package io.bordermine.site.log.index;

import static java.util.Objects.requireNonNull;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.Revision;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * For each revised batch, its revisions by the sequence that made each. Those of an expired batch
 * are kept off the heap, because they remain for as long as its records. Not thread-safe.
 */
final class RevisionTable {
  private static final int CHUNK_WORDS = 7;
  private static final int CHUNK_NUMBER_BITS = 24;

  private final Map<Long, NavigableMap<Long, Revision>> unexpired = new HashMap<>();

  /**
   * For each expired batch, 64-bit words in chunks: the word count, the revision count, the
   * sequences, and the encoded revisions.
   */
  private final NativeHashTable expired;

  RevisionTable(Disk disk) {
    expired = new NativeHashTable(CHUNK_WORDS, disk);
  }

  NavigableMap<Long, Revision> getRevisions(long insertSequence) {
    return isOffHeap(insertSequence)
        ? decodeRevisions(insertSequence)
        : unexpired.getOrDefault(insertSequence, Collections.emptyNavigableMap());
  }

  /** Decodes nothing, because a replay of the log calls it for every revision. */
  int countRevisionsBefore(long insertSequence, long sequence) {
    if (!isOffHeap(insertSequence)) {
      NavigableMap<Long, Revision> all = getRevisions(insertSequence);
      return all.size() - all.tailMap(sequence).size();
    }
    int low = 0;
    for (int high = (int) readWord(insertSequence, 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (readWord(insertSequence, 2 + middle) < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds a revision of an unexpired batch. */
  void addRevision(long sequence, Revision revision) {
    unexpired
        .computeIfAbsent(revision.insertSequence(), _ -> new TreeMap<>())
        .put(sequence, revision);
  }

  /** Removes a revision of an unexpired batch. */
  void removeRevision(long sequence, Revision revision) {
    requireNonNull(unexpired.get(revision.insertSequence())).remove(sequence);
  }

  void markExpired(long insertSequence) {
    NavigableMap<Long, Revision> revisions = unexpired.remove(insertSequence);
    if (revisions == null) {
      return;
    }
    int byteCount = 2 * Long.BYTES;
    for (Revision revision : revisions.values()) {
      byteCount += Long.BYTES + revision.getEncodedSize(true);
    }
    int chunkCount = Math.ceilDiv(byteCount, CHUNK_WORDS * Long.BYTES);
    ByteBuffer words = ByteBuffer.allocate(chunkCount * CHUNK_WORDS * Long.BYTES);
    words.putLong((long) chunkCount * CHUNK_WORDS).putLong(revisions.size());
    revisions.keySet().forEach(words::putLong);
    revisions.values().forEach(revision -> revision.writeTo(words, true));
    words.clear();
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      long slot = expired.addSlot(hashChunk(insertSequence, chunk));
      for (int word = 0; word < CHUNK_WORDS; word++) {
        expired.setValue(slot, word, words.getLong());
      }
    }
  }

  void markUnexpired(long insertSequence) {
    if (isOffHeap(insertSequence)) {
      NavigableMap<Long, Revision> revisions = decodeRevisions(insertSequence);
      removeBatch(insertSequence);
      unexpired.put(insertSequence, revisions);
    }
  }

  void removeBatch(long insertSequence) {
    unexpired.remove(insertSequence);
    long chunkCount = isOffHeap(insertSequence) ? readWord(insertSequence, 0) / CHUNK_WORDS : 0;
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      expired.removeSlot(expired.findSlot(hashChunk(insertSequence, chunk)));
    }
  }

  NativeBlock getBlock() {
    return expired.getBlock();
  }

  void release() {
    expired.release();
  }

  private boolean isOffHeap(long insertSequence) {
    return expired.findSlot(hashChunk(insertSequence, 0)) != NativeHashTable.ABSENT;
  }

  private NavigableMap<Long, Revision> decodeRevisions(long insertSequence) {
    int wordCount = (int) readWord(insertSequence, 0);
    ByteBuffer words = ByteBuffer.allocate(wordCount * Long.BYTES);
    for (int word = 0; word < wordCount; word++) {
      words.putLong(readWord(insertSequence, word));
    }
    int revisionCount = (int) words.getLong(Long.BYTES);
    words.position((2 + revisionCount) * Long.BYTES);
    NavigableMap<Long, Revision> revisions = new TreeMap<>();
    for (int index = 0; index < revisionCount; index++) {
      revisions.put(words.getLong((2 + index) * Long.BYTES), Revision.parseFrom(words, true));
    }
    return revisions;
  }

  private long readWord(long insertSequence, int wordIndex) {
    long slot = expired.findSlot(hashChunk(insertSequence, wordIndex / CHUNK_WORDS));
    return expired.getValue(slot, wordIndex % CHUNK_WORDS);
  }

  /** A bijection, so chunks never collide, and nonzero, because sequences start at 1. */
  private static long hashChunk(long insertSequence, int chunk) {
    return HashCommon.murmurHash3(insertSequence << CHUNK_NUMBER_BITS | chunk);
  }
}
