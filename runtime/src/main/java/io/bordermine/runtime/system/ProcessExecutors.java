package io.bordermine.runtime.system;

import static io.bordermine.runtime.system.ThreadScheduling.findThreads;
import static io.bordermine.runtime.system.ThreadScheduling.increaseNiceness;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The event loops and thread pools that all nodes of one process share. */
public final class ProcessExecutors implements AutoCloseable {
  /** Gives a background thread about a tenth of the CPU share of an event loop. */
  private static final int BACKGROUND_NICENESS = 10;

  /** Gives a computing thread about a third of the CPU share of an event loop. */
  private static final int COMPUTATION_NICENESS = 5;

  /** Keeps a background thread at a fifth of the CPU share of a computing thread. */
  private static final int PRIORITIZED_BACKGROUND_NICENESS = 12;

  private static final Duration REQUEST_TIME_SLICE = Duration.ofNanos(500_000);

  private static final int DISK_THREADS_PER_LOOP = 4;

  private final List<ThreadEventLoop> loops;
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final ExecutorService diskExecutor;
  private final ExecutorService isolatedExecutor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          createThreadFactory("isolated-"),
          new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService workers;
  private final ExecutorService backgroundWorkers;
  private final int parallelism;
  private final SecureRandom random = new SecureRandom();

  /** Starts {@code loopCount} event loops, and {@code parallelism} threads in each worker pool. */
  public ProcessExecutors(int loopCount, int parallelism) {
    this(loopCount, parallelism, parallelism);
  }

  /** Starts {@code poolSize} threads in each worker pool, for a user that suspends some of them. */
  public ProcessExecutors(int loopCount, int parallelism, int poolSize) {
    this.parallelism = parallelism;
    loops =
        IntStream.range(0, loopCount)
            .mapToObj(index -> new ThreadEventLoop("loop-" + index))
            .toList();
    diskExecutor = startPool(DISK_THREADS_PER_LOOP * loopCount, createThreadFactory("disk-"));
    workers = startPool(poolSize, createThreadFactory("worker-"));
    ThreadFactory background = createThreadFactory("background-");
    backgroundWorkers =
        startPool(poolSize, task -> background.newThread(() -> runAtLowPriority(task)));
  }

  /** Returns the runtime of one node, on the next event loop in turn. */
  public NodeRuntime createRuntime(Network network, Disk disk) {
    ThreadEventLoop loop = loops.get(nextLoopIndex.getAndIncrement() % loops.size());
    return new NodeRuntime(
        loop,
        network,
        disk,
        diskExecutor,
        isolatedExecutor,
        workers,
        backgroundWorkers,
        parallelism,
        random);
  }

  /**
   * Makes both worker pools, the optimizing compiler and concurrent marking yield to the threads
   * that acknowledge writes, and that send and answer probes. Call it once in a process. See
   * journal/decisions/acknowledgement-latency.md.
   */
  public static void prioritizeRequestThreads() throws IOException {
    for (int thread : findThreads("worker-", "C2 ", "G1 Conc", "G1 Main", "Notification")) {
      increaseNiceness(thread, COMPUTATION_NICENESS);
    }
    for (int thread : findThreads("background-")) {
      increaseNiceness(thread, PRIORITIZED_BACKGROUND_NICENESS);
    }
    for (int thread : findThreads("http", "loop-", "disk-", "network-", "VM Thread", "GC Thread")) {
      ThreadScheduling.setTimeSlice(thread, REQUEST_TIME_SLICE);
    }
  }

  @Override
  public void close() {
    loops.forEach(ThreadEventLoop::close);
    List.of(diskExecutor, isolatedExecutor, workers, backgroundWorkers)
        .forEach(ExecutorService::shutdownNow);
  }

  private static ThreadFactory createThreadFactory(String namePrefix) {
    return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
  }

  private static ExecutorService startPool(int threadCount, ThreadFactory factory) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    // A thread that a background task started on demand would inherit its niceness.
    pool.prestartAllCoreThreads();
    return pool;
  }

  /** Returns a factory of daemon threads with the CPU share of a computing thread. */
  public static ThreadFactory createComputationThreadFactory(String namePrefix) {
    ThreadFactory factory = createThreadFactory(namePrefix);
    return task -> factory.newThread(() -> runAtComputationPriority(task));
  }

  /** Runs the body of a new thread with the CPU share of a computing thread. */
  public static void runAtComputationPriority(Runnable task) {
    increaseNiceness(ThreadScheduling.CURRENT_THREAD_ID, COMPUTATION_NICENESS);
    task.run();
  }

  private static void runAtLowPriority(Runnable task) {
    increaseNiceness(ThreadScheduling.CURRENT_THREAD_ID, BACKGROUND_NICENESS);
    task.run();
  }
}
