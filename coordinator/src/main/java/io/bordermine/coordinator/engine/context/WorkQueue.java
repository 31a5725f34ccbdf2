package io.bordermine.coordinator.engine.context;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;

/**
 * Runs the tiers' computations on the worker pool, those of the smallest plan first. The pool's own
 * queue holds at most one task for each thread, so no backlog delays its other users. A task is not
 * suspended, so those of large plans leave one thread free. Thread-safe.
 */
public final class WorkQueue {
  private final Executor workers;
  private final int threadCount;
  private final int largePlanSize;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingInt(Task::planSize).thenComparingLong(Task::number));
  private long submittedCount;
  private int dispatchedCount;
  private int largeCount;

  private record Task(int planSize, long number, Runnable action) {}

  public WorkQueue(Executor workers, int threadCount, int largePlanSize) {
    this.workers = workers;
    this.threadCount = threadCount;
    this.largePlanSize = largePlanSize;
  }

  /** Queues work on a plan with {@code planSize} itemsets. */
  public synchronized void submitTask(int planSize, Runnable action) {
    tasks.add(new Task(planSize, submittedCount++, action));
    dispatchTask();
  }

  private synchronized void endTask(boolean isLarge) {
    dispatchedCount--;
    largeCount -= isLarge ? 1 : 0;
    dispatchTask();
  }

  private void dispatchTask() {
    if (dispatchedCount == threadCount || tasks.isEmpty()) {
      return;
    }
    boolean isLarge = tasks.element().planSize() > largePlanSize;
    if (isLarge && largeCount >= Math.max(1, threadCount - 1)) {
      return;
    }
    Runnable action = tasks.remove().action();
    dispatchedCount++;
    largeCount += isLarge ? 1 : 0;
    workers.execute(() -> {
      try {
        action.run();
      } finally {
        endTask(isLarge);
      }
    });
  }
}
