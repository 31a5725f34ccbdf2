package io.bordermine.coordinator.engine;

import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a long read on the event loop once for all requests that have arrived before it starts, and
 * for at most a third of the time. Thread-safe.
 */
final class SharedComputation<T> {
  private static final int PAUSE_RATIO = 2;

  private final EventLoop loop;
  private final Supplier<T> reader;
  private @Nullable CompletableFuture<T> next;
  private long lastEndNanos;
  private long pauseNanos;

  SharedComputation(EventLoop loop, Supplier<T> reader) {
    this.loop = loop;
    this.reader = reader;
    lastEndNanos = loop.nanoTime();
  }

  /** Returns a result whose computation starts after this call. */
  CompletableFuture<T> requestResult() {
    return CompletableFuture.completedFuture(true).thenComposeAsync(_ -> scheduleRun(), loop);
  }

  private CompletableFuture<T> scheduleRun() {
    if (next != null) {
      return next;
    }
    Duration delay = Duration.ofNanos(Math.max(0, lastEndNanos + pauseNanos - loop.nanoTime()));
    CompletableFuture<T> result = new CompletableFuture<>();
    next = result;
    loop.schedule(delay, () -> result.completeAsync(this::runReader, Runnable::run));
    return result;
  }

  private T runReader() {
    next = null;
    long startNanos = loop.nanoTime();
    try {
      return reader.get();
    } finally {
      lastEndNanos = loop.nanoTime();
      pauseNanos = PAUSE_RATIO * (lastEndNanos - startNanos);
    }
  }
}
