package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;
import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProjectionStoreTest {
  /** An expected size of 0 gives the smallest chunks, and arrays that grow while threads read. */
  @ParameterizedTest
  @CsvSource({"40, 0", "3000, 0", "3000, 2000000", "70000, 0", "70000, 2000000"})
  void completedBucketsHoldEveryPrefix(int rankCount, int expectedSize) {
    Random random = new Random(rankCount);
    ProjectionStore store = new ProjectionStore(rankCount, expectedSize);
    Map<Integer, List<IntArrayList>> expected = new HashMap<>();
    for (int basket = 0; basket < 1500; basket++) {
      IntStream ranks = random.ints(1 + random.nextInt(basket % 30 == 0 ? 300 : 40), 1, rankCount);
      int[] entries =
          IntStream.concat(IntStream.of(SEPARATOR), ranks).sorted().distinct().toArray();
      int[] padded = Arrays.copyOf(entries, entries.length + Primitives.PADDING);
      for (int length = 2; length < entries.length; length++) {
        expected
            .computeIfAbsent(entries[length], _ -> new ArrayList<>())
            .add(IntArrayList.wrap(entries, length));
      }
      store.addBasket(padded, 0, entries.length);
      store.distributeBaskets();
    }
    record Worker(ProjectionReader reader, StoreCursor cursor) {}
    ProjectionStore[] stores = {store};
    AtomicInteger threadCount = new AtomicInteger();
    new ScanContext(ForkJoinPool.commonPool(), 3, () -> false)
        .runLoop(
            rankCount - 1,
            () -> new Worker(new ProjectionReader(stores), new StoreCursor(stores, threadCount)),
            (worker, index) -> {
              int rank = rankCount - 1 - index;
              worker.cursor().openRank(rank);
              assertEquals(
                  expected.getOrDefault(rank, List.of()).stream().sorted().toList(),
                  readSortedPrefixes(worker.reader(), rank));
              worker.cursor().closeRank(rank);
            });
  }

  private static List<IntArrayList> readSortedPrefixes(ProjectionReader reader, int rank) {
    List<IntArrayList> prefixes = new ArrayList<>();
    reader.selectBucket(rank);
    while (reader.readBatch()) {
      for (int entry : Arrays.copyOf(reader.batch.entries, reader.batch.size)) {
        if (entry == SEPARATOR) {
          prefixes.add(new IntArrayList());
        }
        prefixes.getLast().add(entry);
      }
    }
    return prefixes.stream().sorted().toList();
  }
}
