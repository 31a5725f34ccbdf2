package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.CountSums;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders the workers' access to a tier's sums without blocking any of them. An operation sees the
 * effects of exactly those submitted before it, so the event loop may treat a reply as applied once
 * it is queued. The worker that ends an operation starts the next ones, because each turn of a busy
 * event loop can take 0.2 s. Only the event loop may call the methods.
 */
final class SumsQueue {
  /**
   * An operation starts only after another has ended. Without this many in the {@code WorkQueue}, a
   * larger tier's work would take each thread that becomes free meanwhile.
   */
  private static final int QUEUED_ADDITIONS_PER_THREAD = 4;

  private final EngineContext context;
  private final Deque<Operation<?>> waiting = new ArrayDeque<>();
  private @Nullable CountSums sums;
  private @Nullable Throwable failure;
  private Mode runningMode = Mode.READ;
  private int runningCount;

  /** Consecutive reads run in parallel, and so do consecutive additions. */
  enum Mode {
    READ,
    ADD,
    /** An addition that holds at most an encoded reply while it waits in the {@code WorkQueue}. */
    QUEUED_ADD,
    EXCLUSIVE;

    boolean isAddition() {
      return this == ADD || this == QUEUED_ADD;
    }
  }

  private record Operation<T>(
      Mode mode, Function<CountSums, CompletableFuture<T>> starter, CompletableFuture<T> result) {}

  SumsQueue(EngineContext context, CompletableFuture<CountSums> initialSums) {
    this.context = context;
    context.continueWith(initialSums, this::setSums, this::fail);
  }

  private void setSums(CountSums initial) {
    synchronized (this) {
      sums = failure == null ? initial : null;
    }
    startOperations();
  }

  /**
   * Calls {@code starter} in its turn, on any thread, so it must only hand its work to an executor.
   * The operation lasts until its future completes. The result completes on the event loop.
   */
  <T> CompletableFuture<T> submit(Mode mode, Function<CountSums, CompletableFuture<T>> starter) {
    Operation<T> operation = new Operation<>(mode, starter, new CompletableFuture<>());
    synchronized (this) {
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      waiting.add(operation);
    }
    startOperations();
    return operation.result();
  }

  private void startOperations() {
    for (Runnable start = admitOperation(); start != null; start = admitOperation()) {
      start.run();
    }
  }

  private synchronized @Nullable Runnable admitOperation() {
    CountSums target = sums;
    if (target == null || waiting.isEmpty() || !mayStart(waiting.getFirst().mode())) {
      return null;
    }
    Operation<?> operation = waiting.removeFirst();
    runningMode = operation.mode();
    runningCount++;
    return () -> startOperation(operation, target);
  }

  /** Unless the {@code WorkQueue} sees to it, one worker stays free for the other tiers. */
  private boolean mayStart(Mode mode) {
    int threadCount = context.runtime().parallelism();
    return runningCount == 0
        || ((mode.isAddition()
                ? runningMode.isAddition()
                : mode == Mode.READ && runningMode == Mode.READ)
            && runningCount
                < (mode == Mode.QUEUED_ADD
                    ? QUEUED_ADDITIONS_PER_THREAD * threadCount
                    : threadCount - 1));
  }

  private <T> void startOperation(Operation<T> operation, CountSums target) {
    CompletableFuture<T> work =
        CompletableFuture.completedFuture(target).thenCompose(operation.starter());
    if (work.isDone()) {
      // The caller starts the next one, so that the stack does not grow with the queue.
      var _ = work.whenComplete((result, cause) -> endOperation(operation, result, cause));
    } else {
      var _ =
          work.whenComplete((result, cause) -> endOperation(operation, result, cause))
              .whenComplete((_, _) -> startOperations());
    }
  }

  private <T> void endOperation(Operation<T> operation, T result, @Nullable Throwable cause) {
    // The lock keeps the results of operations that cannot overlap in their order.
    synchronized (this) {
      runningCount--;
      sums = cause == null ? sums : null;
      context
          .loop()
          .execute(() -> {
            if (cause == null) {
              operation.result().complete(result);
            } else {
              fail(cause);
              operation.result().completeExceptionally(cause);
            }
          });
    }
  }

  synchronized boolean isBacklogged() {
    return waiting.size() + runningCount >= 2 * context.runtime().parallelism();
  }

  /** Returns why the sums are no longer valid. */
  synchronized Optional<Throwable> getFailure() {
    return Optional.ofNullable(failure);
  }

  void fail(Throwable cause) {
    List<Operation<?>> dropped;
    synchronized (this) {
      failure = failure == null ? cause : failure;
      sums = null;
      dropped = List.copyOf(waiting);
      waiting.clear();
    }
    dropped.forEach(operation -> operation.result().completeExceptionally(cause));
    context.onProgress().run();
  }
}
