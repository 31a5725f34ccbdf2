package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The decoded itemsets of one site's sample. Each sample orders its items differently, so an
 * itemset is identified by the sum of its items' hashes.
 */
final class SampleTree {
  final List<String> itemNames;
  final long[] hashes;
  private final long[] keys;

  SampleTree(Reply reply) {
    PlanDelta delta = PlanCodec.decode(reply.getSamplePlan());
    itemNames = delta.itemNames();
    keys = delta.candidateKeys();
    hashes = new long[1 + itemNames.size() + keys.length];
    for (int index = 1; index < hashes.length; index++) {
      int item = getItem(index);
      hashes[index] =
          index <= itemNames.size()
              ? hashItem(itemNames.get(item))
              : hashes[getParent(index)] + hashes[1 + item];
    }
  }

  static long hashItem(String name) {
    return name.chars()
        .asLongStream()
        .reduce(
            name.length(), (hash, character) -> HashCommon.murmurHash3(hash * 0x10001 + character));
  }

  int getParent(int index) {
    return index <= itemNames.size()
        ? Plan.ROOT
        : Plan.getKeyParent(keys[index - 1 - itemNames.size()]);
  }

  int getItem(int index) {
    return index <= itemNames.size()
        ? index - 1
        : Plan.getKeyItem(keys[index - 1 - itemNames.size()]);
  }
}
