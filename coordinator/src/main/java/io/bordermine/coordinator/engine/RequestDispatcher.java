package io.bordermine.coordinator.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Routes replies to the open {@link Call}s and drives their retries. */
final class RequestDispatcher {
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  /** Starts at random, so that a reply to another coordinator or process matches no request. */
  private long nextRequestId;

  private int lateRequestCount;

  RequestDispatcher(RandomGenerator random) {
    nextRequestId = random.nextLong();
  }

  long allocateRequestId() {
    return nextRequestId++;
  }

  void register(long requestId, Call call) {
    calls.put(requestId, call);
  }

  void unregister(long requestId) {
    calls.remove(requestId);
  }

  boolean hasOpenCalls() {
    return !calls.isEmpty();
  }

  Optional<Call> findCall(long requestId) {
    return Optional.ofNullable(calls.get(requestId));
  }

  int getLateRequestCount() {
    return lateRequestCount;
  }

  void sendDueRequests() {
    lateRequestCount = calls.values().stream().mapToInt(Call::countLateSites).sum();
    calls.values().forEach(Call::sendDueRequests);
  }

  void cancelAll() {
    List.copyOf(calls.values()).forEach(Call::cancel);
  }

  /** Describes the oldest request that {@code site} is late for. */
  Optional<String> describeLateRequest(int site) {
    return calls.values().stream().flatMap(call -> call.describeIfLate(site).stream()).findFirst();
  }
}
