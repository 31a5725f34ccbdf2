package io.bordermine.site.border;

import static io.bordermine.core.SitePosition.ORIGIN;
import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.wire.ForecastTask;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Steps, expiries and reconnections count no basket twice. All 435 pairs are implicit. */
class RepeatedCountingTest {
  private static final int ITEM_COUNT = 30;
  private static final int BATCH_SIZE = 10;
  private static final long TIER_ID = 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestCoordinator coordinator = new TestCoordinator(1, 2048);
  private final InMemoryLog log = coordinator.log;
  private final Plan items = createItemPlan(ITEM_COUNT, TIER_ID);

  RepeatedCountingTest() {
    IntStream.range(0, 100).forEach(_ -> insertBatch());
  }

  @Test
  void standbyKeepsItsCountsUntilItHasDerivedTheNextVersion() {
    listPlans(List.of(items), List.of(), 10);
    Plan grown = trackPair(items, 2);
    coordinator.holdScans();
    listPlans(List.of(grown), List.of(), 60);
    assertTrue(getCountBytes() > 0);
    coordinator.releaseScans();
    listPlans(List.of(grown), List.of(), 10);
    coordinator.assertRefresh(grown, log.getHead(), insertBatch());
    assertEquals(1000, coordinator.getScannedBaskets("recount"));
  }

  @Test
  void standbyDerivesEachVersionOfAPlanThatFillsItsCapacity() {
    int itemCount = 800;
    Plan base = createItemPlan(itemCount, TIER_ID);
    long[] pairs =
        IntStream.rangeClosed(3, itemCount)
            .boxed()
            .flatMapToLong(parent ->
                IntStream.range(1, parent - 1).mapToLong(item -> Plan.createKey(parent, item)))
            .toArray();
    Plan plan = extendPlan(base, List.of(), pairs, new int[0], TIER_ID);
    listPlans(List.of(plan), List.of(), 10);
    for (int parent = 2; parent < 6; parent++) {
      plan = trackPair(plan, parent);
      listPlans(List.of(plan), List.of(), 10);
    }
    assertEquals(1000, coordinator.getScannedBaskets("recount"));
    assertEquals(0, coordinator.getCounter("bordermine.border.checkpoints", "event", "restored"));
  }

  @Test
  void standbyFreesADiscardedTierBesideAnUnknownPlan() {
    listPlans(List.of(items), List.of(), 10);
    coordinator.ignoredFetchCount = Integer.MAX_VALUE;
    listPlans(List.of(createItemPlan(ITEM_COUNT, TIER_ID + 1)), List.of(), 40);
    assertEquals(0, getCountBytes());
  }

  @Test
  void standbyCountsThePlansInTheOrderOfTheirListing() {
    LocalDate day = LocalDate.ofEpochDay(4);
    var scope = new PlanScope(day, day, null, List.of());
    var delta = new PlanDelta(0.1, List.of("i0"), new long[0], new int[0], TIER_ID + 1, 0, scope);
    Plan small = coordinator.extendPlan(Plan.EMPTY, delta).plan();
    for (Plan plan : List.of(items, small)) {
      // A forecast fetches the plan without counting it.
      coordinator.requestReply(
          coordinator
              .createRequest(ORIGIN, log.getHead())
              .setForecast(ForecastTask.newBuilder().setPlanVersion(plan.getVersion())));
    }
    for (int second = 0; second < 20 && coordinator.getScanCount() == 0; second++) {
      listPlans(List.of(small, items), List.of(), 1);
    }
    assertEquals(4 * BATCH_SIZE, coordinator.getScannedBaskets("recount"));
  }

