package io.bordermine.site.border.resources;

import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.site.border.plans.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Charges the plans, counts and reports of all copies in a process to its {@link MemoryAccount},
 * and limits them. A {@link MemoryBudget} cannot, because it keeps tracked itemsets and excesses
 * whatever their size. Thread-safe.
 */
public final class ProcessMemory {
  /** The rest of the heap is for scans, batches in transit and the collector. */
  private static final double HEAP_FRACTION = 0.7;

  private static final long FIXED_OVERHEAD_BYTES = 96 << 20;
  static final int PLAN_BYTES_PER_ITEMSET = 32;

  /** The peak while a report is built and encoded. */
  private static final int REPORT_BYTES_PER_ITEMSET = 40;

  /** A small plan can still be counted while large ones fill the process. */
  private static final double SMALL_PLAN_HEAP_FRACTION = 0.04;

  /** From this size on, a plan, scan or report is large. A small one never waits for memory. */
  static final int LARGE_ITEMSET_COUNT = 100_000;

  /** The budgets of a small heap. With a third, a process of 384 MiB ran out of heap. */
  private static final double MIN_HEAP_FRACTION = 0.25;

  /** The same for few copies, whose budgets a growing tier may exceed by half. */
  private static final double MIN_UNPACKED_HEAP_FRACTION = 0.4;

  /** One plan of fewer copies fits in what {@link MemoryBudget#checkPlanSize} allows for. */
  private static final int MIN_PACKED_COPY_COUNT = 10;

  /** The changes that counts keep between refreshes may take the heap divided by this. */
  private static final int CHANGE_HEAP_DIVISOR = 8;

  /** The names of the items may take the heap divided by this. */
  private static final int ITEM_HEAP_DIVISOR = 4;

  /** Idle counts may keep expired items while all names take their limit divided by this. */
  private static final int IDLE_ITEM_DIVISOR = 32;

  /** The lists in which a scan collects its counts, including their growth. */
  private static final int SCAN_BYTES_PER_ITEMSET = 32;

  /** The share of the background tasks, and again of those that overtake them. */
  private static final double SCAN_HEAP_FRACTION = 0.125;

  /** Even for a small step, the buffers of a scan's thread take up to a fifth of this. */
  private static final long HEAP_BYTES_PER_SCAN_THREAD = 128 << 20;

  private static final int MIN_SCAN_THREAD_LIMIT = 2;

  private final long heapBytes;
  private final MemoryAccount account;
  private final MemoryAccount.Budget countMemory;
  final MemoryAccount.Budget planMemory;
  private final MemoryAccount.Budget itemMemory;
  private final MemoryAccount.Budget reportMemory;
  private final MemoryAccount.Budget changeMemory;
  private final AtomicLong refusalCount = new AtomicLong();
  private volatile boolean isPacked;

  /** Guarded by this, like {@link #grantedPermits}. */
  private final List<ReportPermit> queuedPermits = new ArrayList<>();

  private final List<ReportPermit> grantedPermits = new ArrayList<>();

  /** The lower fractions leave room for the counts that queries already use. */
  public enum Purpose {
    STANDBY_BUILD(0.875),
    BUILD(0.9375),
    MOVE(1);

    private final double limitFraction;

    Purpose(double limitFraction) {
      this.limitFraction = limitFraction;
    }
  }

  /** One part of the reserved bytes. Its owner releases it by setting it to 0. */
  public static final class Reservation {
    private final MemoryAccount.Budget budget;
    private final AtomicLong byteCount = new AtomicLong();

    private Reservation(MemoryAccount.Budget budget) {
      this.budget = budget;
    }

    public void setByteCount(long newByteCount) {
      budget.addUsedBytes(newByteCount - byteCount.getAndSet(newByteCount));
    }
  }

  /** The memory of one report. */
  public final class ReportPermit {
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private final Job job;
    private long byteCount;

    private ReportPermit(Job job) {
      this.job = job;
    }

