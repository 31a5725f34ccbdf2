package io.bordermine.site.border;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.wire.ItemNames;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.RefusalException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tiers that no query uses stay within a site's limits of memory. */
class IdleTierMemoryTest {
  private static final long BUDGET_BYTES = 1 << 20;
  private static final long HEAP_BYTES = 4 * BUDGET_BYTES;
  private static final PlanScope DATE_RANGE =
      new PlanScope(LocalDate.EPOCH, LocalDate.MAX, null, List.of());

  /** The last 1,000 have reusable codes, which count toward the limit of distinct items. */
  private static final List<String> ITEMS =
      IntStream.range(1, ItemDictionary.FIRST_WIDE_CODE + 1000)
          .mapToObj(item -> "i" + item)
          .toList();

  private static final List<String> PAIRED_ITEMS = ITEMS.subList(0, 250);

  private final ProcessMemory memory = new ProcessMemory(HEAP_BYTES);
  private final TestCoordinator copy =
      new TestCoordinator(1, BUDGET_BYTES, BorderTuning.DEFAULT, memory);

  private TestCoordinator.Step createStep(long tierId, List<String> items, int[] expandedIndexes) {
    return copy.extendPlan(
        Plan.EMPTY, new PlanDelta(0.1, items, new long[0], expandedIndexes, tierId, 0, DATE_RANGE));
  }

  private Plan countTier(List<String> items) {
    TestCoordinator.Step step = createStep(1, items, new int[0]);
    copy.requestReply(copy.createExpansion(step, copy.log.getHead()));
    return step.plan();
  }

  private long insertAllItems() {
    return copy.log.insertBatch(ITEMS.stream().map(Set::of).toList()).sequence();
  }

  private void runMaintenance(List<Plan> activePlans) {
    for (int round = 0; round < 4; round++) {
      copy.sendActivePlans(activePlans);
      copy.simulation.runFor(BorderTuning.DEFAULT.gracePeriod().plusSeconds(1));
    }
  }

  private double getCountBytes() {
    return copy.meters.get("bordermine.border.memory.bytes").gauge().value();
  }

