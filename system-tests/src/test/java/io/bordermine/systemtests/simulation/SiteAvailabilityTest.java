package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a query receives while a site, one of its copies or an aggregator is missing. */
class SiteAvailabilityTest extends SimulatedClusterTest {
  private static final List<String> FAILED_SITE = List.of("site-001");

  @BeforeEach
  void warmCluster() {
    startCluster(SimulatedCluster.Shape.createFlat(3).withAggregators(2));
    insertAtEverySite("60x tea jam / 40x rye");
    client.queryCounts("0.2");
  }

  private void applyToBothCopies(Consumer<SimulatedNode> action) {
    cluster.sites.get(1).getCopies().forEach(copy -> action.accept(copy.machine));
  }

  private Answer queryWithinThreeSeconds(AllowLag allowLag) {
    long startNanos = cluster.simulation.getNanoTime();
    Answer answer = client.runQuery("0.2", allowLag).getExactAnswer();
    assertTrue(cluster.simulation.getNanoTime() - startNanos < Duration.ofSeconds(3).toNanos());
    return answer;
  }

  @Test
  void replicaAnswersForAPausedPrimary() {
    client.insertBatch(1, "tea");
    cluster.sites.get(1).primary().machine.pause();
    assertEquals(301, queryWithinThreeSeconds(AllowLag.NONE).cut().getBasketCount());
  }

  @Test
  void sitesMoveToAnotherAggregator() {
    cluster.sites.get(0).primary().machine.crash();
    cluster.sites.get(1).replica().machine.crash();
    cluster.simulation.getNodes().getFirst().crash();
    assertEquals(300, queryWithinThreeSeconds(AllowLag.NONE).cut().getBasketCount());
  }

  @Test
  void aggregatorsFailInTurnWithoutCuttingOffASite() {
    for (SimulatedNode aggregator : cluster.simulation.getNodes().subList(0, 2)) {
      aggregator.losePower();
      insertAtEverySite("tea");
      assertEquals(List.of(), queryWithinThreeSeconds(AllowLag.NONE).laggingSites());
      runSeconds(15);
      cluster.startIfStopped(aggregator);
      runSeconds(15);
    }
  }

  @Test
  void slowSiteIsHeldAndNamed() {
    applyToBothCopies(SimulatedNode::pause);
    client.insertBatch(0, "tea");
    Answer answer = queryWithinThreeSeconds(AllowLag.SLOW);
    assertEquals(FAILED_SITE, answer.laggingSites());
    assertEquals(List.of(), answer.unreachableSites());
    assertEquals(301, answer.cut().getBasketCount());
  }

  @Test
  void changeOfAnotherMemberDoesNotRestartTheWaitForASlowSite() {
    var scope = new QueryEngine.Scope(Set.of("site-000", "site-001"), PlanScope.ALL);
    Threshold threshold = Threshold.parseSupport("0.2");
    Duration timeout = Duration.ofSeconds(20);
    client.runUntilConverged(threshold, scope, timeout);
    applyToBothCopies(SimulatedNode::pause);
    var query =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                threshold,
                AllowLag.SLOW,
                timeout,
                false,
                false,
                scope,
                QueryEngine.Restriction.NONE));
    cluster.simulation.runFor(Duration.ofMillis(1400));
    client.history.startAbsence(cluster.sites.getLast());
    var _ = cluster.getLeader().getMembership().retireSite("site-002");
    cluster.simulation.runFor(Duration.ofMillis(350));
    assertFalse(query.hasEnded());

    cluster.simulation.runFor(Duration.ofMillis(350));
    assertTrue(query.hasEnded());
    assertEquals(FAILED_SITE, query.getExactAnswer().laggingSites());
    assertEquals(2, query.getExactAnswer().membership().version());
  }

  @Test
  void queryWithoutLagWaitsForASlowSite() {
    applyToBothCopies(SimulatedNode::pause);
    cluster.simulation.schedule(
        Duration.ofSeconds(5), () -> applyToBothCopies(SimulatedNode::resume));
    assertEquals(List.of(), client.runQuery("0.2", AllowLag.NONE).getExactAnswer().laggingSites());
  }

  @Test
  void unreachableSiteIsHeldOnlyOnRequest() {
    applyToBothCopies(SimulatedNode::crash);
    runSeconds(1);
    AnswerStream refused = client.runQuery("0.2", AllowLag.SLOW);
    assertEquals(FAILED_SITE, refused.answers.getLast().unreachableSites());
    assertEquals(ErrorCode.SITE_UNREACHABLE, requireNonNull(refused.error).getCode());
    assertEquals(FAILED_SITE, refused.error.getSites());
    Answer held = queryWithinThreeSeconds(AllowLag.UNREACHABLE);
    assertEquals(FAILED_SITE, held.laggingSites());
    assertEquals(FAILED_SITE, held.unreachableSites());
  }

  @Test
  void waitingQueryBecomesExactWhenTheSiteReturns() {
    applyToBothCopies(SimulatedNode::losePower);
    cluster.simulation.schedule(
        Duration.ofSeconds(30), () -> applyToBothCopies(cluster::startIfStopped));
    runSeconds(13);
    AnswerStream stream = client.runQuery("0.2", AllowLag.SLOW);
    assertEquals(FAILED_SITE, stream.answers.getFirst().unreachableSites());
    assertEquals(List.of(), stream.getExactAnswer().laggingSites());
  }
}
