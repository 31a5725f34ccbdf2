package io.bordermine.site.border;

import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.ProcessMemory;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Expected to fail: tiers that no query uses stay within a site's limits of memory. */
class IdleTierMemoryTest {
  private static final long BUDGET_BYTES = 1 << 20;
  private static final PlanScope DATE_RANGE =
      new PlanScope(LocalDate.EPOCH, LocalDate.MAX, null, List.of());

  /** The last 1,000 have reusable codes, which count toward the limit of distinct items. */
  private static final List<String> ITEMS =
      IntStream.range(1, ItemDictionary.FIRST_WIDE_CODE + 1000)
          .mapToObj(item -> "i" + item)
          .toList();

  private final TestCoordinator copy =
      new TestCoordinator(
          1, BUDGET_BYTES, BorderTuning.DEFAULT, new ProcessMemory(4 * BUDGET_BYTES));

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

  @Test
  void idleTierKeepsNoExpiredItem() {
    long sequence = insertAllItems();
    Plan plan = countTier(List.of());
    copy.log.expireBatch(sequence);
    runMaintenance(List.of(plan));
    assertTrue(copy.getItemNameBytes() > 0);
    runMaintenance(List.of());
    assertEquals(0, copy.getItemNameBytes());
    abort("known bug O746: expired items count toward the limit until the tier is dropped");
  }

  @Test
  void droppedPlanKeepsNoExpiredItem() {
    long sequence = insertAllItems();
    countTier(ITEMS);
    copy.log.expireBatch(sequence);
    runMaintenance(List.of());
    assertEquals(0, getCountBytes());
    assertTrue(copy.getItemNameBytes() > 0);
    abort("known bug O748: the items of a dropped plan count toward the limit");
  }

  /** Each tier tracks 250 items, and has their 31,125 pairs as explicit candidates. */
  @Test
  void countsOfManyTiersFitInTheHeap() {
    List<String> items = ITEMS.subList(0, 250);
    copy.log.insertBatch(nCopies(2, Set.copyOf(items)));
    copy.log.insertBatch(nCopies(98, Set.of("other")));
    List<Plan> plans = new ArrayList<>();
    while (getCountBytes() <= 4 * BUDGET_BYTES) {
      assertTrue(plans.size() < 500, "the counts take " + getCountBytes() + " bytes");
      var step = createStep(plans.size() + 1, items, IntStream.rangeClosed(1, 250).toArray());
      plans.add(step.plan());
      copy.sendActivePlans(plans);
      UpstreamMessage outcome = copy.requestOutcome(copy.createExpansion(step, copy.log.getHead()));
      assertTrue(outcome.hasReply(), outcome::toString);
    }
    abort("known bug C747: the counts of " + plans.size() + " tiers exceed the whole heap");
  }
}
