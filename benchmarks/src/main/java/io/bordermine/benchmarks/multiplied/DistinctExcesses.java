package io.bordermine.benchmarks.multiplied;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import java.util.SplittableRandom;

/**
 * Gives each clone excesses of its own, so that the leader sums as many distinct candidates as for
 * different sites. They are positive and never retracted, so caps stay sound and counts unchanged.
 */
final class DistinctExcesses {
  /** One in this many excesses is repeated for another candidate; see multiplied-sites.md. */
  private static final int SAMPLING_INTERVAL = 10;

  private DistinctExcesses() {}

  /** Returns whether {@code request} changes the plan version. Refreshes keep their real size. */
  static boolean isPlanStep(Request request) {
    return request.getAdvance().getBaseVersion() != request.getAdvance().getPlanVersion();
  }

  /** Returns {@code reply} with further excesses, which depend only on it and {@code siteIndex}. */
  static Reply addExcesses(Reply reply, int siteIndex) {
    SparseVector real = VectorCodec.decode(reply.getExcesses());
    var random = new SplittableRandom(siteIndex);
    var added = new Long2LongRBTreeMap();
    for (int offset = 0; offset < real.size(); offset++) {
      if (random.nextInt(SAMPLING_INTERVAL) == 0 && real.values()[offset] > 0) {
        long key = real.keys()[offset];
        // A lower item keeps the key well formed, and the lowest values are the commonest.
        added.put(
            Plan.createKey(Plan.getKeyParent(key), random.nextInt(Plan.getKeyItem(key) + 1)),
            Long.lowestOneBit(real.values()[offset]));
      }
    }
    var vector = new SparseVector(added.keySet().toLongArray(), added.values().toLongArray());
    return reply.toBuilder().setExcesses(VectorCodec.encode(real.add(vector))).build();
  }
}
