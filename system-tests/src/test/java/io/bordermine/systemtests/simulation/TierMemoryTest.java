package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All tiers together stay within the memory of the coordinator and of each site. */
@Tag("slow")
class TierMemoryTest extends SimulatedClusterTest {
  /** What a site with the smallest heap reports. */
  private static final int SITE_CAPACITY = 1 << 20;

  private static final String EXACT = "exact";
  private static final String SALE = createBundle(15).replace('i', 's');

  private long peakItemsetCount;
  private String lastError = "";

  private void startSites(int siteCount, long memoryBytes, String baskets) {
    startCluster(
        new Shape(
            siteCount,
            0,
            1,
            16 << 20,
            EngineSettings.create(false, 1_000_000, EngineSettings.DEFAULT_ALPHA)
                .withTuning(
                    SimulatedTuning.createEngineTuning(memoryBytes, 1000, 20_000, 1 << 24))));
    insertAtEverySite(baskets);
    runSeconds(5);
  }

  /** Returns {@link #EXACT} or the error code. The oracle would take long for these results. */
  private CompletableFuture<String> sendQuery(long minCount, Set<String> sites) {
    return sendQuery(minCount, sites, QueryEngine.AllowLag.NONE);
  }

  private CompletableFuture<String> sendQuery(
      long minCount, Set<String> sites, QueryEngine.AllowLag allowLag) {
    return sendQuery(minCount, new QueryEngine.Scope(sites, PlanScope.ALL), allowLag);
  }

  private CompletableFuture<String> sendQuery(
      long minCount, QueryEngine.Scope scope, QueryEngine.AllowLag allowLag) {
    var outcome = new CompletableFuture<String>();
    cluster
        .getLeader()
        .getEngine()
        .submitQuery(
            new QueryEngine.Query(
                new Threshold.MinCount(minCount),
                allowLag,
                Duration.ofMinutes(1),
                true,
                false,
                scope,
                QueryEngine.Restriction.NONE),
            createListener(outcome));
    return outcome;
  }

  private QueryEngine.Listener createListener(CompletableFuture<String> outcome) {
    return new QueryEngine.Listener() {
      @Override
      public void onAnswer(Answer answer) {
        outcome.complete(EXACT);
      }

      @Override
      public void onError(BordermineException error) {
        lastError = error.toString();
        outcome.complete(error.getCode().name());
      }
    };
  }

  private long countTrackedItemsets() {
    return client.getStatus().tiers().stream()
        .mapToLong(EngineStatus.TierStatus::trackedItemsetCount)
        .sum();
  }

  private String awaitOutcome(CompletableFuture<String> outcome) {
    while (!outcome.isDone()) {
      cluster.simulation.runFor(Duration.ofMillis(20));
      peakItemsetCount = Math.max(peakItemsetCount, countTrackedItemsets());
    }
    return outcome.join();
  }

  @Test
  void concurrentScopedQueriesShareTheMemoryOfTheCoordinator() {
    long memoryBytes = 8 << 20;
    startSites(8, memoryBytes, "100x " + createBundle(15));
    List<Set<String>> scopes = cluster.sites.stream().map(site -> Set.of(site.id())).toList();
    List<CompletableFuture<String>> outcomes =
        scopes.stream().map(sites -> sendQuery(50, sites)).toList();
    for (int index = 0; index < scopes.size(); index++) {
      if (awaitOutcome(outcomes.get(index)).equals(ErrorCode.OVERLOADED.name())) {
        outcomes.forEach(this::awaitOutcome);
        runSeconds(2);
        assertEquals(EXACT, awaitOutcome(sendQuery(50, scopes.get(index))));
      } else {
        assertEquals(EXACT, outcomes.get(index).join());
      }
    }
    assertTrue(
        peakItemsetCount * StepPlanner.BYTES_PER_ITEMSET <= 1.25 * memoryBytes,
        peakItemsetCount + " itemsets");
  }

