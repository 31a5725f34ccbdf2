package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tier grows for items that are new in the arriving baskets. */
@Tag("slow")
class LaunchTest extends SimulatedClusterTest {
  private static final int SITE_COUNT = 12;
  private static final int BASKET_COUNT = 240_000;
  private static final String SUPPORT = "0.15%";
  private static final int COMMIT_INTERVAL_COUNT = 76;
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(4);
  private static final int ROUND_COUNT = 12;
  private static final String STEPS = "bordermine.expansion.steps";
  private static final String POLLS = "bordermine.polled.itemsets";

  private final List<Long> waitsMillis = new ArrayList<>();
  private final Set<Integer> blockedQueries = new TreeSet<>();

  @Test
  void oneBackgroundStepTracksANewItemWithItsFutureSupersets() {
    startCluster(3);
    insertAtEverySite("2000x tea jam / 2000x rye");
    client.queryCounts("2%");
    List<AdvanceTask> steps = recordSteps();

    for (int second = 0; second < 20; second++) {
      insertAtEverySite(second < 3 ? "20x rye" : "10x oil tea jam / 10x oil rye");
      runSeconds(1);
    }

    Map<String, Long> counts = client.queryCounts("2%");
    assertEquals(510, counts.get("jam oil tea"));
    assertEquals(510, counts.get("oil rye"));
    assertEquals(
        List.of(true, true, true, false, false, false),
        steps.stream().map(AdvanceTask::getPrepareOnly).toList());
  }

  /** The successor finds the item tracked. Its pairs reach the threshold at different times. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorPredictsTheSupersetsOfANewItem(boolean restartsAll) {
    startCluster(SimulatedCluster.Shape.createFlat(4).withThreeCoordinators());
    for (int site = 0; site < 3; site++) {
      client.insertBatch(site, "4000x tea / 2000x jam / 1000x rye");
    }
    client.insertBatch(3, "10x tea");
    client.queryCounts("2%");
    client.insertBatch(0, "450x oil");
    client.queryCounts("2%");
    runSeconds(5);
    cluster.sites.get(3).nodes().forEach(node -> node.machine.losePower());
    var stopped = restartsAll ? cluster.coordinators : List.of(cluster.getLeader());
    stopped.forEach(coordinator -> coordinator.machine.losePower());
    if (restartsAll) {
      stopped.forEach(coordinator -> cluster.startIfStopped(coordinator.machine));
    }
    runSeconds(15);
    long stepCount = cluster.sumCounter(STEPS);
    long pollCount = cluster.sumCounter(POLLS);

    for (int second = 0; second < 80; second++) {
      for (int site = 0; site < 3; site++) {
        client.insertBatch(site, "8x oil tea / 4x oil jam / 2x oil rye");
      }
      sendTimedQuery("2%");
      runSeconds(1);
    }

    assertEquals(stepCount + 1, cluster.sumCounter(STEPS));
    assertEquals(pollCount + 3, cluster.sumCounter(POLLS));
  }

  /** Builds a tier at 2% with the subsets of {@code bundles}. A site's capacity is 2^20. */
  private void buildTierWithBundles(String bundles) {
    startCluster(
        new SimulatedCluster.Shape(
            1,
            0,
            1,
            56 << 20,
            EngineSettings.create(false, 2_000_000, EngineSettings.DEFAULT_ALPHA)));
    client.insertBatch(0, "12000x tea / 6000x jam / 3000x rye / " + bundles);
    waitForTimedQuery();
    runSeconds(5);
  }

  private void waitForTimedQuery() {
    sendTimedQuery("2%");
    cluster.simulation.waitUntil(() -> !waitsMillis.contains(-1L), SimulatedCluster.TIMEOUT);
  }

  @Test
  void tierFarAboveTheSitesCapacityPredictsSupersets() {
    buildTierWithBundles(
        "600x " + createBundle(20) + " / 600x " + createBundle(18).replace('i', 's'));
    client.insertBatch(0, "480x oil");
    waitForTimedQuery();
    runSeconds(5);
    long stepCount = cluster.sumCounter(STEPS);

    for (int second = 0; second < 30; second++) {
      client.insertBatch(0, "40x oil tea / 20x oil jam / 10x oil rye");
      waitForTimedQuery();
      runSeconds(1);
    }

    assertEquals(stepCount + 1, cluster.sumCounter(STEPS));
  }

  /** Only the first pair is frequent. The idle time keeps both from being polled early. */
  @Test
  void tierAtTheSitesCapacityStillPollsAMargin() {
    buildTierWithBundles("600x " + createBundle(20));
    runSeconds(80);
    long pollCount = cluster.sumCounter(POLLS);

    client.insertBatch(0, "460x tea jam / 380x tea rye");
    runSeconds(20);

    assertEquals(pollCount + 2, cluster.sumCounter(POLLS));
  }

