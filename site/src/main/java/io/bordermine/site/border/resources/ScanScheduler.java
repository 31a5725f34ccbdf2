package io.bordermine.site.border.resources;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one process on one thread pool, by class and then oldest job first.
 * Thread-safe.
 *
 * <p>No thread ever waits for a queued task. When all threads are busy, a scan's yield hook runs a
 * task of a more urgent class, or a much smaller one of its own, and the scan then resumes. The
 * further threads of a scan are tasks too, so an urgent scan can borrow every thread.
 *
 * <p>With {@code limitsMemory}, idle threads follow the same rule within one copy and class, which
 * bounds the number of scans that hold memory. The large tasks of all copies follow it once they
 * would count more than {@code scanItemsetLimit} itemsets together.
 */
public final class ScanScheduler {
  /** A task overtakes those of its class with at least this many times its itemsets. */
  private static final int MIN_SIZE_RATIO = 3;

  /** The least size of a task is {@link #smallPlanItemsets} divided by this. */
  private static final int MIN_SIZE_DIVISOR = 8;

  /** A task with up to this multiple of {@link #smallPlanItemsets} is short. */
  private static final int SHORT_SIZE_RATIO = 32;

  /** After a suspension, a task yields to none of its class for that time divided by this. */
  private static final int TURN_DIVISOR = 4;

  private final Function<NodeRuntime, Executor> poolSelector;
  private final boolean limitsMemory;
  private final long scanItemsetLimit;
  private final int threadLimit;
  private final long timeSliceNanos;
  private final long smallPlanItemsets;
  private final NavigableSet<Entry> entriesByAge = createQueue(task -> task.job.number);
  private final NavigableSet<Entry> entriesBySize = createQueue(task -> task.itemsetCount);

  /** The first admissible one of {@link #entriesBySize} while all threads are busy. */
  private volatile @Nullable Entry preemptingEntry;

  private final AtomicLong preemptionCount = new AtomicLong();
  private final Map<String, List<Task<?>>> runningTasksBySite = new HashMap<>();
  private final List<Task<?>> runningLargeTasks = new ArrayList<>();
  private final List<Task<?>> foregroundTasks = new ArrayList<>();
  private OptionalLong lastForegroundNanos = OptionalLong.empty();
  private long entryCount;
  private int busyThreadCount;

  /** The start of a task or of one of its further threads, under the class that its job had. */
  private record Entry(
      Task<?> task, WorkClass workClass, long number, Runnable action, Runnable cancellation) {}

  ScanScheduler(
      Function<NodeRuntime, Executor> poolSelector,
      boolean limitsMemory,
      ProcessMemory memory,
      BorderTuning tuning) {
    this.scanItemsetLimit = memory.getScanItemsetLimit();
    this.threadLimit = limitsMemory ? memory.getScanThreadLimit() : Integer.MAX_VALUE;
    this.limitsMemory = limitsMemory;
    this.poolSelector = poolSelector;
    this.timeSliceNanos = tuning.timeSlice().toNanos();
    this.smallPlanItemsets = tuning.smallPlanItemsets();
  }

  private static NavigableSet<Entry> createQueue(ToLongFunction<Task<?>> sortKey) {
    return new TreeSet<>(
        Comparator.comparing(Entry::workClass)
            .thenComparingLong(entry -> sortKey.applyAsLong(entry.task))
            .thenComparingLong(Entry::number));
  }

  /**
   * A scan and a task that is none wait for each other only for threads or memory.
   *
   * @param bufferedItemsetCount the most itemsets whose counts the task holds in working memory
   */
  <T> CompletableFuture<T> submitTask(
      Job job,
      long itemsetCount,
      long bufferedItemsetCount,
      boolean isScan,
      Function<ScanContext, T> body) {
    Task<T> task =
        new Task<>(
            job,
            Math.max(itemsetCount, 1 + smallPlanItemsets / MIN_SIZE_DIVISOR),
            bufferedItemsetCount,
            isScan);
    addEntry(task, () -> task.runBody(body), () -> task.result.cancel(false));
    return task.result;
  }

