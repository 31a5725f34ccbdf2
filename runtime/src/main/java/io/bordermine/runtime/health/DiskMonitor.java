package io.bordermine.runtime.health;

import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Observes every call on a node's disk, and probes it, so that an idle node also notices a failure
 * and a recovery. Thread-safe.
 */
public final class DiskMonitor implements Cancellable {
  /** The sync duration of a disk that does not work. */
  public static final Duration FAILED_SYNC_DURATION = Duration.ofMillis(Integer.MAX_VALUE);

  private static final String PROBE_FILE = "write-probe.tmp";
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int IDLE_PROBE_TICK_COUNT = 10;
  private static final int OVERWRITTEN_BYTES = 4 << 10;
  private static final int ALLOCATED_BYTES = 64 << 10;

  private final DiskHealth health;
  private final NodeRuntime runtime;
  private final Disk logDisk;
  private final boolean probesEachTick;
  private final List<Action> checks = new CopyOnWriteArrayList<>();
  private volatile Runnable listener = () -> {};
  private volatile boolean cancelled;
  private volatile boolean hasFailedOverwrite;
  private volatile boolean hasFailedProbe;
  private volatile OptionalLong probeStartNanos = OptionalLong.empty();
  private volatile long lastSyncNanos;
  private final AtomicInteger ticksWithoutProbe = new AtomicInteger();
  private int ticksUntilProbe;

  /** Blocking calls on the disk. */
  public interface Action {
    void run() throws IOException;
  }

  /** With {@code probesEachTick}, each second also tests that the disk has free space. */
  public DiskMonitor(NodeRuntime runtime, boolean probesEachTick) {
    this.probesEachTick = probesEachTick;
    health = new DiskHealth(runtime.loop());
    this.runtime = monitorRuntime(runtime);
    logDisk = new MonitoredDisk(runtime.disk(), health, true, !probesEachTick);
  }

  public DiskHealth getHealth() {
    return health;
  }

  /** Returns the constructor's runtime, with a disk whose calls are observed. */
  public NodeRuntime getRuntime() {
    return runtime;
  }

  /** Does the same for another directory of the node. */
  public NodeRuntime monitorRuntime(NodeRuntime other) {
    return other.withDisk(new MonitoredDisk(other.disk(), health, false, !probesEachTick));
  }

  /** Returns the disk for the writes that clients wait for. */
  public Disk getLogDisk() {
    return logDisk;
  }

  /** Makes each probe run {@code check}, for a file that may fail alone. */
  public void addCheck(Action check) {
    checks.add(check);
  }

  /** {@code onChange} runs on the event loop whenever the disk's condition may have changed. */
  public void start(Runnable onChange) {
    listener = onChange;
    health.setFailureListener(() -> runtime.loop().execute(this::notifyListener));
    runtime.loop().execute(this::runTick);
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  /** Returns whether the disk rewrites and reads a file, which a full one does too. */
  public boolean canOverwrite() {
    return !hasFailedOverwrite && !health.isBlocked();
  }

  /** Returns whether calls take seconds, but may still succeed. A peer may then be no better. */
  public boolean isStalling() {
    return !hasFailedProbe
        && !health.hasTimedOutCall()
        && (health.hasOverdueCall() || lastSyncNanos > DiskHealth.STALL_DURATION.toNanos());
  }

  /** Returns the duration of the last probe's sync, or of the running probe if that is longer. */
  public Duration getSyncDuration() {
    if (health.findProblem().isPresent()) {
      return FAILED_SYNC_DURATION;
    }
    long nowNanos = runtime.loop().nanoTime();
    return Duration.ofNanos(Math.max(lastSyncNanos, nowNanos - probeStartNanos.orElse(nowNanos)));
  }

  /** Blocks, and throws unless the disk takes {@code byteCount} more bytes. */
  public void requireSpace(int byteCount) throws IOException {
    try (Disk.File file = runtime.disk().open(PROBE_FILE)) {
      extendFile(file, byteCount);
    }
  }

  /** Returns the seconds since a probe last wrote, synced and read its file. */
  public int getSecondsWithoutProbe() {
    return ticksWithoutProbe.get();
  }

  private void runTick() {
    if (cancelled) {
      return;
    }
    ticksWithoutProbe.incrementAndGet();
    if (probeStartNanos.isEmpty()
        && (--ticksUntilProbe <= 0
            || probesEachTick
            || health.takeProbeRequest()
            || isStalling())) {
      ticksUntilProbe = IDLE_PROBE_TICK_COUNT;
      probeStartNanos = OptionalLong.of(runtime.loop().nanoTime());
      // Blocked calls of other nodes of the process may occupy every thread of the disk executor.
      runtime.isolatedExecutor().execute(this::runProbe);
    }
    notifyListener();
    runtime.loop().schedule(TICK, this::runTick);
  }

  private void notifyListener() {
    if (!cancelled) {
      listener.run();
    }
  }

  private void runProbe() {
    long failureCount = health.getFailureCount();
    boolean hasOverwritten = false;
    try (Disk.File file = runtime.disk().open(PROBE_FILE)) {
      // A full disk may have had no space for the file, which says nothing about an overwrite.
      hasOverwritten = file.size() < OVERWRITTEN_BYTES;
      overwriteFile(file);
      hasOverwritten = lastSyncNanos <= DiskHealth.CALL_TIMEOUT.toNanos();
      if (probesEachTick || health.findProblem().isPresent()) {
        extendFile(file, ALLOCATED_BYTES);
      }
      ticksWithoutProbe.set(0);
      for (Action check : checks) {
        check.run();
      }
      hasFailedProbe = false;
      health.clearFailure(failureCount);
    } catch (IOException e) {
      hasFailedProbe = true;
      health.recordFailure(String.valueOf(e.getMessage()));
    } finally {
      hasFailedOverwrite = !hasOverwritten;
      runtime.loop().execute(this::finishProbe);
    }
  }

  private void overwriteFile(Disk.File file) throws IOException {
    file.write(0, ByteBuffer.allocate(OVERWRITTEN_BYTES));
    long startNanos = runtime.loop().nanoTime();
    file.sync();
    lastSyncNanos = runtime.loop().nanoTime() - startNanos;
    file.read(0, ByteBuffer.allocate(OVERWRITTEN_BYTES));
  }

  /** Free space does not reflect a quota, so only an allocation shows that a write would fit. */
  private static void extendFile(Disk.File file, int byteCount) throws IOException {
    try {
      file.write(OVERWRITTEN_BYTES, ByteBuffer.allocate(byteCount));
    } finally {
      file.truncate(OVERWRITTEN_BYTES);
    }
  }

  private void finishProbe() {
    probeStartNanos = OptionalLong.empty();
    notifyListener();
  }
}
