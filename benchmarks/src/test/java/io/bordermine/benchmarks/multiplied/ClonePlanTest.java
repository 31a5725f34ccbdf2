package io.bordermine.benchmarks.multiplied;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.JoinCodec;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClonePlanTest {
  @Test
  void refreshIsCodedOnceAChainFromTheEmptyPlanHasArrived() {
    List<String> names = IntStream.range(0, 100_000).mapToObj(String::valueOf).toList();
    var delta = new PlanDelta(0.1, names, new long[0], new int[0]);
    Plan plan = Plan.EMPTY.extend(delta);
    SparseVector counts =
        SparseVector.fromDense(LongStream.generate(() -> 1).limit(plan.size()).toArray(), 0);
    Request request =
        Request.newBuilder()
            .setSlowLink(true)
            .setAdvance(
                AdvanceTask.newBuilder()
                    .setPlanVersion(plan.getVersion())
                    .setAcceptsJoinCoding(true))
            .build();
    Reply.Builder reply = Reply.newBuilder().addRanges(SiteRange.getDefaultInstance());
    var coding = new JoinCoding(_ -> {});
    assertFalse(coding.tryEncode(request, counts, reply));
    coding.acceptChain(
        PlanChain.newBuilder()
            .setVersion(plan.getVersion())
            .addBaseVersions(Plan.EMPTY.getVersion())
            .addDeltas(PlanCodec.encode(delta))
            .build());
    assertTrue(coding.tryEncode(request, counts, reply));
    assertEquals(
        plan.size(), JoinCodec.decode(plan, plan.size(), reply.getJoinCodedCounts()).size());
  }
}
