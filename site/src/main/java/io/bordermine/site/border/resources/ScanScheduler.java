package io.bordermine.site.border.resources;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one process. No task waits for the thread or the memory of one that it
 * {@linkplain ScanTask#overtakes overtakes}; otherwise the oldest job goes first. Thread-safe.
 *
 * <p>An urgent task starts at once on a spare thread of the pools. The threads that then exceed the
 * cores are suspended at their next yield point, the least urgent first. The further threads of a
 * scan are queued like tasks, so an urgent scan can use every core.
 *
 * <p>A thread is suspended only for threads that are running, so a simulation never blocks. While
 * tasks wait, the oldest job has periodic turns on one additional thread, so that none starves.
 */
public final class ScanScheduler {
  /** The pause between two turns, in time slices. */
  private static final int TURN_PAUSE_SLICES = 4;

  private final long scanItemsetLimit;
  private final int scanThreadLimit;
  private final long timeSliceNanos;
  private final NavigableSet<Entry> entriesByAge =
      createQueue(
          Comparator.<ScanTask<?>, WorkClass>comparing(task -> task.workClass)
              .thenComparingLong(task -> task.job.number));
  private final NavigableSet<Entry> updatesByUrgency = createQueue(ScanTask.URGENCY_ORDER);
  private final NavigableSet<Entry> scansByUrgency = createQueue(ScanTask.URGENCY_ORDER);
  private final List<Worker> workers = new ArrayList<>();
  private final AtomicLong overtakingCount = new AtomicLong();
  private final AtomicLong suspensionCount = new AtomicLong();
  private OptionalLong lastForegroundNanos = OptionalLong.empty();
  private long entryCount;

  /** Whether an entry is queued, a thread is suspended or a turn is in progress. */
  private volatile boolean isContended;

  /** While {@link #isContended}, the time at which a turn starts or ends. */
  private volatile long turnChangeNanos;

  private boolean isInTurn;
  private @Nullable ScanTask<?> turnTask;

  /** The start of a task or, unless {@code isMain}, of one of its further threads. */
  private record Entry(ScanTask<?> task, boolean isMain, long number, Runnable action) {}

  /** The thread of a started entry. */
  private static final class Worker {
    /** A task's main thread comes last, because it waits for the others. */
    static final Comparator<Worker> URGENCY_ORDER =
        Comparator.comparing((Worker worker) -> worker.task, ScanTask.URGENCY_ORDER)
            .thenComparing(worker -> worker.isMain);

    final Thread thread = Thread.currentThread();
    final ScanTask<?> task;
    final boolean isMain;
    boolean isSuspended;

    Worker(Entry entry) {
      task = entry.task;
      isMain = entry.isMain;
    }
  }

  ScanScheduler(ProcessMemory memory, BorderTuning tuning) {
    this.scanItemsetLimit = memory.getScanItemsetLimit();
    this.scanThreadLimit = memory.getScanThreadLimit();
    this.timeSliceNanos = tuning.timeSlice().toNanos();
  }

  /** Returns enough threads for each worker pool, including the suspended ones of each urgency. */
  public static int computePoolSize(int coreCount) {
    return 4 * coreCount + 8;
  }

  private static NavigableSet<Entry> createQueue(Comparator<ScanTask<?>> order) {
    return new TreeSet<>(Comparator.comparing(Entry::task, order).thenComparingLong(Entry::number));
  }

  synchronized <T> CompletableFuture<T> submitTask(
      ScanTask<T> task, Function<ScanContext, T> body) {
    task.updateWorkClass();
    submitEntry(task, true, () -> runBody(task, body));
    return task.result;
  }

  /** Counts the suspensions, and the starts ahead of the oldest job of the same class. */
  long getPreemptionCount() {
    return getSuspensionCount() + overtakingCount.get();
  }

  long getSuspensionCount() {
    return suspensionCount.get();
  }

  /** Returns whether a scan or step that a query waited for has run since {@code startNanos}. */
  public synchronized boolean hasRunForegroundSince(long startNanos) {
    return workers.stream().anyMatch(worker -> isForegroundScan(worker.task))
        || (lastForegroundNanos.isPresent() && lastForegroundNanos.getAsLong() - startNanos > 0);
  }

  private static boolean isForegroundScan(ScanTask<?> task) {
    return task.isForeground() && !task.isUpdate();
  }

  /** Applies a change of the job's class. */
  synchronized void reorderTasks(Job job) {
    List<Entry> entries = removeEntries(job);
    Stream.concat(entries.stream().map(Entry::task), workers.stream().map(worker -> worker.task))
        .filter(task -> task.job.equals(job))
        .forEach(ScanTask::updateWorkClass);
    entries.forEach(this::addEntry);
    dispatchEntries(job.runtime);
  }

  void cancelTasks(Job job) {
    List<Entry> entries;
    synchronized (this) {
      entries = removeEntries(job);
      dispatchEntries(job.runtime);
    }
    entries.stream().filter(Entry::isMain).forEach(entry -> entry.task.result.cancel(false));
  }

  private synchronized void submitEntry(ScanTask<?> task, boolean isMain, Runnable action) {
    addEntry(new Entry(task, isMain, entryCount++, action));
    dispatchEntries(task.job.runtime);
  }

  private void addEntry(Entry entry) {
    entriesByAge.add(entry);
    (entry.task.isUpdate() ? updatesByUrgency : scansByUrgency).add(entry);
  }

  private void removeEntry(Entry entry) {
    entriesByAge.remove(entry);
    (entry.task.isUpdate() ? updatesByUrgency : scansByUrgency).remove(entry);
  }

  private List<Entry> removeEntries(Job job) {
    List<Entry> entries =
        entriesByAge.stream().filter(entry -> entry.task.job.equals(job)).toList();
    entries.forEach(this::removeEntry);
    return entries;
  }

  /** Call it with the lock held after each change. */
  private void dispatchEntries(NodeRuntime runtime) {
    updateTurn(runtime.loop().nanoTime());
    boolean hasSuspendedThread = updateSuspensions(runtime.parallelism());
    if (!isContended) {
      turnChangeNanos = runtime.loop().nanoTime() + TURN_PAUSE_SLICES * timeSliceNanos;
    }
    isContended = hasSuspendedThread || isInTurn || !entriesByAge.isEmpty();
    Entry next = findNextEntry(runtime.parallelism());
    if (next != null) {
      boolean hasHighPriority = next.task.hasHighThreadPriority();
      (hasHighPriority ? runtime.workers() : runtime.backgroundWorkers())
          .execute(() -> runNextEntry(runtime, hasHighPriority));
    }
  }

  private void updateTurn(long nowNanos) {
    if (isContended && nowNanos - turnChangeNanos >= 0) {
      isInTurn = !isInTurn;
      turnChangeNanos = nowNanos + (isInTurn ? 1 : TURN_PAUSE_SLICES) * timeSliceNanos;
      turnTask = null;
    }
    if (isInTurn && (turnTask == null || turnTask.result.isDone())) {
      turnTask =
          Stream.<ScanTask<?>>concat(
                  workers.stream().filter(worker -> worker.isSuspended).map(worker -> worker.task),
                  entriesByAge.stream()
                      .filter(entry -> entry.isMain && fitsInMemory(entry.task))
                      .map(Entry::task))
              .min(Comparator.comparingLong(task -> task.job.number))
              .orElse(null);
    }
  }

  /** Returns whether any thread is suspended. */
  private boolean updateSuspensions(int coreCount) {
    workers.sort(Worker.URGENCY_ORDER);
    List<ScanTask<?>> running = new ArrayList<>();
    boolean hasResumedThread = false;
    for (Worker worker : workers) {
      ScanTask<?> task = worker.task;
      boolean isSuspended =
          running.size() >= coreCount
              && running.stream().filter(task::yieldsTo).count() >= coreCount
              && !task.job.isCancelled()
              && (!task.equals(turnTask) || running.contains(task));
      hasResumedThread |= worker.isSuspended && !isSuspended;
      worker.isSuspended = isSuspended;
      // The last thread of a task is suspended if any is.
      task.hasSuspendedThread = isSuspended;
      if (!isSuspended) {
        running.add(task);
      }
    }
    if (hasResumedThread) {
      notifyAll();
    }
    return running.size() < workers.size();
  }

  private @Nullable Entry findNextEntry(int coreCount) {
    Entry update = findMostUrgent(updatesByUrgency, coreCount);
    Entry scan = findMostUrgent(scansByUrgency, coreCount);
    Entry urgent =
        update == null || (scan != null && scan.task.overtakes(update.task)) ? scan : update;
    if (urgent != null) {
      return findEntry(
          entriesByAge,
          task -> !urgent.task.overtakes(task) && hasCore(task, coreCount) && fitsInMemory(task));
    }
    return turnTask == null || turnTask.isStarted
        ? null
        : findEntry(entriesByAge, task -> task.equals(turnTask) && fitsInMemory(task));
  }

  /** If the first entry that fits in memory has no core, then no later one has. */
  private @Nullable Entry findMostUrgent(NavigableSet<Entry> queue, int coreCount) {
    Entry entry = findEntry(queue, this::fitsInMemory);
    return entry != null && hasCore(entry.task, coreCount) ? entry : null;
  }

  private static @Nullable Entry findEntry(
      NavigableSet<Entry> queue, Predicate<ScanTask<?>> condition) {
    return queue.stream().filter(entry -> condition.test(entry.task)).findFirst().orElse(null);
  }

  private boolean hasCore(ScanTask<?> task, int coreCount) {
    int threadCount = 0;
    int scanThreadCount = 0;
    for (Worker worker : workers) {
      if (task.yieldsTo(worker.task)) {
        threadCount++;
        scanThreadCount += worker.task.isUpdate() ? 0 : 1;
      }
    }
    return threadCount < coreCount && (task.isUpdate() || scanThreadCount < scanThreadLimit);
  }

  private boolean fitsInMemory(ScanTask<?> task) {
    return task.isStarted || (fitsInProcess(task) && fitsInCopy(task));
  }

  /**
   * A task that a query waits for is not charged for those that it overtakes. Above the limit, one
   * task of each urgency and buffer size still runs.
   */
  private boolean fitsInProcess(ScanTask<?> task) {
    if (!task.hasLargeBuffer()) {
      return true;
    }
    long totalItemsetCount = task.bufferedItemsetCount;
    boolean hasSimilarTask = false;
    for (Worker worker : workers) {
      ScanTask<?> other = worker.task;
      if (worker.isMain && other.hasLargeBuffer()) {
        boolean isOvertaken = task.overtakes(other);
        totalItemsetCount += isOvertaken && task.isForeground() ? 0 : other.bufferedItemsetCount;
        hasSimilarTask |= !isOvertaken && task.hasSimilarBufferSize(other);
      }
    }
    return totalItemsetCount <= scanItemsetLimit || !hasSimilarTask;
  }

  /** Bounds the scans that hold a copy's baskets in memory, even if cores are idle. */
  private boolean fitsInCopy(ScanTask<?> task) {
    return task.isUpdate()
        || workers.stream()
            .noneMatch(worker ->
                worker.isMain
                    && worker.task.kind == task.kind
                    && worker.task.workClass == task.workClass
                    && worker.task.job.site.equals(task.job.site)
                    && !task.overtakes(worker.task));
  }

  private void runNextEntry(NodeRuntime runtime, boolean hasHighPriority) {
    Entry entry;
    Worker worker;
    synchronized (this) {
      entry = findNextEntry(runtime.parallelism());
      if (entry == null || entry.task.hasHighThreadPriority() != hasHighPriority) {
        dispatchEntries(runtime);
        return;
      }
      if (entry.task.overtakes(entriesByAge.first().task)) {
        overtakingCount.incrementAndGet();
      }
      removeEntry(entry);
      entry.task.isStarted = true;
      worker = new Worker(entry);
      workers.add(worker);
      dispatchEntries(runtime);
    }
    try {
      entry.action.run();
    } finally {
      removeWorker(worker, runtime);
    }
  }

  private synchronized void removeWorker(Worker worker, NodeRuntime runtime) {
    workers.remove(worker);
    if (isForegroundScan(worker.task)) {
      lastForegroundNanos = OptionalLong.of(runtime.loop().nanoTime());
    }
    dispatchEntries(runtime);
  }

  private <T> void runBody(ScanTask<T> task, Function<ScanContext, T> body) {
    Job job = task.job;
    long startNanos = job.runtime.loop().nanoTime();
    ScanContext context =
        new ScanContext(
            helper -> submitEntry(task, false, helper),
            job.threadCount,
            job::isCancelled,
            () -> yieldThread(task));
    try {
      context.checkCancellation();
      T value = body.apply(context);
      job.runningNanos.add(job.runtime.loop().nanoTime() - startNanos);
      task.result.complete(value);
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      task.result.completeExceptionally(e);
    }
  }

  private void yieldThread(ScanTask<?> task) {
    NodeRuntime runtime = task.job.runtime;
    if (isContended && runtime.loop().nanoTime() - turnChangeNanos >= 0) {
      synchronized (this) {
        dispatchEntries(runtime);
      }
    }
    if (task.hasSuspendedThread) {
      awaitResumption(task);
    }
  }

  private synchronized void awaitResumption(ScanTask<?> task) {
    Worker worker =
        workers.stream()
            .filter(other -> other.task.equals(task) && other.thread.equals(Thread.currentThread()))
            .findAny()
            .orElseThrow();
    if (worker.isSuspended) {
      suspensionCount.incrementAndGet();
    }
    try {
      while (worker.isSuspended) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the process is stopping");
    }
  }
}
