package io.bordermine.coordinator.state.io;

import io.bordermine.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking operations that throw checked exceptions. */
public final class Tasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(Tasks.class);

  private Tasks() {}

  public interface IoTask<T> {
    T run() throws IOException;
  }

  public interface IoAction {
    void run() throws IOException;
  }

  public static <T> CompletableFuture<T> supplyAsync(Executor executor, IoTask<T> task) {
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

  public static CompletableFuture<Void> runAsync(Executor executor, IoAction action) {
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
  public static <T> void addCallbacks(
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

  /** Runs {@code task} periodically, and logs the first of consecutive failures. */
  public static void repeatTask(
      ScheduledExecutorService scheduler, String description, Duration interval, IoAction task) {
    AtomicBoolean failing = new AtomicBoolean();
    Runnable attempt =
        () -> {
          try {
            task.run();
            failing.set(false);
          } catch (IOException | RuntimeException e) {
            if (!failing.getAndSet(true) && !scheduler.isShutdown()) {
              LOGGER.warn("Cannot {}: {}", description, e.toString());
            }
          }
        };
    var _ =
        scheduler.scheduleWithFixedDelay(attempt, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Checks {@code condition} every 10 ms. Returns false if it still fails after {@code timeout}.
   */
  public static CompletableFuture<Boolean> waitUntil(
      EventLoop loop, BooleanSupplier condition, Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    long deadlineNanos = loop.nanoTime() + timeout.toNanos();
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            boolean satisfied = condition.getAsBoolean();
            if (satisfied || loop.nanoTime() - deadlineNanos >= 0) {
              result.complete(satisfied);
            } else {
              loop.schedule(Duration.ofMillis(10), this);
            }
          }
        });
    return result;
  }
}
