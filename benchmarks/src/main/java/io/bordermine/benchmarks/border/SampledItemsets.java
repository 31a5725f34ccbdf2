package io.bordermine.benchmarks.border;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ItemsetMiner;
import io.bordermine.counting.ItemsetTree;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The frequent itemsets of a sample of the chain, from which plans of any size are cut. */
final class SampledItemsets {
  private final Plan itemsets;
  private final long[] counts;

  SampledItemsets(GeneratedLog sample, double minSupport) {
    ItemDictionary dictionary = new ItemDictionary();
    List<Segment> segments =
        LongStream.rangeClosed(1, sample.getHead().sequence())
            .mapToObj(sequence -> Segment.encode(sample.readBatch(sequence), dictionary))
            .toList();
    ItemsetTree.CountedPlan mined =
        ItemsetMiner.mine(
                segments,
                dictionary,
                (long) Math.ceil(minSupport * Segment.countBaskets(segments)),
                Integer.MAX_VALUE,
                ScanContext.SEQUENTIAL)
            .toPlan();
    itemsets = Plan.EMPTY.extend(mined.delta());
    counts = mined.counts();
  }

  List<String> getItemNames() {
    return itemsets.getItemNames();
  }

  /**
   * Returns the delta after which {@code base} tracks and expands the top {@code size} itemsets.
   */
  PlanDelta createDelta(Plan base, int size, double quotaSupport, long tierId, PlanScope scope) {
    // Among equal counts the lower index wins, so that every subset precedes its supersets.
    long[] order = IntStream.range(1, counts.length).mapToLong(this::getSortKey).sorted().toArray();
    long lastKey = order[Math.min(size, order.length) - 1];
    IntArrayList sources = IntArrayList.of(Plan.ROOT);
    for (int index = 1; index < base.size(); index++) {
      sources.add(itemsets.findChild(sources.getInt(base.getParent(index)), base.getItem(index)));
    }
    List<String> names = new ArrayList<>();
    LongArrayList keys = new LongArrayList();
    for (int index = 0; index < sources.size(); index++) {
      int source = sources.getInt(index);
      for (int offset = itemsets.getChildStart(source);
          offset < itemsets.getChildEnd(source);
          offset++) {
        int item = itemsets.getChildItem(offset);
        if (getSortKey(itemsets.getChild(offset)) <= lastKey
            && (index >= base.size() || base.findChild(index, item) == Plan.ABSENT)) {
          sources.add(itemsets.getChild(offset));
          if (index == Plan.ROOT) {
            names.add(itemsets.getItemNames().get(item));
          } else {
            keys.add(Plan.createKey(index, item));
          }
        }
      }
    }
    return new PlanDelta(
        quotaSupport,
        names,
        keys.toLongArray(),
        IntStream.range(base.size(), sources.size()).toArray(),
        tierId,
        0,
        scope);
  }

  private long getSortKey(int index) {
    return -counts[index] << 32 | index;
  }
}
