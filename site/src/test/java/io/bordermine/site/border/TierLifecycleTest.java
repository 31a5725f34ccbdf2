package io.bordermine.site.border;

import static io.bordermine.core.SitePosition.ORIGIN;
import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.ForecastTask;
import io.bordermine.protocol.wire.ItemNames;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.border.baskets.BatchSet;
import io.bordermine.site.border.baskets.SegmentCache;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the tasks on a chain of plan versions cost a copy. All 435 pairs are implicit. */
class TierLifecycleTest {
  private static final int ITEM_COUNT = 30;
  private static final long TIER_ID = 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestCoordinator coordinator = new TestCoordinator(1, 2048);
  private final InMemoryLog log = coordinator.log;
  private final Plan items = createItemPlan(PlanScope.ALL);

  TierLifecycleTest() {
    IntStream.range(0, 100).forEach(_ -> insertBatch(10));
  }

  @Test
  void sharedScanAtAReclaimedPositionRefusesOnlyItsOwnLookup() {
    Request.Builder outdated = createLookup("i0", "i1");
    log.expireBatch(1);
    log.reclaimExpiredBatches();
    Request.Builder current = createLookup("i0", "i2");
    coordinator.holdScans();
    for (Request.Builder lookup : List.of(outdated, current)) {
      coordinator.sendRequest(lookup);
      coordinator.simulation.runFor(Duration.ofSeconds(1));
    }
    coordinator.releaseScans();
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(
        List.of(RefusalReason.HISTORY_RECLAIMED),
        coordinator.outcomes.stream()
            .filter(UpstreamMessage::hasRefusal)
            .map(outcome -> outcome.getRefusal().getReason())
            .toList());
    assertEquals(
        countItemset("i0", "i2"),
        coordinator.outcomes.getLast().getReply().getRanges(0).getLookupCounts(0));
  }

  @Test
  void quotaAboveTheBoundsIsLoweredWithoutAScan() {
    log.insertBatch(nCopies(90, Set.of("i0", "i1")));
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    Plan lowered = changeQuota(items, 0.07, TIER_ID);
    assertFalse(assertAdvance(items, log.getHead(), lowered).getExcesses().isEmpty());
    assertEquals(1, coordinator.getScanCount());
    assertAdvance(lowered, log.getHead(), changeQuota(lowered, 0.005, TIER_ID));
    assertEquals(2, coordinator.getScanCount());
  }