  private void listScopedTiers(List<Plan> plans, Duration duration) {
    copy.sendActivePlans(List.of(), plans, plans.size());
    copy.simulation.runFor(duration);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleTierKeepsNoExpiredItem(boolean isActive) {
    long sequence = insertAllItems();
    SitePosition counted = copy.log.getHead();
    Plan plan = countTier(List.of());
    copy.log.expireBatch(sequence);
    assertTrue(copy.getItemNameBytes() > 0);
    if (isActive) {
      runMaintenance(List.of(plan));
    } else {
      for (int round = 0; round < 8; round++) {
        listScopedTiers(List.of(plan), Duration.ofSeconds(5));
      }
    }
    assertEquals(0, copy.getItemNameBytes());
    copy.assertRefresh(plan, counted, copy.log.getHead());
  }

  @Test
  void droppedPlanKeepsNoExpiredItem() {
    long sequence = insertAllItems();
    countTier(ITEMS);
    copy.log.expireBatch(sequence);
    runMaintenance(List.of());
    assertEquals(0, getCountBytes());
    assertEquals(0, copy.getItemNameBytes());
    assertEquals(0, memory.getAccount().getTotalBytes());
  }

  private void insertPairs() {
    copy.log.insertBatch(nCopies(2, Set.copyOf(PAIRED_ITEMS)));
    copy.log.insertBatch(nCopies(98, Set.of("other")));
  }

  /** The tier tracks 250 items, and has their 31,125 pairs as explicit candidates. */
  private UpstreamMessage addPairTier(List<Plan> plans) {
    var step = createStep(plans.size() + 1, PAIRED_ITEMS, IntStream.rangeClosed(1, 250).toArray());
    plans.add(step.plan());
    return copy.requestOutcome(copy.createExpansion(step, copy.log.getHead()));
  }

  @Test
  void countsOfManyTiersFitInTheHeap() {
    insertPairs();
    List<Plan> plans = new ArrayList<>();
    UpstreamMessage outcome;
    do {
      copy.sendActivePlans(plans);
      outcome = addPairTier(plans);
      assertTrue(getCountBytes() < HEAP_BYTES / 2.0, "the counts take " + getCountBytes());
    } while (outcome.hasReply());
    assertEquals(RefusalReason.TOO_MANY_CANDIDATES, outcome.getRefusal().getReason());
    assertTrue(getCountBytes() > 1.5 * BUDGET_BYTES, "the counts take " + getCountBytes());
  }

  @Test
  void scopedTiersAreEvictedInsteadOfRefusingFurtherOnes() {
    insertPairs();
    SitePosition counted = copy.log.getHead();
    List<Plan> plans = new ArrayList<>();
    while (plans.size() < 200) {
      assertTrue(addPairTier(plans).hasReply());
      listScopedTiers(plans, Duration.ofMillis(10));
      assertTrue(memory.getTierBytes() < HEAP_BYTES / 2, "the tiers take " + memory.getTierBytes());
    }
    for (int round = 0; round < 8; round++) {
      listScopedTiers(plans, Duration.ofSeconds(5));
    }
    assertTrue(memory.getTierBytes() <= BUDGET_BYTES, "the tiers take " + memory.getTierBytes());

    copy.log.insertBatch(List.of(Set.of("other")));
    copy.assertRefresh(plans.getLast(), counted, copy.log.getHead());
    assertEquals(List.of(), copy.chainSizes);
    copy.assertRefresh(plans.getFirst(), counted, copy.log.getHead());
    assertEquals(1, copy.chainSizes.size());
  }

  @Test
  void refusalEvictsTheScopedTiers() {
    insertPairs();
    List<Plan> plans = new ArrayList<>();
    assertTrue(addPairTier(plans).hasReply());
    listScopedTiers(plans, Duration.ofSeconds(1));
    assertTrue(getCountBytes() > 0);
    assertThrows(RefusalException.class, () -> memory.checkPlanSize(1_000_000));
    listScopedTiers(plans, Duration.ofSeconds(1));
    assertEquals(0, getCountBytes());
  }

  private static PlanScope createMappedScope(int itemCount, String value) {
    var mapping =
        new ItemMapping(ITEMS.stream().limit(itemCount).collect(toMap(item -> item, _ -> value)));
    return new PlanScope(LocalDate.EPOCH, LocalDate.MAX, mapping, List.of());
  }

  @Test
  void planWhoseMappingDoesNotFitIsRefused() {
    insertPairs();
    var delta =
        new PlanDelta(
            0.1, List.of(), new long[0], new int[0], 1, 0, createMappedScope(50_000, "a"));
    copy.assertRefusal(
        RefusalReason.TOO_MANY_CANDIDATES,
        copy.createExpansion(copy.extendPlan(Plan.EMPTY, delta), copy.log.getHead()));
    assertEquals(0, memory.getTierBytes());
  }

  /** Each mapping takes 0.5 MB, and 1 MB while it is decoded. */
  @Test
  void lookupsWithLargeMappingsRunOneAtATime() {
    insertPairs();
    copy.holdScans();
    for (int index = 0; index < 8; index++) {
      String value = "v" + index;
      copy.sendRequest(
          copy.createRequest(copy.log.getHead(), copy.log.getHead())
              .setLookup(
                  LookupTask.newBuilder()
                      .setScope(ScopeCodec.encode(createMappedScope(5000, value)))
                      .addItemsets(ItemNames.newBuilder().addNames(value))));
    }
    copy.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(1_300_000, (double) memory.getAccount().getTotalBytes(), 300_000);
    copy.releaseScans();
    copy.simulation.waitUntil(() -> copy.outcomes.size() == 8, TestCoordinator.TIMEOUT);
    copy.outcomes.forEach(outcome ->
        assertEquals(List.of(2L), outcome.getReply().getRanges(0).getLookupCountsList()));
    assertEquals(550_000, (double) memory.getAccount().getTotalBytes(), 100_000);
  }

  @Test
  void mappingOfAPlanIsChargedOnce() {
    insertPairs();
    var mapping =
        new ItemMapping(ITEMS.stream().limit(5000).collect(toMap(item -> item, _ -> "a")));
    for (int tierId = 1; tierId <= 3; tierId++) {
      var scope =
          new PlanScope(LocalDate.EPOCH.plusDays(tierId), LocalDate.MAX, mapping, List.of());
      var delta = new PlanDelta(0.1, List.of(), new long[0], new int[0], tierId, 0, scope);
      copy.requestReply(
          copy.createExpansion(copy.extendPlan(Plan.EMPTY, delta), copy.log.getHead()));
    }
    assertEquals(550_000, (double) memory.getTierBytes(), 100_000);
  }
}
