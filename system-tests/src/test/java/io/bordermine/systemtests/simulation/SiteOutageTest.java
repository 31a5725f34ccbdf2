package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the tiers keep and build while sites are off, and how a site returns. */
@Tag("slow")
class SiteOutageTest extends SimulatedClusterTest {
  private static final String BASKETS = "40x tea jam / 30x tea rye / 20x oat / 6x fig nut / 4x yam";
  private static final Threshold THRESHOLD = Threshold.parseSupport("10%");
  private static final Duration MAX_ANSWER_TIME = Duration.ofSeconds(5);

  enum RoleChange {
    ELECTION,
    LEADER_POWER_LOSS,
    SPARE,
    RETIREMENT
  }

  @Test
  void chainWithAnotherSiteOffAtEveryMomentBuildsItsTiersAndKeepsThemCurrent() {
    Threshold threshold = Threshold.parseSupport("12.5%");
    Shape shape =
        Shape.createFlat(100)
            .withEngine(
                EngineSettings.create(true, 100_000, EngineSettings.DEFAULT_ALPHA)
                    .withUsualThreshold(threshold))
            .withThreeCoordinators();
    cluster = SimulatedCluster.startWithoutFirstSite(shape);
    client = new RecordingClient(cluster);
    IntStream.range(1, 100).forEach(site -> client.insertBatch(site, BASKETS));
    runSeconds(20);
    assertTrue(client.getStatus().tiers().stream().anyMatch(EngineStatus.TierStatus::ready));

    for (int absentIndex = 1; absentIndex <= 4; absentIndex++) {
      stopSite(absentIndex);
      startSite(absentIndex - 1);
      runSeconds(12);
      client.insertBatch(absentIndex - 1, BASKETS);
      for (int site = 10; site < 20; site++) {
        client.insertBatch(site, "400x tea new-" + absentIndex);
      }
      runSeconds(20);
      long stepCount = cluster.sumCounter("bordermine.expansion.steps");
      Answer answer = queryUntilConverged(threshold, absentIndex);
      assertTrue(answer.unlistedUpperBound() < answer.minCount());
      assertEquals(
          stepCount,
          cluster.sumCounter("bordermine.expansion.steps"),
          "steps that the query waited for");
    }
  }

  @Test
  void unlistedBoundDoesNotRiseWhenAStreamLowersItsThresholdToIt() {
    startCluster(2);
    client.insertBatch(0, "1000x tea");
    client.insertBatch(1, "900x tea / 50x jam");
    client.queryCounts("50%");
    stopSite(1);
    runSeconds(15);
    var first =
        client.runUntilConverged(
            new Threshold.MinCount(1000), QueryEngine.Scope.ALL, SimulatedCluster.TIMEOUT);
    long bound = first.answers.getLast().unlistedUpperBound();
    for (int step = 0; step < 5 && bound > 1; step++) {
      var next =
          client.continueQuery(
              first,
              new QueryEngine.Query(
                  new Threshold.MinCount(bound),
                  QueryEngine.AllowLag.SLOW,
                  SimulatedCluster.TIMEOUT,
                  false,
                  true,
                  QueryEngine.Scope.ALL,
                  QueryEngine.Restriction.NONE));
      cluster.simulation.waitUntil(next::hasEnded, SimulatedCluster.TIMEOUT);
      for (Answer answer : next.answers) {
        assertTrue(
            answer.unlistedUpperBound() <= bound,
            answer.unlistedUpperBound() + " follows " + bound);
        bound = answer.unlistedUpperBound();
      }
      first = next;
    }
  }

  @Test
  void loweredThresholdsConvergeWhileASiteIsOff() {
    startCluster(10);
    insertAtEverySite(BASKETS);
    client.queryCounts("50%");
    stopSite(0);
    runSeconds(12);
    for (String support : List.of("25%", "5%", "1%")) {
      ItemsetTable table = queryUntilConverged(Threshold.parseSupport(support), 0).itemsets();
      assertEquals(List.of("tea"), table.getItems(0));
      assertEquals(700, requireNonNull(table.bounds()).lower()[0]);
      assertEquals(700, table.bounds().upper()[0]);
    }
  }

