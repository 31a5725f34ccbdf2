package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.systemtests.KnownBugs;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Watches and converged answers where a scope meets a membership change or an outage. */
class ScopeResolutionTest extends SimulatedClusterTest {
  private static final Threshold TEN_PERCENT = Threshold.parseSupport("10%");

  @Test
  void groupWatchFollowsTheRetirementAndTheReturnOfASite() {
    startCluster(3);
    client.insertBatch(0, "100x milk");
    client.insertBatch(1, "100x jam");
    client.insertBatch(2, "100x tea");
    Site site = cluster.sites.get(1);
    var group = new QueryEngine.Scope(Set.of("site-000", site.id()), PlanScope.ALL, true);
    AnswerStream watch = startWatch(TEN_PERCENT, group);
    assertEquals(Set.of("milk", "jam"), watch.getCounts().keySet());

    client.history.startAbsence(site);
    var membership = cluster.getLeader().getMembership();
    cluster.simulation.waitFor(membership.retireSite(site.id()), SimulatedCluster.TIMEOUT);
    AnswerStream laterWatch = startWatch(TEN_PERCENT, group);
    assertEquals(Set.of("milk"), watch.getCounts().keySet());
    assertEquals(Set.of("milk"), laterWatch.getCounts().keySet());

    cluster.simulation.waitFor(membership.addSite(site.toSiteNodes()), SimulatedCluster.TIMEOUT);
    client.history.endAbsence(site);
    runSeconds(20);
    assertEquals(Set.of("milk", "jam"), watch.getCounts().keySet());
    assertEquals(Set.of("milk", "jam"), laterWatch.getCounts().keySet());
  }

  @Test
  void countAtACutFromBeforeARestoreDoesNotUseTheRestoredHistory() {
    startCluster(2);
    client.insertBatch(0, "100x milk jam");
    Site site = cluster.sites.getLast();
    var faults = new FaultInjector(cluster);
    var administrator = new RandomAdministrator(cluster, client, faults);
    var backup = administrator.takeBackup(site);
    client.insertBatch(1, "100x milk");
    AnswerStream earlier = client.runQuery("10%", AllowLag.NONE);
    administrator.restoreBackup(site, backup, 0);
    administrator.acceptRestoredSite(site);
    client.history.recordRestoreAcceptance();
    cluster.waitUntilHealthy();
    client.insertBatch(1, "100x tea");
    client.queryCounts("10%");
    stopSecondSite();

    // The acceptance may have restarted the process that answered, so this asks the current one.
    var request =
        new QueryEngine.CountRequest(
            List.of(List.of("milk")),
            AllowLag.UNREACHABLE,
            Duration.ofSeconds(20),
            QueryEngine.Scope.ALL,
            earlier.getExactAnswer().toAnsweredCut());
    var counts = cluster.getLeader().getEngine().countItemsets(request);
    var failure =
        assertThrows(
            CompletionException.class,
            () -> cluster.simulation.waitFor(counts, SimulatedCluster.TIMEOUT));
    assertEquals(
        ErrorCode.RESULT_EXPIRED,
        assertInstanceOf(BordermineException.class, failure.getCause()).getCode());
  }

  /** The rules of a result with included items need these counts. */
  @Test
  void subsetsAreCountedAfterABulkExpiry() {
    assertEquals("null", countAfterExpiry(100));
  }

  @Test
  void subsetsAreCountedAfterTheirBatchesAreReclaimed() {
    String outcome = countAfterExpiry(400);
    assertTrue(outcome.equals("null") || outcome.contains("no longer has its batches"), outcome);
    KnownBugs.expectFailure("O22", () -> assertEquals("null", outcome));
  }

