package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The order, the class and the copy of the requests of a small and a deep tier to one site. */
class TierUrgencyTest extends SimulatedClusterTest {
  private static final String SMALL_SUPPORT = "30%";
  private static final String DEEP_SUPPORT = "2%";
  private static final String BULK_LOAD = "300x tea jam";

  private final List<SentRequest> requests = new ArrayList<>();
  private final Set<Long> cancelledIds = new HashSet<>();
  private final Set<Long> smallVersions = new HashSet<>();
  private Predicate<SentRequest> dropsReply = _ -> false;

  /** An advance for the first site. */
  private record SentRequest(Request request, String host, boolean isDeep) {}

  /** A plan of 20 itemsets is large, one of 400 is deep, and 200 baskets are a bulk load. */
  private void startTiers(Shape shape) {
    startCluster(
        shape.withEngine(
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                .withUsualThreshold(Threshold.parseSupport(SMALL_SUPPORT))
                .withTuning(
                    SimulatedTuning.createEngineTuning(
                        1L << 30, 20, 200, 1 << 20, Duration.ofSeconds(10)))));
    insertAtEverySite("2000x tea jam / 1000x rye / 100x " + createBundle(10));
    client.queryCounts(SMALL_SUPPORT);
    client.queryCounts(DEEP_SUPPORT);
    runSeconds(20);
    assertEquals(2, client.getStatus().tiers().size());
    cluster.simulation.getNetwork().setDropFilter(this::inspectMessage);
    // Each tier answers this commit and opens a new long poll, the small one in the warm class.
    client.insertBatch(0, "1x rye");
    runSeconds(1);
    client.queryCounts(DEEP_SUPPORT);
  }

  private boolean inspectMessage(SimulatedNetwork.Message message) {
    String site = cluster.sites.getFirst().id();
    if (!message.service().equals(Uplink.SERVICE)) {
      return false;
    }
    if (message.target().startsWith(site)) {
      recordMessage(
          assertDoesNotThrow(() -> DownstreamMessage.parseFrom(message.payload())),
          message.target());
    } else if (message.source().startsWith(site)) {
      long id =
          assertDoesNotThrow(() -> UpstreamMessage.parseFrom(message.payload()))
              .getReply()
              .getRequestId();
      return requests.stream().filter(sent -> sent.request().getId() == id).anyMatch(dropsReply);
    }
    return false;
  }

  private void recordMessage(DownstreamMessage message, String host) {
    Request request = message.getRequest();
    if (message.hasCancelledRequestId()) {
      cancelledIds.add(message.getCancelledRequestId());
    } else if (request.hasAdvance() && !request.getAdvance().getPrepareOnly()) {
      if (smallVersions.isEmpty() && !request.getCold() && !request.getBackground()) {
        smallVersions.add(request.getAdvance().getPlanVersion());
      }
      boolean isSmall = smallVersions.contains(request.getAdvance().getBaseVersion());
      if (isSmall) {
        smallVersions.add(request.getAdvance().getPlanVersion());
      }
      requests.add(new SentRequest(request, host, !isSmall));
    }
  }

  private List<SentRequest> listDeepRequestsFrom(int index) {
    return requests.stream().skip(index).filter(SentRequest::isDeep).toList();
  }

  private Set<String> findDeepHostsFrom(int index) {
    return listDeepRequestsFrom(index).stream().map(SentRequest::host).collect(Collectors.toSet());
  }

  private AnswerStream sendDeepQuery() {
    return client.sendQuery(
        cluster.getLeader().getEngine(),
        Threshold.parseSupport(DEEP_SUPPORT),
        QueryEngine.AllowLag.NONE,
        SimulatedCluster.TIMEOUT);
  }

  private void setWorkerDelay(Duration delay) {
    cluster.sites.getFirst().nodes().forEach(node -> node.machine.setMaxWorkerDelay(delay));
  }

