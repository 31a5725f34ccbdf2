package io.bordermine.coordinator.state;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs blocking operations that throw checked exceptions. */
final class Tasks {
  private Tasks() {}

  interface IoTask<T> {
    T run() throws IOException;
  }

  interface IoAction {
    void run() throws IOException;
  }

  static <T> CompletableFuture<T> supplyAsync(Executor executor, IoTask<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  static CompletableFuture<Void> runAsync(Executor executor, IoAction action) {
    return supplyAsync(
            executor,
            () -> {
              action.run();
              return true;
            })
        .thenAccept(_ -> {});
  }

  /**
   * Calls one of two callbacks on {@code executor}. Unlike a dependent future, it does not swallow
   * an exception that the callback throws.
   */
  static <T> void addCallbacks(
      CompletableFuture<T> future,
      Executor executor,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete((result, error) ->
            executor.execute(() -> {
              if (error == null) {
                onSuccess.accept(result);
              } else {
                onFailure.accept(
                    error instanceof CompletionException && error.getCause() != null
                        ? error.getCause()
                        : error);
              }
            }));
  }
}
