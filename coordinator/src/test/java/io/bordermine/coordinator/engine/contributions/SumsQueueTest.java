package io.bordermine.coordinator.engine.contributions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.contributions.SumsQueue.Mode;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.runtime.MemoryAccount;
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
          new MemoryAccount(4L << 30),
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

  @Test
  void nextOperationStartsWithoutTheEventLoopButResultsCompleteOnIt() {
    var work = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> result = queue.submit(Mode.ADD, _ -> work);
    submitOperations(Mode.READ, 1);
    assertEquals(0, countStartedOperations());

    work.complete(true);
    assertEquals(List.of(1, false), List.of(startedOperations.size(), result.isDone()));
    simulation.runFor(Duration.ofMillis(10));
    assertTrue(result.isDone());
  }

  @Test
  void noOperationFollowsAFailedOne() {
    submitOperations(Mode.ADD, 1);
    CompletableFuture<Boolean> read = queue.submit(Mode.READ, _ -> fail("the sums are invalid"));
    assertEquals(1, countStartedOperations());

    var cause = new IllegalStateException("malformed reply");
    startedOperations.getFirst().completeExceptionally(cause);
    simulation.runFor(Duration.ofMillis(10));
    assertEquals(cause, read.exceptionNow());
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
