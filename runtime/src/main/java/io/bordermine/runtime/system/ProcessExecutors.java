package io.bordermine.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The event loops and thread pools that all nodes of one process share. */
public final class ProcessExecutors implements AutoCloseable {
  /** Gives a background thread about a tenth of the CPU share of any other thread. */
  private static final int BACKGROUND_NICENESS = 10;

  private static final int DISK_THREADS_PER_LOOP = 4;

  private final List<ThreadEventLoop> loops;
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final ExecutorService diskExecutor;
  private final ExecutorService workers;
  private final ExecutorService backgroundWorkers;
  private final int parallelism;
  private final SecureRandom random = new SecureRandom();

  /** Starts {@code loopCount} event loops, and {@code parallelism} threads in each worker pool. */
  public ProcessExecutors(int loopCount, int parallelism) {
    this.parallelism = parallelism;
    loops =
        IntStream.range(0, loopCount)
            .mapToObj(index -> new ThreadEventLoop("loop-" + index))
            .toList();
    diskExecutor = startPool(DISK_THREADS_PER_LOOP * loopCount, createThreadFactory("disk-"));
    workers = startPool(parallelism, createThreadFactory("worker-"));
    ThreadFactory background = createThreadFactory("background-");
    backgroundWorkers =
        startPool(parallelism, task -> background.newThread(() -> runAtLowPriority(task)));
  }

  /** Returns the runtime of one node, on the next event loop in turn. */
  public NodeRuntime createRuntime(Network network, Disk disk) {
    ThreadEventLoop loop = loops.get(nextLoopIndex.getAndIncrement() % loops.size());
    return new NodeRuntime(
        loop, network, disk, diskExecutor, workers, backgroundWorkers, parallelism, random);
  }

  @Override
  public void close() {
    loops.forEach(ThreadEventLoop::close);
    List.of(diskExecutor, workers, backgroundWorkers).forEach(ExecutorService::shutdownNow);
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

  /** HotSpot ignores {@link Thread#setPriority} on Linux, where niceness is per thread. */
  private static void runAtLowPriority(Runnable task) {
    if (System.getProperty("os.name").equals("Linux")) {
      Linker linker = Linker.nativeLinker();
      try {
        linker
            .downcallHandle(
                linker.defaultLookup().findOrThrow("nice"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT))
            .invoke(BACKGROUND_NICENESS);
      } catch (Throwable e) {
        throw new IllegalStateException("nice(" + BACKGROUND_NICENESS + ") failed", e);
      }
    }
    task.run();
  }
}