  /** Each tier tracks 400 items, and each of its sites keeps their 79,800 pairs. */
  @Test
  void idleScopedTiersReturnTheMemoryOfTheirSites() {
    long budgetBytes = 1 << 20;
    var settings = EngineSettings.create(false, 1_000_000, EngineSettings.DEFAULT_ALPHA);
    startCluster(new Shape(6, 0, 1, budgetBytes, settings));
    insertAtEverySite(createBundle(400));
    client.insertBatch(0, "20x " + createBundle(400).replace(" ", " / 20x "));
    List<Set<String>> scopes =
        IntStream.range(0, 32)
            .mapToObj(mask ->
                IntStream.range(0, 6)
                    .filter(index -> ((2 * mask + 1) >> index & 1) == 1)
                    .mapToObj(index -> cluster.sites.get(index).id())
                    .collect(Collectors.toSet()))
            .limit(31)
            .toList();
    scopes.forEach(sites -> assertEquals(EXACT, awaitOutcome(sendQuery(20, sites))));
    runSeconds(40);
    String host = cluster.sites.getFirst().primary().id;
    long byteCount = cluster.sumCounter("bordermine.border.memory.bytes", "host", host);
    assertTrue(byteCount <= budgetBytes, byteCount + " bytes");
    assertEquals(scopes.size(), client.getStatus().tiers().size());
    client.insertBatch(0, "i1");
    scopes.forEach(sites -> assertEquals(EXACT, awaitOutcome(sendQuery(20, sites))));
  }

  /** A mapping takes 0.5 MB, and the scoped tiers have 2 MiB. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mappingsCountOnceTowardTheScopedBudget(boolean isShared) {
    startSites(1, 8 << 20, "100x 1 2");
    Map<String, String> values =
        IntStream.range(0, 10_000).boxed().collect(Collectors.toMap(String::valueOf, _ -> "a"));
    var shared = new ItemMapping(values);
    for (int day = 0; day < 20; day++) {
      var mapping = isShared ? shared : new ItemMapping(values);
      var scope = new PlanScope(LocalDate.EPOCH.plusDays(day), LocalDate.MAX, mapping, List.of());
      var query = new QueryEngine.Scope(Set.of(), scope);
      assertEquals(EXACT, awaitOutcome(sendQuery(50, query, QueryEngine.AllowLag.NONE)));
      runSeconds(2);
    }
    runSeconds(7);
    int tierCount = client.getStatus().tiers().size();
    assertTrue(isShared ? tierCount >= 20 : tierCount <= 4, tierCount + " tiers");
  }

  /** Each site names candidates of its own, whose number no plan foretells. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stepWhoseExcessesOutgrowTheMemoryIsAbandonedAcrossFailovers(long seed) {
    var settings =
        EngineSettings.create(false, 5_000_000, EngineSettings.DEFAULT_ALPHA)
            .withTuning(SimulatedTuning.createEngineTuning(1 << 20, 1000, 20_000, 1 << 24));
    cluster = new SimulatedCluster(seed, new Shape(4, 0, 3, 16 << 20, settings));
    client = new RecordingClient(cluster);
    RandomGenerator random = cluster.simulation.getRandom();
    for (int site = 0; site < 4; site++) {
      client.insertBatch(
          site,
          Stream.generate(() ->
                  random.ints(0, 2000).distinct().limit(6).mapToObj(Integer::toString).toList())
              .limit(4000)
              .toList());
    }
    for (int failover = 0; failover < 3; failover++) {
      var _ = sendQuery(1, Set.of());
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1000)));
      SimulatedNode leader = cluster.getLeader().machine;
      leader.crash();
      cluster.startIfStopped(leader);
      runSeconds(15);
    }
    assertEquals(ErrorCode.RESULT_TOO_LARGE.name(), awaitOutcome(sendQuery(1, Set.of())));
    assertTrue(lastError.contains("that are left for it"), lastError);
    assertEquals(EXACT, awaitOutcome(sendQuery(100, Set.of())));
  }

  /** Stands for tables and downloads that leave {@code freeBytes} of the leader's account. */
  private MemoryAccount.Budget fillAccount(long freeBytes) {
    MemoryAccount account = cluster.getLeader().getEngine().getMemoryAccount();
    MemoryAccount.Budget requests = account.createBudget(0);
    requests.setUsedBytes(account.getFreeBytesWithout(requests) - freeBytes);
    return requests;
  }

