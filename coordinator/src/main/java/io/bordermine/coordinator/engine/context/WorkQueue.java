package io.bordermine.coordinator.engine.context;

import io.bordermine.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Runs the tiers' computations on the worker pool, those of the smallest plan first. The pool's own
 * queue holds at most one task for each thread, so no backlog delays its other users. Thread-safe.
 */
public final class WorkQueue {
  private final NodeRuntime runtime;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingInt(Task::planSize).thenComparingLong(Task::number));
  private long submittedCount;
  private int dispatchedCount;

  private record Task(int planSize, long number, Runnable action) {}

  WorkQueue(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  /** Queues work on a plan with {@code planSize} itemsets. */
  public synchronized void submitTask(int planSize, Runnable action) {
    tasks.add(new Task(planSize, submittedCount++, action));
    dispatchTask();
  }

  private synchronized void endTask() {
    dispatchedCount--;
    dispatchTask();
  }

  private void dispatchTask() {
    if (dispatchedCount < runtime.parallelism() && !tasks.isEmpty()) {
      Runnable action = tasks.remove().action();
      dispatchedCount++;
      runtime
          .workers()
          .execute(() -> {
            try {
              action.run();
            } finally {
              endTask();
            }
          });
    }
  }
}
