package io.bordermine.simulation;

import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of a node's process, from its start to its crash, and its event loop. */
final class SimulatedProcess implements EventLoop {
  private static final Duration BLOCKED_CALL_INTERVAL = Duration.ofMillis(100);

  final Map<String, Listener> listeners = new HashMap<>();
  private final Simulation simulation;
  private final SimulatedNode node;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  // Monotonic clocks of different processes are not comparable.
  private final long clockOrigin;
  private final Queue<Runnable> deferredPoolTasks = new ArrayDeque<>();
  private boolean hasBlockedTask;
  private boolean paused;

  /** The disk's sync count at the start of the running disk task, or -1. */
  private long initialSyncCount = -1;

  record Listener(EventLoop loop, Function<Connection, Connection.Handler> acceptor) {}

  SimulatedProcess(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    clockOrigin = simulation.getRandom().nextLong(Duration.ofDays(100).toNanos());
  }

  @Override
  public long nanoTime() {
    return clockOrigin + getTaskTime();
  }

  @Override
  public long getUptimeMillis() {
    return node.getUptimeMillis();
  }

  @Override
  public long currentTimeMillis() {
    return node.getCurrentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    executeAt(getTaskTime(), task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(task);
    executeAt(simulation.getNanoTime() + Math.max(0, delay.toNanos()), timer);
    return timer;
  }

  void runDiskTask(Runnable task) {
    runPoolTask(() -> {
      initialSyncCount = node.getDisk().getSyncCount();
      try {
        task.run();
      } finally {
        initialSyncCount = -1;
      }
    });
  }

  /** A blocked task may hold a lock, so it stops all pools, and only the event loop goes on. */
  void runPoolTask(Runnable task) {
    if (hasBlockedTask) {
      deferredPoolTasks.add(task);
    } else if (node.getDisk().mayBlock()) {
      continueTask(new BlockableTask(task));
    } else {
      task.run();
    }
  }

  private void continueTask(BlockableTask task) {
    hasBlockedTask = false;
    hasBlockedTask = !task.resumeTask();
    if (hasBlockedTask) {
      simulation.schedule(BLOCKED_CALL_INTERVAL, () -> retryBlockedTask(task));
    }
    while (!hasBlockedTask && isRunning() && !deferredPoolTasks.isEmpty()) {
      runPoolTask(deferredPoolTasks.remove());
    }
  }

  /** The task of a process that has ended unwinds, which releases its thread. */
  private void retryBlockedTask(BlockableTask task) {
    readyTasks.add(() -> continueTask(task));
    if (isRunning()) {
      runReadyTasks();
    } else {
      task.runUntilStopped();
    }
  }

  /** A disk task runs at once, but sees and delivers its result after the time of its syncs. */
  private long getTaskTime() {
    long syncCount =
        initialSyncCount < 0 || hasBlockedTask
            ? 0
            : node.getDisk().getSyncCount() - initialSyncCount;
    return simulation.getNanoTime() + syncCount * node.getSyncDuration().toNanos();
  }

  void executeWithin(Duration maxDelay, Runnable task) {
    executeAt(simulation.getNanoTime() + simulation.drawDelayNanos(maxDelay), task);
  }

  void executeAt(long time, Runnable task) {
    simulation.scheduleAt(
        time,
        () -> {
          if (isRunning()) {
            readyTasks.add(task);
            runReadyTasks();
          }
        });
  }

  private void runReadyTasks() {
    try {
      while (isResponsive() && !readyTasks.isEmpty()) {
        readyTasks.remove().run();
      }
    } catch (RuntimeException e) {
      // A task that a crash interrupts unwinds with an exception, which nobody observes.
      if (isRunning()) {
        throw e;
      }
    }
  }

  String getHost() {
    return node.getHost();
  }

  boolean isRunning() {
    return equals(node.getProcess());
  }

  boolean isResponsive() {
    return isRunning() && !paused;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    simulation.schedule(Duration.ZERO, this::runReadyTasks);
  }

  private static final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
