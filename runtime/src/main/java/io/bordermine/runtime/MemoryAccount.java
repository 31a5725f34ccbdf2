package io.bordermine.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap of one process, as the sum of its {@link Budget}s. Their limits may add up to more than
 * the capacity, because a reservation must fit both its budget and the account. Thread-safe.
 */
public final class MemoryAccount {
  /** The rest of the heap is for the collector, and for objects of a fixed size. */
  private static final double HEAP_FRACTION = 0.875;

  /** Up to its limit divided by this, a budget ignores the others, which cannot then starve it. */
  private static final int GUARANTEED_SHARE_DIVISOR = 8;

  private final long capacityBytes;
  private long totalBytes;

  public MemoryAccount(long heapBytes) {
    capacityBytes = (long) (HEAP_FRACTION * heapBytes);
  }

  public Budget createBudget(long maxBytes) {
    return new Budget(maxBytes);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the capacity that the other budgets leave to {@code budget}; may be negative. */
  public synchronized long getFreeBytesWithout(Budget budget) {
    return capacityBytes - totalBytes + budget.usedBytes;
  }

  /** Waits until the total is within the capacity. Returns false at the timeout. */
  public boolean awaitCapacity(Duration timeout) throws InterruptedException {
    return waitUntil(() -> totalBytes <= capacityBytes, timeout);
  }

  private synchronized boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos = endNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  /** Bytes that are charged to a budget until the first call of {@link #close}. */
  public interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  /** The heap for one purpose. An empty budget admits any size, so no request waits forever. */
  public final class Budget {
    private final long maxBytes;
    private final Map<Object, Allocation> allocationsByKey = new HashMap<>();
    private final Semaphore waiterQueue = new Semaphore(1, true);
    private long usedBytes;

    private record Allocation(long byteCount, int holderCount) {}

    private Budget(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Reports the size of a cache or other structure that enforces its own limit. */
    public void setUsedBytes(long byteCount) {
      synchronized (MemoryAccount.this) {
        addBytes(byteCount - usedBytes);
      }
    }

    public long getUsedBytes() {
      synchronized (MemoryAccount.this) {
        return usedBytes;
      }
    }

    /** Reports a change of the size of a structure that enforces its own limit. */
    public void addUsedBytes(long change) {
      synchronized (MemoryAccount.this) {
        addBytes(change);
      }
    }

    /** Waits until {@code change} fits. Smaller ones overtake it. Returns false at the timeout. */
    public boolean tryAddBytes(long change, Duration timeout) throws InterruptedException {
      return waitUntil(() -> tryAddBytes(change), timeout);
    }

    /** Adds {@code change}, which may be negative, if it fits. */
    public boolean tryAddBytes(long change) {
      synchronized (MemoryAccount.this) {
        boolean fits = canAddBytes(change);
        if (fits) {
          addBytes(change);
        }
        return fits;
      }
    }

    /**
     * Charges an object that already exists, even beyond the limit. Equal keys are charged once.
     */
    public Reservation reserveBytes(Object key, long byteCount) {
      synchronized (MemoryAccount.this) {
        Allocation held = allocationsByKey.get(key);
        if (held == null) {
          addBytes(byteCount);
          held = new Allocation(byteCount, 0);
        }
        allocationsByKey.put(key, new Allocation(held.byteCount(), held.holderCount() + 1));
        return new Holder(key);
      }
    }

    public boolean hasReservation(Object key) {
      synchronized (MemoryAccount.this) {
        return allocationsByKey.containsKey(key);
      }
    }

    /** Returns null if nobody holds {@code key}, and {@code byteCount} does not fit. */
    public @Nullable Reservation tryReserveBytes(Object key, long byteCount) {
      synchronized (MemoryAccount.this) {
        return allocationsByKey.containsKey(key) || canAddBytes(byteCount)
            ? reserveBytes(key, byteCount)
            : null;
      }
    }

    /** Waits in order of arrival and without a timeout, so no holder may wait for a client. */
    public Reservation awaitReservation(Object key, long byteCount) throws InterruptedException {
      synchronized (MemoryAccount.this) {
        if (allocationsByKey.containsKey(key)) {
          return reserveBytes(key, byteCount);
        }
      }
      waiterQueue.acquire();
      try {
        synchronized (MemoryAccount.this) {
          Reservation reservation;
          while ((reservation = tryReserveBytes(key, byteCount)) == null) {
            MemoryAccount.this.wait();
          }
          return reservation;
        }
      } finally {
        waiterQueue.release();
      }
    }

    private boolean canAddBytes(long change) {
      long newBytes = usedBytes + change;
      return change <= 0
          || usedBytes == 0
          || newBytes <= maxBytes / GUARANTEED_SHARE_DIVISOR
          || (newBytes <= maxBytes && totalBytes + change <= capacityBytes);
    }

    private void addBytes(long change) {
      usedBytes += change;
      totalBytes += change;
      if (change < 0) {
        MemoryAccount.this.notifyAll();
      }
    }

    private final class Holder implements Reservation {
      private @Nullable Object key;

      Holder(Object key) {
        this.key = key;
      }

      @Override
      public void close() {
        synchronized (MemoryAccount.this) {
          Allocation held = key == null ? null : allocationsByKey.remove(key);
          if (held != null && held.holderCount() > 1) {
            allocationsByKey.put(key, new Allocation(held.byteCount(), held.holderCount() - 1));
          } else if (held != null) {
            addBytes(-held.byteCount());
          }
          key = null;
        }
      }
    }
  }
}
