package io.bordermine.protocol;

import static io.bordermine.protocol.ReplyOrder.selectPriority;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyOrderTest {
  @Test
  void shortColdStepPrecedesLongRefreshesButNoUsualWarmOne() {
    Request warm = createAdvance(1, 1).build();
    Request coldRefresh = createAdvance(1, 1).setCold(true).build();
    Request coldStep = createAdvance(0, 1).setCold(true).build();
    Request background = createAdvance(0, 1).setBackground(true).build();
    List<Integer> priorities =
        List.of(
            selectPriority(warm, 10_000),
            selectPriority(warm, 90_000),
            selectPriority(coldRefresh, 10_000),
            selectPriority(coldStep, 90_000),
            selectPriority(warm, 700_000),
            selectPriority(warm, 1_400_000),
            selectPriority(coldRefresh, 90_000),
            selectPriority(coldRefresh, 3_000_000),
            selectPriority(coldStep, 6_000_000),
            selectPriority(background, 10_000),
            selectPriority(background, 3_000_000));
    assertEquals(priorities.stream().sorted().distinct().toList(), priorities);
  }

  private static Request.Builder createAdvance(long baseVersion, long planVersion) {
    return Request.newBuilder()
        .setAdvance(
            AdvanceTask.newBuilder().setBaseVersion(baseVersion).setPlanVersion(planVersion));
  }
}