  @Test
  void largeStepWaitsForTheAccountWhileSmallTiersGoOn() {
    startSites(2, 16 << 20, "1000x tea / 50x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(1000, Set.of())));
    MemoryAccount.Budget requests = fillAccount(1 << 20);
    assertEquals(ErrorCode.OVERLOADED.name(), awaitOutcome(sendQuery(80, Set.of())));
    assertTrue(peakItemsetCount * StepPlanner.BYTES_PER_ITEMSET <= 1 << 20);

    CompletableFuture<String> waiting = sendQuery(80, Set.of());
    client.insertBatch(0, "2000x jam");
    assertEquals(EXACT, awaitOutcome(sendQuery(1000, Set.of())));
    runSeconds(2);
    assertFalse(waiting.isDone());
    requests.setUsedBytes(0);
    assertEquals(EXACT, awaitOutcome(waiting));
  }

  /** The plan has only the 900 items, and the sites name 400,000 of their pairs. */
  @Test
  void excessesThatOutgrowTheAccountAreAnOverload() {
    startSites(1, 16 << 20, "2x " + createBundle(900));
    client.insertBatch(0, "2x " + createBundle(900).replace(" ", " / 2x "));
    MemoryAccount.Budget requests = fillAccount(1 << 20);
    assertEquals(ErrorCode.OVERLOADED.name(), awaitOutcome(sendQuery(3, Set.of())));
    assertTrue(lastError.contains("beside other requests"), lastError);
    requests.setUsedBytes(0);
    runSeconds(5);
    assertEquals(EXACT, awaitOutcome(sendQuery(3, Set.of())));
  }

  /** Expected to fail: the excesses of a refresh are charged, but only those of a step limited. */
  @Test
  void refreshStaysWithinTheAccount() {
    startSites(1, 1 << 20, "3x " + createBundle(900).replace(" ", " / 3x "));
    assertEquals(EXACT, awaitOutcome(sendQuery(3, Set.of())));
    client.insertBatch(0, "2x " + createBundle(900));
    MemoryAccount account = cluster.getLeader().getEngine().getMemoryAccount();
    assertTrue(
        cluster.simulation.runUntil(
            () -> account.getTotalBytes() > 2 * account.getCapacityBytes(), Duration.ofSeconds(5)));
    abort("known bug C1107: a refresh has taken a tier to twice the account's capacity");
  }

  @Test
  void requestThatOverfillsTheAccountEvictsAnIdleTier() {
    startSites(2, 16 << 20, "1000x tea / 50x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(80, Set.of())));
    runSeconds(6);
    fillAccount(0);
    runSeconds(2);
    assertTrue(countTrackedItemsets() >= 1 << 15);
    fillAccount(-1);
    runSeconds(2);
    assertTrue(countTrackedItemsets() < 1000);
  }

  @Test
  void followerChargesItsTiers() {
    startCluster(Shape.createFlat(1).withThreeCoordinators());
    client.insertBatch(0, "50x " + createBundle(12));
    assertEquals(EXACT, awaitOutcome(sendQuery(50, Set.of())));
    runSeconds(5);
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators) {
      long byteCount = coordinator.getEngine().getMemoryAccount().getTotalBytes();
      assertEquals(1.5, byteCount / (4096.0 * StepPlanner.BYTES_PER_ITEMSET), 0.5);
    }
  }

  @Test
  void loweredThresholdsStayWithinTheCapacityOfASite() {
    startSites(1, 1L << 30, "1000x " + createBundle(19));
    for (long minCount : new long[] {900, 200, 40, 8}) {
      assertEquals(EXACT, awaitOutcome(sendQuery(minCount, Set.of())));
      long itemsetCount = countTrackedItemsets();
      assertTrue(itemsetCount <= 1.5 * SITE_CAPACITY, itemsetCount + " itemsets");
    }
  }

  /** Leaves too little memory for the subsets of {@link #SALE}, beside a watched tier. */
  private void startWatchOfLargeTier() {
    startSites(2, 4 << 20, "1000x tea");
    client.insertBatch(1, "30x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of())));
    var snapshot = new CompletableFuture<String>();
    var _ =
        cluster
            .getLeader()
            .getEngine()
            .watchThreshold(
                new Threshold.MinCount(20),
                QueryEngine.AllowLag.NONE,
                new QueryEngine.Scope(Set.of("site-001"), PlanScope.ALL),
                createListener(snapshot));
    assertEquals(EXACT, awaitOutcome(snapshot));
  }

  @Test
  void refusedStepDoesNotBlockALaterSmallStep() {
    startWatchOfLargeTier();
    String batchId = client.insertBatch(0, "600x " + SALE);
    assertEquals(ErrorCode.OVERLOADED.name(), awaitOutcome(sendQuery(500, Set.of())));
    client.expireBatch(0, batchId);
    client.insertBatch(0, "600x oat tea");
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of())));
  }

  @Test
  void deniedStepDoesNotBlockAHigherThreshold() {
    startWatchOfLargeTier();
    client.insertBatch(0, "600x " + SALE);
    var largeOutcomes = List.of(sendQuery(500, Set.of()), sendQuery(550, Set.of()));
    runSeconds(2);
    client.insertBatch(0, "900x jam");
    assertEquals(EXACT, awaitOutcome(sendQuery(880, Set.of())));
    assertFalse(largeOutcomes.stream().anyMatch(CompletableFuture::isDone));
    largeOutcomes.forEach(
        outcome -> assertEquals(ErrorCode.OVERLOADED.name(), awaitOutcome(outcome)));
  }

  @Test
  void deniedBuildDoesNotRefuseAHigherThreshold() {
    startWatchOfLargeTier();
    client.insertBatch(0, "100x " + SALE);
    CompletableFuture<String> largeOutcome = sendQuery(80, Set.of());
    runSeconds(2);
    assertEquals(EXACT, awaitOutcome(sendQuery(200, Set.of())));
    assertEquals(ErrorCode.OVERLOADED.name(), awaitOutcome(largeOutcome));
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 50})
  void obsoleteItemsetsDoNotRefuseAQuery(long minCount) {
    startSites(2, 6 << 20, "10000x tea");
    String batchId = client.insertBatch(0, "300x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(200, Set.of())));
    client.expireBatch(0, batchId);
    client.insertBatch(1, "300x " + SALE);
    assertEquals(EXACT, awaitOutcome(sendQuery(minCount, Set.of())));
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 50})
  void watchDoesNotKeepObsoleteItemsetsFromBeingEvicted(long minCount) {
    startSites(2, 4 << 20, "10000x tea");
    String batchId = client.insertBatch(0, "300x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(200, Set.of())));
    List<String> watchOutcomes = new ArrayList<>();
    var _ =
        cluster
            .getLeader()
            .getEngine()
            .watchThreshold(
                new Threshold.MinCount(5000),
                QueryEngine.AllowLag.NONE,
                new QueryEngine.Scope(Set.of(), PlanScope.ALL),
                new QueryEngine.Listener() {
                  @Override
                  public void onAnswer(Answer answer) {
                    watchOutcomes.add(EXACT);
                  }

                  @Override
                  public void onError(BordermineException error) {
                    watchOutcomes.add(error.getCode().name());
                  }
                });
    runSeconds(1);
    client.expireBatch(0, batchId);
    client.insertBatch(1, "300x " + SALE);
    assertEquals(EXACT, awaitOutcome(sendQuery(minCount, Set.of())));
    assertEquals(Set.of(EXACT), Set.copyOf(watchOutcomes));
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 50})
  void buildThatAPausedSiteBlocksEvictsNoTierInUse(long minCount) {
    startSites(2, 4 << 20, "10000x tea");
    String batchId = client.insertBatch(0, "300x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(200, Set.of())));
    client.expireBatch(0, batchId);
    client.insertBatch(1, minCount * 3 / 2 + "x " + SALE);
    assertEquals(EXACT, awaitOutcome(sendQuery(5000, Set.of())));
    cluster.sites.getFirst().nodes().forEach(copy -> copy.machine.pause());
    var _ = sendQuery(minCount, Set.of(), QueryEngine.AllowLag.SLOW);
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      outcomes.add(sendQuery(5000, Set.of(), QueryEngine.AllowLag.UNREACHABLE));
      runSeconds(1);
    }
    outcomes.forEach(outcome -> assertEquals(EXACT, awaitOutcome(outcome)));
  }

  @Test
  void tierStaysBoundedWhileItsItemsetsTurnOver() {
    startSites(2, 1L << 30, "100000x tea");
    for (int round = 0; round < 30; round++) {
      String batchId = client.insertBatch(0, "300x " + createBundle(10).replace("i", round + "s"));
      assertEquals(EXACT, awaitOutcome(sendQuery(200, Set.of())));
      runSeconds(60);
      client.expireBatch(0, batchId);
    }
    // Without rebuilds, the tier would have 30 times the 1,023 itemsets of one round.
    assertTrue(peakItemsetCount <= 6 * 1023, peakItemsetCount + " itemsets");
  }

  @Test
  void newBuildRefusesWhatDoesNotFitWithoutObsoleteItemsets() {
    startSites(2, 6 << 20, "10000x tea");
    String batchId = client.insertBatch(0, "300x " + SALE);
    assertEquals(EXACT, awaitOutcome(sendQuery(200, Set.of())));
    client.expireBatch(0, batchId);
    client.insertBatch(1, "300x " + createBundle(16));
    assertEquals(ErrorCode.RESULT_TOO_LARGE.name(), awaitOutcome(sendQuery(200, Set.of())));
  }

  @Test
  void scopedQueryDoesNotEvictTheOnlyVectorOfAnAbsentSite() {
    startSites(2, 4 << 20, "1000x tea");
    client.insertBatch(0, "30x " + SALE);
    client.insertBatch(1, "600x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of())));
    cluster.sites.get(1).nodes().forEach(copy -> copy.machine.crash());
    runSeconds(12);
    String scopedOutcome = awaitOutcome(sendQuery(20, Set.of("site-000")));
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of(), QueryEngine.AllowLag.UNREACHABLE)));
    assertEquals(ErrorCode.OVERLOADED.name(), scopedOutcome);
  }

  @Test
  void forkReplacesItsParentBesideAnAbsentSite() {
    startSites(2, 4 << 20, "1000x tea");
    client.insertBatch(0, "30x jam");
    client.insertBatch(1, "600x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of())));
    cluster.sites.get(1).nodes().forEach(copy -> copy.machine.crash());
    runSeconds(12);
    // The query waits for the absent site, and is not refused.
    assertEquals(ErrorCode.SITE_UNREACHABLE.name(), awaitOutcome(sendQuery(20, Set.of())));
  }

  /** After a silence of 0 s, the site is not yet known to be unreachable. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void refusedForkKeepsTheVectorOfAnAbsentSite(int silentSeconds) {
    startSites(2, 4 << 20, "1000x tea");
    client.insertBatch(0, "30x " + createBundle(16).replace('i', 's'));
    client.insertBatch(1, "600x " + createBundle(15));
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of())));
    cluster.sites.get(1).nodes().forEach(copy -> copy.machine.crash());
    runSeconds(silentSeconds);
    assertEquals(ErrorCode.RESULT_TOO_LARGE.name(), awaitOutcome(sendQuery(20, Set.of())));
    runSeconds(2);
    assertEquals(EXACT, awaitOutcome(sendQuery(500, Set.of(), QueryEngine.AllowLag.UNREACHABLE)));
  }

  @Test
  void stalledBuildDoesNotRefuseALaterQuery() {
    startWatchOfLargeTier();
    String batchId = client.insertBatch(0, "200x " + SALE);
    RecordingClient.AnswerStream abandoned =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new Threshold.MinCount(150),
            QueryEngine.AllowLag.NONE,
            Duration.ofMinutes(1));
    runSeconds(2);
    assertFalse(abandoned.hasEnded());
    abandoned.subscription.cancel();
    client.expireBatch(0, batchId);
    runSeconds(2);
    assertEquals(EXACT, awaitOutcome(sendQuery(150, Set.of())));
  }
}
