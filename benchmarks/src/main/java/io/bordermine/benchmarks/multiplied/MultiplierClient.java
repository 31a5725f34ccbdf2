package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.RequestBody;
import io.bordermine.workload.replay.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The driver's side of the multiplier's control port. Thread-safe. */
final class MultiplierClient implements AutoCloseable {
  private static final Duration PAUSE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final BordermineClient client;
  private Conditions conditions = Conditions.NONE;

  MultiplierClient(Topology topology, Duration retryTimeout) {
    client =
        new BordermineClient(
            new ClientSettings(
                List.of(topology.getControlUrl()), Map.of(), null, null, retryTimeout));
  }

  synchronized Conditions getConditions() {
    return conditions;
  }

  synchronized void updateConditions(UnaryOperator<Conditions> change) {
    conditions = change.apply(conditions);
    client.callCoordinator(new ApiRequest("PUT", Conditions.PATH, RequestBody.ofJson(conditions)));
  }

  void setPhase(String name, long spreadMillis) {
    updateConditions(current -> current.withPhase(name, spreadMillis));
  }

  /** Has the hosts pause {@code processId}, and returns when {@code hostCount} have done so. */
  void pauseCoordinators(String processId, int hostCount) {
    updateConditions(current -> current.withFrozenProcess(processId));
    awaitPauseCount(hostCount);
  }

  /** Has the hosts kill and restart their paused coordinators. */
  void restartPausedCoordinators() {
    updateConditions(current -> current.withFrozenProcess(""));
  }

  /** Returns when {@code expectedCount} coordinators are paused or not yet ready again. */
  void awaitPauseCount(int expectedCount) {
    long deadlineNanos = System.nanoTime() + PAUSE_TIMEOUT.toNanos();
    while (client.callCoordinator(ApiRequest.createGet(Conditions.PAUSES_PATH)).asInt()
        != expectedCount) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "follow-phases has not reported %d paused coordinators within %s"
                .formatted(expectedCount, PAUSE_TIMEOUT));
      }
      Tasks.sleepUntil(System.nanoTime() + POLL_INTERVAL.toNanos());
    }
  }

  /** Describes the time since the previous call. */
  String drainUsage() {
    return client.callCoordinator(ApiRequest.createGet(Usage.PATH)).asString();
  }

  @Override
  public void close() {
    client.close();
  }
}
