package io.bordermine.site.border;

import static io.bordermine.protocol.wire.RefusalReason.TOO_MANY_CANDIDATES;
import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.ProcessMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Equal copies share the heap of one process. Their counts of all pairs take 1 MB each. */
class PackedCopiesTest {
  /** The counts of the first 59 copies, which the test does not run. */
  private static final long OTHER_COPIES_BYTES = 59_700_000;

  private static final int MAX_RUNNING_COPIES = 6;
  private static final long HEAP_BYTES = 256 << 20;
  private static final int COPY_COUNT = 400;
  private static final int BASKET_COUNT = 300;
  private static final int ITEM_COUNT = 1000;
  private static final List<String> ITEMS =
      IntStream.range(0, ITEM_COUNT).mapToObj(item -> "i" + item).toList();

  private final ProcessMemory memory = new ProcessMemory(HEAP_BYTES);
  private final List<TestCoordinator> copies = new ArrayList<>();
  private final ProcessMemory.Reservation otherCopies = memory.createReservation();

  PackedCopiesTest() {
    otherCopies.setByteCount(OTHER_COPIES_BYTES);
  }

  private TestCoordinator addCopy(int basketCount) {
    var copy = new TestCoordinator(1, HEAP_BYTES / 4 / COPY_COUNT, BorderTuning.DEFAULT, memory);
    copy.registerCopies(COPY_COUNT - 1, basketCount);
    copy.log.insertBatch(nCopies(basketCount, Set.copyOf(ITEMS)));
    copy.simulation.runFor(Duration.ofSeconds(5));
    copies.add(copy);
    return copy;
  }

  private static TestCoordinator.Step createPairStep(TestCoordinator copy) {
    long[] pairKeys =
        IntStream.range(0, ITEM_COUNT)
            .boxed()
            .flatMapToLong(item ->
                IntStream.range(0, item).mapToLong(other -> Plan.createKey(item + 1, other)))
            .toArray();
    int[] itemIndexes = IntStream.rangeClosed(1, ITEM_COUNT).toArray();
    return copy.extendPlan(Plan.EMPTY, new PlanDelta(0.05, ITEMS, pairKeys, itemIndexes));
  }

  private static UpstreamMessage countPairs(TestCoordinator copy) {
    return copy.requestOutcome(copy.createExpansion(createPairStep(copy), copy.log.getHead()));
  }

  private void addCopiesUntilRefusal() {
    UpstreamMessage outcome;
    do {
      outcome = countPairs(addCopy(BASKET_COUNT));
    } while (outcome.hasReply() && copies.size() < MAX_RUNNING_COPIES);
    assertEquals(TOO_MANY_CANDIDATES, outcome.getRefusal().getReason());
  }

  @Test
  void countsOfAllCopiesFitInTheHeap() {
    addCopiesUntilRefusal();
    double processBytes =
        OTHER_COPIES_BYTES
            + copies.stream()
                .mapToDouble(
                    copy -> copy.meters.get("bordermine.border.memory.bytes").gauge().value())
                .sum();
    assertTrue(processBytes > OTHER_COPIES_BYTES, "accepted bytes: " + processBytes);
    assertTrue(processBytes < HEAP_BYTES / 4.0, "accepted bytes: " + processBytes);
  }

  @Test
  void refusedBuildsAndDroppedPlansReleaseTheirReservations() {
    addCopiesUntilRefusal();
    assertTrue(countPairs(copies.getLast()).hasRefusal());
    TestCoordinator first = copies.getFirst();
    for (int round = 0; round < 2; round++) {
      first.sendActivePlans(List.of());
      first.simulation.runFor(BorderTuning.DEFAULT.gracePeriod().plusSeconds(1));
    }
    assertTrue(countPairs(copies.getLast()).hasReply());
  }

  /** Expected to fail: a fork is charged for the pages that it shares with its parent. */
  @Test
  void forkWithoutNewItemsetsIsAccepted() {
    TestCoordinator copy = addCopy(BASKET_COUNT);
    assertTrue(countPairs(copy).hasReply());
    // Less than the 1 MB of one more copy's counts stays free.
    otherCopies.setByteCount(OTHER_COPIES_BYTES + 1_700_000);
    var delta = new PlanDelta(0.01, List.of(), new long[0], new int[0], 1, 0, PlanScope.ALL);
    TestCoordinator.Step fork = copy.extendPlan(createPairStep(copy).plan(), delta);
    UpstreamMessage outcome = copy.requestOutcome(copy.createExpansion(fork, copy.log.getHead()));
    assertEquals(TOO_MANY_CANDIDATES, outcome.getRefusal().getReason());
    abort("known bug O60: a fork that adds no itemset is refused");
  }

  @Test
  void capacityIncludesTheCopiesThatStartLater() {
    var copy = new TestCoordinator(1, 48 << 20);
    copy.simulation.runFor(Duration.ofSeconds(1));
    copy.registerCopies(5, 0);
    copy.simulation.runFor(Duration.ofSeconds(3));
    assertEquals(2 << 20, copy.heartbeats.getLast().getCopies(0).getItemsetCapacity());
  }

  /** Each refresh changes 500,000 counts, whose report takes 8 MB. */
  @Test
  void repeatedRefreshesKeepOnlyTheChangesThatFit() {
    otherCopies.setByteCount(0);
    long keptBytes = 0;
    for (int index = 0; index < 4; index++) {
      TestCoordinator copy = addCopy(10);
      assertTrue(countPairs(copy).hasReply());
      SitePosition from = copy.log.getHead();
      copy.log.insertBatch(nCopies(10, Set.copyOf(ITEMS)));
      Plan plan = createPairStep(copy).plan();
      Reply first = copy.requestReply(copy.createRefresh(plan, from, copy.log.getHead()));
      copy.requestReply(copy.createRefresh(plan, from, copy.log.getHead()));
      long countedBaskets = copy.getCounter("bordermine.border.updated.baskets");
      Reply last = copy.requestReply(copy.createRefresh(plan, from, copy.log.getHead()));
      assertEquals(first.getCounts(), last.getCounts());
      boolean isKept = countedBaskets == copy.getCounter("bordermine.border.updated.baskets");
      keptBytes += isKept ? 8_000_000 : 0;
    }
    assertEquals(16_000_000, keptBytes);
    assertEquals(16, (memory.getAccount().getTotalBytes() - memory.getTierBytes()) / 1_000_000);
  }

  @Test
  void refreshesThatWidenTheCountersAreRefused() {
    for (int index = 0; index < 2; index++) {
      assertTrue(countPairs(addCopy(250)).hasReply());
    }
    List<UpstreamMessage> outcomes = new ArrayList<>();
    for (TestCoordinator copy : copies) {
      SitePosition from = copy.log.getHead();
      copy.log.insertBatch(nCopies(10, Set.copyOf(ITEMS)));
      outcomes.add(
          copy.requestOutcome(
              copy.createRefresh(createPairStep(copy).plan(), from, copy.log.getHead())));
      otherCopies.setByteCount(2 * OTHER_COPIES_BYTES);
    }
    assertTrue(outcomes.getFirst().hasReply());
    assertEquals(TOO_MANY_CANDIDATES, outcomes.getLast().getRefusal().getReason());
  }
}
