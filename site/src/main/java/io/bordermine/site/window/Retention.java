package io.bordermine.site.window;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.index.RetainedDate;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.RetentionPlan;
import io.bordermine.site.partitions.RetentionPlan.Result;
import io.bordermine.site.replication.ReplicatedLog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Retains the batches that leave the automatic window, until evidence that needs no wall clock
 * shows that they were due. See journal/decisions/retention.md. Confined to the site's event loop.
 */
final class Retention {
  private static final Duration MIN_RUN_TIME = Duration.ofDays(7);

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final LogIndex index;
  private final RetentionTimer timer;

  Retention(NodeRuntime runtime, ReplicatedLog log) {
    this.log = log;
    loop = runtime.loop();
    index = log.getIndex();
    timer = new RetentionTimer(runtime);
  }

  /** Call it periodically on every copy, because any may become the primary. */
  void advanceTime(int windowDays) {
    if (log.getState().committed() == null || windowDays == 0 || !index.hasRetainedBatches()) {
      timer.skipTime();
      return;
    }
    // A window spans `windowDays` + 2 dates, so it cannot hold a date and that many later ones.
    long firstKeptDay = index.findLatestDay(windowDays + 2L);
    timer.advanceTime(
        index.listRetainedDates().stream().filter(date -> date.epochDay() < firstKeptDay).toList());
  }

  /**
   * Retains the live batches before the window, or else purges one such date that is due.
   *
   * @param firstDay supplies the window's current first epoch day
   */
  CompletableFuture<Result> expireBatchesBefore(IntSupplier firstDay) {
    Supplier<DayRange> expired = () -> getDaysBefore(firstDay.getAsInt());
    int lastDay = expired.get().lastDay();
    if (index.findLiveInserts(Integer.MIN_VALUE, lastDay, 1).length > 0) {
      return applyTransition(Transition.TRANSITION_RETAIN, expired);
    }
    return index.listRetainedDates().stream()
        .filter(date -> date.epochDay() <= lastDay)
        .filter(date -> timer.getElapsedTime(date).compareTo(MIN_RUN_TIME) >= 0)
        .findFirst()
        .map(date ->
            applyTransition(
                Transition.TRANSITION_PURGE,
                () ->
                    new DayRange(
                        date.epochDay(), Math.min(date.epochDay(), expired.get().lastDay()))))
        .orElseGet(() -> CompletableFuture.completedFuture(Result.NONE));
  }

  private static DayRange getDaysBefore(int firstDay) {
    return new DayRange(Integer.MIN_VALUE, Math.max(Integer.MIN_VALUE + 1, firstDay) - 1);
  }

  long countBasketsFrom(int firstDay) {
    return index.listRetainedDates().stream()
        .filter(date -> date.epochDay() >= firstDay)
        .mapToLong(RetainedDate::basketCount)
        .sum();
  }

  /**
   * Logs {@code transition} for each batch of {@code range} that it applies to. Each group reads
   * the range again, so that an expiry and a reinsertion never undo each other after a change of
   * the window.
   */
  CompletableFuture<Result> applyTransition(Transition transition, Supplier<DayRange> range) {
    var total = new CompletableFuture<Result>();
    submitGroup(() -> new RetentionPlan(transition, range.get()), Result.NONE, total);
    return total;
  }

  private void submitGroup(
      Supplier<RetentionPlan> plans, Result earlier, CompletableFuture<Result> total) {
    RetentionPlan plan = plans.get();
    loop.whenComplete(
        log.submitCommand(() -> {}, planner -> planner.changeRetention(plan)),
        result -> {
          if (result.batchCount() == 0) {
            total.complete(earlier);
          } else {
            submitGroup(plans, earlier.add(result), total);
          }
        },
        total::completeExceptionally);
  }
}
