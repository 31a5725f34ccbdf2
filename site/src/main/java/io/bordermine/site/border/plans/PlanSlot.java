package io.bordermine.site.border.plans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.site.border.resources.Failures;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.PlanCache;
import io.bordermine.site.border.resources.PreparedPlan;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.WorkClass;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One copy's counts of one plan version. Confined to the event loop, on which all of its futures
 * complete.
 *
 * <pre>
 * Uncounted -> Counting -> Counted    a failure returns to Uncounted; any state can become Dropped
 * </pre>
 */
public final class PlanSlot {
  private sealed interface State {}

  private record Uncounted() implements State {}

  /** The job belongs to the slot, so it outlasts the requests that wait for it. */
  private record Counting(Job job, CompletableFuture<?> completion) implements State {}

  private record Counted(LocalCounts counts, long byteSize, Object origin, SitePosition position)
      implements State {
    Counted(LocalCounts counts) {
      this(counts, counts.getByteSize(), counts.getOrigin(), counts.getPosition());
    }
  }

  private record Dropped() implements State {}

  private record Operation(Job job, CompletableFuture<?> completion) {}

  /** Counts with equal keys share most of their pages. Those of two tiers diverge over time. */
  record SharingKey(long tierId, Object origin) {}

  final long version;
  final PlanCache.Reference reference;
  final PlanUsage usage;

  private final CopyContext copy;
  private final Runnable sizeListener;
  private final ProcessMemory.Reservation changeReservation;
  private State state = new Uncounted();
  private @Nullable Operation lastOperation;

  PlanSlot(long version, CopyContext copy, Runnable sizeListener) {
    this.version = version;
    this.copy = copy;
    this.sizeListener = sizeListener;
    this.reference = copy.shared().plans.acquireReference(version);
    this.changeReservation = copy.shared().memory.createChangeReservation();
    this.usage = new PlanUsage(copy.getLoop());
  }

  /** Returns the plan, or null until it has been decoded. */
  @Nullable PreparedPlan findPlan() {
    CompletableFuture<PreparedPlan> plan = reference.getPlan();
    return plan.state() == Future.State.SUCCESS ? plan.resultNow() : null;
  }

  /** Returns the plan of a slot that is counted or counting. */
  public Plan getPlan() {
    return reference.getPlan().resultNow().plan();
  }

  /** Returns whether this slot's plan is {@code plan} or a later version of its tier. */
  boolean isSuccessorOf(Plan plan) {
    return getPlan().getTierId() == plan.getTierId()
        && getPlan().getScope().equals(plan.getScope())
        && getPlan().isBuiltFrom(plan.getVersion());
  }

  boolean isCounting() {
    return state instanceof Counting;
  }

  boolean isCounted() {
    return state instanceof Counted;
  }

  boolean isDropped() {
    return state instanceof Dropped;
  }

  long getByteSize() {
    return state instanceof Counted counted ? counted.byteSize : 0;
  }

  /** Returns the position of a counted slot before the operation in progress. */
  SitePosition getPosition() {
    return ((Counted) state).position;
  }

  /** Returns whether a counted slot is idle, and inserts may need the memory of its items. */
  boolean mayKeepExpiredItems(SitePosition committed) {
    return getPosition().expiredBaskets() < committed.expiredBaskets()
        && !usage.wasRequestedWithin(copy.getTuning().gracePeriod())
        && copy.shared().memory.hasManyItems();
  }

  /** Returns the key of a counted slot. */
  SharingKey getSharingKey() {
    return new SharingKey(getPlan().getTierId(), ((Counted) state).origin);
  }

  /** Returns the counts for reading on the loop, or null if they are absent or in use. */
  @Nullable LocalCounts findIdleCounts() {
    return state instanceof Counted counted
            && (lastOperation == null || lastOperation.completion.isDone())
        ? counted.counts
        : null;
  }

