package io.bordermine.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that protocol code uses, so that it also runs in a seeded simulation.
 * A task on any executor must never wait for another task: the simulation has one thread.
 *
 * @param diskExecutor runs blocking disk operations, in no particular order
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
    Executor workers,
    Executor backgroundWorkers,
    int parallelism,
    RandomGenerator random) {}
