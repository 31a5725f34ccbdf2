package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One copy's state for one plan version. Confined to the event loop. */
final class PlanSlot {
  /** After a request the counts stay at its position, where the next refresh will start. */
  private static final Duration HOLD_AFTER_REQUEST = Duration.ofHours(1);

  /** Leaves the time for a request to arrive, and for a short-lived plan to be replaced. */
  private static final Duration HOLD_AFTER_CREATION = Duration.ofSeconds(2);

  final long version;
  final PlanCache.Reference reference;

  /** Other threads use the counts only within {@link #runExclusively}. */
  @Nullable LocalCounts counts;

  long byteSize;

  /** The requests that use this slot, which keep it from being dropped. */
  int userCount;

  /** When a request last used the plan or the coordinator last listed it. */
  long lastUseNanos;

  /** Until this time, background maintenance neither builds the counts nor advances them. */
  long holdUntilNanos;

  /** The position of the last checkpoint, and when it was written or the slot was created. */
  SitePosition checkpointPosition = SitePosition.ORIGIN;

  long checkpointNanos;

  boolean active;
  boolean everActive;

  /** Whether the counts of a successor have been derived from these. */
  boolean superseded;

  /** The attempt for which a timer requests the plan's chain. */
  @Nullable CompletableFuture<PreparedPlan> awaitedPlan;

  boolean dropped;
  ScanScheduler.@Nullable Job maintenanceJob;

  private final EventLoop loop;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(null);

  PlanSlot(long version, PlanCache.Reference reference, EventLoop loop) {
    this.version = version;
    this.reference = reference;
    this.loop = loop;
    this.checkpointNanos = loop.nanoTime();
    this.holdUntilNanos = loop.nanoTime() + HOLD_AFTER_CREATION.toNanos();
  }

  void recordRequestEnd() {
    userCount--;
    lastUseNanos = loop.nanoTime();
    if (counts != null) {
      holdUntilNanos = lastUseNanos + HOLD_AFTER_REQUEST.toNanos();
    }
  }

  /** Starts {@code operation} after all earlier ones. Its result completes on the event loop. */
  <T> CompletableFuture<T> runExclusively(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperation
            .thenCompose(_ -> operation.get())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null && !Failures.isExpected(failure)) {
                    counts = null; // An update may have been applied in part.
                  }
                  byteSize = counts == null ? 0 : counts.getByteSize();
                },
                loop);
    lastOperation = result.handle((_, _) -> true);
    return result;
  }

  /** Returns whether no exclusive operation is running or queued. */
  boolean isIdle() {
    return lastOperation.isDone();
  }
}
