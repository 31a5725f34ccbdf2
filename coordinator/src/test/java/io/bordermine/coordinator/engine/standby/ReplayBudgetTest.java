package io.bordermine.coordinator.engine.standby;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.coordinator.engine.counts.MemoryLimitException;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplayBudgetTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode("coordinator");

  @Test
  void tiersShareTheLimit() {
    ReplayBudget budget = restartProcess(new CompletableFuture<>());
    budget.reserveBytes(1, 1000);
    assertThrows(MemoryLimitException.class, () -> budget.reserveBytes(2, 600));
    budget.releaseTier(1);
    budget.reserveBytes(2, 1500);
  }

  @Test
  void limitFallsWithEachUnfinishedStartUntilOneFinishes() {
    for (long expected : new long[] {1500, 1500, 375, 93}) {
      assertLimit(expected, restartProcess(new CompletableFuture<>()));
    }
    assertLimit(23, restartProcess(CompletableFuture.allOf()));
    assertLimit(1500, restartProcess(CompletableFuture.allOf()));
  }

  private static void assertLimit(long expected, ReplayBudget budget) {
    budget.reserveBytes(1, expected);
    assertThrows(MemoryLimitException.class, () -> budget.reserveBytes(1, expected + 1));
  }

  private ReplayBudget restartProcess(CompletableFuture<?> replay) {
    machine.crash();
    var budget = new ReplayBudget(machine.start(), 1000);
    budget.recordFirstReplay(replay);
    simulation.runFor(Duration.ofSeconds(1));
    return budget;
  }
}
