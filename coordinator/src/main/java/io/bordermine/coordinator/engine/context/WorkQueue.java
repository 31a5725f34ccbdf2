package io.bordermine.coordinator.engine.context;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;

/**
 * Runs tasks on a pool, the smallest first. The size of a tier's computation is that of its plan.
 * The pool's own queue holds at most one task for each thread, so no backlog delays its other
 * users. A task is not suspended, so large ones leave one thread free. Thread-safe.
 */
public final class WorkQueue {
  private final Executor workers;
  private final int threadCount;
  private final int largeSize;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingInt(Task::size).thenComparingLong(Task::number));
  private long submittedCount;
  private int dispatchedCount;
  private int largeCount;

  private record Task(int size, long number, Runnable action) {}

  public WorkQueue(Executor workers, int threadCount, int largeSize) {
    this.workers = workers;
    this.threadCount = threadCount;
    this.largeSize = largeSize;
  }

  public synchronized void submitTask(int size, Runnable action) {
    tasks.add(new Task(size, submittedCount++, action));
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
    boolean isLarge = tasks.element().size() > largeSize;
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
