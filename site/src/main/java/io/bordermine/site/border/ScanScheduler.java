package io.bordermine.site.border;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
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
 * it instead would keep the temporary memory of both scans allocated.
 */
final class ScanScheduler {
  /** Short background tasks may finish within this delay. */
  private static final Duration PREEMPTION_DELAY = Duration.ofMillis(20);

  private final SequencedSet<Task<?>> foregroundQueue = new LinkedHashSet<>();
  private final SequencedSet<Task<?>> backgroundQueue = new LinkedHashSet<>();
  private volatile @Nullable Task<?> oldestForegroundTask;
  private int runningCount;
  private int runningForegroundCount;

  Job createJob(NodeRuntime runtime, boolean background) {
    return new Job(runtime, background);
  }

  /** The priority and the cancellation of one request or maintenance operation. */
  final class Job {
    private final NodeRuntime runtime;
    private final List<Task<?>> tasks = new ArrayList<>();
    private volatile boolean background;
    private volatile boolean cancelled;

    private Job(NodeRuntime runtime, boolean background) {
      this.runtime = runtime;
      this.background = background;
    }

    /** Queues {@code body}, which must be safe to run again after a cancellation. */
    <T> CompletableFuture<T> submitScan(Function<ScanContext, T> body) {
      Task<T> task = new Task<>(this, body);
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
    if (runningCount < runtime.parallelism() && !getRunnableQueue().isEmpty()) {
      runtime.backgroundWorkers().execute(() -> runNextTask(runtime));
    }
  }

  private void runNextTask(NodeRuntime runtime) {
    Task<?> task;
    int foregroundIncrement;
    int threadCount;
    synchronized (this) {
      SequencedSet<Task<?>> queue = getRunnableQueue();
      if (queue.isEmpty() || runningCount >= runtime.parallelism()) {
        return;
      }
      threadCount = Math.max(1, runtime.parallelism() / queue.size());
      task = queue.removeFirst();
      foregroundIncrement = task.job.background ? 0 : 1;
      runningCount++;
      runningForegroundCount += foregroundIncrement;
      dispatchTasks(runtime);
    }
    boolean completed = task.run(threadCount);
    synchronized (this) {
      runningCount--;
      runningForegroundCount -= foregroundIncrement;
      if (!completed) {
        task.job.getQueue().addFirst(task);
      }
      dispatchTasks(runtime);
    }
  }

  private final class Task<T> {
    final Job job;
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final Function<ScanContext, T> body;
    private final long submitNanos;

    Task(Job job, Function<ScanContext, T> body) {
      this.job = job;
      this.body = body;
      this.submitNanos = job.runtime.loop().nanoTime();
    }

    /** Returns false if the task was preempted. */
    boolean run(int threadCount) {
      try {
        result.complete(
            body.apply(
                new ScanContext(
                    job.runtime.backgroundWorkers(),
                    threadCount,
                    () -> job.cancelled || isPreempted())));
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
        if (e instanceof CancellationException && !job.cancelled) {
          return false;
        }
        result.completeExceptionally(e);
      }
      return true;
    }

    private boolean isPreempted() {
      Task<?> waiting = oldestForegroundTask;
      return waiting != null
          && job.background
          && job.runtime.loop().nanoTime() - waiting.submitNanos > PREEMPTION_DELAY.toNanos();
    }
  }
}
