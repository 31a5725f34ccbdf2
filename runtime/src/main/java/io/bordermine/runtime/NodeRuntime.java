package io.bordermine.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that protocol code uses, so that it also runs in a seeded simulation.
 * A task on any executor must never wait for another task: the simulation has one thread.
 *
 * @param diskExecutor runs blocking disk operations, in no particular order
 * @param isolatedExecutor runs each task on a thread of its own, so it may block without a limit
 * @param workers runs short computations that a client waits for
 * @param backgroundWorkers runs long computations, such as window scans
 * @param parallelism the number of cores, and the least size of each worker pool; 1 in the
 *     simulation
 * @param random used only on {@code loop}
 */
public record NodeRuntime(
    EventLoop loop,
    Network network,
    Disk disk,
    Executor diskExecutor,
    Executor isolatedExecutor,
    Executor workers,
    Executor backgroundWorkers,
    int parallelism,
    RandomGenerator random) {
  /** Creates a runtime for a disk that never blocks for long. */
  public NodeRuntime(
      EventLoop loop,
      Network network,
      Disk disk,
      Executor diskExecutor,
      Executor workers,
      Executor backgroundWorkers,
      int parallelism,
      RandomGenerator random) {
    this(
        loop,
        network,
        disk,
        diskExecutor,
        diskExecutor,
        workers,
        backgroundWorkers,
        parallelism,
        random);
  }

  public NodeRuntime withDisk(Disk other) {
    return new NodeRuntime(
        loop,
        network,
        other,
        diskExecutor,
        isolatedExecutor,
        workers,
        backgroundWorkers,
        parallelism,
        random);
  }
}
