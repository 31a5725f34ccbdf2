package io.bordermine.coordinator.results;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Computes values on other threads, a bounded number ahead of their consumer. */
final class Pipeline {
  static final int WINDOW_SIZE = Math.min(32, 2 * Runtime.getRuntime().availableProcessors());

  private Pipeline() {}

  /**
   * Returns the values of the tasks that {@code starter} starts for the indexes below {@code
   * count}.
   */
  static <T> Iterable<T> runInOrder(int count, IntFunction<CompletableFuture<T>> starter) {
    return () ->
        new Iterator<>() {
          private final Queue<CompletableFuture<T>> running = new ArrayDeque<>();
          private int startedCount;

          @Override
          public boolean hasNext() {
            return startedCount < count || !running.isEmpty();
          }

          @Override
          public T next() {
            while (startedCount < count && running.size() < WINDOW_SIZE) {
              running.add(starter.apply(startedCount++));
            }
            return running.remove().join();
          }
        };
  }
}