  /** The new item ends at 85% of the threshold, which starts no step for the margin. */
  @Test
  void saleOfALargeBundleDoesNotEndTheEarlyPollsOfANewItem() {
    buildTierWithBundles("600x " + createBundle(16));
    long pollCount = cluster.sumCounter(POLLS);

    for (int second = 0; second < 19; second++) {
      client.insertBatch(0, "20x oil / 20x " + createBundle(16));
      runSeconds(1);
    }

    assertEquals(pollCount + 1, cluster.sumCounter(POLLS));
  }

  /** The item would reach the margin's trigger two seconds later, and the threshold with it. */
  @Test
  void newItemIsPolledEarlyAlthoughASiteHasJustJoined() {
    startCluster(9);
    insertAtEverySite("4000x tea");
    var site = cluster.sites.get(8);
    var membership = cluster.getLeader().getMembership();
    client.history.startAbsence(site);
    cluster.simulation.waitFor(membership.retireSite(site.id()), SimulatedCluster.TIMEOUT);
    client.queryCounts("2%");
    long pollCount = cluster.sumCounter(POLLS);

    for (int second = 0; second < 12; second++) {
      if (second == 8) {
        cluster.simulation.waitFor(
            membership.addSite(site.toSiteNodes()), SimulatedCluster.TIMEOUT);
        client.history.endAbsence(site);
        assertEquals(pollCount, cluster.sumCounter(POLLS));
      }
      for (int index = 0; index < 8; index++) {
        client.insertBatch(index, "6x oil");
      }
      runSeconds(1);
    }

    assertEquals(pollCount + 1, cluster.sumCounter(POLLS));
  }

  @Test
  void stepForWhichAQueryWaitsTakesOneRoundTrip() {
    startCluster(3);
    insertAtEverySite("2000x tea jam / 2000x rye");
    client.queryCounts("2%");
    runSeconds(3);
    List<AdvanceTask> steps = recordSteps();

    client.insertBatch(0, "150x oil tea jam / 150x oil rye");

    assertEquals(300, client.queryCounts("2%").get("oil"));
    assertEquals(
        List.of(false, false, false), steps.stream().map(AdvanceTask::getPrepareOnly).toList());
  }

  /** The pair is above the tier's support and below the query's, so it could share the step. */
  @Test
  void stepForANewItemLeavesOutOtherItemsets() {
    startCluster(3);
    insertAtEverySite("3800x rye / 100x tea / 100x jam");
    client.queryCounts("2%");
    runSeconds(3);
    List<AdvanceTask> steps = recordSteps();

    client.insertBatch(0, "270x tea jam / 900x oil");

    assertEquals(900, client.queryCounts("4%").get("oil"));
    assertEquals(
        List.of(false, false, false),
        steps.stream().limit(3).map(AdvanceTask::getPrepareOnly).toList());
    assertEquals(270, client.queryCounts("2%").get("jam tea"));
  }

  /** C331. A preparation that gets no reply stands for the passes over the windows. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void launchDoesNotWaitForThePreparationForAJoiningSite(long testSeed) {
    seed = testSeed;
    startCluster(SimulatedCluster.Shape.createFlat(6).withThreeCoordinators());
    for (int index = 0; index < 4; index++) {
      client.insertBatch(index, "3600x rye / 200x tea / 200x jam");
    }
    client.insertBatch(4, "10x rye");
    client.insertBatch(5, "1000x tea jam");
    var site = cluster.sites.get(5);
    client.history.startAbsence(site);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().retireSite(site.id()), SimulatedCluster.TIMEOUT);
    client.queryCounts("2%");
    runSeconds(3);
    cluster.sites.get(4).nodes().forEach(node -> node.machine.losePower());
    cluster.getLeader().machine.losePower();
    runSeconds(15);
    var network = cluster.simulation.getNetwork();
    network.setDropFilter(message -> parseAdvance(message).getPrepareOnly());
    long stepCount = cluster.sumCounter(STEPS);
    var addition = cluster.getLeader().getMembership().addSite(site.toSiteNodes());
    runSeconds(3);
    assertEquals(stepCount + 1, cluster.sumCounter(STEPS));

    client.insertBatch(0, "600x oil");
    sendTimedQuery("2%");
    runSeconds(2);

    assertNotEquals(-1, waitsMillis.getFirst());
    network.setDropFilter(_ -> false);
    cluster.simulation.waitFor(addition, SimulatedCluster.TIMEOUT);
    client.history.endAbsence(site);
    cluster.sites.get(4).nodes().forEach(node -> cluster.startIfStopped(node.machine));
    Map<String, Long> counts = client.queryCounts("2%");
    assertEquals(600, counts.get("oil"));
    assertEquals(1000, counts.get("jam tea"));
  }

  /** The sites read their whole windows for these, so their refreshes must go on meanwhile. */
  @Test
  void stepForOldItemsOnSaleIsPrepared() {
    startCluster(3);
    insertAtEverySite("3800x rye / 100x tea / 100x jam");
    client.queryCounts("2%");
    runSeconds(3);
    List<AdvanceTask> steps = recordSteps();

    client.insertBatch(0, "600x tea jam");

    assertEquals(600, client.queryCounts("2%").get("jam tea"));
    assertEquals(3, steps.stream().filter(AdvanceTask::getPrepareOnly).count());
  }

