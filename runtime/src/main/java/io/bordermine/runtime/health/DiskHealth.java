package io.bordermine.runtime.health;

import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The condition of a disk, by the calls on it. A failure lasts until a later probe succeeds. A busy
 * disk does not count as blocked while it completes other calls of the same kind. Thread-safe.
 */
public final class DiskHealth {
  static final Duration STALL_DURATION = Duration.ofSeconds(5);
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration SLOW_CALL_DURATION = Duration.ofSeconds(1);
  private static final int MIN_SLOW_SYNC_COUNT = 3;
  private static final String BLOCKED_PROBLEM = "its calls block";

  private final EventLoop clock;
  private final Map<CallKind, Calls> callsByKind = new EnumMap<>(CallKind.class);

  /** Only a sync of the log is their progress: a disk may overwrite fast, but append slowly. */
  private final Calls logChanges = new Calls();

  private volatile Runnable failureListener = () -> {};
  private @Nullable String failure;
  private boolean isProbeRequested;
  private long failureCount;
  private int consecutiveSlowCount;

  /** A fast call proves nothing about another kind, because it may reach only the cache. */
  public enum CallKind {
    READ,
    WRITE,
    SYNC,
    /** Also a sync of the directory, which returns at once if that is unchanged. */
    METADATA
  }

  private static final class Calls {
    final SequencedSet<RunningCall> running = new LinkedHashSet<>();
    long progressNanos;

    void addCall(RunningCall call) {
      progressNanos = running.isEmpty() ? call.startNanos : progressNanos;
      running.add(call);
    }

    boolean isStalled(long nowNanos) {
      return !running.isEmpty() && nowNanos - progressNanos > STALL_DURATION.toNanos();
    }
  }

  /** Closing it records that the call has returned. */
  public final class RunningCall implements AutoCloseable {
    private final CallKind kind;
    private final boolean changesLog;
    private final Calls calls;
    private final long startNanos = clock.nanoTime();

    private RunningCall(CallKind kind, boolean changesLog) {
      this.kind = kind;
      this.changesLog = changesLog;
      calls = callsByKind.computeIfAbsent(kind, _ -> new Calls());
    }

    @Override
    public void close() {
      if (endCall(this) > CALL_TIMEOUT.toNanos()) {
        recordFailure(BLOCKED_PROBLEM);
      }
    }
  }

  DiskHealth(EventLoop clock) {
    this.clock = clock;
  }

  void setFailureListener(Runnable listener) {
    failureListener = listener;
  }

  public RunningCall startCall(CallKind kind) {
    return startCall(kind, false);
  }

  /** Clients wait for the calls with {@code isOnLog}, so only those make the disk slow. */
  synchronized RunningCall startCall(CallKind kind, boolean isOnLog) {
    var call = new RunningCall(kind, isOnLog && kind != CallKind.READ);
    call.calls.addCall(call);
    if (call.changesLog) {
      logChanges.addCall(call);
    }
    return call;
  }

  /** Returns the duration of {@code call} in nanoseconds. */
  private synchronized long endCall(RunningCall call) {
    long nowNanos = clock.nanoTime();
    long durationNanos = nowNanos - call.startNanos;
    if (call.changesLog && call.kind == CallKind.SYNC) {
      int slowCount =
          durationNanos > STALL_DURATION.toNanos() ? MIN_SLOW_SYNC_COUNT : consecutiveSlowCount + 1;
      consecutiveSlowCount =
          durationNanos < SLOW_CALL_DURATION.toNanos()
              ? 0
              : Math.min(MIN_SLOW_SYNC_COUNT, slowCount);
      logChanges.progressNanos = nowNanos;
    }
    logChanges.running.remove(call);
    call.calls.running.remove(call);
    call.calls.progressNanos = nowNanos;
    return durationNanos;
  }

  public void recordFailure(String reason) {
    boolean isNew;
    synchronized (this) {
      isNew = failure == null;
      // The first failure names the cause, and a constant text is logged once.
      failure = isNew ? reason : failure;
      failureCount++;
    }
    if (isNew) {
      failureListener.run();
    }
  }

  public synchronized void requestProbe() {
    isProbeRequested = true;
  }

  public synchronized long getFailureCount() {
    return failureCount;
  }

  /** Ends the failure, unless there have been more than {@code knownFailureCount}. */
  synchronized void clearFailure(long knownFailureCount) {
    if (failureCount == knownFailureCount) {
      failure = null;
    }
  }

  /** Returns why the disk does not work; empty if it does, however slowly. */
  public synchronized Optional<String> findProblem() {
    return Optional.ofNullable(failure == null && isBlocked() ? BLOCKED_PROBLEM : failure)
        .map(reason -> "the disk fails: " + reason);
  }

  public synchronized boolean isBlocked() {
    long nowNanos = clock.nanoTime();
    return hasTimedOutCall()
        || callsByKind.values().stream().anyMatch(calls -> calls.isStalled(nowNanos));
  }

  /** Returns whether the last syncs of the log were slow, or its changes have stalled. */
  public synchronized boolean isSlow() {
    return consecutiveSlowCount >= MIN_SLOW_SYNC_COUNT || logChanges.isStalled(clock.nanoTime());
  }

  /** Returns whether only a probe can show that the disk works. */
  synchronized boolean takeProbeRequest() {
    boolean wasRequested = isProbeRequested;
    isProbeRequested = false;
    return wasRequested || failure != null;
  }

  synchronized boolean hasTimedOutCall() {
    return hasCallOlderThan(CALL_TIMEOUT);
  }

  synchronized boolean hasOverdueCall() {
    return hasCallOlderThan(SLOW_CALL_DURATION);
  }

  private boolean hasCallOlderThan(Duration age) {
    long nowNanos = clock.nanoTime();
    return callsByKind.values().stream()
        .anyMatch(calls ->
            !calls.running.isEmpty()
                && nowNanos - calls.running.getFirst().startNanos > age.toNanos());
  }
}
