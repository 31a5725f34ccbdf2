package io.bordermine.simulation;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, a wall clock and at most one running process. */
public final class SimulatedNode {
  private static final Duration MAX_DISK_DELAY = Duration.ofMillis(10);

  /** The wall-clock time at the start of every run, on a node without clock skew. */
  public static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

  private final Simulation simulation;
  private final String host;
  private final SimulatedDisk disk;
  private final SimulatedDisk sharedMemory;
  private @Nullable SimulatedProcess process;
  private long machineId = 1;
  private Duration clockSkew = Duration.ZERO;
  private Duration uptimeSkew = Duration.ZERO;
  private Duration syncDuration = Duration.ZERO;
  private Duration workerStall = Duration.ZERO;
  private Duration maxWorkerDelay = Duration.ofMillis(10);
  private int parallelism = 1;

  SimulatedNode(Simulation simulation, String host) {
    this.simulation = simulation;
    this.host = host;
    disk = new SimulatedDisk(simulation.getRandom());
    sharedMemory = new SimulatedDisk(simulation.getRandom());
  }

  public String getHost() {
    return host;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns files that outlive a process, but not a power loss. */
  public Disk mountSharedMemory() {
    SimulatedProcess owner = process;
    return sharedMemory.mount(() -> owner != null && owner.isRunning());
  }

  /** Returns the disk behind {@link #mountSharedMemory}. */
  public SimulatedDisk getSharedMemory() {
    return sharedMemory;
  }

  public long getMachineId() {
    return machineId;
  }

  /** A new {@code machineId} stands for another machine under the same host name. */
  public void setMachineId(long machineId) {
    this.machineId = machineId;
  }

  /** Starts a new process. The runtimes of earlier processes stay inert. */
  public NodeRuntime start() {
    if (process != null) {
      throw new IllegalStateException("host " + host + " is already running");
    }
    SimulatedProcess started = new SimulatedProcess(simulation, this);
    process = started;
    Executor workers =
        task -> {
          Runnable poolTask = () -> started.runPoolTask(task);
          if (workerStall.isZero()) {
            started.executeWithin(maxWorkerDelay, poolTask);
          } else {
            started.schedule(workerStall, poolTask);
          }
        };
    return new NodeRuntime(
        started,
        simulation.getNetwork().attachProcess(started),
        disk.mount(started::isRunning),
        task -> started.executeWithin(MAX_DISK_DELAY, () -> started.runDiskTask(task)),
        task -> started.execute(() -> started.runDiskTask(task)),
        workers,
        workers,
        parallelism,
        new SplittableRandom(simulation.getRandom().nextLong()));
  }

  /** Returns whether a process exists, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  /** Kills the process, if any. Its peers see their connections close; unsynced writes survive. */
  public void crash() {
    SimulatedProcess crashed = stopProcess();
    if (crashed != null) {
      simulation.getNetwork().resetConnections(crashed);
    }
  }

  /** Kills the process, if any, without a message to its peers, and damages unsynced writes. */
  public void losePower() {
    stopProcess();
    disk.losePower();
    sharedMemory.wipe();
  }

  private @Nullable SimulatedProcess stopProcess() {
    SimulatedProcess stopped = process;
    process = null;
    disk.cancelFault();
    return stopped;
  }

  /** Defers every task of the process, if any, until {@link #resume}. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Sets the offset of the wall clock. Monotonic time is not affected. */
  public void setClockSkew(Duration skew) {
    clockSkew = skew;
  }

  /** Advances the wall clock and the uptime together, as running would. No timer is affected. */
  public void advanceClocks(Duration duration) {
    clockSkew = clockSkew.plus(duration);
    uptimeSkew = uptimeSkew.plus(duration);
  }

  /** Sets the longest delay before a task on either worker pool runs. */
  public void setMaxWorkerDelay(Duration delay) {
    maxWorkerDelay = delay;
  }

  /** Delays each later task on either worker pool by exactly {@code stall}, unless that is zero. */
  public void setWorkerStall(Duration stall) {
    workerStall = stall;
  }

  /** Sets the number of workers that the next process reports. Their delays then overlap. */
  public void setParallelism(int workerCount) {
    parallelism = workerCount;
  }

  /** Sets how long each sync blocks a task of the disk executor. */
  public void setSyncDuration(Duration duration) {
    syncDuration = duration;
  }

  Duration getSyncDuration() {
    return syncDuration;
  }

  public long getCurrentTimeMillis() {
    return START_TIME.toEpochMilli() + clockSkew.toMillis() + simulation.getNanoTime() / 1_000_000;
  }

  long getUptimeMillis() {
    return uptimeSkew.toMillis() + simulation.getNanoTime() / 1_000_000;
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }
}
