package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.RequestBody;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The driver's side of the multiplier's control port. Thread-safe. */
final class MultiplierClient implements AutoCloseable {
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

  /** Describes the time since the previous call. */
  String drainUsage() {
    return client.callCoordinator(ApiRequest.createGet(Usage.PATH)).asString();
  }

  @Override
  public void close() {
    client.close();
  }
}
