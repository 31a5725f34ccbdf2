package io.bordermine.site.border.resources;

import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/**
 * One unit of a job's work, and its urgency: first the class, then the size. The {@link
 * ScanScheduler} guards the mutable fields.
 */
final class ScanTask<T> {
  /** A total order that agrees with {@link #overtakes}. */
  static final Comparator<ScanTask<?>> URGENCY_ORDER =
      Comparator.<ScanTask<?>, WorkClass>comparing(task -> task.workClass)
          .thenComparingDouble(task -> task.size)
          .thenComparingLong(task -> task.job.number);

  /** A task overtakes those of its class with at least this many times its size. */
  private static final int MIN_SIZE_RATIO = 3;

  /** A task with up to this multiple of {@link BorderTuning#smallPlanItemsets} is short. */
  private static final int SHORT_SIZE_RATIO = 32;

  /**
   * A short cold scan is larger by this multiple of the limit, so that the warm refreshes and small
   * steps overtake it.
   */
  private static final int COLD_SCAN_RATIO = 2;

  enum Kind {
    /** Work on a few batches, which waits for no other kind of a similar size. */
    UPDATE,
    /** Work on stored counts or on many batches. */
    STEP,
    /** Work that may read the whole window. */
    SCAN
  }

  final Job job;
  final Kind kind;

  /** The most itemsets whose counts the task holds in working memory. */
  final long bufferedItemsetCount;

  final CompletableFuture<T> result = new CompletableFuture<>();

  /** The itemsets to count, times the share of the window in which they are counted. */
  private final double cost;

  private final long maxShortCost;

  /** The cost by which the task is ordered within {@link #workClass}. */
  private double size;

  WorkClass workClass = WorkClass.STANDBY;
  boolean isStarted;
  volatile boolean hasSuspendedThread;

  ScanTask(Job job, Kind kind, double cost, long bufferedItemsetCount, BorderTuning tuning) {
    this.job = job;
    this.kind = kind;
    this.cost = cost;
    this.bufferedItemsetCount = bufferedItemsetCount;
    this.maxShortCost = SHORT_SIZE_RATIO * tuning.smallPlanItemsets();
  }

  /**
   * Follows the job's class. A short cold task competes with the warm ones, and a standby's update
   * with the background work, so that neither waits for a long task of that class.
   */
  void updateWorkClass() {
    WorkClass jobClass = job.getWorkClass();
    size =
        jobClass == WorkClass.COLD && kind == Kind.SCAN && isShort()
            ? cost + COLD_SCAN_RATIO * maxShortCost
            : cost;
    workClass =
        switch (jobClass) {
          case COLD -> isShort() ? WorkClass.WARM : WorkClass.COLD;
          case STANDBY -> isUpdate() ? WorkClass.BACKGROUND : WorkClass.STANDBY;
          case WorkClass other -> other;
        };
  }

  boolean overtakes(ScanTask<?> other) {
    return overtakes(workClass, size, other.workClass, other.size);
  }

  /** The one rule of urgency at a site. It is transitive. */
  static boolean overtakes(
      WorkClass workClass, double size, WorkClass otherClass, double otherSize) {
    return workClass == otherClass
        ? size < otherSize && MIN_SIZE_RATIO * size <= otherSize
        : workClass.compareTo(otherClass) < 0;
  }

  /** Returns whether a thread of {@code other} occupies a core as far as this task is concerned. */
  boolean yieldsTo(ScanTask<?> other) {
    return other.overtakes(this) || (isUpdate() == other.isUpdate() && !overtakes(other));
  }

  private boolean isShort() {
    return cost <= maxShortCost;
  }

  boolean isUpdate() {
    return kind == Kind.UPDATE;
  }

  boolean isForeground() {
    return workClass.compareTo(WorkClass.BACKGROUND) < 0;
  }

  /** Such a task gets most of a core that it shares with one that has not been suspended yet. */
  boolean hasHighThreadPriority() {
    return isForeground() && (isUpdate() || (kind == Kind.STEP && isShort()));
  }

  boolean hasLargeBuffer() {
    return bufferedItemsetCount >= ProcessMemory.LARGE_ITEMSET_COUNT;
  }

  boolean hasSimilarBufferSize(ScanTask<?> other) {
    return Math.max(bufferedItemsetCount, other.bufferedItemsetCount)
        < MIN_SIZE_RATIO * Math.min(bufferedItemsetCount, other.bufferedItemsetCount);
  }
}
