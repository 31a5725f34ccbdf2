package io.bordermine.coordinator.state.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs asynchronous operations one at a time, in order, without holding a thread. Thread-safe. */
public final class SerialQueue {
  private final Executor executor;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(true);

  public SerialQueue(Executor executor) {
    this.executor = executor;
  }

  /** Starts {@code operation} on the executor when all earlier ones have succeeded or failed. */
  public synchronized <T> CompletableFuture<T> submitOperation(
      Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = last.thenComposeAsync(_ -> operation.get(), executor);
    last = result.handle((_, _) -> true);
    return result.copy();
  }
}
