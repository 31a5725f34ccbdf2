package io.bordermine.counting;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * The threads and the cancellation of one scan.
 *
 * @param executor receives up to {@code parallelism - 1} tasks for each phase; the calling thread
 *     works too, and never waits for a task that has not started
 * @param cancelled polled by every working thread between short units of work; when it returns
 *     true, the scan throws {@link CancellationException}
 * @param yieldHook runs before each poll, while the thread holds no lock; it may block while more
 *     urgent work runs
 */
public record ScanContext(
    Executor executor, int parallelism, BooleanSupplier cancelled, Runnable yieldHook) {
  /** Runs on the calling thread and is never cancelled. */
  public static final ScanContext SEQUENTIAL = new ScanContext(Runnable::run, 1, () -> false);

  private static final int MIN_POLLED_BASKETS = 4096;

  public ScanContext {
    if (parallelism < 1) {
      throw new IllegalArgumentException("parallelism must be at least 1, but is " + parallelism);
    }
  }

  public ScanContext(Executor executor, int parallelism, BooleanSupplier cancelled) {
    this(executor, parallelism, cancelled, () -> {});
  }

  /** Returns a context that runs on the calling thread and is never cancelled, but yields. */
  public ScanContext toSequential() {
    return new ScanContext(Runnable::run, 1, () -> false, yieldHook);
  }

  /**
   * Calls {@code body} for each index below {@code count}, with the state of the thread that runs
   * it. Returns the states, of which there is at least one.
   */
  public <S> List<S> runLoop(int count, Supplier<S> stateFactory, ObjIntConsumer<S> body) {
    return new ParallelLoop<>(this, count, stateFactory, body).run();
  }

  /** Polls only before a step over many baskets, because a poll may read a clock. */
  void checkCancellation(int basketCount) {
    if (basketCount >= MIN_POLLED_BASKETS) {
      checkCancellation();
    }
  }

  /** Yields to more urgent work, and throws if the scan has been cancelled. */
  public void checkCancellation() {
    yieldHook.run();
    if (cancelled.getAsBoolean()) {
      throw new CancellationException("the scan was cancelled");
    }
  }
}