  /**
   * Each pair of the late site's new item could be frequent, for all that the coordinator knows.
   */
  @Test
  void lateSiteStartsNoMarginStep() {
    startCluster(3);
    client.insertBatch(0, "3000x rye");
    client.insertBatch(1, "3000x rye");
    client.insertBatch(2, "10x rye");
    client.queryCounts("10%");
    // The idle time keeps jam from counting as a rising item. Its cap is 95% of the threshold.
    runSeconds(300);
    client.insertBatch(0, "425x jam");
    client.queryCounts("10%");
    runSeconds(20);
    client.insertBatch(0, "rye");
    runSeconds(20);
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.target().startsWith("site-002")
                && parseAdvance(message).getBaseVersion()
                    != parseAdvance(message).getPlanVersion());
    long stepCount = cluster.sumCounter(STEPS);

    client.insertBatch(2, "400x oil");
    runSeconds(30);

    assertEquals(stepCount + 1, cluster.sumCounter(STEPS));
  }

  private static AdvanceTask parseAdvance(SimulatedNetwork.Message message) {
    return message.service().equals(Uplink.SERVICE) && message.target().startsWith("site-")
        ? assertDoesNotThrow(() -> DownstreamMessage.parseFrom(message.payload()))
            .getRequest()
            .getAdvance()
        : AdvanceTask.getDefaultInstance();
  }

  private List<AdvanceTask> recordSteps() {
    List<AdvanceTask> steps = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .addTap(message -> {
          AdvanceTask task = parseAdvance(message);
          if (task.getBaseVersion() != task.getPlanVersion()) {
            steps.add(task);
          }
        });
    return steps;
  }

  @Test
  void itemThatIsBoughtAloneGetsNoSupersets() {
    startCluster(3);
    insertAtEverySite("2000x tea jam / 2000x rye");
    client.queryCounts("2%");
    runSeconds(3);
    long pollCount = cluster.sumCounter(POLLS);
    for (int second = 0; second < 10; second++) {
      insertAtEverySite("20x oil");
      runSeconds(1);
    }

    assertEquals(600, client.queryCounts("2%").get("oil"));
    assertEquals(pollCount + 1, cluster.sumCounter(POLLS));
  }

  /**
   * As in the deep tier of the compressed day, one new item reaches the threshold within two
   * seconds, and 1,500 others follow. One site is off, and one counts slowly.
   */
  @Test
  void stepsStayAheadOfTheQueries() {
    seed = Long.getLong("firstSeed", 1);
    var chain = new Chain(seed, SITE_COUNT, BASKET_COUNT);
    int absentIndex = buildTier(chain);
    long stepCount = cluster.sumCounter(STEPS);
    long pollCount = cluster.sumCounter(POLLS);

    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int index = 0; index < SITE_COUNT; index++) {
        if (index != absentIndex) {
          int firstInterval = Chain.WINDOW_INTERVALS + round * COMMIT_INTERVAL_COUNT;
          var key =
              new BatchKey(BatchKey.Kind.RELEASE, index, firstInterval, COMMIT_INTERVAL_COUNT);
          SimulatedCluster.Site site = cluster.sites.get(index);
          var _ =
              client.sendWrite(site, client.createBatch(site, generateBaskets(chain, key)), true);
        }
        sendTimedQuery(SUPPORT);
        cluster.simulation.runFor(COMMIT_PERIOD.dividedBy(SITE_COUNT));
      }
    }
    cluster.simulation.waitUntil(() -> !waitsMillis.contains(-1L), SimulatedCluster.TIMEOUT);

    String summary =
        "%d steps, %d polls; %d of %d waits above 2 s; mean %.0f ms; blocked: %s"
            .formatted(
                cluster.sumCounter(STEPS) - stepCount,
                cluster.sumCounter(POLLS) - pollCount,
                waitsMillis.stream().filter(wait -> wait > 2000).count(),
                waitsMillis.size(),
                waitsMillis.stream().mapToLong(Long::longValue).average().orElseThrow(),
                blockedQueries.stream()
                    .map(index -> index + ":" + waitsMillis.get(index))
                    .toList());
    System.out.println(summary);
    assertTrue(blockedQueries.size() <= waitsMillis.size() / 8, summary);
    checkWidths(
        client
            .runUntilConverged(
                Threshold.parseSupport(SUPPORT), QueryEngine.Scope.ALL, Duration.ofSeconds(10))
            .answers
            .getLast());
  }

  /**
   * The absent site has missed every step of the launch, and is bounded from the sums. Its quota is
   * about 2% of {@code minCount}.
   */
  private static void checkWidths(Answer answer) {
    ItemsetTable table = answer.itemsets();
    ItemsetTable.Bounds bounds = requireNonNull(table.bounds());
    IntToLongFunction computeWidth = row -> bounds.upper()[row] - bounds.lower()[row];
    int[] oldRows =
        IntStream.range(0, table.getRowCount())
            .filter(row ->
                table.getItems(row).stream()
                    .allMatch(item -> Integer.parseInt(item) < Chain.FIRST_NEW_ITEM_CODE))
            .toArray();
    long exactCount =
        Arrays.stream(oldRows).mapToLong(computeWidth).filter(width -> width == 0).count();
    long[] widths =
        IntStream.range(0, table.getRowCount())
            .mapToLong(computeWidth)
            .filter(width -> width > 0)
            .sorted()
            .toArray();
    String summary =
        "%d of %d old itemsets have no width; widths: median %d, highest %d, at minCount %d"
            .formatted(
                exactCount,
                oldRows.length,
                widths[widths.length / 2],
                widths[widths.length - 1],
                answer.minCount());
    System.out.println(summary);
    assertTrue(
        exactCount >= 0.99 * oldRows.length
            && widths[widths.length / 2] <= 0.03 * answer.minCount(),
        summary);
  }

  /** Returns the index of the site that is off, which is the smallest. */
  private int buildTier(Chain chain) {
    startCluster(
        SimulatedCluster.Shape.createFlat(SITE_COUNT)
            .withEngine(
                EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withTuning(SimulatedTuning.createEngineTuning(1000, 1 << 20))));
    int smallestIndex = 0;
    for (int index = 0; index < SITE_COUNT; index++) {
      for (BatchKey key : chain.splitHistoryByDay(index, 0)) {
        client.insertBatch(index, generateBaskets(chain, key));
      }
      smallestIndex =
          chain.getSiteSize(index) < chain.getSiteSize(smallestIndex) ? index : smallestIndex;
    }
    client.queryCounts(SUPPORT);
    runSeconds(20);
    cluster.sites.get(smallestIndex).nodes().forEach(node -> node.machine.losePower());
    cluster.simulation.getNetwork().setDelay(Duration.ofMillis(30), Duration.ofMillis(60));
    cluster.getLeader().machine.setMaxWorkerDelay(Duration.ofMillis(100));
    cluster
        .sites
        .get((smallestIndex + 1) % SITE_COUNT)
        .nodes()
        .forEach(node -> node.machine.setMaxWorkerDelay(Duration.ofMillis(700)));
    runSeconds(15);
    return smallestIndex;
  }

  private static List<List<String>> generateBaskets(Chain chain, BatchKey key) {
    Baskets baskets = chain.generateBatch(key);
    return IntStream.range(0, baskets.size())
        .mapToObj(
            index -> Arrays.stream(baskets.getBasket(index)).mapToObj(Integer::toString).toList())
        .toList();
  }

  /** Bypasses the history, whose check would mine the window again for each query. */
  private void sendTimedQuery(String support) {
    var query =
        new QueryEngine.Query(
            Threshold.parseSupport(support),
            QueryEngine.AllowLag.SLOW,
            SimulatedCluster.TIMEOUT,
            true,
            true,
            QueryEngine.Scope.ALL,
            QueryEngine.Restriction.NONE);
    int index = waitsMillis.size();
    long startNanos = cluster.simulation.getNanoTime();
    waitsMillis.add(-1L);
    var _ =
        cluster
            .getLeader()
            .getEngine()
            .submitQuery(
                query,
                new QueryEngine.Listener() {
                  @Override
                  public void onAnswer(Answer answer) {
                    assertTrue(answer.unlistedUpperBound() < answer.minCount());
                    waitsMillis.set(
                        index,
                        Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos).toMillis());
                  }

                  @Override
                  public void onProgress(Progress progress) {
                    if (progress.stage() == Progress.Stage.COUNTING) {
                      blockedQueries.add(index);
                    }
                  }

                  @Override
                  public void onError(BordermineException error) {
                    fail(error);
                  }
                });
  }
}