    /** Completes on any thread, once a report of {@code reportSize} itemsets may be built. */
    public CompletableFuture<?> acquire(long reportSize) {
      if (reportSize < LARGE_ITEMSET_COUNT) {
        return CompletableFuture.completedFuture(true);
      }
      synchronized (ProcessMemory.this) {
        byteCount = REPORT_BYTES_PER_ITEMSET * reportSize;
        queuedPermits.add(this);
      }
      grantPermits();
      return grant;
    }

    /** Call it once: after the grant, or without {@link #acquire}. */
    public void release() {
      synchronized (ProcessMemory.this) {
        reportMemory.addUsedBytes(grantedPermits.remove(this) ? -byteCount : 0);
      }
      grantPermits();
    }

    private boolean overtakes(ReportPermit other) {
      return ScanTask.overtakes(
          job.getWorkClass(),
          (double) byteCount,
          other.job.getWorkClass(),
          (double) other.byteCount);
    }
  }

  public ProcessMemory(long heapBytes) {
    this.heapBytes = heapBytes;
    account = new MemoryAccount(heapBytes);
    countMemory = account.createBudget(heapBytes);
    planMemory = account.createBudget(heapBytes);
    itemMemory = account.createBudget(getItemByteLimit());
    reportMemory = account.createBudget(heapBytes);
    changeMemory = account.createBudget(heapBytes / CHANGE_HEAP_DIVISOR);
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public MemoryAccount getAccount() {
    return account;
  }

  public long getItemByteLimit() {
    return heapBytes / ITEM_HEAP_DIVISOR;
  }

  /** Records the heap of the item dictionary, which only a refused insert can limit. */
  public void setItemBytes(long byteCount) {
    itemMemory.setUsedBytes(byteCount);
  }

  /** Returns whether the expired items of idle counts could make an insert exceed the limit. */
  public boolean hasManyItems() {
    return itemMemory.getUsedBytes() > getItemByteLimit() / IDLE_ITEM_DIVISOR;
  }

  /** Returns the heap of the plans and the counts. */
  public long getTierBytes() {
    return planMemory.getUsedBytes() + countMemory.getUsedBytes();
  }

  /** Returns a number that changes whenever a plan or a count is refused its memory. */
  public long getRefusalCount() {
    return refusalCount.get();
  }

  /** Returns whether the next build of a plan with {@code itemsetCount} itemsets may not fit. */
  public boolean isNearlyFull(int itemsetCount) {
    return countMemory.getUsedBytes() > computeLimit(itemsetCount, Purpose.STANDBY_BUILD)
        || exceedsUsableBytes();
  }

  public void observeCopyCount(int copyCount) {
    if (copyCount >= MIN_PACKED_COPY_COUNT) {
      isPacked = true;
    }
  }

  /** Returns how many itemsets the running tasks of one urgency may count together. */
  long getScanItemsetLimit() {
    return (long) (SCAN_HEAP_FRACTION * heapBytes / SCAN_BYTES_PER_ITEMSET);
  }

  int getScanThreadLimit() {
    return Math.clamp(
        heapBytes / HEAP_BYTES_PER_SCAN_THREAD, MIN_SCAN_THREAD_LIMIT, Integer.MAX_VALUE);
  }

  public Reservation createReservation() {
    return new Reservation(countMemory);
  }

  /** Creates one for the changes that counts keep between two refreshes. */
  public Reservation createChangeReservation() {
    return new Reservation(changeMemory);
  }

  /** Returns whether the kept changes fit. Large ones leave half of the memory to the others. */
  public boolean allowsChanges(boolean areLarge) {
    return changeMemory.getUsedBytes() <= heapBytes / CHANGE_HEAP_DIVISOR / (areLarge ? 2 : 1);
  }

  public ReportPermit createReportPermit(Job job) {
    return new ReportPermit(job);
  }

  /** Returns whether another plan of {@code itemsetCount} itemsets and its report fit. */
  public boolean hasCapacityFor(int itemsetCount) {
    long byteCount = (long) (PLAN_BYTES_PER_ITEMSET + REPORT_BYTES_PER_ITEMSET) * itemsetCount;
    return !isPacked || countMemory.getUsedBytes() + byteCount <= getUsableBytes();
  }

  /** Refuses to decode a large plan that does not fit beside the counts and the other plans. */
  public void checkPlanSize(long itemsetCount) {
    long byteCount = getTierBytes() + PLAN_BYTES_PER_ITEMSET * itemsetCount;
    double limit = isPacked ? HEAP_FRACTION * heapBytes : (double) account.getCapacityBytes();
    if (itemsetCount >= LARGE_ITEMSET_COUNT && byteCount > limit) {
      throw recordRefusal(
          "with %d itemsets, the plans and counts in the site's process take %d bytes of heap"
              .formatted(itemsetCount, byteCount));
    }
  }

  /** Refuses a plan whose new mapping, which is already charged, does not fit. */
  void checkMapping(long byteCount) {
    if (byteCount >= (long) REPORT_BYTES_PER_ITEMSET * LARGE_ITEMSET_COUNT
        && exceedsUsableBytes()) {
      throw recordRefusal(
          "with a mapping of %d bytes, the plans and counts in the site's process take %d bytes of heap"
              .formatted(byteCount, getTierBytes()));
    }
  }

  private boolean exceedsUsableBytes() {
    return countMemory.getUsedBytes() > getUsableBytes()
        && getTierBytes() > MIN_UNPACKED_HEAP_FRACTION * heapBytes;
  }

  private RefusalException recordRefusal(String message) {
    refusalCount.incrementAndGet();
    return new RefusalException(RefusalReason.TOO_MANY_CANDIDATES, message);
  }

  /** Returns the heap for counts and reports. */
  private double getUsableBytes() {
    return HEAP_FRACTION * heapBytes
        - FIXED_OVERHEAD_BYTES
        - planMemory.getUsedBytes()
        - itemMemory.getUsedBytes();
  }

  /** A permit waits only for earlier and granted ones that it does not overtake. */
  void grantPermits() {
    List<ReportPermit> granted = new ArrayList<>();
    synchronized (this) {
      List<ReportPermit> waiting = new ArrayList<>();
      for (ReportPermit permit : queuedPermits) {
        if (waiting.stream().allMatch(permit::overtakes) && canGrant(permit)) {
          grantedPermits.add(permit);
          reportMemory.addUsedBytes(permit.byteCount);
          granted.add(permit);
        } else {
          waiting.add(permit);
        }
      }
      queuedPermits.removeAll(granted);
    }
    granted.forEach(permit -> permit.grant.complete(true));
  }

  private boolean canGrant(ReportPermit permit) {
    return grantedPermits.stream().allMatch(permit::overtakes)
        || countMemory.getUsedBytes() + reportMemory.getUsedBytes() + permit.byteCount
            <= getUsableBytes();
  }

  /**
   * Refuses if the counts leave no room for a plan of {@code itemsetCount} itemsets and its
   * reports. The largest plan is thus refused first.
   */
  public void checkLimit(int itemsetCount, Purpose purpose) {
    long limit = computeLimit(itemsetCount, purpose);
    if (itemsetCount < LARGE_ITEMSET_COUNT) {
      limit += (long) (SMALL_PLAN_HEAP_FRACTION * heapBytes);
    }
    if (countMemory.getUsedBytes() > limit) {
      throw recordRefusal(
          "with %d itemsets, the counts of all copies in the site's process exceed %d bytes of heap"
              .formatted(itemsetCount, limit));
    }
  }

  private long computeLimit(int itemsetCount, Purpose purpose) {
    double freeBytes =
        isPacked
            ? Math.max(
                getUsableBytes() - (double) REPORT_BYTES_PER_ITEMSET * itemsetCount,
                MIN_HEAP_FRACTION * heapBytes)
            : Math.max(getUsableBytes(), MIN_UNPACKED_HEAP_FRACTION * heapBytes);
    return (long) (purpose.limitFraction * freeBytes);
  }
}
