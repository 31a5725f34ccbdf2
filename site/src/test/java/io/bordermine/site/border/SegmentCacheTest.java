package io.bordermine.site.border;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import io.bordermine.site.border.baskets.BatchSet;
import io.bordermine.site.border.baskets.SegmentCache;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SegmentCacheTest {
  private static final int GROUP_SIZE = 4;

  @Test
  void commitLoadsNoEarlierGroupOfLargeBatches() {
    var log = new InMemoryLog();
    var cache = new SegmentCache(log, new ItemDictionary(), GROUP_SIZE);
    long[] missingKeys = {};
    long lastSequence = 5 * GROUP_SIZE + 2;
    for (long sequence = 1; sequence <= lastSequence; sequence++) {
      log.insertBatch(Collections.nCopies(GROUP_SIZE, Set.of("tea")));
      BatchSet added = new BatchSet();
      added.add(sequence);
      cache.updateLiveBatches(added, new BatchSet(), sequence);
      missingKeys = cache.takeMissingBatches();
      cache.readBatches(missingKeys, ScanContext.SEQUENTIAL, List::size);
    }
    assertArrayEquals(new long[] {lastSequence}, missingKeys);
    cache.close();
  }
}
