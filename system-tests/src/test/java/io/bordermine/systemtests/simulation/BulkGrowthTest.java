package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Request;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A tier grows for a new item while the sites receive that item in large batches. */
@Tag("slow")
class BulkGrowthTest extends SimulatedClusterTest {
  private static final String POLLS = "bordermine.polled.itemsets";

  private static final String REFRESHES = "bordermine.site.refreshes";

  @BeforeEach
  void buildTier() {
    startCluster(2);
    insertAtEverySite("20000x rye");
    client.queryCounts("0.2");
    runSeconds(20);
  }

  /** The item and the pair are far from frequent, but their caps would reach the threshold. */
  @Test
  void tierGrowsBeforeASiteWithLargeExcessesJoins() {
    startCluster(9);
    insertAtEverySite("5000x tea / 5000x jam");
    client.insertBatch(8, "500x kelp / 500x jam tea");
    var site = cluster.sites.get(8);
    var membership = cluster.getLeader().getMembership();
    client.history.startAbsence(site);
    cluster.simulation.waitFor(membership.retireSite(site.id()), SimulatedCluster.TIMEOUT);
    client.queryCounts("1%");
    runSeconds(15);
    cluster.simulation.waitFor(membership.addSite(site.toSiteNodes()), SimulatedCluster.TIMEOUT);
    client.history.endAbsence(site);
    assertEquals(4, cluster.sumCounter("bordermine.polled.itemsets"));
    assertEquals(2, client.queryCounts("1%").size());
    runSeconds(15);
    assertEquals(4, cluster.sumCounter("bordermine.polled.itemsets"));
  }

  /** A trend would take its first baskets for a rate, and all sites would count a needless step. */
  @Test
  void itemOfAnAddedSiteIsNotPolledEarly() {
    startCluster(9);
    insertAtEverySite("10000x tea");
    client.insertBatch(8, "280x kelp");
    var site = cluster.sites.get(8);
    var membership = cluster.getLeader().getMembership();
    client.history.startAbsence(site);
    cluster.simulation.waitFor(membership.retireSite(site.id()), SimulatedCluster.TIMEOUT);
    for (int second = 0; second < 30; second++) {
      if (second == 15) {
        cluster.simulation.waitFor(
            membership.addSite(site.toSiteNodes()), SimulatedCluster.TIMEOUT);
        client.history.endAbsence(site);
      }
      client.insertBatch(0, "1x tea");
      client.queryCounts("1%");
      runSeconds(1);
    }
    assertEquals(1, cluster.sumCounter("bordermine.polled.itemsets"));
  }

  @Test
  void growthWaitsForARefreshInProgressAndSendsNoBatchTwice() {
    long refreshCount = cluster.sumCounter(REFRESHES);
    dropRequests(Request::hasAdvance);
    AnswerStream query = insertNewItemAndQuery();
    client.insertBatch(1, "21000x tea");
    dropRequests(
        request -> request.hasAdvance() && request.getRanges(0).getSite().equals("site-001"));
    runSeconds(2);
    assertFalse(query.hasEnded());

    dropRequests(_ -> false);
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(42_000, query.getCounts().get("tea"));
    assertEquals(refreshCount + 2, cluster.sumCounter(REFRESHES));
  }

  @Test
  void stalledGrowthDelaysNeitherRefreshesNorOtherQueries() {
    dropRequests(request -> request.getAdvance().getPrepareOnly());
    AnswerStream query = insertNewItemAndQuery();
    long refreshCount = cluster.sumCounter(REFRESHES);
    client.insertBatch(1, "21000x rye");
    runSeconds(2);
    assertEquals(refreshCount + 1, cluster.sumCounter(REFRESHES));
    assertEquals(61_000, client.queryCounts("0.5").get("rye"));
    assertFalse(query.hasEnded());

    dropRequests(_ -> false);
    cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(21_000, query.getCounts().get("tea"));
  }

