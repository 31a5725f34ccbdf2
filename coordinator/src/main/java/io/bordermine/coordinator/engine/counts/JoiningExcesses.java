package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;

/**
 * The large excesses of a site that is about to join. A tier polls those that would lift its bound,
 * so that no query waits for that step after the site has joined.
 */
public record JoiningExcesses(long basketCount, SparseVector joins, Map<String, Long> items) {
  public static final JoiningExcesses NONE = new JoiningExcesses(0, SparseVector.EMPTY, Map.of());

  /** Background growth keeps the members' bound below this fraction of the support. */
  private static final double MAX_BOUND_FRACTION = 0.97;

  /** The candidates to poll. */
  record Polls(long[] joinKeys, List<String> itemNames) {
    boolean isEmpty() {
      return joinKeys.length == 0 && itemNames.isEmpty();
    }
  }

  /**
   * Reads the first reply of a site with {@code basketCount} baskets, for a tier's {@code
   * minCount}.
   */
  public static JoiningExcesses decode(Reply reply, long basketCount, long minCount) {
    long minExcess = (long) ((1 - MAX_BOUND_FRACTION) * minCount);
    LongArrayList keys = new LongArrayList();
    LongArrayList excesses = new LongArrayList();
    VectorCodec.decodeInParts(
        reply.getExcesses(),
        part -> {
          for (int offset = 0; offset < part.size(); offset++) {
            if (part.values()[offset] >= minExcess) {
              keys.add(part.keys()[offset]);
              excesses.add(part.values()[offset]);
            }
          }
        });
    return new JoiningExcesses(
        basketCount, CountSums.createVector(keys, excesses), ItemExcessCodec.decode(reply));
  }

  /** Selects the candidates whose bounds would come close to {@code support} with the site. */
  Polls selectPolls(CountSums sums, TierLayout layout, double support) {
    Plan plan = layout.plan();
    PlanVersion settled = layout.settled();
    double minSum =
        MAX_BOUND_FRACTION * Floor.toCount(support, layout.basketCount() + basketCount)
            - layout.quotaSum()
            - settled.getQuota(basketCount);
    ExcessTable joinSums = sums.getExcesses();
    Map<String, Long> itemSums = sums.getItemExcesses();
    SparseVector polled =
        joins.mapValues((key, excess) -> {
          int parent = Plan.getKeyParent(key);
          int item = Plan.getKeyItem(key);
          return settled.isJoin(plan, parent, item)
                  && !settled.isTracked(plan, parent, item)
                  && joinSums.getSum(parent, item) + excess >= minSum
              ? 1
              : 0;
        });
    var trackedItems = items.isEmpty() ? List.<String>of() : settled.listTrackedItems(plan);
    return new Polls(
        polled.keys(),
        items.entrySet().stream()
            .filter(entry ->
                itemSums.getOrDefault(entry.getKey(), 0L) + entry.getValue() >= minSum
                    && !trackedItems.contains(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList());
  }
}
