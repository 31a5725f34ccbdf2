package io.bordermine.benchmarks.multiplied;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Adds the replies to refreshes of consecutive ranges, and encodes the sum as a site would. */
record RefreshComposer(Executor executor, JoinCoding joinCoding) {
  /** Completes with the reply to {@code request}, or with the first refusal in {@code parts}. */
  CompletableFuture<UpstreamMessage> composeOutcome(Request request, List<UpstreamMessage> parts) {
    return CompletableFuture.supplyAsync(
        () ->
            parts.stream()
                .filter(UpstreamMessage::hasRefusal)
                .findFirst()
                .orElseGet(() ->
                    UpstreamMessage.newBuilder()
                        .setReply(
                            addReplies(
                                request, parts.stream().map(UpstreamMessage::getReply).toList()))
                        .build()),
        executor);
  }

  private Reply addReplies(Request request, List<Reply> replies) {
    Reply.Builder sum = replies.getLast().toBuilder();
    Map<String, Long> itemExcesses = new TreeMap<>();
    for (Reply reply : replies) {
      ItemExcessCodec.decode(reply)
          .forEach((name, value) -> itemExcesses.merge(name, value, Long::sum));
      // Only the range with most of the forecast's baskets has it.
      if (reply.getRanges(0).getForecastId() != 0) {
        sum.getRangesBuilder(0).setForecastId(reply.getRanges(0).getForecastId());
      }
    }
    itemExcesses.values().removeIf(value -> value == 0);
    sum.clearItemExcesses().addAllItemExcesses(ItemExcessCodec.encode(itemExcesses));
    VectorCodec.Goal goal = VectorCodec.selectGoal(request);
    SparseVector excesses = addVectors(replies, Reply::getExcesses);
    sum.setExcesses(VectorCodec.encode(excesses, goal));
    if (replies.size() > 1) {
      sum.setMaxExcessIncrease(Arrays.stream(excesses.values()).reduce(0, Math::max));
    }
    SparseVector counts = addVectors(replies, Reply::getCounts);
    if (!joinCoding.tryEncode(request, counts, sum)) {
      sum.setCounts(VectorCodec.encode(counts, goal));
    }
    return sum.build();
  }

  /** Adds in halves, so that a long range takes time in proportion to its entries. */
  private static SparseVector addVectors(
      List<Reply> replies, Function<Reply, ByteString> getField) {
    int middle = replies.size() / 2;
    return middle == 0
        ? VectorCodec.decode(getField.apply(replies.getFirst()))
        : addVectors(replies.subList(0, middle), getField)
            .add(addVectors(replies.subList(middle, replies.size()), getField));
  }
}
