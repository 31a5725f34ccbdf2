package io.bordermine.coordinator.engine.context;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Combines asynchronous work. */
public final class Futures {
  private Futures() {}

  /** Returns the results of all {@code futures}, in order. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /**
   * Runs {@code task} for each input, at most {@code concurrency} at a time to bound the memory.
   */
  public static <T> CompletableFuture<Void> runForEach(
      List<T> inputs, int concurrency, Function<T, CompletableFuture<?>> task) {
    CompletableFuture<?>[] lanes = new CompletableFuture<?>[concurrency];
    Arrays.fill(lanes, CompletableFuture.completedFuture(true));
    for (int index = 0; index < inputs.size(); index++) {
      T input = inputs.get(index);
      lanes[index % concurrency] = lanes[index % concurrency].thenCompose(_ -> task.apply(input));
    }
    return CompletableFuture.allOf(lanes);
  }
}
