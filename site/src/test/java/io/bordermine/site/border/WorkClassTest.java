package io.bordermine.site.border;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class WorkClassTest {
  @Test
  void shortColdReplyOvertakesOnlyLongWarmOnes() {
    assertEquals(
        List.of(0, 1, 2, 3, 4, 5, 6, 7),
        List.of(
            WorkClass.WARM.getUplinkPriority(10_000),
            WorkClass.WARM.getUplinkPriority(100_000),
            WorkClass.COLD.getUplinkPriority(100_000),
            WorkClass.WARM.getUplinkPriority(500_000),
            WorkClass.WARM.getUplinkPriority(5_000_000),
            WorkClass.COLD.getUplinkPriority(500_000),
            WorkClass.BACKGROUND.getUplinkPriority(10_000),
            WorkClass.BACKGROUND.getUplinkPriority(500_000)));
  }
}
