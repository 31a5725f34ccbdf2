package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DenseDecrements;
import io.bordermine.protocol.wire.Reply;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TotalsTest {
  /** 5,000 forecasts exceed the range of a short at most indexes. */
  @Test
  void thousandsOfForecastsBetweenAdditionsOverflowNoChange() {
    Random random = new Random(1);
    int planSize = 20_001;
    long[] decrements = random.longs(planSize, -17, 1).toArray();
    SparseVector forecast = SparseVector.fromDense(decrements, 0);
    Reply reply = Reply.newBuilder().setCounts(DenseDecrements.encode(forecast)).build();
    CountSums sums = new CountSums(planSize);
    long[] expected = new long[planSize];
    for (int round = 0; round < 5000; round++) {
      if (round % 1500 == 0) {
        long[] added = random.longs(planSize, -40_000, 40_000).toArray();
        sums.totals.addVector(SparseVector.fromDense(added, 0), 1);
        Arrays.setAll(expected, index -> expected[index] + added[index]);
        sums = sums.copy();
      }
      sums.addEncoded(reply);
      forecast.addTo(expected);
    }
    assertArrayEquals(expected, sums.totals.toArray(planSize));
  }
}
