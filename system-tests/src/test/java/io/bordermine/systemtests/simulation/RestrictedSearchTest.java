package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Threshold;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tier with required items lists no row that their number makes too long. */
class RestrictedSearchTest extends SimulatedClusterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rowsStayWithinTheMaximumLength(int maxLength) {
    startCluster(1);
    client.insertBatch(0, "9x tea jam rye");
    var query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                new Threshold.MinCount(5),
                QueryEngine.AllowLag.NONE,
                SimulatedCluster.TIMEOUT,
                true,
                false,
                QueryEngine.Scope.ALL,
                new QueryEngine.Restriction(List.of("jam", "tea"), maxLength)));
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(maxLength - 1, query.getExactAnswer().listing().countRows());
  }
}
