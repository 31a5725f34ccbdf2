package io.bordermine.coordinator.api;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Grants a fixed number of turns on the cores, in round-robin order among the waiting clients. */
final class FairScheduler {
  private final int turnCount;
  private final Executor threads;
  private final SequencedMap<String, Queue<Runnable>> waitersByClient = new LinkedHashMap<>();
  private int freeTurnCount;

  FairScheduler(int turnCount, Executor threads) {
    this.freeTurnCount = turnCount;
    this.threads = threads;
    this.turnCount = turnCount;
  }

  /** Returns an executor that runs each task in one turn of {@code clientId}. */
  Executor getExecutor(String clientId) {
    return task ->
        requestTurn(
            clientId,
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
  <T> T runInTurn(String clientId, Supplier<T> task) {
    awaitTurn(clientId);
    try {
      return task.get();
    } finally {
      releaseTurn();
    }
  }

  /** Ends the caller's turn, runs {@code action}, which may block, and waits for the next turn. */
  void yieldTurn(String clientId, Runnable action) {
    releaseTurn();
    try {
      action.run();
    } finally {
      awaitTurn(clientId);
    }
  }

  /** Returns the queued tasks of {@code clientId} for each turn. */
  synchronized int getBacklog(String clientId) {
    Queue<Runnable> waiters = waitersByClient.get(clientId);
    return waiters == null ? 0 : waiters.size() / turnCount;
  }

  private void awaitTurn(String clientId) {
    Semaphore granted = new Semaphore(0);
    requestTurn(clientId, granted::release);
    granted.acquireUninterruptibly();
  }

  private void requestTurn(String clientId, Runnable onGrant) {
    synchronized (this) {
      if (freeTurnCount == 0) {
        waitersByClient.computeIfAbsent(clientId, _ -> new ArrayDeque<>()).add(onGrant);
        return;
      }
      freeTurnCount--;
    }
    onGrant.run();
  }

  private void releaseTurn() {
    Runnable onGrant;
    synchronized (this) {
      Map.Entry<String, Queue<Runnable>> next = waitersByClient.pollFirstEntry();
      if (next == null) {
        freeTurnCount++;
        return;
      }
      onGrant = next.getValue().remove();
      if (!next.getValue().isEmpty()) {
        waitersByClient.putLast(next.getKey(), next.getValue());
      }
    }
    onGrant.run();
  }
}
