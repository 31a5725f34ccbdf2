package io.bordermine.coordinator.engine.context;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Runs tasks on a pool, the smallest first. The size of a tier's computation is that of its plan.
 * The pool's own queue holds at most one task for each thread, so no backlog delays its other
 * users. A task is not suspended, so each size class leaves one thread to each smaller class.
 * Thread-safe.
 */
public final class WorkQueue {
  private final Executor workers;
  private final int threadCount;
  private final int[] classLimits;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingInt(Task::size).thenComparingLong(Task::number));

  /** For each class, the dispatched tasks of that class and of the larger ones. */
  private final int[] dispatchedCounts;

  private long submittedCount;

  private record Task(int size, int sizeClass, long number, Runnable action) {}

  /** {@code classLimits} has the largest size of each class but the last. */
  public WorkQueue(Executor workers, int threadCount, int... classLimits) {
    this.workers = workers;
    this.threadCount = threadCount;
    this.classLimits = classLimits.clone();
    dispatchedCounts = new int[classLimits.length + 1];
  }

  public synchronized void submitTask(int size, Runnable action) {
    int sizeClass = (int) Arrays.stream(classLimits).filter(limit -> size > limit).count();
    tasks.add(new Task(size, sizeClass, submittedCount++, action));
    dispatchTasks();
  }

  private synchronized void endTask(Task task) {
    addToCounts(task, -1);
    dispatchTasks();
  }

  private void addToCounts(Task task, int change) {
    for (int sizeClass = 0; sizeClass <= task.sizeClass(); sizeClass++) {
      dispatchedCounts[sizeClass] += change;
    }
  }

  public int countThreadsForLargestTasks() {
    return countThreads(classLimits.length);
  }

  private int countThreads(int sizeClass) {
    return Math.max(1, threadCount - sizeClass);
  }

  private boolean hasThreadFor(Task task) {
    return IntStream.rangeClosed(0, task.sizeClass())
        .allMatch(sizeClass -> dispatchedCounts[sizeClass] < countThreads(sizeClass));
  }

  private void dispatchTasks() {
    while (!tasks.isEmpty() && hasThreadFor(tasks.element())) {
      Task task = tasks.remove();
      addToCounts(task, 1);
      workers.execute(() -> {
        try {
          task.action().run();
        } finally {
          endTask(task);
        }
      });
    }
  }
}
