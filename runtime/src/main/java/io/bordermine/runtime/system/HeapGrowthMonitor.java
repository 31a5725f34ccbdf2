package io.bordermine.runtime.system;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts a concurrent collection whenever the old generation has grown by a fixed size. G1 waits
 * for a fraction of the heap's capacity, which every large array raises. See
 * journal/site-memory.md.
 */
public final class HeapGrowthMonitor {
  private static final long MAX_GROWTH_BYTES = 64 << 20;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long lowestBytes = Long.MAX_VALUE;
  private long previousBytes;
  private long previousPauseCount;

  /** Does nothing without {@code -XX:+ExplicitGCInvokesConcurrent}, or with another collector. */
  public static void startIfEnabled() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(jvm.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (pool.getName().equals("G1 Old Gen")) {
          Thread.ofPlatform().name("heap-monitor").daemon().start(() -> monitorPool(pool));
        }
      }
    }
  }

  private static void monitorPool(MemoryPoolMXBean pool) {
    var monitor = new HeapGrowthMonitor();
    var collectors = ManagementFactory.getGarbageCollectorMXBeans();
    while (true) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      long pauseCount =
          collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
      if (monitor.recordSample(pool.getUsage().getUsed(), pauseCount)) {
        System.gc();
      }
    }
  }

  /**
   * Returns whether a collection is due. Only growth that has survived a pause counts: a safepoint
   * would wait for a thread that is still zeroing a large array.
   */
  boolean recordSample(long usedBytes, long pauseCount) {
    lowestBytes = Math.min(lowestBytes, usedBytes);
    boolean due =
        pauseCount > previousPauseCount
            && Math.min(previousBytes, usedBytes) - lowestBytes > MAX_GROWTH_BYTES;
    previousBytes = usedBytes;
    previousPauseCount = pauseCount;
    lowestBytes = due ? usedBytes : lowestBytes;
    return due;
  }
}