  @Test
  void waitingQueryIsExactSoonAfterASiteReturnsFromADayOff() {
    startCluster(3);
    insertAtEverySite(BASKETS);
    client.queryCounts("50%");
    stopSite(0);
    client.insertBatch(1, "100x fig nut yam");
    cluster.simulation.runFor(Duration.ofDays(1));
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(), THRESHOLD, AllowLag.SLOW, SimulatedCluster.TIMEOUT);
    runSeconds(30);
    assertTrue(stream.answers.getLast().converged());
    long replyCount = countAdvances(0);
    startSite(0);
    cluster.simulation.waitUntil(stream::hasEnded, MAX_ANSWER_TIME);
    assertEquals(118, stream.getCounts().get("fig nut"));
    assertTrue(
        countAdvances(0) - replyCount <= client.getStatus().tiers().size(),
        "one step for each tier");
  }

  @Test
  void cutAgeIncludesAnOutageAfterTheLeadersClockIsSetBack() {
    startCluster(2);
    SimulatedNode leader = cluster.getLeader().machine;
    leader.setClockSkew(Duration.ofDays(365));
    insertAtEverySite(BASKETS);
    client.queryCounts("10%");
    stopSite(0);
    runSeconds(30);
    leader.setClockSkew(Duration.ZERO);
    runSeconds(30);
    long cutTimeMillis =
        client.runQuery("10%", AllowLag.UNREACHABLE).getExactAnswer().cutTimeMillis();
    assertEquals(60_000, (double) (leader.getCurrentTimeMillis() - cutTimeMillis), 1000);
    assertEquals((double) cutTimeMillis, (double) client.getStatus().cutTimeMillis(), 1000);
  }

  @Test
  void siteThatReclaimedItsCountedBatchesDuringAnOutageCountsAgain() {
    startCluster(2);
    List<String> batchIds =
        IntStream.range(0, 40)
            .mapToObj(_ ->
                client.insertBatch(
                    0,
                    cluster
                        .simulation
                        .getRandom()
                        .longs(100)
                        .mapToObj(item -> List.of("tea", "item" + item))
                        .toList()))
            .toList();
    insertAtEverySite(BASKETS);
    client.queryCounts("1%");
    cluster
        .sites
        .getFirst()
        .nodes()
        .forEach(node ->
            cluster.simulation.getNetwork().cutLink(node.machine.getHost(), "coordinator-0"));
    batchIds.forEach(batchId -> client.expireBatch(0, batchId));
    runSeconds(30);
    stopSite(0);
    startSite(0);
    cluster.simulation.getNetwork().clearFaults();
    assertEquals(140, client.queryCounts("10%").get("tea"));
    assertTrue(
        cluster.sumCounter("bordermine.cross.site.refusals", "reason", "history_reclaimed") > 0);
  }

  @ParameterizedTest
  @EnumSource
  void tiersAndTheVectorOfAnAbsentSiteSurvive(RoleChange change) {
    startClusterWithSpares(BASKETS);
    Map<String, Long> expected = client.queryCounts("10%");
    stopSite(0);
    runSeconds(12);
    long constructionCount = countConstructions();
    long replyCount = countAdvances(2);
    applyChange(change);
    assertEquals(expected, client.runQuery("10%", AllowLag.UNREACHABLE).getCounts());
    assertEquals(constructionCount, countConstructions());
    assertEquals(replyCount, countAdvances(2));
  }

  @ParameterizedTest
  @EnumSource
  void constructionInProgressSurvives(RoleChange change) {
    startClusterWithSpares("30x a b c d e f g h / 70x tea");
    // The sites receive every step up to the one that passes 100 itemsets.
    var blocking = new AtomicBoolean(true);
    Set<Long> completedVersions = new HashSet<>();
    Set<Long> laterVersions = new HashSet<>();
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message -> {
          long version = findRequestedVersion(message);
          boolean isLate = cluster.sumCounter("bordermine.polled.itemsets") > 100;
          if (version != 0) {
            (isLate ? laterVersions : completedVersions).add(version);
          }
          return version != 0 && isLate && blocking.get();
        });
    AnswerStream interrupted =
        client.sendQuery(
            cluster.getLeader().getEngine(), THRESHOLD, AllowLag.NONE, SimulatedCluster.TIMEOUT);
    runSeconds(2);
    assertFalse(interrupted.hasEnded() || completedVersions.isEmpty());
    applyChange(change);
    blocking.set(false);
    assertEquals(256, client.queryCounts("10%").size());
    assertEquals(1, countConstructions());
    assertEquals(256, cluster.sumCounter("bordermine.polled.itemsets"));
    assertTrue(
        Collections.disjoint(completedVersions, laterVersions), "a completed step was repeated");
  }

  /** Returns the plan version to which {@code message} moves a site, or 0. */
  private static long findRequestedVersion(SimulatedNetwork.Message message) {
    if (!message.service().equals(Uplink.SERVICE) || !message.target().startsWith("site")) {
      return 0;
    }
    try {
      DownstreamMessage parsed = DownstreamMessage.parseFrom(message.payload());
      AdvanceTask task =
          (parsed.hasSharedTask() ? parsed.getSharedTask() : parsed.getRequest()).getAdvance();
      return task.getPrepareOnly() ? 0 : task.getPlanVersion();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The last site stays empty, so that its retirement changes no count. */
  private void startClusterWithSpares(String baskets) {
    cluster = new SimulatedCluster(1, Shape.createFlat(4).withThreeCoordinators(), true);
    client = new RecordingClient(cluster);
    IntStream.range(0, 3).forEach(site -> client.insertBatch(site, baskets));
    client.expireBatch(3, client.insertBatch(3, baskets));
  }

  private void applyChange(RoleChange change) {
    SimulatedCluster.Coordinator leader = cluster.getLeader();
    Site site = cluster.sites.get(1);
    BooleanSupplier isComplete =
        () ->
            cluster.getLeader() != leader
                && cluster.getLeader().isCaughtUp()
                && requireNonNull(cluster.raft).findLeader().isPresent();
    switch (change) {
      case ELECTION ->
          requireNonNull(cluster.raft)
              .startElection(
                  cluster
                      .coordinators
                      .get((cluster.coordinators.indexOf(leader) + 1) % 3)
                      .machine
                      .getHost());
      case LEADER_POWER_LOSS -> leader.machine.losePower();
      case SPARE -> {
        site.primary().machine.losePower();
        isComplete = () -> site.getCopies().contains(site.nodes().getLast()) && site.isHealthy();
      }
      case RETIREMENT -> {
        client.history.startAbsence(cluster.sites.getLast());
        isComplete = leader.getMembership().retireSite(cluster.sites.getLast().id())::isDone;
      }
    }
    cluster.simulation.waitUntil(isComplete, Duration.ofSeconds(10));
    cluster.simulation.runFor(Duration.ofMillis(10));
  }

  private Answer queryUntilConverged(Threshold threshold, int absentIndex) {
    AnswerStream stream =
        client.runUntilConverged(threshold, QueryEngine.Scope.ALL, MAX_ANSWER_TIME);
    assertNull(stream.error);
    List<Site> reachableSites = new ArrayList<>(cluster.sites);
    assertEquals(
        List.of(reachableSites.remove(absentIndex).id()),
        stream.answers.getLast().unreachableSites());
    new FrequentSetChecker(cluster, client).checkConvergence(stream, reachableSites);
    return stream.answers.getLast();
  }

  private void stopSite(int index) {
    cluster.sites.get(index).nodes().forEach(node -> node.machine.losePower());
  }

  private void startSite(int index) {
    cluster.sites.get(index).nodes().forEach(node -> cluster.startIfStopped(node.machine));
  }

  private long countConstructions() {
    return cluster.sumCounter("bordermine.tier.constructions");
  }

  private long countAdvances(int siteIndex) {
    return cluster.sumCounter(
        "bordermine.cross.site.replies",
        "site",
        cluster.sites.get(siteIndex).id(),
        "task",
        "advance");
  }
}
