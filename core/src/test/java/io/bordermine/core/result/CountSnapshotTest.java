package io.bordermine.core.result;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountSnapshotTest {
  @Test
  void selectionsDoNotDependOnEarlierOnes() {
    List<String> names = IntStream.range(0, 30_000).mapToObj(Integer::toString).toList();
    Plan plan = Plan.EMPTY.extend(new PlanDelta(0, names, new long[0], new int[0]));
    Random random = new Random(1);
    // Each range has one estimate and zeros, and some have hidden itemsets.
    long[] rangeEstimates = random.longs(7, 1, 20).toArray();
    long[] estimates = new long[plan.size()];
    Arrays.setAll(
        estimates,
        index -> index % 7001 == 7000 ? -1 : random.nextInt(2) * rangeEstimates[index / 5000]);
    var snapshot = new CountSnapshot(plan, estimates);
    for (int round = 0; round < 200; round++) {
      long minEstimate = random.nextInt(22);
      long maxEstimate = random.nextBoolean() ? Long.MAX_VALUE : minEstimate + random.nextInt(8);
      assertArrayEquals(
          IntStream.range(1, plan.size())
              .filter(index -> estimates[index] >= minEstimate && estimates[index] <= maxEstimate)
              .toArray(),
          snapshot.selectItemsets(minEstimate, maxEstimate).listIndexes());
    }
  }
}
