package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The weighted excesses of itemsets over all samples. Samples may be added concurrently. */
final class SampleSums {
  private static final int STRIPE_BITS = 7;

  /** Each value packs two floats: the weighted excess, and the weight of the reporting samples. */
  private final Long2LongOpenHashMap[] stripes = new Long2LongOpenHashMap[1 << STRIPE_BITS];

  private final Set<String> itemNames = ConcurrentHashMap.newKeySet();
  private final AtomicLong totalWeight = new AtomicLong();
  private final double quotaSupport;

  /** Itemsets by hash, with their estimated supports, and their items by descending support. */
  record Selection(
      Long2IntOpenHashMap ordinals, long[] hashes, float[] supports, List<String> itemNames) {}

  SampleSums(double quotaSupport) {
    this.quotaSupport = quotaSupport;
    Arrays.setAll(stripes, _ -> new Long2LongOpenHashMap());
  }

  /** Adds a sample that stands for {@code weight} baskets of the chain. */
  void addSample(Reply reply, long weight) {
    SampleTree tree = new SampleTree(reply);
    long[] counts = new long[tree.hashes.length];
    VectorCodec.decode(reply.getCounts()).addTo(counts);
    itemNames.addAll(tree.itemNames);
    totalWeight.addAndGet(weight);
    // Grouping by stripe keeps each map in the cache while it is updated.
    LongArrayList[] groups = new LongArrayList[stripes.length];
    Arrays.setAll(groups, _ -> new LongArrayList(9 * counts.length / 4 / stripes.length));
    for (int index = 1; index < counts.length; index++) {
      double excess = Math.max(0, (double) counts[index] / counts[Plan.ROOT] - quotaSupport);
      LongArrayList group = groups[(int) (tree.hashes[index] >>> (64 - STRIPE_BITS))];
      group.add(tree.hashes[index]);
      group.add(pack((float) (excess * weight), (float) weight));
    }
    for (int step = 0; step < stripes.length; step++) {
      int stripe = (step + counts.length) % stripes.length;
      addGroup(stripes[stripe], groups[stripe]);
    }
  }

  private static void addGroup(Long2LongOpenHashMap sums, LongArrayList group) {
    synchronized (sums) {
      for (int offset = 0; offset < group.size(); offset += 2) {
        sums.mergeLong(
            group.getLong(offset),
            group.getLong(offset + 1),
            (first, second) ->
                pack(getExcess(first) + getExcess(second), getWeight(first) + getWeight(second)));
      }
    }
  }

  /** Returns the itemsets whose caps may sum to at least {@code minSupport}. */
  Selection selectItemsets(double minSupport, int sampleCount) {
    LongArrayList hashes = new LongArrayList();
    FloatArrayList supports = new FloatArrayList();
    double weight = (double) totalWeight.get();
    for (Long2LongOpenHashMap sums : stripes) {
      sums.long2LongEntrySet()
          .fastForEach(entry -> {
            double excess = getExcess(entry.getLongValue()) / weight;
            double share = Math.min(1, getWeight(entry.getLongValue()) / weight);
            // The fewer samples report an itemset, the more its sum depends on which sites were
            // drawn.
            double relativeError = Math.sqrt((1 - share) / (share * sampleCount));
            if (quotaSupport + excess * (1 + relativeError) >= minSupport) {
              // If most samples report an itemset, the others are probably just below the quota. If
              // few do, it is probably a regional itemset that the others do not sell.

              hashes.add(entry.getLongKey());
              supports.add((float) (excess + quotaSupport * (share + (1 - share) * share * share)));
            }
          });
    }
    Long2IntOpenHashMap ordinals = new Long2IntOpenHashMap(hashes.size());
    ordinals.defaultReturnValue(-1);
    hashes.forEach((long hash) -> ordinals.put(hash, ordinals.size()));
    Map<String, Float> itemSupports = new TreeMap<>();
    for (String name : itemNames) {
      int ordinal = ordinals.get(SampleTree.hashItem(name));
      if (ordinal >= 0) {
        itemSupports.put(name, supports.getFloat(ordinal));
      }
    }
    return new Selection(
        ordinals,
        hashes.toLongArray(),
        supports.toFloatArray(),
        itemSupports.entrySet().stream()
            .sorted(Map.Entry.<String, Float>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList());
  }

  private static long pack(float excess, float weight) {
    return (long) Float.floatToRawIntBits(excess) << 32 | Float.floatToRawIntBits(weight);
  }

  private static float getExcess(long packed) {
    return Float.intBitsToFloat((int) (packed >>> 32));
  }

  private static float getWeight(long packed) {
    return Float.intBitsToFloat((int) packed);
  }
}
