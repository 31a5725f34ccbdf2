package io.bordermine.site.border.resources;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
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

  /** How many changed baskets can be counted in that time. */
  private static final int BASKET_COST_DIVISOR = 4;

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
    return shared.scans.submitTask(
        this, Math.max(itemsetCount, shared.tuning.smallPlanItemsets()), itemsetCount, true, body);
  }

  /** Queues work on stored counts and changed baskets, which overtakes even small scans. */
  public <T> CompletableFuture<T> submitStep(
      long itemsetCount, long basketCount, Function<ScanContext, T> body) {
    return shared.scans.submitTask(
        this,
        itemsetCount / READ_COST_DIVISOR + basketCount / BASKET_COST_DIVISOR,
        itemsetCount,
        false,
        body);
  }

  /** Queues work on a few batches, for threads that the operating system prefers to scans. */
  public <T> CompletableFuture<T> submitUpdate(long itemsetCount, Function<ScanContext, T> body) {
    return shared.updates.submitTask(this, itemsetCount, itemsetCount, false, body);
  }

  /** Queues a pass over itemsets. It cannot yield, so a long one must not delay the updates. */
  public <T> CompletableFuture<T> submitPass(long itemsetCount, Supplier<T> body) {
    return itemsetCount <= MAX_SHORT_PASS_ITEMSETS
        ? submitUpdate(0, _ -> body.get())
        : shared.scans.submitTask(
            this, itemsetCount / READ_COST_DIVISOR, 0, false, _ -> body.get());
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
    shared.updates.cancelTasks(this);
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
      shared.updates.reorderTasks(this);
      awaitedJobs.forEach(Job::updateWorkClass);
    }
  }

  private static WorkClass selectMoreUrgent(WorkClass first, WorkClass second) {
    return first.compareTo(second) <= 0 ? first : second;
  }
}
