package io.bordermine.coordinator.state.leadership;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Requests that wait for a condition, each with a timeout. Confined to the event loop. */
final class ConditionQueue {
  private final EventLoop loop;
  private final Map<CompletableFuture<Void>, BooleanSupplier> conditions = new LinkedHashMap<>();
  private String closeReason = "";

  ConditionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Fails with {@code UNAVAILABLE} and the message of {@code describeTimeout} after {@code
   * timeout}.
   */
  CompletableFuture<Void> waitUntil(
      BooleanSupplier condition, Duration timeout, Supplier<String> describeTimeout) {
    if (!closeReason.isEmpty()) {
      return CompletableFuture.failedFuture(
          new BordermineException(ErrorCode.UNAVAILABLE, closeReason));
    }
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    conditions.put(result, condition);
    loop.schedule(
        timeout,
        () -> {
          if (conditions.remove(result) != null) {
            LeaderTerm.failRequest(result, describeTimeout.get());
          }
        });
    return result;
  }

  EventLoop getLoop() {
    return loop;
  }

  void checkConditions() {
    List<CompletableFuture<Void>> satisfied =
        conditions.entrySet().stream()
            .filter(entry -> entry.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .toList();
    satisfied.forEach(conditions::remove);
    satisfied.forEach(result -> result.complete(null));
  }

  /** Fails all present and later requests with {@code message}. */
  void close(String message) {
    closeReason = message;
    List<CompletableFuture<Void>> results = List.copyOf(conditions.keySet());
    conditions.clear();
    results.forEach(result -> LeaderTerm.failRequest(result, message));
  }
}
