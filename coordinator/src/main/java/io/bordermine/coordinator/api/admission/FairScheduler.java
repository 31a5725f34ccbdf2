package io.bordermine.coordinator.api.admission;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Grants a fixed number of turns on the cores, in round-robin order among the waiting clients.
 * Within a client the earliest deadline is first, so a short request passes the later tasks of long
 * ones, and no request starves.
 */
public final class FairScheduler {
  /** Each task of an executor is due this long after the previous one. */
  private static final long TASK_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private record Waiter(long deadlineNanos, Runnable onGrant) {}

  private final int turnCount;
  private final Executor threads;
  private final SequencedMap<String, Queue<Waiter>> waitersByClient = new LinkedHashMap<>();
  private int freeTurnCount;

  public FairScheduler(int turnCount, Executor threads) {
    this.freeTurnCount = turnCount;
    this.threads = threads;
    this.turnCount = turnCount;
  }

  /** Returns an executor that runs each task in one turn of {@code clientId}. */
  public Executor getExecutor(String clientId) {
    AtomicLong nextDeadlineNanos = new AtomicLong(System.nanoTime());
    return task ->
        requestTurn(
            clientId,
            nextDeadlineNanos.getAndAdd(TASK_INTERVAL_NANOS),
            () ->
                threads.execute(() -> {
                  try {
                    task.run();
                  } finally {
                    releaseTurn();
                  }
                }));
  }

  /** Runs {@code task} on this thread in one turn, or in several if it calls {@link #yieldTurn}. */
  public <T> T runInTurn(String clientId, Supplier<T> task) {
    awaitTurn(clientId);
    try {
      return task.get();
    } finally {
      releaseTurn();
    }
  }

  /** Ends the caller's turn, runs {@code action}, which may block, and waits for the next turn. */
  public void yieldTurn(String clientId, Runnable action) {
    releaseTurn();
    try {
      action.run();
    } finally {
      awaitTurn(clientId);
    }
  }

  /** Returns the queued tasks of {@code clientId} for each turn. */
  public synchronized int getBacklog(String clientId) {
    Queue<Waiter> waiters = waitersByClient.get(clientId);
    return waiters == null ? 0 : waiters.size() / turnCount;
  }

  private void awaitTurn(String clientId) {
    Semaphore granted = new Semaphore(0);
    requestTurn(clientId, System.nanoTime(), granted::release);
    granted.acquireUninterruptibly();
  }

  private void requestTurn(String clientId, long deadlineNanos, Runnable onGrant) {
    synchronized (this) {
      if (freeTurnCount == 0) {
        waitersByClient
            .computeIfAbsent(
                clientId, _ -> new PriorityQueue<>(Comparator.comparingLong(Waiter::deadlineNanos)))
            .add(new Waiter(deadlineNanos, onGrant));
        return;
      }
      freeTurnCount--;
    }
    onGrant.run();
  }

  private void releaseTurn() {
    Runnable onGrant;
    synchronized (this) {
      Map.Entry<String, Queue<Waiter>> next = waitersByClient.pollFirstEntry();
      if (next == null) {
        freeTurnCount++;
        return;
      }
      onGrant = next.getValue().remove().onGrant();
      if (!next.getValue().isEmpty()) {
        waitersByClient.putLast(next.getKey(), next.getValue());
      }
    }
    onGrant.run();
  }
}
