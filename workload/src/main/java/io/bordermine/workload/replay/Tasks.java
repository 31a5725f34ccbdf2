package io.bordermine.workload.replay;

import java.util.Collection;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Blocking tasks on virtual threads. */
public final class Tasks {
  private Tasks() {}

  public static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  /** Waits for a task and rethrows its failure unwrapped, so that it keeps its error code. */
  public static void joinTask(CompletableFuture<?> task) {
    try {
      task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns when {@code action} has run for every element, or has failed for one. */
  public static <T> void runConcurrently(
      Collection<T> elements, int concurrency, Consumer<T> action) {
    elements.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, concurrency),
                element -> {
                  action.accept(element);
                  return element;
                }))
        .forEach(_ -> {});
  }

  /**
   * Waits until {@code deadlineNanos} and returns true, or returns false once {@code stop} opens.
   */
  public static boolean waitUntil(long deadlineNanos, CountDownLatch stop) {
    try {
      return !stop.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the replay was interrupted");
    }
  }

  public static void sleepUntil(long deadlineNanos) {
    waitUntil(deadlineNanos, new CountDownLatch(1));
  }
}
