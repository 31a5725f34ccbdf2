package io.bordermine.site.border.resources;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.border.resources.ScanTask.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The priority and the cancellation of one request or maintenance operation. A job inherits the
 * class of the jobs that wait for it. Any thread may submit a task; the other mutators are confined
 * to the copy's event loop.
 */
public final class Job {
  /** A pass over this many itemsets takes a few milliseconds. */
  private static final long MAX_SHORT_PASS_ITEMSETS = 200_000;

  /** How many stored counts can be read in the time that a scan takes for one itemset. */
  private static final int READ_COST_DIVISOR = 64;

  final NodeRuntime runtime;
  final String site;
  final int threadCount;

  /** Ascends with the time of creation. */
  final long number;

  /** The time that this job's finished tasks have run. */
  public final LongAdder runningNanos = new LongAdder();

  private final SharedResources shared;
  private final List<Job> waiters = new ArrayList<>();
  private final List<Job> awaitedJobs = new ArrayList<>();
  private WorkClass ownClass;
  private volatile WorkClass workClass;
  private volatile boolean cancelled;

  Job(
      SharedResources shared,
      NodeRuntime runtime,
      String site,
      int threadCount,
      long number,
      WorkClass workClass) {
    this.shared = shared;
    this.runtime = runtime;
    this.site = site;
    this.threadCount = threadCount;
    this.number = number;
    this.ownClass = workClass;
    this.workClass = workClass;
  }

  public WorkClass getWorkClass() {
    return workClass;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /**
   * Queues work that may read the whole window.
   *
   * @param itemsetCount the number of itemsets to count, as an estimate of the cost
   */
  public <T> CompletableFuture<T> submitScan(long itemsetCount, Function<ScanContext, T> body) {
    return submitTask(
        Kind.SCAN,
        (double) Math.max(itemsetCount, shared.tuning.smallPlanItemsets()),
        itemsetCount,
        body);
  }

  /** Queues {@code move} together with work on {@code storedCount} stored counts. */
  public <T> CompletableFuture<T> submitStep(
      long storedCount, CountMove move, Function<ScanContext, T> body) {
    return submitTask(
        Kind.STEP,
        (double) storedCount / READ_COST_DIVISOR + move.computeSize(),
        Math.max(storedCount, move.countChangedItemsets()),
        body);
  }

  /** Queues a few milliseconds of work on the counts of {@code itemsetCount} itemsets. */
  public <T> CompletableFuture<T> submitUpdate(long itemsetCount, Function<ScanContext, T> body) {
    return submitUpdate(new CountMove(itemsetCount, 0, 0), body);
  }

  /** Queues a move over a few batches. */
  public <T> CompletableFuture<T> submitUpdate(CountMove move, Function<ScanContext, T> body) {
    return submitTask(Kind.UPDATE, move.computeSize(), move.countChangedItemsets(), body);
  }

  /** Queues a pass over itemsets, which cannot yield. A short one overtakes all of its class. */
  public <T> CompletableFuture<T> submitPass(long itemsetCount, Supplier<T> body) {
    return itemsetCount <= MAX_SHORT_PASS_ITEMSETS
        ? submitUpdate(0, _ -> body.get())
        : submitTask(Kind.STEP, (double) itemsetCount / READ_COST_DIVISOR, 0, _ -> body.get());
  }

  private <T> CompletableFuture<T> submitTask(
      Kind kind, double size, long bufferedItemsetCount, Function<ScanContext, T> body) {
    return shared.scans.submitTask(
        new ScanTask<>(this, kind, size, bufferedItemsetCount, shared.tuning), body);
  }

  public void promoteTo(WorkClass newClass) {
    ownClass = selectMoreUrgent(ownClass, newClass);
    updateWorkClass();
  }

  /** Passes this job's class on to {@code other} until {@code result} completes on the loop. */
  public <T> CompletableFuture<T> awaitJob(Job other, CompletableFuture<T> result) {
    awaitedJobs.add(other);
    other.waiters.add(this);
    other.updateWorkClass();
    return result.whenComplete((_, _) -> {
      awaitedJobs.remove(other);
      other.waiters.remove(this);
      other.updateWorkClass();
    });
  }

  /** Fails the queued tasks now. A running task fails when it next yields. */
  public void cancel() {
    cancelled = true;
    shared.scans.cancelTasks(this);
    awaitedJobs.forEach(Job::updateWorkClass);
  }

  private void updateWorkClass() {
    WorkClass updated =
        waiters.stream()
            .filter(waiter -> !waiter.cancelled)
            .map(Job::getWorkClass)
            .reduce(ownClass, Job::selectMoreUrgent);
    if (updated != workClass) {
      workClass = updated;
      shared.scans.reorderTasks(this);
      awaitedJobs.forEach(Job::updateWorkClass);
      shared.memory.grantPermits();
    }
  }

  private static WorkClass selectMoreUrgent(WorkClass first, WorkClass second) {
    return first.compareTo(second) <= 0 ? first : second;
  }
}
