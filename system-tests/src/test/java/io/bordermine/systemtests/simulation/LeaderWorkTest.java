package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Limits on the leader's work at 600 sites. The counts are deterministic. */
class LeaderWorkTest extends SimulatedClusterTest {
  private static final int SITE_COUNT = 600;
  private static final int ABSENT_SITE_COUNT = 6;
  private static final int COMMIT_COUNT = 100;
  private static final String VISITS = "bordermine.site.visits";
  private static final String REFRESHES = "bordermine.site.refreshes";
  private static final String DECODED_VECTORS = "bordermine.decoded.vectors";

  /** Starting the cluster takes most of the time, so one test has all cases. */
  @Test
  void workFollowsTheChange() {
    startCluster(SITE_COUNT);
    List<CompletableFuture<Void>> writes =
        cluster.sites.stream().map(site -> sendBatch(site, "20x tea jam / 10x rye")).toList();
    writes.forEach(write -> cluster.simulation.waitFor(write, SimulatedCluster.TIMEOUT));
    client.queryCounts("20%");
    runSeconds(2);

    checkVisitsOfACommit();
    checkRefreshesOfABurstBehindASlowLeader();
    checkRefreshesOfABurst();
    checkDecodingOfAbsentSites();
  }

  private CompletableFuture<Void> sendBatch(SimulatedCluster.Site site, String baskets) {
    return client.sendWrite(
        site, client.createBatch(site, RecordingClient.parseBaskets(baskets)), true);
  }

  /** A sweep in each pass would add at least 600 visits to each commit. */
  private void checkVisitsOfACommit() {
    long idleVisitCount = countIncrease(VISITS, () -> runSeconds(3));
    long refreshCount = cluster.sumCounter(REFRESHES);
    long visitCount =
        countIncrease(
            VISITS,
            () -> {
              for (int index = 0; index < COMMIT_COUNT; index++) {
                var _ = sendBatch(cluster.sites.get(index), "tea jam");
                cluster.simulation.runFor(Duration.ofMillis(20));
              }
              runSeconds(1);
            });
    assertEquals(refreshCount + COMMIT_COUNT, cluster.sumCounter(REFRESHES));
    long visitsPerCommit = (visitCount - idleVisitCount) / COMMIT_COUNT;
    assertTrue(visitsPerCommit <= 100, visitsPerCommit + " site visits a commit");
  }

  /**
   * The leader's messages leave every 100 ms, while the site commits at full speed. The count ends
   * with an exact answer, so it includes any refreshes that had queued.
   */
  private void checkRefreshesOfABurstBehindASlowLeader() {
    String leaderHost = cluster.getLeader().machine.getHost();
    long refreshCount =
        countIncrease(
            REFRESHES,
            () -> {
              for (int index = 0; index < COMMIT_COUNT; index++) {
                if (index % 20 == 0) {
                  cluster.simulation.getNetwork().delayMessages(leaderHost, Duration.ofMillis(100));
                }
                var _ = sendBatch(cluster.sites.getLast(), "tea jam");
                cluster.simulation.runFor(Duration.ofMillis(5));
              }
              runSeconds(2);
              client.queryCounts("20%");
            });
    assertTrue(refreshCount <= 10, refreshCount + " refreshes");
  }

  /** Commits that outpace a site's round trip share a reply, so no queue of replies can form. */
  private void checkRefreshesOfABurst() {
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(60));
    long refreshCount =
        countIncrease(
            REFRESHES,
            () -> {
              for (int index = 0; index < COMMIT_COUNT; index++) {
                var _ = sendBatch(cluster.sites.getLast(), "tea jam");
                cluster.simulation.runFor(Duration.ofMillis(5));
              }
              runSeconds(2);
            });
    // The 2.5 s hold at most this many round trips of 100 ms.
    assertTrue(refreshCount <= 25, refreshCount + " refreshes");
  }

  private void checkDecodingOfAbsentSites() {
    for (SimulatedCluster.Site site : cluster.sites.subList(0, ABSENT_SITE_COUNT)) {
      site.nodes().forEach(node -> node.machine.losePower());
    }
    runSeconds(11);
    long stepCount = cluster.sumCounter("bordermine.expansion.steps");
    long decodedCount =
        countIncrease(DECODED_VECTORS, () -> IntStream.range(0, 3).forEach(this::addFrequentItem));
    assertTrue(cluster.sumCounter("bordermine.expansion.steps") >= stepCount + 3);
    assertEquals(ABSENT_SITE_COUNT, decodedCount);
  }

  private void addFrequentItem(int number) {
    client.insertBatch(SITE_COUNT / 2, (6000 + 2000 * number) + "x new-" + number);
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport("20%"),
                AllowLag.SLOW,
                SimulatedCluster.TIMEOUT,
                true,
                true,
                QueryEngine.Scope.ALL,
                QueryEngine.Restriction.NONE));
    cluster.simulation.waitUntil(stream::hasEnded, Duration.ofSeconds(3));
    assertTrue(stream.answers.getLast().converged());
  }

  private long countIncrease(String counter, Runnable action) {
    long start = cluster.sumCounter(counter);
    action.run();
    return cluster.sumCounter(counter) - start;
  }
}
