package io.bordermine.simulation;

import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A task that can stop inside a call on the disk. It has a thread for its stack, but never runs at
 * the same time as the simulation, which stays deterministic.
 */
final class BlockableTask {
  private static final ThreadLocal<BlockableTask> CURRENT = new ThreadLocal<>();

  private final Semaphore resumed = new Semaphore(0);
  private final Semaphore stopped = new Semaphore(0);
  private boolean finished;
  private @Nullable Throwable failure;

  BlockableTask(Runnable task) {
    Thread.startVirtualThread(() -> {
      resumed.acquireUninterruptibly();
      CURRENT.set(this);
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        failure = e;
      }
      finished = true;
      stopped.release();
    });
  }

  /** Stops the calling task while {@code condition} holds. Any other caller continues. */
  static void blockWhile(BooleanSupplier condition) {
    BlockableTask task = CURRENT.get();
    while (task != null && condition.getAsBoolean()) {
      task.stopped.release();
      task.resumed.acquireUninterruptibly();
    }
  }

  /** Runs the task until it blocks or ends, and returns whether it has ended. */
  boolean resumeTask() {
    runUntilStopped();
    if (failure != null) {
      throw new IllegalStateException("a task has failed", failure);
    }
    return finished;
  }

  /** Like {@link #resumeTask}, but ignores a failure. */
  void runUntilStopped() {
    resumed.release();
    stopped.acquireUninterruptibly();
  }
}
