package io.bordermine.workload.oracle;

import static io.bordermine.workload.oracle.ItemRanking.SEPARATOR;

import io.bordermine.workload.generator.Baskets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A plain depth-first miner over projected databases. */
public final class ReferenceMiner {

  /** An unsound bound can ask for a threshold at which the number of itemsets is exponential. */
  private static final int MAX_ITEMSETS = 20_000_000;

  private final AtomicInteger itemsetCount = new AtomicInteger();
  private final ItemRanking ranking;

  private final int[] database;

  private final int[] basketEnds;
  private final long minCount;
  private final int maxLength;

  /** The database offsets at which {@code rank} occurs in the baskets that contain a prefix. */
  private record Projection(int rank, int[] offsets) {}

  private ReferenceMiner(List<Baskets> batches, long minCount, int maxLength) {
    this.maxLength = maxLength;
    this.minCount = minCount;
    this.ranking = new ItemRanking(batches, minCount);
    int[] firstBaskets = new int[batches.size() + 1];
    int[] firstOffsets = new int[batches.size() + 1];
    for (int index = 0; index < batches.size(); index++) {
      Baskets batch = batches.get(index);
      firstBaskets[index + 1] = firstBaskets[index] + batch.size();
      firstOffsets[index + 1] =
          Math.addExact(firstOffsets[index], batch.size() + batch.getOccurrenceCount());
    }
    this.basketEnds = new int[firstBaskets[batches.size()]];
    this.database = new int[firstOffsets[batches.size()]];
    IntStream.range(0, batches.size())
        .parallel()
        .forEach(index ->
            ranking.encodeBatch(
                batches.get(index),
                database,
                firstOffsets[index],
                basketEnds,
                firstBaskets[index]));
  }

  /** Returns every non-empty itemset that at least {@code minCount} (1 or more) baskets contain. */
  public static List<Itemset> mineItemsets(List<Baskets> batches, long minCount) {
    return mineItemsets(batches, minCount, Restriction.UNLIMITED);
  }

  static List<Itemset> mineItemsets(List<Baskets> batches, long minCount, int maxLength) {
    ReferenceMiner miner = new ReferenceMiner(batches, minCount, maxLength);
    List<Projection> projections =
        miner.projectExtensions(miner.basketEnds, new int[miner.ranking.size()]);
    // The popular items, which cost most, would otherwise fall into one task of the stream.
    Collections.shuffle(projections, new Random(0));
    return projections.parallelStream()
        .flatMap(projection -> {
          List<Itemset> itemsets = new ArrayList<>();
          miner.mineSubtree(new Itemset(), projection, new int[projection.rank()], itemsets);
          return itemsets.stream();
        })
        .toList();
  }

  private void mineSubtree(
      Itemset prefix, Projection projection, int[] counts, List<Itemset> output) {
    Itemset itemset = prefix.addItem(ranking.getCode(projection.rank()));
    if (itemsetCount.incrementAndGet() > MAX_ITEMSETS) {
      throw new IllegalArgumentException(
          "minCount=%d yields more than %d itemsets".formatted(minCount, MAX_ITEMSETS));
    }
    output.add(itemset);
    if (itemset.size() >= maxLength) {
      return;
    }
    for (Projection extension : projectExtensions(projection.offsets(), counts)) {
      mineSubtree(itemset, extension, counts, output);
    }
  }

  /**
   * Projects on each frequent rank that precedes {@code ends}; {@code counts} is zeroed scratch.
   */
  private List<Projection> projectExtensions(int[] ends, int[] counts) {
    IntArrayList seenRanks = new IntArrayList();
    for (int end : ends) {
      for (int offset = end - 1; database[offset] != SEPARATOR; offset--) {
        if (counts[database[offset]]++ == 0) {
          seenRanks.add(database[offset]);
        }
      }
    }
    // From here on, counts holds each rank's projection index plus one, or 0 if it is infrequent.
    List<Projection> projections = new ArrayList<>();
    for (int rank : seenRanks.toIntArray()) {
      boolean frequent = counts[rank] >= minCount;
      if (frequent) {
        projections.add(new Projection(rank, new int[counts[rank]]));
      }
      counts[rank] = frequent ? projections.size() : 0;
    }
    int[] sizes = new int[projections.size()];
    for (int index = 0; index < ends.length && sizes.length > 0; index++) {
      for (int offset = ends[index] - 1; database[offset] != SEPARATOR; offset--) {
        int target = counts[database[offset]] - 1;
        if (target >= 0) {
          projections.get(target).offsets()[sizes[target]++] = offset;
        }
      }
    }
    projections.forEach(projection -> counts[projection.rank()] = 0);
    return projections;
  }
}
