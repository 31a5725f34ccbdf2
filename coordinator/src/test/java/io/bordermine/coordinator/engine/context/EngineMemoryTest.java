package io.bordermine.coordinator.engine.context;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EngineMemoryTest {
  private static final int DEEP_SIZE = 10_000_000;

  /** Its capacity is 700 bytes. */
  private final MemoryAccount account = new MemoryAccount(800);

  private final EngineMemory memory = new EngineMemory(account, EngineTuning.DEFAULT);
  private final List<CompletableFuture<Boolean>> startedTasks = new ArrayList<>();

  private void submitTask(int planSize, long byteCount) {
    var _ =
        memory.submitTask(
            planSize,
            byteCount,
            () -> {
              startedTasks.add(new CompletableFuture<>());
              return startedTasks.getLast();
            });
  }

  @Test
  void vectorsShareWhatTheTiersLeave() {
    memory.setTierBytes(300);
    for (int index = 0; index < 3; index++) {
      submitTask(DEEP_SIZE, 100);
    }
    assertEquals(2, startedTasks.size());
    assertEquals(500, account.getTotalBytes());
    startedTasks.getFirst().completeExceptionally(new IllegalStateException("unreadable"));
    assertEquals(3, startedTasks.size());
    startedTasks.forEach(task -> task.complete(true));
    assertEquals(300, account.getTotalBytes());
  }

  @Test
  void smallerTiersDoNotWaitForADeepOneInAFullAccount() {
    memory.setTierBytes(700);
    submitTask(DEEP_SIZE, 100);
    submitTask(DEEP_SIZE, 100);
    assertEquals(1, startedTasks.size());
    submitTask(1_000_000, 10);
    submitTask(10_000, 1);
    assertEquals(3, startedTasks.size());
  }
}
