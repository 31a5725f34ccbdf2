package io.bordermine.benchmarks.multiplied;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.EventLoop;
import io.bordermine.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReplyCacheTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode("multiplier").start().loop();
  private final List<DownstreamMessage> sent = new ArrayList<>();
  private final Map<String, Long> outcomeSeconds = new TreeMap<>();
  private final ReplyCache cache =
      new ReplyCache(
          loop, "real", sent::add, new RefreshComposer(loop, new JoinCoding(_ -> {})), new Usage());
  private final List<UpstreamMessage> outcomes = new ArrayList<>();
  private final long startNanos = loop.nanoTime();

  private ReplyCache.Waiter createWaiter(String site) {
    return new ReplyCache.Waiter() {
      @Override
      public String getSite() {
        return site;
      }

      @Override
      public void sendOutcome(UpstreamMessage outcome) {
        outcomes.add(outcome);
        outcomeSeconds.put(site, Math.round((loop.nanoTime() - startNanos) / 1e9));
      }
    };
  }

  private ReplyCache.Computation addRequest(
      ReplyCache.Waiter waiter, long toSequence, boolean background) {
    return cache.addWaiter(
        Request.newBuilder()
            .setId(waiter.getSite().hashCode())
            .setBackground(background)
            .setAdvance(AdvanceTask.getDefaultInstance())
            .addRanges(
                SiteRange.newBuilder()
                    .setSite(waiter.getSite())
                    .setFrom(Position.getDefaultInstance())
                    .setTo(Position.newBuilder().setSequence(toSequence)))
            .build(),
        waiter);
  }

  @Test
  void equalRequestsAreComputedOnceAndEachTakesTheServiceTime() {
    addRequest(createWaiter("first"), 1, false);
    simulation.runFor(Duration.ofSeconds(1));
    addRequest(createWaiter("concurrent"), 1, false);
    simulation.runFor(Duration.ofSeconds(2));
    cache.acceptOutcome(
        UpstreamMessage.newBuilder()
            .setReply(Reply.newBuilder().setRequestId(sent.getFirst().getRequest().getId()))
            .build());
    simulation.runFor(Duration.ofSeconds(7));
    addRequest(createWaiter("late"), 1, false);
    addRequest(createWaiter("other"), 2, false);
    simulation.runFor(Duration.ofSeconds(10));

    assertEquals(
        List.of(1L, 2L),
        sent.stream()
            .map(message -> message.getRequest().getRanges(0).getTo().getSequence())
            .toList());
    assertEquals(Map.of("first", 3L, "concurrent", 4L, "late", 13L), outcomeSeconds);
  }

  @Test
  void aRefreshIsTheSumOfSingleCommitsAndTakesTheirServiceTimes() {
    cache.addPosition(Position.newBuilder().setSequence(1).build());
    addRequest(createWaiter("both"), 2, false);
    for (int index = 0; index < 2; index++) {
      simulation.runFor(Duration.ofSeconds(1));
      Request request = sent.get(index).getRequest();
      assertEquals(index, request.getRanges(0).getFrom().getSequence());
      assertEquals(index + 1, request.getRanges(0).getTo().getSequence());
      var counts = new SparseVector(new long[] {0, index + 1}, new long[] {10, 3});
      cache.acceptOutcome(
          UpstreamMessage.newBuilder()
              .setReply(
                  Reply.newBuilder()
                      .setRequestId(request.getId())
                      .addRanges(request.getRanges(0).toBuilder().setForecastId(index == 0 ? 7 : 0))
                      .setCounts(VectorCodec.encode(counts))
                      .addAllItemExcesses(
                          ItemExcessCodec.encode(Map.of("tea", index == 0 ? 4L : -4L))))
              .build());
    }
    addRequest(createWaiter("first"), 1, false);
    simulation.runFor(Duration.ofSeconds(5));

    assertEquals(2, sent.size());
    assertEquals(Map.of("both", 2L, "first", 3L), outcomeSeconds);
    Reply sum = outcomes.getFirst().getReply();
    assertArrayEquals(new long[] {20, 3, 3}, VectorCodec.decode(sum.getCounts()).values());
    assertEquals(Map.of(), ItemExcessCodec.decode(sum));
    assertEquals(2, sum.getRanges(0).getTo().getSequence());
    assertEquals(7, sum.getRanges(0).getForecastId());
  }

  @Test
  void aRefusalIsNotCached() {
    addRequest(createWaiter("first"), 1, false);
    cache.acceptOutcome(
        UpstreamMessage.newBuilder()
            .setRefusal(Refusal.newBuilder().setRequestId(sent.getFirst().getRequest().getId()))
            .build());
    addRequest(createWaiter("second"), 1, false);
    simulation.runFor(Duration.ofSeconds(1));

    assertEquals(2, sent.size());
    assertEquals(Map.of("first", 0L), outcomeSeconds);
  }

  @Test
  void theMostUrgentWaiterSetsThePriorityAndTheLastOneCancels() {
    ReplyCache.Waiter first = createWaiter("first");
    ReplyCache.Waiter second = createWaiter("second");
    addRequest(first, 1, true);
    ReplyCache.Computation computation = addRequest(second, 1, false);
    computation.removeWaiter(first);
    assertEquals(
        List.of(true, false),
        sent.stream().map(message -> message.getRequest().getBackground()).toList());

    computation.removeWaiter(second);
    assertEquals(sent.getFirst().getRequest().getId(), sent.getLast().getCancelledRequestId());
  }
}
