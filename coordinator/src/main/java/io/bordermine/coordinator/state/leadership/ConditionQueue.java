package io.bordermine.coordinator.state.leadership;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Requests that wait for a condition, each with a timeout. Confined to the event loop. */
final class ConditionQueue {
  private final EventLoop loop;
  private final List<Request> requests = new ArrayList<>();
  private String closeReason = "";

  private record Request(BooleanSupplier condition, CompletableFuture<Void> result) {}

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
    var request = new Request(condition, new CompletableFuture<>());
    requests.add(request);
    loop.schedule(
        timeout,
        () -> {
          if (requests.remove(request)) {
            LeaderTerm.failRequest(request.result, describeTimeout.get());
          }
        });
    return request.result;
  }

  EventLoop getLoop() {
    return loop;
  }

  void checkConditions() {
    List<Request> satisfied =
        requests.stream().filter(request -> request.condition.getAsBoolean()).toList();
    requests.removeAll(satisfied);
    satisfied.forEach(request -> request.result.complete(null));
  }

  /** Fails all present and later requests with {@code message}. */
  void close(String message) {
    closeReason = message;
    List<Request> pending = List.copyOf(requests);
    requests.clear();
    pending.forEach(request -> LeaderTerm.failRequest(request.result, message));
  }
}
