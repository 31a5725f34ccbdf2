package io.bordermine.site.border.counters;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ImplicitBoundsTest {
  /** Counts start at the watermark, where the bounds are tight. */
  @Property(tries = 200, seed = "1")
  void boundsHoldAcrossCopiesAndCheckpoints(@ForAll long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int watermark = random.nextInt(1, 20);
    int[] counts = new int[random.nextInt(1, 10)];
    Arrays.fill(counts, watermark);
    ImplicitBounds bounds = new ImplicitBounds();
    bounds.raiseWatermark(watermark);
    for (int step = 0; step < 100; step++) {
      bounds.reserveCells(random.nextInt(1, 30));
      int key = random.nextInt(counts.length);
      int difference = Math.max(-counts[key], random.nextInt(-3, 6));
      counts[key] += difference;
      bounds.addDifference(key, difference, random.nextLong(watermark, 60));
      if (random.nextInt(10) == 0) {
        int increase = random.nextInt(3);
        Arrays.setAll(counts, index -> counts[index] + increase);
        bounds.raiseAllBounds(increase);
      }
      bounds = random.nextBoolean() ? bounds.copy() : restoreBounds(bounds);
      int bound = Math.max(bounds.getCommonBound(), bounds.findMaxSuspectBound());
      assertTrue(Arrays.stream(counts).allMatch(count -> count <= bound), "step " + step);
    }
  }

  private static ImplicitBounds restoreBounds(ImplicitBounds bounds) throws IOException {
    var bytes = new ByteArrayOutputStream();
    bounds.writeTo(new DataOutputStream(bytes));
    return ImplicitBounds.readFrom(
        new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
  }
}
