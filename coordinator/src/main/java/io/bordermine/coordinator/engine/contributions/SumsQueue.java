package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.CountSums;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders the workers' access to a tier's sums without blocking any of them. An operation sees the
 * effects of exactly those submitted before it, so the event loop may treat a reply as applied once
 * it is queued.
 */
final class SumsQueue {
  /**
   * The event loop starts an operation only after another has ended. Without this many in the
   * {@code WorkQueue}, a larger tier's work would take each thread that becomes free meanwhile.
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
    context.continueWith(
        initialSums,
        initial -> {
          sums = initial;
          startOperations();
        },
        this::fail);
  }

  /**
   * Calls {@code starter} on the event loop in its turn. The operation lasts until its future
   * completes.
   */
  <T> CompletableFuture<T> submit(Mode mode, Function<CountSums, CompletableFuture<T>> starter) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    Operation<T> operation = new Operation<>(mode, starter, new CompletableFuture<>());
    waiting.add(operation);
    startOperations();
    return operation.result();
  }

  private void startOperations() {
    while (sums != null && !waiting.isEmpty() && mayStart(waiting.getFirst().mode())) {
      startOperation(waiting.removeFirst(), sums);
    }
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
    runningMode = operation.mode();
    runningCount++;
    var _ =
        CompletableFuture.completedFuture(target)
            .thenCompose(operation.starter())
            .whenCompleteAsync(
                (result, cause) -> {
                  runningCount--;
                  if (cause == null) {
                    operation.result().complete(result);
                  } else {
                    fail(cause);
                    operation.result().completeExceptionally(cause);
                  }
                  startOperations();
                },
                context.loop());
  }

  boolean isBacklogged() {
    return waiting.size() + runningCount >= 2 * context.runtime().parallelism();
  }

  /** Returns why the sums are no longer valid. */
  Optional<Throwable> getFailure() {
    return Optional.ofNullable(failure);
  }

  void fail(Throwable cause) {
    failure = failure == null ? cause : failure;
    sums = null;
    while (!waiting.isEmpty()) {
      waiting.removeFirst().result().completeExceptionally(cause);
    }
    context.onProgress().run();
  }
}