  /** Returns the failure of a count at a cut whose batches have expired. The log holds 250. */
  private String countAfterExpiry(int batchCount) {
    var shape = SimulatedCluster.Shape.createFlat(1);
    startCluster(shape.withLog(shape.tuning().log().withExpiryHold(Duration.ofDays(1))));
    List<String> batchIds = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      byte[] incompressible = new byte[500];
      new Random(batch).nextBytes(incompressible);
      batchIds.add(client.insertBatch(0, "milk item" + HexFormat.of().formatHex(incompressible)));
    }
    var request =
        new QueryEngine.CountRequest(
            List.of(List.of("milk")),
            AllowLag.NONE,
            Duration.ofSeconds(20),
            QueryEngine.Scope.ALL,
            client.runQuery("10%", AllowLag.NONE).getExactAnswer().toAnsweredCut());
    batchIds.forEach(batchId -> client.expireBatch(0, batchId));
    runSeconds(40);
    return cluster.simulation.waitFor(
        cluster
            .getLeader()
            .getEngine()
            .countItemsets(request)
            .handle((_, failure) -> String.valueOf(failure)),
        SimulatedCluster.TIMEOUT);
  }

  @Test
  void convergedWatchListsAnItemWhoseUpperBoundWasAlreadyFrequent() {
    startCluster(2);
    client.insertBatch(0, "8940x milk / 60x jam");
    client.insertBatch(1, "1000x milk");
    client.queryCounts("10%");
    stopSecondSite();
    queryUntilConverged(Threshold.parseSupport("0.5%"), QueryEngine.Scope.ALL);
    AnswerStream watch = startWatch(Threshold.parseSupport("1%"), QueryEngine.Scope.ALL);
    assertEquals(List.of("milk"), listItems(watch.answers.getLast()));

    client.insertBatch(0, "1000x jam");
    runSeconds(5);
    assertEquals(List.of("milk", "jam"), listItems(watch.answers.getLast()));
  }

  @Test
  void uncountedExpiryInADateRangeIsWithinTheListingOrTheAnswerIsIncomplete() {
    startCluster(2);
    var dates =
        new QueryEngine.Scope(
            Set.of(),
            new PlanScope(
                SimulatedHistory.START_DATE.minusDays(1), LocalDate.MAX, null, List.of()));
    client.insertBatch(0, "880x milk / 120x jam");
    String batchId = client.insertBatch(1, "900x milk");
    client.insertBatch(1, "100x milk");
    assertTrue(queryUntilConverged(TEN_PERCENT, dates).isExact());
    runSeconds(125);
    client.expireBatch(1, batchId);
    publishCut();
    stopSecondSite();

    Answer answer = queryUntilConverged(TEN_PERCENT, dates);
    assertEquals(1100, answer.getBasketCountBounds(dates).lowerBound());
    assertEquals(List.of("milk"), listItems(answer));
    assertTrue(answer.unlistedUpperBound() > answer.minCount(), "jam is in 120 of 1100 baskets");
  }

  @Test
  void uncountedExpiryAtAnAbsentSiteHidesNothingThatTheOthersMakeFrequent() {
    startCluster(2);
    client.insertBatch(0, "880x milk / 120x jam");
    String batchId = client.insertBatch(1, "900x milk");
    client.queryCounts("5%");
    runSeconds(125);
    client.expireBatch(1, batchId);
    publishCut();
    stopSecondSite();
    assertEquals(
        List.of("milk", "jam"), listItems(queryUntilConverged(TEN_PERCENT, QueryEngine.Scope.ALL)));
  }

  @Test
  void unlistedBoundExceedsMinCountIfAnItemsetAtMinCountMayBeMissing() {
    startCluster(2);
    client.insertBatch(0, "95x milk / 5x jam");
    client.insertBatch(1, "5x jam");
    publishCut();
    stopSecondSite();

    Answer answer = queryUntilConverged(new Threshold.MinCount(10), QueryEngine.Scope.ALL);
    assertEquals(List.of("milk"), listItems(answer));
    assertEquals(11, answer.unlistedUpperBound());
  }

  @Test
  void windowsHaveFreshDatesAndKeepThoseOfAnUnreachableSite() {
    startCluster(2);
    insertAtEverySite("7x milk");
    Map<String, SiteWindow> known = describeWindows(Map.of());
    stopSecondSite();
    String batchId =
        client.createBatch(cluster.sites.getFirst(), RecordingClient.parseBaskets("2x jam"));
    client.history.datesByBatchId.put(batchId, SimulatedHistory.START_DATE.minusDays(3));
    cluster.simulation.waitFor(
        client.sendWrite(cluster.sites.getFirst(), batchId, true), SimulatedCluster.TIMEOUT);

    List<SiteWindow> windows = List.copyOf(describeWindows(known).values());
    int today = (int) SimulatedHistory.START_DATE.toEpochDay();
    assertEquals(
        List.of(Map.of(today, 7L, today - 3, 2L), Map.of(today, 7L)),
        windows.stream().map(window -> requireNonNull(window.dates()).countsByDay()).toList());
    assertEquals(List.of(true, false), windows.stream().map(SiteWindow::current).toList());
  }

  private Map<String, SiteWindow> describeWindows(Map<String, SiteWindow> known) {
    var scope =
        new QueryEngine.Scope(
            Set.of(), new PlanScope(LocalDate.EPOCH, LocalDate.MAX, null, List.of()));
    return cluster.simulation.waitFor(
        cluster
            .getLeader()
            .getEngine()
            .describeWindows(
                new QueryEngine.WindowRequest(
                    scope, true, List.of(), null, known, SimulatedCluster.TIMEOUT)),
        Duration.ofSeconds(1));
  }

  private AnswerStream startWatch(Threshold threshold, QueryEngine.Scope scope) {
    AnswerStream watch =
        client.startWatch(cluster.getLeader().getEngine(), threshold, AllowLag.UNREACHABLE, scope);
    runSeconds(5);
    return watch;
  }

  private void publishCut() {
    cluster.simulation.waitFor(
        cluster
            .getLeader()
            .getEngine()
            .countItemsets(List.of(List.of("milk")), SimulatedCluster.TIMEOUT),
        SimulatedCluster.TIMEOUT);
  }

  private void stopSecondSite() {
    cluster.sites.get(1).nodes().forEach(node -> node.machine.crash());
    runSeconds(12);
  }

  private Answer queryUntilConverged(Threshold threshold, QueryEngine.Scope scope) {
    return client.runUntilConverged(threshold, scope, SimulatedCluster.TIMEOUT).answers.getLast();
  }

  private static List<String> listItems(Answer answer) {
    ItemsetTable table = answer.itemsets();
    return IntStream.range(0, table.getRowCount())
        .mapToObj(row -> String.join(" ", table.getItems(row)))
        .toList();
  }
}
