package io.bordermine.cli.ingest;

import java.util.Collection;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Runs a bounded number of requests at once. After a failure, every call throws it. */
final class RequestPool implements AutoCloseable {
  static final int DEFAULT_PARALLELISM = 16;

  private final int parallelism;
  private final ExecutorService executor;
  private final Semaphore permits;
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  RequestPool(int parallelism) {
    this.parallelism = parallelism;
    executor = Executors.newFixedThreadPool(parallelism);
    permits = new Semaphore(parallelism);
  }

  /** Blocks while {@code parallelism} requests are running. */
  void submitRequest(Runnable request) {
    permits.acquireUninterruptibly();
    executor.execute(() -> {
      try {
        if (failure.get() == null) {
          request.run();
        }
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      } finally {
        permits.release();
      }
    });
    throwFailure();
  }

  <T> void runForEach(Collection<T> values, Consumer<T> request) {
    values.forEach(value -> submitRequest(() -> request.accept(value)));
    awaitRequests();
  }

  void awaitRequests() {
    permits.acquireUninterruptibly(parallelism);
    permits.release(parallelism);
    throwFailure();
  }

  /** Waits for the running requests, so that their outcome is known. */
  @Override
  public void close() {
    executor.close();
  }

  private void throwFailure() {
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
    if (failure.get() instanceof Error error) {
      throw error;
    }
  }
}
