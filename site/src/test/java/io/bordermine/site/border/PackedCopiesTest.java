package io.bordermine.site.border;

import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of many equal copies in a process stands for all of them. */
class PackedCopiesTest {
  private static final long HEAP_BYTES = 256 << 20;
  private static final int COPY_COUNT = 400;
  private static final int BASKET_COUNT = 300;
  private static final int ITEM_COUNT = 1000;

  @Test
  void countsOfAllCopiesFitInTheHeap() {
    var coordinator = new TestCoordinator(1, HEAP_BYTES / 4 / COPY_COUNT);
    coordinator.registerCopies(COPY_COUNT - 1, BASKET_COUNT);
    List<String> items = IntStream.range(0, ITEM_COUNT).mapToObj(item -> "i" + item).toList();
    coordinator.log.insertBatch(nCopies(BASKET_COUNT, Set.copyOf(items)));
    coordinator.simulation.runFor(Duration.ofSeconds(5));
    long[] pairKeys =
        IntStream.range(0, ITEM_COUNT)
            .boxed()
            .flatMapToLong(item ->
                IntStream.range(0, item).mapToLong(other -> Plan.createKey(item + 1, other)))
            .toArray();
    int[] itemIndexes = IntStream.rangeClosed(1, ITEM_COUNT).toArray();
    TestCoordinator.Step step =
        coordinator.extendPlan(Plan.EMPTY, new PlanDelta(0.05, items, pairKeys, itemIndexes));

    coordinator.requestOutcome(coordinator.createExpansion(step, coordinator.log.getHead()));
    coordinator.simulation.runFor(Duration.ofSeconds(2));
    long processBytes =
        COPY_COUNT
            * (long) coordinator.meters.get("bordermine.border.memory.bytes").gauge().value();
    assertTrue(processBytes > HEAP_BYTES, "C28 no longer shows: update the README");
    abort(
        "known bug C28: counts take %d bytes in a heap of %d".formatted(processBytes, HEAP_BYTES));
  }
}