  long getPreemptionCount() {
    return preemptionCount.get();
  }

  /** Returns whether a task that a query waited for has run since {@code startNanos}. */
  public synchronized boolean hasRunForegroundSince(long startNanos) {
    return !foregroundTasks.isEmpty()
        || (lastForegroundNanos.isPresent() && lastForegroundNanos.getAsLong() - startNanos > 0);
  }

  /** Applies a change of the job's class. */
  synchronized void reorderTasks(Job job) {
    removeEntries(job).forEach(entry -> addEntry(entry.task, entry.action, entry.cancellation));
  }

  void cancelTasks(Job job) {
    removeEntries(job).forEach(entry -> entry.cancellation.run());
  }

  private synchronized void addEntry(Task<?> task, Runnable action, Runnable cancellation) {
    Entry entry = new Entry(task, task.getWorkClass(), entryCount++, action, cancellation);
    entriesByAge.add(entry);
    entriesBySize.add(entry);
    dispatchEntries(task.job.runtime);
  }

  private synchronized List<Entry> removeEntries(Job job) {
    List<Entry> entries =
        entriesByAge.stream().filter(entry -> entry.task.job.equals(job)).toList();
    entries.forEach(this::removeEntry);
    return entries;
  }

  private void removeEntry(Entry entry) {
    entriesByAge.remove(entry);
    entriesBySize.remove(entry);
    dispatchEntries(entry.task.job.runtime);
  }

  /** Returns false if another thread has taken the entry. */
  private synchronized boolean startEntry(Entry entry) {
    if (!entriesByAge.contains(entry)) {
      return false;
    }
    if (!entry.task.started) {
      entry.task.started = true;
      listRunningTasks(entry.task).add(entry.task);
      if (entry.task.isLarge()) {
        runningLargeTasks.add(entry.task);
      }
      if (entry.workClass.compareTo(WorkClass.BACKGROUND) < 0) {
        foregroundTasks.add(entry.task);
      }
    }
    removeEntry(entry);
    return true;
  }

  private synchronized void endTask(Task<?> task) {
    listRunningTasks(task).remove(task);
    runningLargeTasks.remove(task);
    if (foregroundTasks.remove(task)) {
      lastForegroundNanos = OptionalLong.of(task.readClock());
    }
    dispatchEntries(task.job.runtime);
  }

  private List<Task<?>> listRunningTasks(Task<?> task) {
    return runningTasksBySite.computeIfAbsent(task.job.site, _ -> new ArrayList<>());
  }

  private @Nullable Entry findAdmissible(NavigableSet<Entry> queue) {
    return queue.stream().filter(this::isAdmissible).findFirst().orElse(null);
  }

  private boolean isAdmissible(Entry entry) {
    return entry.task.started || (fitsInProcess(entry) && fitsInCopy(entry));
  }

  /** A task waits neither for a less urgent one nor for one of a very different size. */
  private boolean fitsInProcess(Entry entry) {
    if (!entry.task.isLarge()) {
      return true;
    }
    long totalItemsetCount = entry.task.bufferedItemsetCount;
    boolean hasSimilarTask = false;
    for (Task<?> running : runningLargeTasks) {
      totalItemsetCount += running.bufferedItemsetCount;
      hasSimilarTask |=
          running.getWorkClass().compareTo(entry.workClass) <= 0
              && running.hasSimilarBufferSize(entry.task);
    }
    return totalItemsetCount <= scanItemsetLimit || !hasSimilarTask;
  }

  private boolean fitsInCopy(Entry entry) {
    return !limitsMemory
        || listRunningTasks(entry.task).stream()
            .allMatch(running ->
                running.getWorkClass() != entry.workClass
                    || running.isScan != entry.task.isScan
                    || entry.task.isMuchSmallerThan(running));
  }

