package io.bordermine.coordinator.engine.queries;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.runtime.MemoryAccount;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ApproximationBudgetTest {
  @Test
  void admitsOneLargeCopyAtATime() {
    var budget =
        new ApproximationBudget(EngineTuning.createForHeap(2L << 30), new MemoryAccount(2L << 30));
    ClientRequest first = createRequest();
    ClientRequest second = createRequest();
    assertTrue(budget.tryReserve(first, 2_000_000));
    assertTrue(budget.tryReserve(second, 2_000_000));
    assertFalse(budget.tryReserve(second, 10_000_000));
    budget.release(first);
    assertTrue(budget.tryReserve(second, 10_000_000));
    assertFalse(budget.tryReserve(first, 2_000_000));
  }

  private static ClientRequest createRequest() {
    return new ClientRequest(
        0,
        Duration.ZERO,
        _ -> {},
        _ -> {},
        (_, _) -> {
          throw new UnsupportedOperationException();
        });
  }
}