  /**
   * Lets {@code waiter} wait until the slot is counted, and starts {@code builder} if necessary.
   */
  CompletableFuture<?> awaitCounts(
      Job waiter, Function<Job, CompletableFuture<LocalCounts>> builder) {
    if (state instanceof Uncounted && !waiter.isCancelled()) {
      Job job =
          copy.createJob(
              waiter.getWorkClass() == WorkClass.STANDBY
                  ? WorkClass.STANDBY
                  : WorkClass.BACKGROUND);
      changeState(
          new Counting(
              job,
              builder
                  .apply(job)
                  .whenCompleteAsync(
                      (counts, failure) ->
                          changeState(failure == null ? new Counted(counts) : new Uncounted()),
                      copy.getLoop())));
    }
    return switch (state) {
      case Counted _ -> completedFuture(true);
      case Counting counting -> waiter.awaitJob(counting.job, counting.completion);
      case Uncounted _, Dropped _ -> CompletableFuture.failedFuture(new CancellationException());
    };
  }

  /** Completes once no build is in progress, whatever its outcome. */
  CompletableFuture<?> awaitBuild(Job waiter) {
    return state instanceof Counting counting
        ? waiter.awaitJob(counting.job, counting.completion).handle((_, _) -> true)
        : completedFuture(true);
  }

  /** Gives {@code operation} exclusive use of the counts, after all earlier operations. */
  public <T> CompletableFuture<T> useCounts(
      Job job, Function<LocalCounts, CompletableFuture<T>> operation) {
    CompletableFuture<?> turn =
        lastOperation == null || lastOperation.completion.isDone()
            ? completedFuture(true)
            : job.awaitJob(lastOperation.job, lastOperation.completion);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    lastOperation = new Operation(job, completion);
    return turn.thenCompose(_ ->
            state instanceof Counted counted
                ? operation.apply(counted.counts)
                : CompletableFuture.<T>failedFuture(new CancellationException()))
        .whenCompleteAsync(
            (_, failure) -> {
              if (state instanceof Counted counted) {
                boolean intact =
                    counted.counts.isConsistent()
                        && (failure == null || Failures.isExpected(failure));
                changeState(intact ? new Counted(counted.counts) : new Uncounted());
              }
              completion.complete(true);
            },
            copy.getLoop());
  }

  public CompletableFuture<LocalCounts> forkCounts(Job job) {
    return useCounts(job, counts -> job.submitUpdate(0, _ -> counts.fork()));
  }

  /** Call it within {@link #useCounts}. */
  void replaceCounts(LocalCounts replacement) {
    if (state instanceof Counted replaced) {
      changeState(new Counted(replacement));
      releaseCounts(replaced.counts);
    } else {
      releaseCounts(replacement);
    }
  }

  /** Frees the counts. An operation that is using them still finishes. */
  void drop() {
    State previous = state;
    changeState(new Dropped());
    if (previous instanceof Counting counting) {
      counting.job.cancel();
    }
    if (previous instanceof Counted counted) {
      CompletableFuture<?> idle =
          lastOperation == null ? completedFuture(true) : lastOperation.completion;
      var _ = idle.thenRun(() -> releaseCounts(counted.counts));
    }
    copy.shared().plans.releaseReference(reference);
  }

  /** Visits every item, which is too slow for the loop. */
  private void releaseCounts(LocalCounts counts) {
    copy.runtime().workers().execute(counts::release);
  }

  private void changeState(State next) {
    boolean valid =
        switch (next) {
          case Counting _ -> state instanceof Uncounted;
          case Counted _, Uncounted _ -> !(state instanceof Uncounted);
          case Dropped _ -> !isDropped();
        };
    if (!valid) {
      throw new IllegalStateException(
          "plan version %x cannot change from %s to %s".formatted(version, state, next));
    }
    if (!isDropped()) {
      state = next;
      chargeChanges();
      sizeListener.run();
    }
  }

  /** The changes only save counting, so the counts forget those that do not fit. */
  private void chargeChanges() {
    changeReservation.setByteCount(0);
    if (state instanceof Counted(LocalCounts counts, _, _, _)) {
      changeReservation.setByteCount(counts.getChangeBytes());
      if (counts.getChangeBytes() > 0
          && !copy.shared().memory.allowsChanges(counts.hasLargeChanges())) {
        counts.stopRecording();
        changeReservation.setByteCount(0);
      }
    }
  }
}
