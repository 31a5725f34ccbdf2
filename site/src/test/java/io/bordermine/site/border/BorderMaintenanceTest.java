package io.bordermine.site.border;

import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a copy scans its window. The budget is small, so that all 435 pairs are implicit. */
class BorderMaintenanceTest {
  private static final double QUOTA_SUPPORT = 0.1;
  private static final int ITEM_COUNT = 30;
  private static final int BATCH_COUNT = 100;
  private static final PlanDelta NEW_ITEMS =
      new PlanDelta(
          QUOTA_SUPPORT,
          List.of("new0", "new1"),
          new long[0],
          new int[] {ITEM_COUNT + 1, ITEM_COUNT + 2});

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestCoordinator coordinator = new TestCoordinator(1, 2048);
  private final InMemoryLog log = coordinator.log;
  private final PlanDelta items =
      new PlanDelta(
          QUOTA_SUPPORT,
          IntStream.range(0, ITEM_COUNT).mapToObj(item -> "i" + item).toList(),
          new long[0],
          IntStream.rangeClosed(1, ITEM_COUNT).toArray());

  BorderMaintenanceTest() {
    IntStream.range(0, BATCH_COUNT).forEach(_ -> log.insertBatch(createBatch()));
  }

  @Test
  void warmRefreshesScanNoWindow() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    for (int round = 0; round < 3 * BATCH_COUNT; round++) {
      assertRefreshWithoutScan(plan, log.getHead(), slideWindow());
      runMaintenance(List.of(plan), 2);
    }
    long scanCount = coordinator.getScanCount();
    assertTrue(scanCount > 1 && scanCount < 15, "background scans: " + scanCount);
  }

  @Test
  void itemCodesFollowTheWindow() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    int batchSize = 20_000;
    for (int round = 0; round < 12; round++) {
      SitePosition before = log.getHead();
      String prefix = round + "-";
      long sequence =
          log.insertBatch(
                  IntStream.range(0, batchSize).mapToObj(item -> Set.of(prefix + item)).toList())
              .sequence();
      coordinator.requestReply(coordinator.createRefresh(plan, before, log.getHead()));
      before = log.getHead();
      coordinator.requestReply(coordinator.createRefresh(plan, before, log.expireBatch(sequence)));
      runMaintenance(List.of(plan), 2);
    }
    assertTrue(
        coordinator.getHighestItemCode() <= ItemDictionary.FIRST_WIDE_CODE + 3 * batchSize,
        () -> coordinator.getHighestItemCode() + " codes");
  }

  @Test
  void shrinkingWindowIsRecountedInTheBackground() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    for (int sequence = 1; sequence < BATCH_COUNT * 3 / 4; sequence++) {
      assertRefreshWithoutScan(plan, log.getHead(), log.expireBatch(sequence));
      runMaintenance(List.of(plan), 2);
    }
  }

  @Test
  void flashSaleCountsOnlyItsCandidates() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    SitePosition before = log.getHead();
    SitePosition sale = log.insertBatch(nCopies(200, Set.of("i3", "i10", "i20", "i29")));
    coordinator.assertRefresh(plan, before, sale);
    assertEquals(before.getBasketCount(), getScannedBaskets("recount"));
    assertEquals(sale.getBasketCount(), getScannedBaskets("suspects"));
    assertRefreshWithoutScan(plan, sale, log.expireBatch(sale.sequence()));
  }

  @Test
  void newItemsAreCountedOnlyInTheNewestSegments() {
    SitePosition first = log.insertBatch(nCopies(20, Set.of("i0", "new0", "new1")));
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    coordinator.assertExpansion(plan, NEW_ITEMS);
    assertEquals(20, getScannedBaskets("expansion"));
    assertEquals(first.getBasketCount(), getScannedBaskets("recount"));
  }

  @Test
  void oneOldOccurrenceOfANewItemIsCounted() {
    log.insertBatch(List.of(Set.of("new0", "new1")));
    log.insertBatch(nCopies(500, Set.of("i0")));
    log.insertBatch(nCopies(179, Set.of("new0", "new1")));
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    coordinator.assertExpansion(plan, NEW_ITEMS);
    assertEquals(log.getHead().getBasketCount(), getScannedBaskets("expansion"));
  }

  @Test
  void suspectsOfNewItemsAreCountedOnlyInTheNewestSegments() {
    Plan plan =
        coordinator.assertExpansion(coordinator.assertExpansion(Plan.EMPTY, items), NEW_ITEMS);
    SitePosition before = log.getHead();
    // This pair becomes an urgent suspect, but stays below the quota.
    SitePosition promotion = log.insertBatch(nCopies(48, Set.of("i3", "i4")));
    assertRefreshWithoutScan(plan, before, promotion);
    coordinator.assertRefresh(plan, promotion, log.insertBatch(nCopies(66, Set.of("i0", "new0"))));
    assertEquals(66, getScannedBaskets("suspects"));
  }

  @Test
  void surgeRecountsOnlyTheRowsOfItsItems() {
    Plan plan =
        coordinator.assertExpansion(coordinator.assertExpansion(Plan.EMPTY, items), NEW_ITEMS);
    SitePosition before = log.getHead();
    SitePosition launch = log.insertBatch(nCopies(300, Set.of("i0", "i1", "new0", "new1")));
    coordinator.assertRefresh(plan, before, launch);
    assertEquals(before.getBasketCount(), getScannedBaskets("recount"));
    assertEquals(launch.getBasketCount(), getScannedBaskets("surge"));
    assertRefreshWithoutScan(plan, launch, log.expireBatch(launch.sequence()));
  }

  @Test
  void omittedIncreasesAreBoundedAndExplicitCountsStayExact() {
    log.insertBatch(nCopies(200, Set.of("i0", "i1")));
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    for (int round = 0; round < 150; round++) {
      SitePosition from = log.getHead();
      log.insertBatch(List.of(Set.of("i0", "i1", "i2")));
      SitePosition padded = log.insertBatch(nCopies(10, Set.of("i3")));
      coordinator.assertRefresh(plan, from, padded);
      coordinator.assertRefresh(plan, padded, log.expireBatch(padded.sequence()));
    }
  }

  @Test
  void longMoveInEitherDirectionScansNoWindow() {
    log.insertBatch(nCopies(220_000, Set.of("i0", "i1")));
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    SitePosition from = log.getHead();
    log.insertBatch(nCopies(1200, Set.of("i0", "i1", "i2")));
    SitePosition to = log.insertBatch(nCopies(51_000, Set.of("i3")));
    assertRefreshWithoutScan(plan, from, to);
    log.expireBatch(to.sequence());
    assertRefreshWithoutScan(plan, to, log.expireBatch(to.sequence() - 1));
  }

  @Test
  void pollOfAnExplicitCandidateScansNothing() {
    log.insertBatch(nCopies(200, Set.of("i0", "i1")));
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    coordinator.assertExpansion(plan, createPoll());
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void replacedPlanVersionDoesNotRaiseTheWatermark() {
    double quotaSupport = 0.01;
    var smallQuotaItems =
        new PlanDelta(
            quotaSupport,
            IntStream.range(0, ITEM_COUNT).mapToObj(item -> "i" + item).toList(),
            new long[0],
            IntStream.rangeClosed(1, ITEM_COUNT).toArray());
    // This budget holds all pairs of one plan version, but not those of two.
    TestCoordinator larger = new TestCoordinator(1, 6400);
    log.listBaskets(log.getHead()).forEach(basket -> larger.log.insertBatch(List.of(basket)));
    Plan plan = larger.assertExpansion(Plan.EMPTY, smallQuotaItems);
    double planBytes = larger.meters.get("bordermine.border.memory.bytes").gauge().value();
    assertTrue(planBytes > 5200 && planBytes < 6400, "planBytes: " + planBytes);
    larger.sendActivePlans(List.of(plan));
    Plan grown =
        larger.assertExpansion(
            plan,
            new PlanDelta(quotaSupport, List.of(), new long[] {Plan.createKey(2, 0)}, new int[0]));
    SitePosition start = larger.log.getHead();
    SitePosition from = larger.log.insertBatch(createBatch());
    larger.assertRefresh(grown, start, from);
    SitePosition sale = larger.log.insertBatch(nCopies(20, Set.copyOf(grown.getItemNames())));
    larger.assertRefresh(grown, from, sale);
    assertEquals(1, larger.getScanCount());
  }

  @Test
  void standbyFollowsTheLogAndThePlan() {
    log.insertBatch(nCopies(200, Set.of("i0", "i1")));
    Plan plan = coordinator.extendPlan(Plan.EMPTY, items).plan();
    runMaintenance(List.of(plan), 10);
    Plan grown = coordinator.extendPlan(plan, createPoll()).plan();
    runMaintenance(List.of(grown), 10);
    SitePosition from = slideWindow();
    SitePosition to = slideWindow();
    runMaintenance(List.of(grown), 20);
    assertEquals(40, coordinator.getCounter("bordermine.border.updated.baskets"));
    assertEquals(2, coordinator.chainSizes.size());
    assertTrue(coordinator.chainSizes.getLast() < coordinator.chainSizes.getFirst());
    coordinator.assertRefresh(grown, from, to);
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void standbyDropsReplacedVersionsEarly() {
    Plan plan = coordinator.extendPlan(Plan.EMPTY, items).plan();
    Plan grown = coordinator.extendPlan(plan, createPoll()).plan();
    var usedBytes = coordinator.meters.get("bordermine.border.memory.bytes").gauge();
    runMaintenance(List.of(grown), 10);
    double grownBytes = usedBytes.value();
    runMaintenance(List.of(plan, grown), 10);
    assertTrue(usedBytes.value() > grownBytes);

    runMaintenance(List.of(grown), 10);
    assertEquals(grownBytes, usedBytes.value());
  }

  @Test
  void plansSurviveSilenceAndAreDroppedWhenUnlisted() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    runMaintenance(List.of(plan), 2);
    coordinator.simulation.runFor(Duration.ofMinutes(5));
    runMaintenance(List.of(), 10);
    assertRefreshWithoutScan(plan, log.getHead(), slideWindow());
    runMaintenance(List.of(), 40);
    assertEquals(0, coordinator.meters.get("bordermine.border.memory.bytes").gauge().value());
  }

  @Test
  void expiredBatchesLeaveMemory() {
    runMaintenance(List.of(), 2);
    assertTrue(getWindowBytes() > 0);
    log.listLiveBatches(log.getHead()).forEach(log::expireBatch);
    runMaintenance(List.of(), 2);
    assertEquals(0, getWindowBytes());
  }

  @Test
  void restartContinuesFromTheCheckpoint() {
    Plan plan = writeCheckpoint();
    SitePosition from = slideWindow();
    coordinator.restartSite();
    assertRefreshWithoutScan(plan, from, slideWindow());
  }

  @Test
  void checkpointOfAnotherHistoryIsIgnored() {
    Plan plan = writeCheckpoint();
    SitePosition from = log.replaceLastBatch(createBatch());
    coordinator.restartSite();
    coordinator.assertRefresh(plan, from, log.expireBatch(from.sequence()));
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void corruptCheckpointIsIgnored() {
    Plan plan = writeCheckpoint();
    coordinator.siteNode.getDisk().corruptRandomFile();
    coordinator.restartSite();
    coordinator.assertRefresh(plan, log.getHead(), slideWindow());
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void restartExtendsTheCheckpointOfAPredecessor() {
    log.insertBatch(nCopies(200, Set.of("i0", "i1")));
    Plan grown = coordinator.assertExpansion(writeCheckpoint(), createPoll());
    SitePosition from = slideWindow();
    coordinator.restartSite();
    assertRefreshWithoutScan(grown, from, slideWindow());
  }

  @Test
  void checkpointOfADiscardedTierIsDeleted() throws IOException {
    Plan grown =
        coordinator.assertExpansion(
            writeCheckpoint(),
            new PlanDelta(QUOTA_SUPPORT, List.of(), new long[0], new int[0], 7, 0, PlanScope.ALL));
    runMaintenance(List.of(grown), 80);
    assertEquals(
        List.of("border-%016x".formatted(grown.getTierId())),
        coordinator.siteNode.getDisk().mount().listFiles());
  }

  /** A sync cannot yield, so a stalled disk would take one scan thread per copy. */
  @Test
  void checkpointBlocksNoScanThread() {
    writeCheckpoint();
    assertTrue(coordinator.siteNode.getDisk().getSyncCount() > 0);
    assertEquals(0, coordinator.scanPoolSyncCount);
  }

  private Plan writeCheckpoint() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, items);
    runMaintenance(List.of(plan), 40);
    return plan;
  }

  /** Returns the delta that tracks the pair of the first two items. */
  private static PlanDelta createPoll() {
    return new PlanDelta(QUOTA_SUPPORT, List.of(), new long[] {Plan.createKey(2, 0)}, new int[0]);
  }

  private void assertRefreshWithoutScan(Plan plan, SitePosition from, SitePosition to) {
    long scanCount = coordinator.getScanCount();
    coordinator.assertRefresh(plan, from, to);
    assertEquals(scanCount, coordinator.getScanCount());
  }

  private void runMaintenance(List<Plan> activePlans, int seconds) {
    for (int second = 0; second < seconds; second++) {
      coordinator.sendActivePlans(activePlans);
      coordinator.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private SitePosition slideWindow() {
    log.insertBatch(createBatch());
    return log.expireBatch(log.listLiveBatches(log.getHead()).getFirst());
  }

  private List<Set<String>> createBatch() {
    return Stream.generate(() ->
            random.ints(3, 0, ITEM_COUNT).mapToObj(item -> "i" + item).collect(Collectors.toSet()))
        .limit(10)
        .toList();
  }

  private long getScannedBaskets(String cause) {
    return coordinator.getCounter("bordermine.window.scanned.baskets", "cause", cause);
  }

  private double getWindowBytes() {
    return coordinator.meters.get("bordermine.window.memory.bytes").gauge().value();
  }
}
