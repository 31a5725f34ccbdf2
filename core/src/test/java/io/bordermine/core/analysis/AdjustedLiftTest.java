package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.bordermine.core.CountInterval;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected supports of {@link AdjustedLift}. */
final class AdjustedLiftTest {
  private static long[] createProfile(int... sizesAndCounts) {
    long[] counts = new long[SizeProfiles.CLASS_COUNT];
    for (int index = 0; index < sizesAndCounts.length; index += 2) {
      counts[sizesAndCounts[index]] = sizesAndCounts[index + 1];
    }
    return counts;
  }

  private static double computeCount(
      long[] baskets, long[] first, long[] second, long minCount, int... items) {
    var profiles =
        new SizeProfiles(
            Map.of(SizeProfiles.ALL_BASKETS, baskets, "a", first, "b", second), List.of());
    return Arrays.stream(baskets).sum()
        * new AdjustedLift(profiles, new String[] {"a", "b"}, minCount)
            .computeExpectedSupport(items);
  }

  @Test
  void pairOfRareItemsNeedsTwoLinesOfOneBasket() {
    long[] baskets = createProfile(1, 100_000, 2, 100_000, 10, 100_000);
    long[] item = createProfile(1, 100, 2, 200, 10, 1000);
    assertEquals(1300, computeCount(baskets, item, item, 1, 0), 1e-9);
    // Each ordered pair of lines has the probability 0.001 squared.
    assertEquals(
        100_000 * (2 * 1 + 10 * 9) * 1e-6, computeCount(baskets, item, item, 1, 0, 1), 0.03);
  }

  @Test
  void maskedResultDependsOnNoSmallCount() {
    long[] second = createProfile(3, 40, 9, 60);
    // One large basket has either size, and the item's few other baskets move between sizes too.
    double expected =
        computeCount(
            createProfile(3, 500, 9, 300, 30, 1),
            createProfile(3, 9, 9, 2, 30, 1),
            second,
            5,
            0,
            1);
    assertEquals(
        expected,
        computeCount(createProfile(3, 500, 9, 300, 40, 1), createProfile(3, 12), second, 5, 0, 1));
    assertNotEquals(
        expected,
        computeCount(
            createProfile(3, 500, 9, 300, 30, 1),
            createProfile(3, 9, 9, 2, 30, 1),
            second,
            1,
            0,
            1));
  }

  /** An item of a rule can be rare in the profiles if they lack a site. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "9, 2", "9, 3"})
  void maskedResultDependsOnNoSmallTotal(int size, int itemCount) {
    long[] baskets = createProfile(3, 500, 9, 300);
    long[] second = createProfile(3, 40, 9, 60);
    assertEquals(
        computeCount(baskets, createProfile(3, 4), second, 5, 0, 1),
        computeCount(baskets, createProfile(size, itemCount), second, 5, 0, 1));
  }

  @Test
  void estimateLeavesOutTheBasketsThatItsCountsLack() {
    long[] half = createProfile(2, 500);
    var profiles =
        new SizeProfiles(
            Map.of(SizeProfiles.ALL_BASKETS, createProfile(2, 1000), "a", half), List.of("south"));
    List<CountInterval> counts =
        List.of(
            new CountInterval(250, 750),
            new CountInterval(500, 1000),
            new CountInterval(500, 1000));
    assertEquals(
        1,
        new AdjustedLift(profiles, new String[] {"a"}, 1)
            .adjustLift(1500, counts, new double[] {0.25, 0.5, 0.5}));
  }

  @Test
  void classStartsAtItsMinSize() {
    for (int sizeClass = 1; sizeClass < SizeProfiles.CLASS_COUNT; sizeClass++) {
      int size = SizeProfiles.getMinSize(sizeClass);
      assertEquals(sizeClass - 1, SizeProfiles.classifySize(size - 1));
      assertEquals(sizeClass, SizeProfiles.classifySize(size));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "16, 16", "17, 17", "32, 24", "33, 25", "64, 32", "1048576, 63"})
  void sizeHasItsClass(int size, int expected) {
    assertEquals(expected, SizeProfiles.classifySize(size));
  }
}
