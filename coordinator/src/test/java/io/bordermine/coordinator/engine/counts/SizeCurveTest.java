package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SizeCurveTest {
  /** The bound drifts between a tier's floor and its support, and sets the next rung's size. */
  @Test
  void estimatedCountDoesNotDependOnTheUntrackedBound() {
    long[] counts = new long[100_000];
    Arrays.setAll(counts, rank -> (long) (50_000_000 / Math.sqrt(rank + 1)));

    for (long lowestCount = 195_000; lowestCount < 225_000; lowestCount += 1000) {
      var curve = new SizeCurve(counts, lowestCount, 4_500_000_000L);
      assertEquals(100_000, (double) curve.estimateCount(250_000), 200);
    }
  }
}
