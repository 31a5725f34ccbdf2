package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.Progress.Stage;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.server.ErrorResponses;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a query reports while it waits, and why it times out. */
class ProgressTest extends SimulatedClusterTest {
  private static final String BASKETS = "40x tea jam / 30x tea rye / 20x oat / 6x fig nut / 4x yam";

  /** Each report visits all sites on the event loop, where 75 of them delayed queries by 0.8 s. */
  @Test
  void simultaneousRequestsShareAStatusThatNoLaterOneGets() {
    startCluster(3);
    QueryEngine engine = cluster.getLeader().getEngine();
    List<CompletableFuture<EngineStatus>> requests =
        Stream.generate(engine::getStatus).limit(75).toList();
    runSeconds(1);
    Set<EngineStatus> reports = Collections.newSetFromMap(new IdentityHashMap<>());
    requests.forEach(request -> reports.add(request.resultNow()));

    assertTrue(reports.size() <= 2, reports.size() + " reports");
    assertTrue(reports.add(client.getStatus()));
  }

  @Test
  void stagesOfAColdAndOfAWarmQuery() {
    startCluster(3);
    insertAtEverySite(BASKETS);
    assertEquals(
        List.of(Stage.PROBING, Stage.COUNTING, Stage.ANSWERING, Stage.DELIVERING),
        listStages(client.runQuery("10%", AllowLag.NONE)));

    runSeconds(130);
    client.insertBatch(0, BASKETS);
    runSeconds(1);
    // The refresh must outlast the other sites' probes to be a stage of its own.
    cluster
        .sites
        .getFirst()
        .nodes()
        .forEach(node -> node.machine.setMaxWorkerDelay(Duration.ofMillis(500)));
    AnswerStream warm = client.runQuery("10%", AllowLag.NONE);
    assertEquals(
        List.of(Stage.PROBING, Stage.REFRESHING, Stage.ANSWERING, Stage.DELIVERING),
        listStages(warm));
    assertTrue(
        warm.progress.contains(new Progress(Stage.REFRESHING, 2, 3)), warm.progress::toString);
  }

  /** An answer from no tier would make the next one at its cut copy the whole plan. */
  @Test
  void queryWaitsForTheTiersOfANewLeaderWithoutAnEmptyAnswerOrCounting() {
    startCluster(3);
    insertAtEverySite(BASKETS);
    client.queryCounts("10%");
    runSeconds(2);
    SimulatedCluster.Coordinator leader = cluster.getLeader();
    leader.machine.crash();
    cluster.startIfStopped(leader.machine);
    leader.machine.setMaxWorkerDelay(Duration.ofMillis(300));
    cluster.simulation.runFor(Duration.ofMillis(200));

    AnswerStream query = client.runQuery("10%", AllowLag.NONE);
    assertFalse(listStages(query).contains(Stage.COUNTING), query.progress::toString);
    assertTrue(query.answers.stream().allMatch(answer -> answer.itemsets().getRowCount() > 0));
  }

  @Test
  void timeoutNamesAnUnreachableSiteOnlyIfNothingElseIsMissing() {
    startCluster(3);
    insertAtEverySite(BASKETS);
    client.queryCounts("50%");
    cluster.sites.getFirst().nodes().forEach(node -> node.machine.crash());
    runSeconds(12);
    AnswerStream converged = runUntilTimeout("50%");
    assertEquals(ErrorCode.SITE_UNREACHABLE, requireNonNull(converged.error).getCode());
    assertEquals(List.of("site-000"), converged.error.getSites());
    assertEquals(new Progress(Stage.WAITING_FOR_SITES, 2, 3), converged.progress.getLast());

    cluster
        .sites
        .getLast()
        .nodes()
        .forEach(node -> node.machine.setMaxWorkerDelay(Duration.ofMinutes(1)));
    AnswerStream counting = runUntilTimeout("1%");
    assertEquals(ErrorCode.TIMEOUT, requireNonNull(counting.error).getCode());
    assertTrue(counting.error.toString().contains("in stage counting"), counting.error::toString);
    assertFalse(counting.error.getSites().contains("site-000"));
  }

  @Test
  void countsThatArriveAfterTheTimeoutBlameNoSite() {
    startCluster(2);
    insertAtEverySite(BASKETS);
    var request =
        new QueryEngine.CountRequest(
            List.of(List.of("tea")),
            AllowLag.NONE,
            Duration.ofSeconds(1),
            QueryEngine.Scope.ALL,
            null);
    for (int pauseStartMillis = 0; pauseStartMillis < 60; pauseStartMillis++) {
      var lookup = client.sendLookup(cluster.getLeader().getEngine(), request);
      cluster.simulation.runFor(Duration.ofMillis(pauseStartMillis));
      cluster.getLeader().machine.pause();
      runSeconds(2);
      cluster.getLeader().machine.resume();
      runSeconds(2);
      if (lookup.isCompletedExceptionally()) {
        assertEquals(
            ErrorCode.TIMEOUT, ErrorResponses.toPublicError(lookup.exceptionNow()).getCode());
      }
    }
  }

  private AnswerStream runUntilTimeout(String support) {
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            Threshold.parseSupport(support),
            AllowLag.NONE,
            Duration.ofSeconds(2));
    runSeconds(3);
    return stream;
  }

  private static List<Stage> listStages(AnswerStream stream) {
    return stream.progress.stream().map(Progress::stage).distinct().sorted().toList();
  }
}
