package io.bordermine.coordinator.api.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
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

  @Test
  void shortRequestPassesTheLaterTasksOfALongOneOfItsClient() {
    Queue<Runnable> started = new ArrayDeque<>();
    var scheduler = new FairScheduler(1, started::add);
    StringBuilder order = new StringBuilder();
    Executor shortRequest = scheduler.getExecutor("a");
    Executor longRequest = scheduler.getExecutor("a");
    IntStream.range(0, 6).forEach(_ -> longRequest.execute(() -> order.append('L')));
    shortRequest.execute(() -> order.append('S'));
    while (!started.isEmpty()) {
      started.remove().run();
    }
    assertEquals("LSLLLLL", order.toString());
  }

  @Test
  void onlyLargeResultsOfAClientWithALongBacklogAreRefused() {
    Queue<Runnable> started = new ArrayDeque<>();
    var scheduler = new FairScheduler(1, started::add);
    IntStream.range(0, 100).forEach(_ -> scheduler.getExecutor("a").execute(() -> {}));
    BiConsumer<String, Integer> admit =
        (client, rowCount) ->
            new BacklogLimit(32, Duration.ZERO)
                .awaitAdmission(() -> scheduler.getBacklog(client), () -> rowCount, () -> {});
    admit.accept("a", 17_000);
    assertEquals(
        ErrorCode.OVERLOADED,
        assertThrows(BordermineException.class, () -> admit.accept("a", 700_000)).getCode());
    admit.accept("b", 700_000);
    IntStream.range(0, 90).forEach(_ -> started.remove().run());
    admit.accept("a", 700_000);
  }
}
