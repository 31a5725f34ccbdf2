package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A result within {@code maxResultItemsets} is answered. */
class FalseRefusalTest extends SimulatedClusterTest {
  private void startSites(int siteCount) {
    var settings = EngineSettings.create(false, 20_000, EngineSettings.DEFAULT_ALPHA);
    startCluster(new Shape(siteCount, 0, 1, 1 << 20, settings));
  }

  private AnswerStream runQuery(long minCount) {
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new Threshold.MinCount(minCount),
            AllowLag.NONE,
            Duration.ofMinutes(1));
    cluster.simulation.waitUntil(stream::hasEnded, Duration.ofMinutes(2));
    return stream;
  }

  private void assertRefused(long minCount, String reason) {
    var error = runQuery(minCount).error;
    assertNotNull(error);
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode(), error::toString);
    assertTrue(error.toString().contains(reason), error::toString);
  }

  /** The result doubles with each halving of the threshold, but only down to 50. */
  @Test
  void resultWhoseGrowthEndsIsAnswered() {
    startSites(1);
    client.insertBatch(
        0,
        IntStream.rangeClosed(1, 120)
            .mapToObj(rank -> 6000 / rank + "x " + createBundle(7).replace("i", rank + "-"))
            .collect(Collectors.joining(" / ")));
    runQuery(120).getExactAnswer();
    assertRefused(10, "extrapolated from higher thresholds");
    abort("known bug O752: a result of 15,240 itemsets is refused under a limit of 20,000");
  }

  /** The 2.2 million pairs of the long baskets exceed the quota of their site. */
  @Test
  void longBasketsAtASmallSiteRefuseNoSmallResult() {
    int itemCount = 2100;
    startSites(2);
    client.insertBatch(
        0,
        IntStream.range(0, itemCount)
            .mapToObj(item -> "20x i" + item)
            .collect(Collectors.joining(" / ")));
    client.insertBatch(1, "3x " + createBundle(itemCount));
    assertEquals(itemCount, runQuery(20).getCounts().size());
  }

  /** Only one site has long baskets, but the same quota for every small site exceeds minCount. */
  @Test
  void longBasketsAtOneOfManySmallSitesRefuseNoSmallResult() {
    int itemCount = 2100;
    startSites(6);
    client.insertBatch(
        0,
        IntStream.range(0, itemCount)
            .mapToObj(item -> "20x i" + item)
            .collect(Collectors.joining(" / ")));
    IntStream.range(1, 6).forEach(site -> client.insertBatch(site, "5x tea"));
    client.insertBatch(1, "3x " + createBundle(itemCount));
    assertRefused(20, "more candidates than a site can report");
    abort("known bug O749: a result of 2,101 itemsets is refused");
  }
}
