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
 * their ids, dates and boundaries. It reads one batch at a time. See journal/overlap-lookup.md.
 */
public final class OverlapLookup {
  private static final int MIN_RUN_BASKETS = 8;
  private static final double MAX_COINCIDENCE_PROBABILITY = 1e-6;

  /** In independent sales, a given basket occurs exactly once with a probability of up to 1/e. */
  private static final double MIN_SHARED_FRACTION = 0.75;

  private static final int MIN_SHARED_BASKETS = 50;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] requested;
  private final Long2IntOpenHashMap requestedCounts;

  /** The first index of each sequence of {@link #MIN_RUN_BASKETS} baskets, by its hash. */
  private final Long2IntOpenHashMap runStarts;

  /** A batch that has {@code distinctCount} different baskets of the request. */
  public record Overlap(String batchId, int distinctCount) {}

  /** Takes the {@link BasketHashes#itemHashes} of the request's baskets, in their order. */
  public OverlapLookup(long[] requested) {
    this.requested = requested;
    requestedCounts = countOccurrences(requested);
    runStarts = new Long2IntOpenHashMap(requested.length);
    for (int start = 0; start + MIN_RUN_BASKETS <= requested.length; start++) {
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
    Long2IntOpenHashMap storedCounts = countOccurrences(stored);
    return Math.max(countRunBaskets(stored, storedCounts), countUniqueBaskets(storedCounts));
  }

  /** Counts the distinct baskets of the runs that both sides have in the same order. */
  private int countRunBaskets(long[] stored, Long2IntOpenHashMap storedCounts) {
    var shared = new LongOpenHashSet();
    for (int start = 0; start + MIN_RUN_BASKETS <= stored.length; start++) {
      int requestStart = runStarts.getOrDefault(hashRun(stored, start), -1);
      if (requestStart < 0) {
        continue;
      }
      int mismatch =
          Arrays.mismatch(stored, start, stored.length, requested, requestStart, requested.length);
      int length = mismatch < 0 ? stored.length - start : mismatch;
      var distinct = new LongOpenHashSet(stored, start, length);
      double probability = (double) stored.length * requested.length;
      for (long hash : distinct.toLongArray()) {
        probability *=
            (double) (storedCounts.get(hash) + requestedCounts.get(hash) - 1)
                / (stored.length + requested.length);
      }
      if (distinct.size() >= MIN_RUN_BASKETS && probability <= MAX_COINCIDENCE_PROBABILITY) {
        shared.addAll(distinct);
      }
      start += Math.max(0, length - MIN_RUN_BASKETS);
    }
    return shared.size();
  }

  /** Counts the baskets that each side has exactly once, if they are most of those of one side. */
  private int countUniqueBaskets(Long2IntOpenHashMap storedCounts) {
    long sharedCount =
        storedCounts
            .keySet()
            .longStream()
            .filter(hash -> requestedCounts.get(hash) == 1 && storedCounts.get(hash) == 1)
            .count();
    return sharedCount >= MIN_SHARED_BASKETS
            && sharedCount
                >= MIN_SHARED_FRACTION
                    * Math.min(countUniqueKeys(storedCounts), countUniqueKeys(requestedCounts))
        ? (int) sharedCount
        : 0;
  }

  private static long countUniqueKeys(Long2IntOpenHashMap counts) {
    return counts.values().intStream().filter(count -> count == 1).count();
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
    for (int index = start; index < start + MIN_RUN_BASKETS; index++) {
      hash = hash * HASH_MULTIPLIER + hashes[index];
    }
    return hash;
  }
}
