package io.bordermine.coordinator.engine.contributions;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.contributions.SumsQueue.Mode;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SumsQueueTest {
  private final Simulation simulation = new Simulation(1);
  private final EngineContext context =
      new EngineContext(
          simulation.addNode("leader").start(),
          EngineSettings.create(false, 1000, EngineSettings.DEFAULT_ALPHA),
          EngineMetrics.register(new SimpleMeterRegistry()),
          () -> {});
  private final SumsQueue queue =
      new SumsQueue(context, CompletableFuture.completedFuture(new CountSums(1)));
  private final List<CompletableFuture<Boolean>> startedOperations = new ArrayList<>();

  @Test
  void queuedAdditionsOutnumberTheThreadsButOverlapWithNoRead() {
    int additionCount = 2 * context.runtime().parallelism();
    submitOperations(Mode.ADD, 1);
    submitOperations(Mode.QUEUED_ADD, additionCount - 1);
    submitOperations(Mode.READ, 1);
    submitOperations(Mode.QUEUED_ADD, 1);
    assertEquals(additionCount, countStartedOperations());

    startedOperations.stream().skip(1).forEach(operation -> operation.complete(true));
    assertEquals(additionCount, countStartedOperations());

    startedOperations.getFirst().complete(true);
    assertEquals(additionCount + 1, countStartedOperations());
  }

  @Test
  void otherAdditionsLeaveOneThreadFree() {
    submitOperations(Mode.ADD, 100);
    assertEquals(Math.max(1, context.runtime().parallelism() - 1), countStartedOperations());
  }

  private void submitOperations(Mode mode, int count) {
    for (int index = 0; index < count; index++) {
      var _ =
          queue.submit(
              mode,
              _ -> {
                startedOperations.add(new CompletableFuture<>());
                return startedOperations.getLast();
              });
    }
  }

  private int countStartedOperations() {
    simulation.runFor(Duration.ofMillis(10));
    return startedOperations.size();
  }
}