  private void setUplinks(List<SimulatedCluster.Copy> copies, boolean isOpen) {
    Set<String> hosts =
        copies.stream().map(copy -> copy.machine.getHost()).collect(Collectors.toSet());
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            (!isOpen
                    && message.service().equals(Uplink.SERVICE)
                    && (hosts.contains(message.source()) || hosts.contains(message.target())))
                || inspectMessage(message));
  }

  @Test
  void bulkChangeWithdrawsTheDeepLongPollUntilTheSmallTierIsCurrent() {
    startTiers(Shape.createFlat(2));
    long pollId = listDeepRequestsFrom(0).getLast().request().getId();
    int start = requests.size();
    dropsReply = sent -> !sent.isDeep();
    setWorkerDelay(Duration.ofMillis(200));
    client.insertBatch(0, BULK_LOAD);
    AnswerStream deep = sendDeepQuery();
    runSeconds(2);
    assertTrue(cancelledIds.contains(pollId));
    assertTrue(
        listDeepRequestsFrom(start).stream().allMatch(sent -> sent.request().getId() == pollId));

    dropsReply = _ -> false;
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofSeconds(3));
    assertEquals(4300, deep.getCounts().get("jam tea"));
  }

  @Test
  void smallTierThatNeverCatchesUpDelaysTheDeepOneOnlyUntilATimeout() {
    startTiers(Shape.createFlat(2));
    dropsReply = sent -> !sent.isDeep();
    setWorkerDelay(Duration.ofMillis(200));
    client.insertBatch(0, BULK_LOAD);
    AnswerStream deep = sendDeepQuery();
    runSeconds(2);
    assertFalse(deep.hasEnded());
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofSeconds(3));
    assertEquals(4300, deep.getCounts().get("jam tea"));
  }

  @Test
  void refreshForTheStartOfAnExpiryIsReplacedByOneForAllOfIt() {
    startTiers(Shape.createFlat(2));
    List<String> batches =
        List.of(client.insertBatch(0, "9x rye"), client.insertBatch(0, BULK_LOAD));
    client.queryCounts(DEEP_SUPPORT);
    long pollId = listDeepRequestsFrom(0).getLast().request().getId();
    dropsReply = sent -> sent.request().getId() == pollId;
    for (String batch : batches) {
      client.expireBatch(0, batch);
      cluster.simulation.runFor(Duration.ofMillis(500));
    }
    AnswerStream deep = sendDeepQuery();
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofSeconds(1));
    assertTrue(cancelledIds.contains(pollId));
    assertEquals(4000, deep.getCounts().get("jam tea"));
  }

  @Test
  void endlessExpiriesRestartARefreshOnlyForSomeSeconds() {
    startTiers(Shape.createFlat(2));
    List<String> batches =
        Stream.generate(() -> client.insertBatch(0, BULK_LOAD)).limit(16).toList();
    client.queryCounts(DEEP_SUPPORT);
    dropsReply = SentRequest::isDeep;
    int start = requests.size();
    for (String batch : batches) {
      client.expireBatch(0, batch);
      runSeconds(1);
    }
    long refreshCount =
        listDeepRequestsFrom(start).stream()
            .map(SentRequest::request)
            .filter(sent ->
                !sent.getAdvance().getAwaitsCommit()
                    && sent.getRanges(0).getTo().getExpiredBaskets() > 0)
            .map(Request::getId)
            .distinct()
            .count();
    // The first request, and a restart for each expiry within 5 s of the second.
    assertTrue(refreshCount >= 5 && refreshCount <= 7, refreshCount + " refreshes");
  }

  @Test
  void ordinaryRefreshOfTheDeepTierWaitsForNoOtherTier() {
    startTiers(Shape.createFlat(2));
    dropsReply = sent -> !sent.isDeep();
    client.insertBatch(0, "5x rye");
    client.insertBatch(0, "5x rye");
    AnswerStream deep = sendDeepQuery();
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofSeconds(1));
    assertEquals(2011, deep.getCounts().get("rye"));
  }

  @Test
  void unusedDeepTierSumsFrequentCommitsUntilItsNextQuery() {
    startTiers(Shape.createFlat(2));
    runSeconds(11);
    int start = requests.size();
    for (int second = 0; second < 60; second++) {
      client.insertBatch(0, "1x rye");
      runSeconds(1);
    }
    int requestCount = listDeepRequestsFrom(start).size();
    assertTrue(requestCount >= 2 && requestCount <= 6, requestCount + " deep requests");

    AnswerStream deep = sendDeepQuery();
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofMillis(500));
    assertEquals(2061, deep.getCounts().get("rye"));
  }

  @Test
  void successorAsksForTheDeepTierAfterTheSmallOne() {
    startTiers(Shape.createFlat(2).withThreeCoordinators());
    runSeconds(5);
    cluster.getLeader().machine.losePower();
    int start = requests.size();
    dropsReply = sent -> !sent.isDeep();
    client.insertBatch(0, "5x rye");
    runSeconds(5);
    AnswerStream deep = sendDeepQuery();
    runSeconds(2);
    assertTrue(requests.size() > start);
    assertEquals(List.of(), listDeepRequestsFrom(start));

    dropsReply = _ -> false;
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofSeconds(4));
    assertEquals(2006, deep.getCounts().get("rye"));
  }

  /** The standby copy returns 0.5 s before the one that has answered so far. */
  @Test
  void missedStepOfTheDeepTierIsNotWarmAndGoesToTheCopyAtItsPosition() {
    startTiers(Shape.createFlat(3));
    SimulatedCluster.Site site = cluster.sites.getFirst();
    setUplinks(site.getCopies(), false);
    runSeconds(12);
    client.insertBatch(1, "300x oil");
    client.runUntilConverged(
        Threshold.parseSupport(DEEP_SUPPORT), QueryEngine.Scope.ALL, SimulatedCluster.TIMEOUT);
    int start = requests.size();
    AnswerStream deep = sendDeepQuery();
    setUplinks(List.of(site.primary()), false);
    cluster.simulation.waitUntil(() -> requests.size() > start, SimulatedCluster.TIMEOUT);
    cluster.simulation.runFor(Duration.ofMillis(500));
    setUplinks(List.of(), true);
    cluster.simulation.waitUntil(deep::hasEnded, Duration.ofSeconds(5));

    assertEquals(Set.of(site.primary().machine.getHost()), findDeepHostsFrom(start));
    assertTrue(listDeepRequestsFrom(start).stream().allMatch(sent -> sent.request().getCold()));
  }

  /** The step begins while the site is unreachable, and waits for another site. */
  @Test
  void standbyCopyTakesAStepAndItsBacklogInOneRequest() {
    startTiers(Shape.createFlat(3));
    SimulatedCluster.Site site = cluster.sites.getFirst();
    setUplinks(List.of(site.primary()), false);
    runSeconds(12);
    dropsReply = SentRequest::isDeep;
    client.insertBatch(0, "5x rye");
    runSeconds(1);
    int start = requests.size();
    setUplinks(site.getCopies(), false);
    runSeconds(12);
    cluster
        .sites
        .getLast()
        .nodes()
        .forEach(node -> node.machine.setMaxWorkerDelay(Duration.ofMillis(700)));
    long pollCount = cluster.sumCounter("bordermine.polled.itemsets");
    client.insertBatch(1, "300x oil");
    AnswerStream deep = sendDeepQuery();
    cluster.simulation.waitUntil(
        () -> cluster.sumCounter("bordermine.polled.itemsets") > pollCount,
        SimulatedCluster.TIMEOUT);
    dropsReply = _ -> false;
    setUplinks(List.of(site.primary()), false);
    cluster.simulation.waitUntil(deep::hasEnded, SimulatedCluster.TIMEOUT);

    Request step =
        listDeepRequestsFrom(start).stream()
            .map(SentRequest::request)
            .filter(
                sent -> sent.getAdvance().getBaseVersion() != sent.getAdvance().getPlanVersion())
            .findFirst()
            .orElseThrow();
    assertEquals(
        step.getRanges(0).getFrom().getSequence() + 1, step.getRanges(0).getTo().getSequence());
  }

  @Test
  void longRefreshIsNotRepeatedToTheOtherCopy() {
    startTiers(Shape.createFlat(2));
    int start = requests.size();
    dropsReply = SentRequest::isDeep;
    client.insertBatch(0, "100x rye");
    runSeconds(8);
    assertEquals(
        Set.of(cluster.sites.getFirst().primary().machine.getHost()), findDeepHostsFrom(start));
  }

  /** Longer work leaves a copy after 6 s of silence. */
  @Test
  void longRefreshAndSmallStepLeaveACopyThatHasMissedAHeartbeat() {
    startTiers(Shape.createFlat(2));
    setUplinks(List.of(cluster.sites.getFirst().primary()), false);
    client.insertBatch(0, "100x rye");
    AnswerStream deep = sendDeepQuery();
    AnswerStream scoped =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport(SMALL_SUPPORT),
                QueryEngine.AllowLag.NONE,
                SimulatedCluster.TIMEOUT,
                true,
                false,
                new QueryEngine.Scope(
                    Set.of(),
                    new PlanScope(
                        LocalDate.MIN,
                        LocalDate.MAX,
                        new ItemMapping(Map.of("tea", "drink")),
                        List.of())),
                QueryEngine.Restriction.NONE));
    cluster.simulation.waitUntil(() -> deep.hasEnded() && scoped.hasEnded(), Duration.ofSeconds(3));
    assertEquals(2101, deep.getCounts().get("rye"));
    assertEquals(4000, scoped.getCounts().get("drink"));
  }

  @Test
  void copyThatHasRestartedIsNotAskedWhileTheOtherHasTheCounts() {
    startTiers(Shape.createFlat(2));
    SimulatedNode restarted = cluster.sites.getFirst().primary().machine;
    SimulatedNode survivor = cluster.sites.getFirst().replica().machine;
    restarted.crash();
    cluster.startIfStopped(restarted);
    cluster.waitUntilHealthy();
    int start = requests.size();
    client.insertBatch(0, "5x rye");
    assertEquals(2006, client.queryCounts(DEEP_SUPPORT).get("rye"));
    assertEquals(Set.of(survivor.getHost()), findDeepHostsFrom(start));
  }
}