  @Test
  void growthAfterABulkRefreshDoesNotPollTheMargin() {
    long pollCount = cluster.sumCounter(POLLS);
    // The caps of jam add up to between 1.1 and 1.15 times the floor count.
    client.insertBatch(0, "21000x tea / 8000x jam");
    client.insertBatch(1, "4600x jam");
    assertEquals(Map.of("rye", 40_000L, "tea", 21_000L), client.queryCounts("0.2"));
    assertEquals(pollCount + 1, cluster.sumCounter(POLLS));
  }

  /** A tier takes one step at a time, so a query that needs a step waits for the current one. */
  @Test
  void backgroundGrowthPollsAWideMarginInShortSteps() {
    insertAtEverySite(drawBaskets(new Random(1), 200, 0.62, 2000));
    int largestStep = Collections.max(measureSteps());

    // A step has at most 8,000 polls for the margin, and 20,000 predicted supersets.
    assertTrue(largestStep >= 1000 && largestStep <= 28_000, largestStep + " itemsets in one step");
  }

  /** The margin has about 45,000 pairs and no triple, so no step has predicted supersets. */
  @Test
  void marginStepsStopDoublingAtTheirLimit() {
    // A step takes all candidates with equal bounds, so it needs many sites with different baskets.
    startCluster(12);
    insertAtEverySite("3000x rye");
    client.queryCounts("0.2");
    runSeconds(20);
    var random = new Random(1);
    for (SimulatedCluster.Site site : cluster.sites) {
      String baskets = drawBaskets(random, 300, 0.62, random.nextInt(250, 350));
      var _ =
          client.sendWrite(
              site, client.createBatch(site, RecordingClient.parseBaskets(baskets)), true);
    }
    List<Integer> steps = measureSteps();

    assertTrue(steps.stream().mapToInt(Integer::intValue).sum() >= 44_000, steps::toString);
    // Equal bounds add to the limit of 8,000 polls. The next doubling would poll at least 16,000.
    assertTrue(Collections.max(steps) < 16_000, steps::toString);
  }

  private static String drawBaskets(
      Random random, int itemCount, double itemProbability, int distinctBasketCount) {
    return Stream.generate(() ->
            IntStream.range(0, itemCount)
                .filter(_ -> random.nextDouble() < itemProbability)
                .mapToObj(item -> "item-" + item)
                .collect(Collectors.joining(" ", "9x ", "")))
        .limit(distinctBasketCount)
        .collect(Collectors.joining(" / "));
  }

  /** A rebuild may start meanwhile. Its steps delay no query, so only the first tier counts. */
  private List<Integer> measureSteps() {
    List<Integer> steps = new ArrayList<>();
    int size = getFirstTierSize();
    for (int tick = 0; tick < 2000; tick++) {
      int previousSize = size;
      cluster.simulation.runFor(Duration.ofMillis(1));
      size = getFirstTierSize();
      if (size > previousSize && cluster.sumCounter("bordermine.tier.evictions") == 0) {
        steps.add(size - previousSize);
      }
    }
    return steps;
  }

  private int getFirstTierSize() {
    return cluster
        .simulation
        .waitFor(cluster.getLeader().getEngine().getStatus(), SimulatedCluster.TIMEOUT)
        .tiers()
        .getFirst()
        .trackedItemsetCount();
  }

  private AnswerStream insertNewItemAndQuery() {
    client.insertBatch(0, "21000x tea");
    AnswerStream query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport("0.2"),
            AllowLag.NONE,
            SimulatedCluster.TIMEOUT);
    cluster.simulation.runFor(Duration.ofMillis(300));
    return query;
  }

  private void dropRequests(Predicate<Request> filter) {
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE)
                && message.target().startsWith("site-")
                && filter.test(
                    assertDoesNotThrow(() -> DownstreamMessage.parseFrom(message.payload()))
                        .getRequest()));
  }
}
