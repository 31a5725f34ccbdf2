package io.bordermine.runtime;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A clock and a serial executor. Protocol state is confined to one event loop, whose tasks must not
 * block. Any thread may call these methods.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time. */
  long nanoTime();

  /** Returns monotonic time that, on Linux, all processes share until the machine reboots. */
  default long getUptimeMillis() {
    return nanoTime() / 1_000_000;
  }

  /** Returns wall-clock time, which may be wrong and may jump. */
  long currentTimeMillis();

  Cancellable schedule(Duration delay, Runnable task);

  /**
   * Runs {@code onResult} on this loop when {@code future} completes. If the future fails or {@code
   * onResult} throws, runs {@code onFailure} on this loop with the cause.
   */
  default <T> void whenComplete(
      CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    var _ =
        future
            .thenAcceptAsync(onResult, this)
            .exceptionally(failure -> {
              execute(
                  () -> onFailure.accept(Objects.requireNonNullElse(failure.getCause(), failure)));
              return null;
            });
  }
}
