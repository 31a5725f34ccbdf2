package io.bordermine.coordinator.engine.context;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks in order while their transient memory fits in a limit, so that it does not grow with
 * the number of workers or tiers. A task that exceeds the limit runs alone. Thread-safe.
 */
public final class DecodingQueue {
  private final LongSupplier byteLimit;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long runningBytes;

  private record Waiter(long byteSize, CompletableFuture<Void> admission) {}

  public DecodingQueue(LongSupplier byteLimit) {
    this.byteLimit = byteLimit;
  }

  /**
   * Charges {@code byteSize} until the future of {@code task} completes. The task must only submit
   * its work to an executor, because it may start on the thread that completes another task.
   */
  public <T> CompletableFuture<T> submitTask(long byteSize, Supplier<CompletableFuture<T>> task) {
    var admission = new CompletableFuture<Void>();
    CompletableFuture<T> result =
        admission.thenCompose(_ -> task.get()).whenComplete((_, _) -> releaseBytes(byteSize));
    synchronized (this) {
      waiters.add(new Waiter(byteSize, admission));
    }
    startWaiters();
    return result;
  }

  private void releaseBytes(long byteSize) {
    synchronized (this) {
      runningBytes -= byteSize;
    }
    startWaiters();
  }

  private void startWaiters() {
    for (Waiter waiter = admitWaiter(); waiter != null; waiter = admitWaiter()) {
      waiter.admission().complete(null);
    }
  }

  private synchronized @Nullable Waiter admitWaiter() {
    Waiter waiter = waiters.peek();
    if (waiter == null
        || (runningBytes > 0 && runningBytes + waiter.byteSize() > byteLimit.getAsLong())) {
      return null;
    }
    runningBytes += waiter.byteSize();
    return waiters.remove();
  }
}
