package io.bordermine.site.border;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the long computations of one process on its background workers, foreground jobs first.
 * Thread-safe.
 *
 * <p>A background task that delays a foreground task is cancelled and later runs again. Suspending
 * it instead would keep the temporary memory of both scans allocated. A foreground task is only
 * suspended, and only for a much smaller one, which its thread runs when the scan next polls.
 */
final class ScanScheduler {
  /** Short background tasks may finish within this delay. */
  private static final Duration PREEMPTION_DELAY = Duration.ofMillis(20);

  /** A task overtakes those with at least this many times its itemsets. */
  private static final int MIN_SIZE_RATIO = 4;

  /** Scans for fewer itemsets all take about the time of reading the baskets. */
  private static final long MIN_ITEMSET_COUNT = 25_000;

  /** Bounds the search for the smallest task in a process with thousands of sites. */
  private static final int MAX_SEARCHED_TASKS = 16;

  /**
   * A scan gets this multiple of its copy's share of the threads: half of the copies are standbys,
   * and the largest scan should not finish last. More threads would only cost CPU time.
   */
  private static final int THREAD_OVERCOMMIT = 3;

  private final SequencedSet<Task<?>> foregroundQueue = new LinkedHashSet<>();
  private final SequencedSet<Task<?>> backgroundQueue = new LinkedHashSet<>();
  private volatile @Nullable Task<?> oldestForegroundTask;
  private volatile @Nullable Task<?> smallestForegroundTask;
  private int runningCount;
  private int runningForegroundCount;

  /** Creates a job for a copy that holds {@code basketFraction} of the process's baskets. */
  Job createJob(NodeRuntime runtime, double basketFraction, boolean background) {
    long threadCount = (long) Math.ceil(THREAD_OVERCOMMIT * basketFraction * runtime.parallelism());
    return new Job(runtime, Math.clamp(threadCount, 1, runtime.parallelism()), background);
  }

  /** The priority and the cancellation of one request or maintenance operation. */
  final class Job {
    private final NodeRuntime runtime;
    private final int threadCount;
    private final List<Task<?>> tasks = new ArrayList<>();
    private volatile boolean background;
    private volatile boolean cancelled;

    private Job(NodeRuntime runtime, int threadCount, boolean background) {
      this.threadCount = threadCount;
      this.runtime = runtime;
      this.background = background;
    }

    /** Queues a scan for few itemsets. */
    <T> CompletableFuture<T> submitScan(Function<ScanContext, T> body) {
      return submitScan(0, body);
    }

    /**
     * Queues {@code body}, which must be safe to run again after a cancellation.
     *
     * @param itemsetCount the size of the scanned plan, as an estimate of the cost
     */
    <T> CompletableFuture<T> submitScan(long itemsetCount, Function<ScanContext, T> body) {
      Task<T> task = new Task<>(this, Math.max(itemsetCount, MIN_ITEMSET_COUNT), body);
      synchronized (ScanScheduler.this) {
        if (cancelled) {
          return CompletableFuture.failedFuture(new CancellationException());
        }
        tasks.add(task);
        getQueue().add(task);
        dispatchTasks(runtime);
      }
      return task.result;
    }

    void promoteToForeground() {
      synchronized (ScanScheduler.this) {
        background = false;
        tasks.stream().filter(backgroundQueue::remove).forEach(foregroundQueue::add);
        dispatchTasks(runtime);
      }
    }

    /** Fails the queued tasks now. A running task fails when its scan next polls. */
    void cancel() {
      List<Task<?>> removed;
      synchronized (ScanScheduler.this) {
        cancelled = true;
        removed = tasks.stream().filter(getQueue()::remove).toList();
        dispatchTasks(runtime);
      }
      removed.forEach(task -> task.result.cancel(false));
    }

    private SequencedSet<Task<?>> getQueue() {
      return background ? backgroundQueue : foregroundQueue;
    }
  }

