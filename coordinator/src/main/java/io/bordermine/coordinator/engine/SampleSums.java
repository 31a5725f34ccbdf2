package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The weighted excesses of itemsets over all samples. Each sample orders its items differently, so
 * an itemset is identified by the sum of its items' hashes. Samples may be added concurrently.
 */
final class SampleSums {
  private static final int STRIPE_BITS = 7;

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final Map<String, Integer> itemCodes = new LinkedHashMap<>();
  private final AtomicLong totalWeight = new AtomicLong();
  private final double quotaSupport;

  /**
   * Itemsets in no order.
   *
   * @param descriptors an itemset's length in the upper half, and the code of one of its items
   * @param itemNames the name of each code
   */
  record Selection(long[] hashes, long[] descriptors, float[] supports, List<String> itemNames) {}

  /** An open-addressing table whose fields share a cache line, which library maps cannot offer. */
  private static final class Stripe {
    /**
     * A hash, a descriptor, and two packed floats: the weighted excess and the reporting weight.
     */
    static final int ENTRY_WORDS = 3;

    long[] words = new long[16 * ENTRY_WORDS];
    private int mask = 15;
    private int size;

    synchronized void addEntries(long[] entries, int from, int to) {
      for (int source = from; source < to; source += ENTRY_WORDS) {
        if (entries[source] != 0) {
          addEntry(entries[source], entries[source + 1], entries[source + 2]);
        }
      }
    }

    private void addEntry(long hash, long descriptor, long sums) {
      int slot = (int) hash & mask;
      while (words[slot * ENTRY_WORDS] != hash && words[slot * ENTRY_WORDS] != 0) {
        slot = (slot + 1) & mask;
      }
      int offset = slot * ENTRY_WORDS;
      size += words[offset] == 0 ? 1 : 0;
      long previous = words[offset + 2];
      words[offset] = hash;
      words[offset + 1] = descriptor;
      words[offset + 2] =
          pack(getExcess(previous) + getExcess(sums), getWeight(previous) + getWeight(sums));
      if (3 * size > 2 * mask) {
        long[] entries = words;
        words = new long[4 * entries.length];
        mask = 4 * mask + 3;
        size = 0;
        addEntries(entries, 0, entries.length);
      }
    }
  }

  SampleSums(double quotaSupport) {
    this.quotaSupport = quotaSupport;
    Arrays.setAll(stripes, _ -> new Stripe());
  }

  static long hashItem(String name) {
    return name.chars()
        .asLongStream()
        .reduce(
            name.length(), (hash, character) -> HashCommon.murmurHash3(hash * 0x10001 + character));
  }

  /** Adds a sample that stands for {@code weight} baskets of the chain. */
  void addSample(Reply reply, long weight) {
    PlanDelta tree = PlanCodec.decode(reply.getSamplePlan());
    int[] codes = encodeItems(tree.itemNames());
    long[] hashes = new long[1 + codes.length + tree.candidateKeys().length];
    long[] descriptors = new long[hashes.length];
    int[] offsets = new int[stripes.length + 1];
    for (int index = 1; index < hashes.length; index++) {
      long key = index <= codes.length ? index - 1 : tree.candidateKeys()[index - 1 - codes.length];
      int parent = Plan.getKeyParent(key);
      int item = Plan.getKeyItem(key);
      hashes[index] =
          parent == Plan.ROOT
              ? hashItem(tree.itemNames().get(item))
              : hashes[parent] + hashes[1 + item];
      descriptors[index] = (((descriptors[parent] >>> 32) + 1) << 32) | codes[item];
      offsets[getStripe(hashes[index])] += Stripe.ENTRY_WORDS;
    }
    // Grouping by stripe keeps each table in the cache while it is updated.
    for (int stripe = 0; stripe < stripes.length; stripe++) {
      offsets[stripe + 1] += offsets[stripe];
    }
    long[] counts = VectorCodec.decode(reply.getCounts()).values();
    long[] entries = new long[offsets[stripes.length]];
    for (int index = 1; index < hashes.length; index++) {
      double excess = Math.max(0, (double) counts[index] / counts[Plan.ROOT] - quotaSupport);
      int stripe = getStripe(hashes[index]);
      offsets[stripe] -= Stripe.ENTRY_WORDS;
      entries[offsets[stripe]] = hashes[index];
      entries[offsets[stripe] + 1] = descriptors[index];
      entries[offsets[stripe] + 2] = pack((float) (excess * weight), (float) weight);
    }
    for (int step = 0; step < stripes.length; step++) {
      int stripe = (step + hashes.length) % stripes.length;
      stripes[stripe].addEntries(entries, offsets[stripe], offsets[stripe + 1]);
    }
    totalWeight.addAndGet(weight);
  }

  private synchronized int[] encodeItems(List<String> names) {
    return names.stream()
        .mapToInt(name -> itemCodes.computeIfAbsent(name, _ -> itemCodes.size()))
        .toArray();
  }

  private static int getStripe(long hash) {
    return (int) (hash >>> (64 - STRIPE_BITS));
  }

  /** Returns the itemsets whose caps may sum to at least {@code minSupport}. */
  Selection selectItemsets(double minSupport, int sampleCount) {
    LongArrayList hashes = new LongArrayList();
    LongArrayList descriptors = new LongArrayList();
    FloatArrayList supports = new FloatArrayList();
    double weight = (double) totalWeight.get();
    for (Stripe stripe : stripes) {
      long[] words = stripe.words;
      for (int offset = 0; offset < words.length; offset += Stripe.ENTRY_WORDS) {
        if (words[offset] == 0) {
          continue;
        }
        double excess = getExcess(words[offset + 2]) / weight;
        double share = Math.min(1, getWeight(words[offset + 2]) / weight);
        // The fewer samples report an itemset, the more its sum depends on which sites were drawn.
        double relativeError = Math.sqrt((1 - share) / (share * sampleCount));
        if (quotaSupport + excess * (1 + relativeError) >= minSupport) {
          hashes.add(words[offset]);
          descriptors.add(words[offset + 1]);
          // If most samples report an itemset, the others are probably just below the quota. If
          // few do, it is probably a regional itemset that the others do not sell.
          supports.add((float) (excess + quotaSupport * (share + (1 - share) * share * share)));
        }
      }
    }
    return new Selection(
        hashes.toLongArray(),
        descriptors.toLongArray(),
        supports.toFloatArray(),
        List.copyOf(itemCodes.keySet()));
  }

  private static long pack(float excess, float weight) {
    return ((long) Float.floatToRawIntBits(excess) << 32) | Float.floatToRawIntBits(weight);
  }

  private static float getExcess(long packed) {
    return Float.intBitsToFloat((int) (packed >>> 32));
  }

  private static float getWeight(long packed) {
    return Float.intBitsToFloat((int) packed);
  }
}
