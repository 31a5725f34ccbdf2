package io.bordermine.coordinator.engine.context;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DecodingQueueTest {
  private final DecodingQueue queue = new DecodingQueue(() -> 100);
  private final List<CompletableFuture<Void>> startedTasks = new ArrayList<>();

  @Test
  void tasksStartInOrderWithinTheLimitAndAnOversizedOneRunsAlone() {
    for (long byteSize : new long[] {60, 40, 500, 1, 1}) {
      var _ = submitTask(byteSize);
    }
    assertEquals(2, startedTasks.size());
    startedTasks.get(0).complete(null);
    assertEquals(2, startedTasks.size());
    startedTasks.get(1).complete(null);
    assertEquals(3, startedTasks.size());
    startedTasks.get(2).complete(null);
    assertEquals(5, startedTasks.size());
  }

  @Test
  void failedTaskReleasesItsBytes() {
    CompletableFuture<Void> failed = submitTask(100);
    var _ = submitTask(100);
    startedTasks.getFirst().completeExceptionally(new IllegalStateException("corrupt record"));
    assertTrue(failed.isCompletedExceptionally());
    assertEquals(2, startedTasks.size());
  }

  private CompletableFuture<Void> submitTask(long byteSize) {
    return queue.submitTask(
        byteSize,
        () -> {
          startedTasks.add(new CompletableFuture<>());
          return startedTasks.getLast();
        });
  }
}
