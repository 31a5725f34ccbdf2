package io.bordermine.coordinator.engine.context;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
  private static final int LARGE_PLAN_SIZE = 100;

  private final Deque<Runnable> dispatched = new ArrayDeque<>();
  private final List<Integer> completedSizes = new ArrayList<>();

  @Test
  void largePlansLeaveAThreadToSmallOnes() {
    var queue = new WorkQueue(dispatched::add, 3, LARGE_PLAN_SIZE);
    submitTasks(queue, 500, 400, 300, 200);
    assertEquals(2, dispatched.size());

    submitTasks(queue, 10);
    dispatched.removeLast().run();
    assertEquals(2, dispatched.size());

    runTasks();
    assertEquals(List.of(10, 500, 400, 200, 300), completedSizes);
  }

  @Test
  void deepPlansLeaveAThreadToLargeOnesAndAnotherToSmallOnes() {
    var queue = new WorkQueue(dispatched::add, 4, LARGE_PLAN_SIZE, 1000);
    submitTasks(queue, 5000, 4000, 3000);
    assertEquals(2, dispatched.size());
    submitTasks(queue, 500, 400);
    assertEquals(3, dispatched.size());
    submitTasks(queue, 10);
    assertEquals(4, dispatched.size());

    runTasks();
    assertEquals(List.of(5000, 4000, 500, 10, 400, 3000), completedSizes);
  }

  @Test
  void oneThreadRunsAllTasksTheSmallestFirst() {
    submitTasks(new WorkQueue(dispatched::add, 1, LARGE_PLAN_SIZE), 500, 400, 10, 300);
    runTasks();
    assertEquals(List.of(500, 10, 300, 400), completedSizes);
  }

  private void submitTasks(WorkQueue queue, int... planSizes) {
    for (int planSize : planSizes) {
      queue.submitTask(planSize, () -> completedSizes.add(planSize));
    }
  }

  private void runTasks() {
    while (!dispatched.isEmpty()) {
      dispatched.removeFirst().run();
    }
  }
}
