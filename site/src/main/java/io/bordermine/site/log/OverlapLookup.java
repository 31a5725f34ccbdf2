package io.bordermine.site.log;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the batches that share more baskets with a request than independent sales would, whatever
 * their ids, dates and boundaries. It reads one batch at a time. See
 * journal/decisions/overlap-lookup.md.
 *
 * <p>A reply must not confirm the guess of each next stored basket. A batch is therefore divided
 * into fixed blocks, which match only as a whole, and only at their first index in the request.
 */
public final class OverlapLookup {
  /** The last block of a batch also has the remainder. */
  private static final int BLOCK_BASKETS = 3;

  private static final int MIN_RUN_BASKETS = 2 * BLOCK_BASKETS;
  private static final double MAX_COINCIDENCE_PROBABILITY = 1e-6;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] requested;
  private final Long2IntOpenHashMap requestedCounts;

  /** The first index of each sequence of {@link #BLOCK_BASKETS} baskets, by its hash. */
  private final Long2IntOpenHashMap runStarts;

  /** A batch that has {@code distinctCount} different baskets of the request. */
  public record Overlap(String batchId, int distinctCount) {}

  /** Takes the {@link BasketHashes#itemHashes} of the request's baskets, in their order. */
  public OverlapLookup(long[] requested) {
    this.requested = requested;
    requestedCounts = countOccurrences(requested);
    runStarts = new Long2IntOpenHashMap(requested.length);
    for (int start = 0; start + BLOCK_BASKETS <= requested.length; start++) {
      runStarts.putIfAbsent(hashRun(requested, start), start);
    }
  }

  /** Compares the baskets that {@code batchIds} have in the window at {@code committedSequence}. */
  public List<Overlap> findOverlaps(LogStore store, long committedSequence, List<String> batchIds)
      throws IOException {
    LogIndex index = store.getIndex();
    List<Overlap> overlaps = new ArrayList<>();
    for (String batchId : batchIds) {
      RecordHeader insert = index.findInsertAt(batchId, committedSequence);
      if (insert == null
          || index.isExpiredAt(insert.getSequence(), committedSequence)
          || index.awaitsActivationAt(insert, committedSequence)) {
        continue;
      }
      long sequence = insert.getSequence();
      long[] hashes = BasketHashes.of(ReceiptLookup.readContent(store, sequence)).itemHashes();
      BitSet absent =
          index.findAbsentBaskets(
              sequence, index.countRevisionsBefore(sequence, committedSequence + 1));
      int distinctCount =
          countSharedBaskets(
              IntStream.range(0, hashes.length)
                  .filter(basket -> !absent.get(basket))
                  .mapToLong(basket -> hashes[basket])
                  .toArray());
      if (distinctCount > 0) {
        overlaps.add(new Overlap(batchId, distinctCount));
      }
    }
    return overlaps;
  }

  /** Counts the distinct baskets that are too unlikely to be in {@code stored} by coincidence. */
  int countSharedBaskets(long[] stored) {
    List<LongOpenHashSet> runs = findRuns(stored);
    if (runs.isEmpty()) {
      return 0;
    }
    Long2IntOpenHashMap storedCounts = countOccurrences(stored);
    var shared = new LongOpenHashSet();
    for (LongOpenHashSet distinct : runs) {
      double probability = (double) stored.length * requested.length;
      for (long hash : distinct.toLongArray()) {
        probability *=
            (double) (storedCounts.get(hash) + requestedCounts.get(hash) - 1)
                / (stored.length + requested.length);
      }
      if (probability <= MAX_COINCIDENCE_PROBABILITY) {
        shared.addAll(distinct);
      }
    }
    return shared.size();
  }

  /** Returns the distinct baskets of each run of blocks that the request has in the same order. */
  private List<LongOpenHashSet> findRuns(long[] stored) {
    List<LongOpenHashSet> runs = new ArrayList<>();
    for (int start = 0; start + BLOCK_BASKETS <= stored.length; ) {
      int requestStart = runStarts.getOrDefault(hashRun(stored, start), -1);
      int end = start;
      if (requestStart >= 0) {
        int offset = requestStart - start;
        int mismatch =
            Arrays.mismatch(
                stored, start, stored.length, requested, requestStart, requested.length);
        int matchEnd = mismatch < 0 ? stored.length : start + mismatch;
        var distinct = new LongOpenHashSet();
        while (end < matchEnd && getBlockEnd(stored, end) <= matchEnd) {
          if (runStarts.get(hashRun(stored, end)) == end + offset) {
            Arrays.stream(stored, end, getBlockEnd(stored, end)).forEach(distinct::add);
          }
          end = getBlockEnd(stored, end);
        }
        if (distinct.size() >= MIN_RUN_BASKETS) {
          runs.add(distinct);
        }
      }
      start = Math.max(end, start + BLOCK_BASKETS);
    }
    return runs;
  }

  private static int getBlockEnd(long[] stored, int start) {
    return start + 2 * BLOCK_BASKETS <= stored.length ? start + BLOCK_BASKETS : stored.length;
  }

  private static Long2IntOpenHashMap countOccurrences(long[] hashes) {
    var counts = new Long2IntOpenHashMap(hashes.length);
    for (long hash : hashes) {
      counts.addTo(hash, 1);
    }
    return counts;
  }

  private static long hashRun(long[] hashes, int start) {
    long hash = 0;
    for (int index = start; index < start + BLOCK_BASKETS; index++) {
      hash = hash * HASH_MULTIPLIER + hashes[index];
    }
    return hash;
  }
}