  @Test
  void recountServesTheVersionThatHasOvertakenIt() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    coordinator.holdScans();
    shrinkWindow(items);
    listPlans(List.of(items), List.of(), 5);
    Plan grown = trackPair(items, 2);
    coordinator.sendRequest(coordinator.createAdvance(items, log.getHead(), grown, log.getHead()));
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    coordinator.releaseScans();
    coordinator.simulation.waitUntil(
        () -> !coordinator.outcomes.isEmpty(), TestCoordinator.TIMEOUT);
    coordinator.outcomes.clear();
    listPlans(List.of(grown), List.of(), 20);
    assertEquals(1000 + log.getHead().getBasketCount(), coordinator.getScannedBaskets("recount"));
    coordinator.assertRefresh(
        grown, log.getHead(), log.insertBatch(nCopies(90, Set.of("i0", "i1", "i2"))));
  }

  @Test
  void expiryOfASixthCountsOnlyTheExpiredBaskets() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    SitePosition from = log.getHead();
    LongStream.rangeClosed(1, 16).forEach(log::expireBatch);
    coordinator.assertRefresh(items, from, log.getHead());
    listPlans(List.of(items), List.of(), 20);
    assertEquals(1, coordinator.getScanCount());
    assertEquals(16 * BATCH_SIZE, getUpdatedBaskets());
  }

  @Test
  void boundsSurviveSuchAnExpiryAtAnyAge() {
    for (int age = 0; age < 60; age += 5) {
      var test = new RepeatedCountingTest();
      test.assertAdvance(Plan.EMPTY, ORIGIN, test.items);
      test.raiseWatermark(age);
      long recountedCount = test.coordinator.getScannedBaskets("recount");
      SitePosition from = test.log.getHead();
      LongStream.rangeClosed(1, 16).forEach(test.log::expireBatch);
      test.coordinator.assertRefresh(test.items, from, test.log.getHead());
      assertEquals(recountedCount, test.coordinator.getScannedBaskets("recount"), "age " + age);
    }
  }

  /** The first insert enters the sketch, and each omits one occurrence of every pair. */
  private void raiseWatermark(int insertCount) {
    for (int round = 0; round < insertCount; round++) {
      SitePosition from = log.getHead();
      SitePosition padded =
          log.insertBatch(
              round == 0 ? nCopies(20, Set.of("i1", "i2")) : nCopies(BATCH_SIZE, Set.of("i0")));
      coordinator.assertRefresh(items, from, padded);
      coordinator.assertRefresh(items, padded, log.expireBatch(padded.sequence()));
      listPlans(List.of(items), List.of(), 4);
    }
  }

  @Test
  void expiredBatchesStayCachedUntilEachTierHasSubtractedThem() {
    Plan second = createItemPlan(ITEM_COUNT, TIER_ID + 1);
    List<Plan> tiers = List.of(items, second);
    tiers.forEach(plan -> assertAdvance(Plan.EMPTY, ORIGIN, plan));
    listPlans(tiers, List.of(), 2);
    SitePosition from = log.getHead();
    double windowBytes = getWindowBytes();
    LongStream.rangeClosed(1, 16).forEach(log::expireBatch);
    log.reclaimExpiredBatches();
    for (Plan plan : tiers) {
      listPlans(tiers, List.of(), 5);
      coordinator.assertRefresh(plan, from, log.getHead());
    }
    assertEquals(1000, coordinator.getScannedBaskets("recount"));
    coordinator.simulation.runFor(Duration.ofSeconds(2));
    assertTrue(getWindowBytes() < windowBytes);
  }

  @Test
  void idleTierKeepsExpiredBatchesCachedOnlyForTheGracePeriod() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    listPlans(List.of(items), List.of(), 2);
    double windowBytes = getWindowBytes();
    LongStream.rangeClosed(1, 16).forEach(log::expireBatch);
    coordinator.simulation.runFor(Duration.ofSeconds(35));
    assertTrue(getWindowBytes() < windowBytes);
  }

  @Test
  void standbyCountsTheBatchesOfAnOutageOnceForTheirRefresh() {
    listPlans(List.of(items), List.of(), 10);
    SitePosition from = log.getHead();
    IntStream.range(0, 10).forEach(_ -> insertBatch());
    listPlans(List.of(items), List.of(), 20);
    assertEquals(10 * BATCH_SIZE, getUpdatedBaskets());
    coordinator.assertRefresh(items, from, insertBatch());
    assertEquals(21 * BATCH_SIZE, getUpdatedBaskets());
  }

  @Test
  void stepBehindTheCountsAndItsRefreshCountEachBatchOnce() {
    listPlans(List.of(items), List.of(), 10);
    SitePosition from = log.getHead();
    IntStream.range(0, 10).forEach(_ -> insertBatch());
    listPlans(List.of(items), List.of(), 20);
    long updatedCount = getUpdatedBaskets();
    Plan grown = trackPair(items, 2);
    assertEquals(
        coordinator.computeAdvance(items, from, grown, from),
        ReferenceReport.decode(
            coordinator.requestReply(coordinator.createAdvance(items, from, grown, from))));
    coordinator.assertRefresh(grown, from, log.getHead());
    assertEquals(10 * BATCH_SIZE, getUpdatedBaskets() - updatedCount);
  }

  @Test
  void returningCopyKeepsTheVersionThatItCatchesUpFrom() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    listPlans(List.of(items), List.of(), 5);
    SitePosition from = log.getHead();
    coordinator.simulation.runFor(Duration.ofSeconds(20));
    insertBatch();
    Plan grown = trackPair(items, 2);
    listPlans(List.of(grown), List.of(items), 20);
    double bothBytes = getCountBytes();
    long updatedCount = getUpdatedBaskets();
    assertAdvance(items, from, grown);
    assertEquals(updatedCount, getUpdatedBaskets());
    assertEquals(1000, coordinator.getScannedBaskets("recount"));
    listPlans(List.of(grown), List.of(), 10);
    assertTrue(getCountBytes() < bothBytes);
  }

  @Test
  void droppedVersionIsDerivedFromItsSuccessor() {
    log.insertBatch(nCopies(200, Set.of("i0", "i1", "i2", "new")));
    SitePosition from = log.getHead();
    long[] pairs = {Plan.createKey(3, 0), Plan.createKey(3, 1)};
    int[] addedIndexes = IntStream.rangeClosed(ITEM_COUNT + 1, ITEM_COUNT + 3).toArray();
    Plan grown = extendPlan(items, List.of("new"), pairs, addedIndexes, TIER_ID);
    listPlans(List.of(grown), List.of(items), 10);
    insertBatch();
    assertAdvance(items, from, grown);
    coordinator.assertRefresh(items, from, log.insertBatch(nCopies(5, Set.of("i0", "i2", "new"))));
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void copyFollowsTheLogOnceTheLeaderAsksTheOtherOne() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    log.insertBatch(nCopies(11_000, Set.of("i0")));
    coordinator.simulation.runFor(Duration.ofMinutes(2));
    listPlans(List.of(items), List.of(), 20);
    assertEquals(0, getUpdatedBaskets(), "the leader may be about to ask after the outage");
    listPlans(List.of(items), List.of(), 20);
    assertEquals(11_000, getUpdatedBaskets());
  }

  /** Takes two thirds of the margin above the watermark, without any scan. */
  private void shrinkWindow(Plan plan) {
    SitePosition from = log.getHead();
    LongStream.rangeClosed(1, 40).forEach(log::expireBatch);
    coordinator.assertRefresh(plan, from, log.getHead());
  }

  private void assertAdvance(Plan base, SitePosition from, Plan plan) {
    assertEquals(
        coordinator.computeAdvance(base, from, plan, log.getHead()),
        ReferenceReport.decode(
            coordinator.requestReply(coordinator.createAdvance(base, from, plan, log.getHead()))));
  }

  private Plan createItemPlan(int itemCount, long tierId) {
    return extendPlan(
        Plan.EMPTY,
        IntStream.range(0, itemCount).mapToObj(item -> "i" + item).toList(),
        new long[0],
        IntStream.rangeClosed(1, itemCount).toArray(),
        tierId);
  }

  private Plan trackPair(Plan base, int parent) {
    return extendPlan(base, List.of(), new long[] {Plan.createKey(parent, 0)}, new int[0], TIER_ID);
  }

  private Plan extendPlan(
      Plan base, List<String> names, long[] keys, int[] expandedIndexes, long tierId) {
    return coordinator
        .extendPlan(
            base, new PlanDelta(0.1, names, keys, expandedIndexes, tierId, 0, PlanScope.ALL))
        .plan();
  }

  private void listPlans(List<Plan> active, List<Plan> pending, int seconds) {
    for (int second = 0; second < seconds; second++) {
      coordinator.sendActivePlans(active, pending);
      coordinator.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private SitePosition insertBatch() {
    return log.insertRandomBatch(BATCH_SIZE, ITEM_COUNT, random);
  }

  private long getUpdatedBaskets() {
    return coordinator.getCounter("bordermine.border.updated.baskets");
  }

  private double getCountBytes() {
    return coordinator.meters.get("bordermine.border.memory.bytes").gauge().value();
  }

  private double getWindowBytes() {
    return coordinator.meters.get("bordermine.window.memory.bytes").gauge().value();
  }
}
