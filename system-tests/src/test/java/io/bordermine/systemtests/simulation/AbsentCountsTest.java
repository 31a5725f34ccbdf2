package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The vectors from which a count request bounds the absent sites. */
class AbsentCountsTest extends SimulatedClusterTest {
  /** Only the larger tier tracks the itemset, and ten of its vectors fit the limit. */
  @ParameterizedTest
  @CsvSource({"10, false", "11, true"})
  void wideOutageDecodesOnlyTheVectorsOfTheSmallerTier(int absentCount, boolean hasIntervals) {
    startCluster(
        SimulatedCluster.Shape.createFlat(12)
            .withEngine(
                EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withTuning(
                        SimulatedTuning.createEngineTuning(1 << 24, 1000, 20_000, 1 << 20))));
    insertAtEverySite("190x tea / 10x " + createBundle(15));
    client.queryCounts("50%");
    client.queryCounts("4%");
    cluster.sites.subList(0, absentCount).stream()
        .flatMap(site -> site.nodes().stream())
        .forEach(node -> node.machine.crash());
    runSeconds(1);
    var request =
        new QueryEngine.CountRequest(
            List.of(List.of("i0", "i1")),
            QueryEngine.AllowLag.UNREACHABLE,
            SimulatedCluster.TIMEOUT,
            QueryEngine.Scope.ALL,
            null);

    QueryEngine.ItemsetCounts counts =
        cluster.simulation.waitFor(
            client.sendLookup(cluster.getLeader().getEngine(), request), SimulatedCluster.TIMEOUT);

    assertEquals(
        hasIntervals,
        counts.countsBySite().values().stream().anyMatch(QueryEngine.SiteCounts::hasIntervals));
  }
}
