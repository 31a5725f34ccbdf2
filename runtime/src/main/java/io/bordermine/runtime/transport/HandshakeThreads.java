package io.bordermine.runtime.transport;

import io.bordermine.runtime.system.ProcessExecutors;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the cryptography of TLS handshakes, which would stall every connection of a network thread.
 * When all sites reconnect at once, the handshakes for consensus do not queue behind theirs.
 */
final class HandshakeThreads implements AutoCloseable {
  private final ExecutorService priorityThreads =
      createPool(2, createFactory("priority-handshake-"));
  private final ExecutorService otherThreads;

  HandshakeThreads(int threadCount) {
    ThreadFactory factory = createFactory("handshake-");
    otherThreads =
        createPool(
            threadCount,
            task -> factory.newThread(() -> ProcessExecutors.runAtComputationPriority(task)));
  }

  private static ThreadFactory createFactory(String name) {
    return Thread.ofPlatform().name(name, 0).daemon().factory();
  }

  private static ExecutorService createPool(int threadCount, ThreadFactory factory) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  Executor getExecutor(boolean priority) {
    return priority ? priorityThreads : otherThreads;
  }

  @Override
  public void close() {
    priorityThreads.shutdown();
    otherThreads.shutdown();
  }
}
