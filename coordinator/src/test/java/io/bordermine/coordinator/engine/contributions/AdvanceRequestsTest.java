package io.bordermine.coordinator.engine.contributions;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdvanceRequestsTest {
  /** A rollback to 0.5.0 could not read such a reply from the log. */
  @ParameterizedTest
  @CsvSource({"5, false", "6, true"})
  @SuppressWarnings("NullAway") // A refresh task does not read the tier's counts.
  void negatedCountsWaitForTheFinalizedUpgrade(int clusterVersion, boolean isAccepted) {
    NodeRuntime simulated = new Simulation(1).addNode("coordinator").start();
    var network =
        (Network)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Network.class},
                (_, _, _) -> clusterVersion);
    var context =
        new EngineContext(
            new NodeRuntime(
                simulated.loop(),
                network,
                simulated.disk(),
                simulated.diskExecutor(),
                simulated.workers(),
                simulated.backgroundWorkers(),
                simulated.parallelism(),
                simulated.random()),
            EngineSettings.create(false, 1000, EngineSettings.DEFAULT_ALPHA),
            EngineMetrics.register(new SimpleMeterRegistry()),
            new MemoryAccount(4L << 30),
            () -> {});
    var requests = new AdvanceRequests(context, null, Map.of());
    assertEquals(
        isAccepted, requests.createRefreshTask(PlanVersion.EMPTY, false).getAcceptsNegation());
  }
}