  @Test
  void scanOutlastsItsRequestAndDelaysNoRefreshOfTheBase() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    Plan deeper = changeQuota(items, 0.005, TIER_ID + 1);
    SitePosition from = log.getHead();
    coordinator.holdScans();
    Request.Builder preparation = coordinator.createAdvance(items, from, deeper, from);
    preparation.getAdvanceBuilder().setPrepareOnly(true);
    coordinator.sendRequest(preparation);
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    coordinator.assertRefresh(items, from, insertBatch(10));
    coordinator.sendMessage(
        DownstreamMessage.newBuilder().setCancelledRequestId(preparation.getId()));
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    coordinator.releaseScans();
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(2, coordinator.getScanCount());
    assertAdvance(items, from, deeper);
    assertEquals(2 * from.getBasketCount(), coordinator.getScannedBaskets("recount"));
  }

  @Test
  void stepReadsItsCountsFromADeeperTier() {
    log.insertBatch(nCopies(200, Set.of("i0", "i1", "i2")));
    List<String> names = items.getItemNames();
    int[] indexes = IntStream.rangeClosed(1, ITEM_COUNT).toArray();
    Plan deep = extendPlan(Plan.EMPTY, 0.02, names.reversed(), indexes);
    assertAdvance(Plan.EMPTY, ORIGIN, deep);
    Plan base = extendPlan(Plan.EMPTY, 0.1, names, new int[] {1});
    assertAdvance(Plan.EMPTY, ORIGIN, base);
    SitePosition from = log.getHead();
    insertBatch(10);

    Plan grown = extendPlan(base, 0.1, List.of(), Arrays.copyOfRange(indexes, 1, ITEM_COUNT));
    assertFalse(assertAdvance(base, from, grown).getExcesses().isEmpty());
    assertEquals(0, coordinator.getScannedBaskets("expansion"));
  }

  private Plan extendPlan(
      Plan base, double quotaSupport, List<String> names, int[] expandedIndexes) {
    long tierId = Double.doubleToLongBits(quotaSupport);
    return coordinator
        .extendPlan(
            base,
            new PlanDelta(
                quotaSupport, names, new long[0], expandedIndexes, tierId, 0, PlanScope.ALL))
        .plan();
  }

  @Test
  void versionOfAnAbsentSiteIsDroppedOnceThisSiteHasLeftIt() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    double versionBytes = getCountBytes();
    Plan next = changeQuota(items, 0.09, TIER_ID);
    assertAdvance(items, log.getHead(), next);
    listPlans(List.of(), List.of(items, next));
    assertEquals(2 * versionBytes, getCountBytes());
    listPlans(List.of(next), List.of(items));
    assertEquals(versionBytes, getCountBytes());
  }

  @Test
  void standbyScanWaitsForQueriesOnlyForALimitedTime() {
    for (int second = 1; second <= 15; second++) {
      coordinator.requestReply(createLookup("i0", "i1"));
      coordinator.sendActivePlans(List.of(items));
      coordinator.simulation.runFor(Duration.ofSeconds(1));
      assertTrue(second > 7 || coordinator.getScannedBaskets("recount") == 0);
    }
    assertEquals(log.getHead().getBasketCount(), coordinator.getScannedBaskets("recount"));
  }

  @Test
  void minimumQuotaDoesNotUseUpTheMarginInSmallUpdates() {
    log.insertBatch(nCopies(3000, Set.of("i0")));
    Plan plan =
        coordinator
            .extendPlan(
                items,
                new PlanDelta(0.02, List.of(), new long[0], new int[0], TIER_ID, 16, PlanScope.ALL))
            .plan();
    assertAdvance(Plan.EMPTY, ORIGIN, plan);
    for (int round = 0; round < 40; round++) {
      coordinator.assertRefresh(plan, log.getHead(), log.insertBatch(nCopies(10, Set.of("i0"))));
    }
    coordinator.assertRefresh(
        plan, log.getHead(), log.insertBatch(nCopies(15, Set.of("i1", "i2"))));
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void dateScopeReadsOnlyItsDates() {
    LocalDate day = LocalDate.ofEpochDay(4);
    PlanScope scope = new PlanScope(day, day, null, List.of());
    int basketCount = log.listBaskets(log.getHead(), scope).size();
    assertEquals(40, basketCount);
    assertEquals(
        basketCount,
        assertAdvance(Plan.EMPTY, ORIGIN, createItemPlan(scope)).getRanges(0).getBasketCount());
    assertEquals(basketCount, coordinator.getScannedBaskets("recount"));
  }

  @Test
  void trackedItemsetsAreLookedUpWithoutAScan() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    insertBatch(50);
    log.expireBatch(1);
    assertEquals(
        List.of(countItemset("i3")),
        coordinator.requestReply(createLookup("i3")).getRanges(0).getLookupCountsList());
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void waitingLookupsAtDifferentPositionsShareOneScan() {
    Map<Long, Long> expected = new HashMap<>();
    coordinator.holdScans();
    for (int item = 1; item < 10; item++) {
      insertBatch(50);
      Request.Builder lookup = createLookup("i0", "i" + item);
      expected.put(lookup.getId(), countItemset("i0", "i" + item));
      coordinator.sendRequest(lookup);
    }
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    coordinator.releaseScans();
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(
        expected,
        coordinator.outcomes.stream()
            .map(UpstreamMessage::getReply)
            .collect(
                Collectors.toMap(
                    Reply::getRequestId, reply -> reply.getRanges(0).getLookupCounts(0))));
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void forecastReplacesTheCountsOfItsExpiry() {
    assertEquals(0, requestForecast().getRanges(0).getForecastId(), "the oldest date is tiny");
    log.listLiveBatches(log.getHead()).forEach(log::expireBatch);
    log.insertBatch(List.of(Set.of("i0")));
    log.insertBatch(List.of(Set.of("i0")));
    long oldest = insertBatch(3000).sequence();
    assertEquals(0, requestForecast().getRanges(0).getForecastId(), "it is a bulk load");
    SitePosition from = log.insertBatch(nCopies(60_000, Set.of("i1")));
    Reply forecast = requestForecast();
    long forecastId = forecast.getRanges(0).getForecastId();
    assertEquals(-3000, ReferenceReport.decode(forecast).counts().get(0L));

    assertEquals(3000, forecast.getRanges(0).getBasketCount());

    SitePosition evening = insertBatch(10);
    assertEquals(0, refreshWithForecast(from, forecastId).getRanges(0).getForecastId());
    log.expireBatch(oldest);
    Reply expiry = refreshWithForecast(evening, forecastId);
    assertEquals(forecastId, expiry.getRanges(0).getForecastId());
    assertTrue(expiry.getCounts().isEmpty());
    ReferenceReport expected = coordinator.computeRefresh(items, evening, log.getHead());
    assertEquals(
        expected.subtract(ReferenceReport.decode(forecast)), ReferenceReport.decode(expiry));

    coordinator.restartSite();
    Reply plain = refreshWithForecast(evening, forecastId);
    assertEquals(0, plain.getRanges(0).getForecastId());
    assertEquals(
        coordinator.computeRefresh(items, evening, log.getHead()), ReferenceReport.decode(plain));
  }

  @Test
  void expiryCountsOnlyWhatThePlanHasGainedSinceItsForecast() {
    log.listLiveBatches(log.getHead()).forEach(log::expireBatch);
    log.insertBatch(nCopies(2, Set.of("i0")));
    log.insertBatch(nCopies(2, Set.of("i0")));
    long oldest = log.insertBatch(nCopies(3000, Set.of("i0", "i1", "i2", "i3", "x"))).sequence();
    log.insertBatch(nCopies(60_000, Set.of("i0", "i1", "i2", "x")));
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    requestForecast();
    coordinator.assertRefresh(
        items, log.getHead(), log.insertBatch(nCopies(9000, Set.of("i2", "i3"))));
    Plan grown =
        coordinator.assertExpansion(
            items,
            new PlanDelta(
                0.1,
                List.of(),
                new long[] {Plan.createKey(2, 0)},
                new int[0],
                TIER_ID,
                0,
                PlanScope.ALL));
    long updatedCount = coordinator.getCounter("bordermine.border.updated.baskets");

    SitePosition from = log.getHead();
    log.listLiveBatches(from).stream().filter(key -> key <= oldest).forEach(log::expireBatch);
    coordinator.assertRefresh(grown, from, log.getHead());
    assertTrue(coordinator.getCounter("bordermine.border.updated.baskets") - updatedCount < 3000);
  }

  @Test
  void windowStartsAtTheBaseOfATruncatedLog() {
    SitePosition old = log.getHead();
    LongStream.rangeClosed(1, 50).forEach(log::expireBatch);
    log.dropOperations(50);
    coordinator.restartSite();
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    coordinator.assertRefusal(
        RefusalReason.HISTORY_RECLAIMED, coordinator.createRefresh(items, old, log.getHead()));
    coordinator.assertRefresh(items, ORIGIN, insertBatch(10));
  }

  @Test
  void scanThatContradictsTheLogIsRefusedAndThenRepeated() {
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    log.shortReadCount = 1;
    insertBatch(10);
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    coordinator.assertRefusal(
        RefusalReason.UNAVAILABLE,
        coordinator.createAdvance(Plan.EMPTY, ORIGIN, items, log.getHead()));
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    assertEquals(1, coordinator.getCounter("bordermine.window.mismatches"));
  }

  @Test
  void updateThatContradictsTheLogIsRecounted() {
    assertAdvance(Plan.EMPTY, ORIGIN, items);
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    log.shortReadCount = 1;
    coordinator.assertRefresh(items, log.getHead(), insertBatch(10));
    assertEquals(1, coordinator.getCounter("bordermine.window.mismatches"));
  }

  @Test
  void smallBatchesShareSegments() {
    ItemDictionary dictionary = new ItemDictionary();
    SegmentCache cache = new SegmentCache(log, dictionary, 20);
    BatchSet batches = new BatchSet();
    LongStream.rangeClosed(1, 100).forEach(batches::add);
    cache.updateLiveBatches(batches, new BatchSet(), 100);
    assertEquals(
        List.of(190, 200, 200, 200, 200, 10),
        cache.readBatches(
            cache.takeMissingBatches(),
            ScanContext.SEQUENTIAL,
            segments -> segments.stream().map(Segment::getBasketCount).toList()));
    cache.updateLiveBatches(new BatchSet(), batches, 200);
    assertEquals(0, cache.getByteSize());
  }

  @Test
  void cacheHoldsAnExpiredBatchButNoReplacedRevision() {
    SegmentCache cache = new SegmentCache(log, new ItemDictionary(), 1);
    BatchSet batches = new BatchSet();
    LongStream.of(1, 2).forEach(batches::add);
    cache.updateLiveBatches(batches, new BatchSet(), 0);
    cache.readBatches(new long[] {1}, ScanContext.SEQUENTIAL, List::size);
    long expiredBytes = cache.getByteSize();
    cache.readBatches(new long[] {2}, ScanContext.SEQUENTIAL, List::size);

    BatchSet revised = new BatchSet();
    revised.add(CommittedLog.createBatchKey(2, 1));
    cache.setHoldsExpiredBatches(true);
    cache.updateLiveBatches(revised, batches, 0);
    assertEquals(expiredBytes, cache.getByteSize());
  }

  private Reply requestForecast() {
    return coordinator.requestReply(
        coordinator
            .createRequest(ORIGIN, log.getHead())
            .setForecast(ForecastTask.newBuilder().setPlanVersion(items.getVersion())));
  }

  private Reply refreshWithForecast(SitePosition from, long forecastId) {
    Request.Builder request = coordinator.createRefresh(items, from, log.getHead());
    request.getRangesBuilder(0).setForecastId(forecastId);
    return coordinator.requestReply(request);
  }

  private Request.Builder createLookup(String... names) {
    return coordinator
        .createRequest(ORIGIN, log.getHead())
        .setLookup(
            LookupTask.newBuilder()
                .addItemsets(ItemNames.newBuilder().addAllNames(List.of(names))));
  }

  private long countItemset(String... names) {
    return ReferenceReport.createCounter(log.listBaskets(log.getHead()))
        .applyAsLong(List.of(names));
  }

  private Reply assertAdvance(Plan base, SitePosition from, Plan plan) {
    Reply reply =
        coordinator.requestReply(coordinator.createAdvance(base, from, plan, log.getHead()));
    assertEquals(
        coordinator.computeAdvance(base, from, plan, log.getHead()), ReferenceReport.decode(reply));
    return reply;
  }

  private Plan createItemPlan(PlanScope scope) {
    List<String> names = IntStream.range(0, ITEM_COUNT).mapToObj(item -> "i" + item).toList();
    return coordinator
        .extendPlan(
            Plan.EMPTY,
            new PlanDelta(
                0.1,
                names,
                new long[0],
                IntStream.rangeClosed(1, ITEM_COUNT).toArray(),
                TIER_ID,
                0,
                scope))
        .plan();
  }

  private Plan changeQuota(Plan base, double quotaSupport, long tierId) {
    return coordinator
        .extendPlan(
            base,
            new PlanDelta(
                quotaSupport, List.of(), new long[0], new int[0], tierId, 0, PlanScope.ALL))
        .plan();
  }

  private void listPlans(List<Plan> active, List<Plan> pending) {
    for (int second = 0; second < 10; second++) {
      coordinator.sendActivePlans(active, pending);
      coordinator.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private SitePosition insertBatch(int basketCount) {
    return log.insertRandomBatch(basketCount, ITEM_COUNT, random);
  }

  private double getCountBytes() {
    return coordinator.meters.get("bordermine.border.memory.bytes").gauge().value();
  }
}