  /** Call it with the lock held after each change. */
  private void dispatchEntries(NodeRuntime runtime) {
    boolean saturated = isSaturated(runtime);
    Entry smallest = findAdmissible(entriesBySize);
    preemptingEntry = saturated ? smallest : null;
    if (!saturated && smallest != null) {
      poolSelector.apply(runtime).execute(() -> runOldestEntry(runtime));
    }
  }

  private boolean isSaturated(NodeRuntime runtime) {
    return busyThreadCount >= Math.min(threadLimit, runtime.parallelism());
  }

  private void runOldestEntry(NodeRuntime runtime) {
    Entry entry;
    synchronized (this) {
      entry = findAdmissible(entriesByAge);
      if (entry == null || isSaturated(runtime)) {
        return;
      }

      busyThreadCount++;
      startEntry(entry);
    }
    try {
      entry.action.run();
    } finally {
      synchronized (this) {
        busyThreadCount--;
        dispatchEntries(runtime);
      }
    }
  }

  private final class Task<T> {
    final Job job;
    final long itemsetCount;
    final long bufferedItemsetCount;
    final boolean isScan;
    final CompletableFuture<T> result = new CompletableFuture<>();

    /** Until this time the task yields to none of its class, so that it cannot starve. */
    private volatile long turnEndNanos;

    /** Guarded by the scheduler. */
    boolean started;

    Task(Job job, long itemsetCount, long bufferedItemsetCount, boolean isScan) {
      this.bufferedItemsetCount = bufferedItemsetCount;
      this.isScan = isScan;
      this.job = job;
      this.itemsetCount = itemsetCount;
    }

    void runBody(Function<ScanContext, T> body) {
      long startNanos = readClock();
      turnEndNanos = startNanos;
      ScanContext context =
          new ScanContext(
              helper -> addEntry(this, helper, () -> {}),
              job.threadCount,
              job::isCancelled,
              this::yieldThread);
      try {
        context.checkCancellation();
        T value = body.apply(context);
        job.runningNanos.add(readClock() - startNanos);
        result.complete(value);
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
        result.completeExceptionally(e);
      } finally {
        endTask(this);
      }
    }

    private void yieldThread() {
      for (Entry next; (next = preemptingEntry) != null && isPreemptedBy(next); ) {
        if (startEntry(next)) {
          preemptionCount.incrementAndGet();
          long startNanos = readClock();
          next.action.run();
          if (next.workClass == getWorkClass()) {
            startTurn(startNanos);
          }
        }
      }
    }

    private void startTurn(long suspensionNanos) {
      long now = readClock();
      turnEndNanos = now + Math.min(timeSliceNanos, (now - suspensionNanos) / TURN_DIVISOR);
    }

    private boolean isPreemptedBy(Entry other) {
      int order = other.workClass.compareTo(getWorkClass());
      return order < 0
          || (order == 0 && other.task.isMuchSmallerThan(this) && readClock() - turnEndNanos >= 0);
    }

    /** A short cold task competes with the warm ones, so that it waits for no long one. */
    WorkClass getWorkClass() {
      WorkClass workClass = job.getWorkClass();
      return workClass == WorkClass.COLD && itemsetCount <= SHORT_SIZE_RATIO * smallPlanItemsets
          ? WorkClass.WARM
          : workClass;
    }

    boolean isMuchSmallerThan(Task<?> other) {
      return itemsetCount * MIN_SIZE_RATIO <= other.itemsetCount;
    }

    boolean isLarge() {
      return bufferedItemsetCount >= ProcessMemory.LARGE_ITEMSET_COUNT;
    }

    boolean hasSimilarBufferSize(Task<?> other) {
      return Math.max(bufferedItemsetCount, other.bufferedItemsetCount)
          < MIN_SIZE_RATIO * Math.min(bufferedItemsetCount, other.bufferedItemsetCount);
    }

    private long readClock() {
      return job.runtime.loop().nanoTime();
    }
  }
}
