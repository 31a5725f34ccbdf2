package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  @Test
  void clientWithManyTasksDelaysAnotherByOneTurn() {
    Queue<Runnable> started = new ArrayDeque<>();
    var scheduler = new FairScheduler(1, started::add);
    StringBuilder order = new StringBuilder();
    for (String client : List.of("a", "a", "a", "a", "a", "b", "c", "b")) {
      scheduler.getExecutor(client).execute(() -> order.append(client));
    }
    while (!started.isEmpty()) {
      assertEquals(1, started.size());
      started.remove().run();
    }
    assertEquals("aabcabaa", order.toString());
  }
}