  private SequencedSet<Task<?>> getRunnableQueue() {
    return foregroundQueue.isEmpty() && runningForegroundCount == 0
        ? backgroundQueue
        : foregroundQueue;
  }

  /** Call it with the lock held after each change. A worker that starts a task calls it again. */
  private void dispatchTasks(NodeRuntime runtime) {
    oldestForegroundTask = foregroundQueue.isEmpty() ? null : foregroundQueue.getFirst();
    smallestForegroundTask =
        foregroundQueue.stream()
            .limit(MAX_SEARCHED_TASKS)
            .min(Comparator.comparingLong(task -> task.itemsetCount))
            .orElse(null);
    if (runningCount < runtime.parallelism() && !getRunnableQueue().isEmpty()) {
      runtime.backgroundWorkers().execute(() -> runNextTask(runtime));
    }
  }

  private void runNextTask(NodeRuntime runtime) {
    Task<?> task;
    int foregroundIncrement;
    synchronized (this) {
      SequencedSet<Task<?>> queue = getRunnableQueue();
      if (queue.isEmpty() || runningCount >= runtime.parallelism()) {
        return;
      }
      task = queue.removeFirst();
      foregroundIncrement = task.job.background ? 0 : 1;
      runningCount++;
      runningForegroundCount += foregroundIncrement;
      dispatchTasks(runtime);
    }
    boolean completed = task.run();
    synchronized (this) {
      runningCount--;
      runningForegroundCount -= foregroundIncrement;
      finishRun(task, completed);
    }
  }

  private void finishRun(Task<?> task, boolean completed) {
    if (!completed) {
      task.job.getQueue().addFirst(task);
    }
    dispatchTasks(task.job.runtime);
  }

  private final class Task<T> {
    final Job job;
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final Function<ScanContext, T> body;
    private final long submitNanos;
    private final long itemsetCount;

    /** Guarded by the scheduler, as is {@link #nextSuspensionNanos}. */
    private boolean suspended;

    private long nextSuspensionNanos;

    Task(Job job, long itemsetCount, Function<ScanContext, T> body) {
      this.itemsetCount = itemsetCount;
      this.job = job;
      this.body = body;
      this.submitNanos = job.runtime.loop().nanoTime();
      this.nextSuspensionNanos = submitNanos;
    }

    /** Returns false if the task was preempted. */
    boolean run() {
      try {
        result.complete(
            body.apply(
                new ScanContext(
                    job.runtime.backgroundWorkers(),
                    job.threadCount,
                    () -> {
                      runSmallerTask();
                      return job.cancelled || isPreempted();
                    })));
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
        if (e instanceof CancellationException && !job.cancelled) {
          return false;
        }
        result.completeExceptionally(e);
      }
      return true;
    }

    private void runSmallerTask() {
      Task<?> smaller = smallestForegroundTask;
      if (smaller == null
          || job.background
          || smaller.itemsetCount * MIN_SIZE_RATIO > itemsetCount) {
        return;
      }
      long startNanos = job.runtime.loop().nanoTime();
      synchronized (ScanScheduler.this) {
        if (suspended || startNanos - nextSuspensionNanos < 0 || !foregroundQueue.remove(smaller)) {
          return;
        }
        suspended = true;
        dispatchTasks(job.runtime);
      }
      boolean completed = smaller.run();
      long endNanos = job.runtime.loop().nanoTime();
      synchronized (ScanScheduler.this) {
        suspended = false;
        // Leaves this task at least a fifth of the time.
        nextSuspensionNanos = endNanos + (endNanos - startNanos) / 4;
        finishRun(smaller, completed);
      }
    }

    private boolean isPreempted() {
      Task<?> waiting = oldestForegroundTask;
      return waiting != null
          && job.background
          && job.runtime.loop().nanoTime() - waiting.submitNanos > PREEMPTION_DELAY.toNanos();
    }
  }
}
