package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * The weighted excesses of itemsets over all samples. Each sample orders its items differently, so
 * an itemset is identified by the sum of its items' hashes. Samples may be added concurrently.
 */
final class SampleSums {
  static final long BYTES_PER_ENTRY = 2L * Long.BYTES;

  /** Itemsets are partitioned by hash, so that the sums of one partition fit in the cache. */
  private static final int PARTITION_BITS = 9;

  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int LENGTH_BITS = 6;

  private final List<Sample> samples = new ArrayList<>();
  private final Map<String, Integer> itemCodes = new LinkedHashMap<>();
  private final double quotaSupport;

  /**
   * Itemsets in no order.
   *
   * @param descriptors an itemset's length and the code of one of its items
   * @param itemNames the name of each code
   */
  record Selection(
      LongArrayList hashes,
      IntArrayList descriptors,
      FloatArrayList supports,
      List<String> itemNames) {
    Selection(List<String> itemNames) {
      this(new LongArrayList(), new IntArrayList(), new FloatArrayList(), itemNames);
    }

    int size() {
      return hashes.size();
    }

    int getLength(int ordinal) {
      return descriptors.getInt(ordinal) & ((1 << LENGTH_BITS) - 1);
    }

    int getItemCode(int ordinal) {
      return descriptors.getInt(ordinal) >>> LENGTH_BITS;
    }

    /** {@code itemCode} is that of any of its items. */
    void addItemset(long hash, int length, int itemCode, float support) {
      if (length < 1 << LENGTH_BITS) {
        add(hash, (itemCode << LENGTH_BITS) + length, support);
      }
    }

    private void add(long hash, int descriptor, float support) {
      hashes.add(hash);
      descriptors.add(descriptor);
      supports.add(support);
    }

    private Selection append(Selection other) {
      hashes.addAll(other.hashes);
      descriptors.addAll(other.descriptors);
      supports.addAll(other.supports);
      return this;
    }
  }

  /**
   * A sample that stands for {@code weight} baskets of the chain.
   *
   * @param entries for each itemset its hash, and its descriptor above its count
   * @param offsets the start of each partition in {@code entries}
   */
  private record Sample(long[] entries, int[] offsets, long basketCount, double weight) {}

  SampleSums(double quotaSupport) {
    this.quotaSupport = quotaSupport;
  }

  static long hashItem(String name) {
    return name.chars()
        .asLongStream()
        .reduce(
            name.length(), (hash, character) -> HashCommon.murmurHash3(hash * 0x10001 + character));
  }

  void addSample(Reply reply, long weight) {
    PlanDelta tree = PlanCodec.decode(reply.getSamplePlan());
    long[] counts = VectorCodec.decode(reply.getCounts()).values();
    if (counts.length == 0) {
      // The site has no basket in the date range.
      return;
    }
    int[] codes = encodeItems(tree.itemNames());
    long[] hashes = new long[counts.length];
    byte[] lengths = new byte[counts.length];
    int[] offsets = new int[PARTITION_COUNT + 1];
    for (int index = 1; index < hashes.length; index++) {
      long key = index <= codes.length ? index - 1 : tree.candidateKeys()[index - 1 - codes.length];
      int parent = Plan.getKeyParent(key);
      int item = Plan.getKeyItem(key);
      hashes[index] =
          parent == Plan.ROOT
              ? hashItem(tree.itemNames().get(item))
              : hashes[parent] + hashes[1 + item];
      lengths[index] = (byte) (lengths[parent] + 1);
      counts[index] |= (((long) codes[item] << LENGTH_BITS) + lengths[index]) << 32;
      offsets[getPartition(hashes[index])] += 2;
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      offsets[partition + 1] += offsets[partition];
    }
    long[] entries = new long[offsets[PARTITION_COUNT]];
    for (int index = 1; index < hashes.length; index++) {
      int partition = getPartition(hashes[index]);
      entries[--offsets[partition]] = counts[index];
      entries[--offsets[partition]] = hashes[index];
    }
    synchronized (this) {
      samples.add(new Sample(entries, offsets, counts[Plan.ROOT], (double) weight));
    }
  }

  private synchronized int[] encodeItems(List<String> names) {
    return names.stream()
        .mapToInt(name -> itemCodes.computeIfAbsent(name, _ -> itemCodes.size()))
        .toArray();
  }

  private static int getPartition(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }

  private double sumWeights() {
    return samples.stream().mapToDouble(Sample::weight).sum();
  }

  /** Returns the sampling error of an estimate of {@code support}. */
  double computeStandardError(double support) {
    double variance =
        samples.stream()
            .mapToDouble(
                sample -> sample.weight() * sample.weight() * support / sample.basketCount())
            .sum();
    return Math.sqrt(variance) / sumWeights();
  }

  /** Removes all samples, and returns the itemsets whose caps would sum to {@code minSupport}. */
  CompletableFuture<Selection> selectItemsets(double minSupport, Executor executor) {
    List<String> itemNames = List.copyOf(itemCodes.keySet());
    List<CompletableFuture<Selection>> parts =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition ->
                CompletableFuture.supplyAsync(
                    () -> selectPartition(partition, minSupport, itemNames), executor))
            .toList();
    return Futures.collectAll(parts)
        .thenApplyAsync(
            selections -> {
              samples.clear();
              return selections.stream().reduce(Selection::append).orElseThrow();
            },
            executor);
  }

  private Selection selectPartition(int partition, double minSupport, List<String> itemNames) {
    int entryCount =
        samples.stream()
                .mapToInt(sample -> sample.offsets()[partition + 1] - sample.offsets()[partition])
                .sum()
            / 2;
    // An open-addressing table. Samples overlap, so it is far from full unless it is small.
    int mask = 2 * Integer.highestOneBit(entryCount + 1) - 1;
    long[] hashes = new long[mask + 1];
    int[] descriptors = new int[mask + 1];
    float[] excesses = new float[mask + 1];
    float[] shares = new float[mask + 1];
    double totalWeight = sumWeights();
    for (Sample sample : samples) {
      long[] entries = sample.entries();
      float share = (float) (sample.weight() / totalWeight);
      float basketShare = share / sample.basketCount();
      float quota = (float) (quotaSupport * sample.basketCount());
      for (int offset = sample.offsets()[partition];
          offset < sample.offsets()[partition + 1];
          offset += 2) {
        int slot = (int) entries[offset] & mask;
        while (hashes[slot] != entries[offset] && hashes[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        hashes[slot] = entries[offset];
        descriptors[slot] = (int) (entries[offset + 1] >>> 32);
        excesses[slot] += ((int) entries[offset + 1] - quota) * basketShare;
        shares[slot] += share;
      }
    }
    Selection selection = new Selection(itemNames);
    for (int slot = 0; slot <= mask; slot++) {
      if (quotaSupport + excesses[slot] > minSupport) {

        // If most samples report an itemset, the others are probably just below the quota. If
        // few do, it is probably a regional itemset that the others do not sell.
        float share = shares[slot];
        selection.add(
            hashes[slot],
            descriptors[slot],
            (float) (excesses[slot] + quotaSupport * (share + (1 - share) * share * share)));
      }
    }
    return selection;
  }
}
