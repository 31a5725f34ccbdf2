package io.bordermine.coordinator.routing;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.util.Map;

/** The decoded content of a reply: what to add to a tier's totals and summed excesses. */
public record CountChanges(
    SparseVector counts, SparseVector excesses, Map<String, Long> itemExcesses) {
  public static CountChanges decode(Reply reply) {
    return new CountChanges(
        VectorCodec.decode(reply.getCounts()),
        VectorCodec.decode(reply.getExcesses()),
        ItemExcessCodec.decode(reply));
  }

  public Reply.Builder encode() {
    return Reply.newBuilder()
        .setCounts(VectorCodec.encode(counts, VectorCodec.Goal.SPEED))
        .setExcesses(VectorCodec.encode(excesses, VectorCodec.Goal.SPEED))
        .addAllItemExcesses(ItemExcessCodec.encode(itemExcesses));
  }

  /** Adds {@code sign} times {@code added} to {@code sums}, and removes the sums that become 0. */
  public static void addItemExcesses(Map<String, Long> added, int sign, Map<String, Long> sums) {
    added.forEach((item, excess) ->
        sums.merge(
            item, sign * excess, (first, second) -> first + second == 0 ? null : first + second));
  }
}
