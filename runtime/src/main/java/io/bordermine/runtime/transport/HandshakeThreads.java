package io.bordermine.runtime.transport;

import io.bordermine.runtime.system.ProcessExecutors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the cryptography of TLS handshakes, which would stall every connection of a network thread.
 * When all sites reconnect at once, the handshakes for consensus do not queue behind theirs.
 */
final class HandshakeThreads implements AutoCloseable {
  /** A longer queue could outlast the silence timeout, and then no handshake would complete. */
  private static final int MAX_QUEUED_TASKS_PER_THREAD = 256;

  private final int maxQueuedTaskCount;
  private final ThreadPoolExecutor priorityThreads =
      createPool(2, createFactory("priority-handshake-"));
  private final ThreadPoolExecutor otherThreads;

  HandshakeThreads(int threadCount, int maxQueuedTaskCount) {
    this.maxQueuedTaskCount =
        Math.min(maxQueuedTaskCount, MAX_QUEUED_TASKS_PER_THREAD * threadCount);
    otherThreads =
        createPool(threadCount, ProcessExecutors.createComputationThreadFactory("handshake-"));
  }

  private static ThreadFactory createFactory(String name) {
    return Thread.ofPlatform().name(name, 0).daemon().factory();
  }

  private static ThreadPoolExecutor createPool(int threadCount, ThreadFactory factory) {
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

  /** Returns whether a peer may start another handshake. */
  boolean hasCapacity(boolean priority) {
    return getExecutor(priority).getQueue().size() < maxQueuedTaskCount;
  }

  ThreadPoolExecutor getExecutor(boolean priority) {
    return priority ? priorityThreads : otherThreads;
  }

  @Override
  public void close() {
    priorityThreads.shutdown();
    otherThreads.shutdown();
  }
}
