package io.bordermine.core.analysis;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.CountInterval;
import io.bordermine.core.plan.Grouping;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrendTest {
  /** The counts are those of the rule, the antecedent, the consequent and the baskets. */
  private static final List<CountGroup> GROUPS =
      List.of(
          CountGroup.ofExact("a", new long[] {8, 10, 20, 100}),
          CountGroup.ofExact("b", new long[] {0, 0, 5, 50}),
          CountGroup.ofExact("c", new long[] {1, 6, 10, 40}));

  private static final List<CountInterval> TOTALS =
      CountGroup.ofExact("", new long[] {9, 16, 35, 190}).counts();
  private static final List<Trend.Column> MEASURES =
      List.of(Trend.Column.SUPPORT, Trend.Column.CONFIDENCE, Trend.Column.LIFT);

  @Test
  void rowHasTheMeasuresOfItsGroup() {
    List<Trend.Row> rows = new Trend(GROUPS, TOTALS, Trend.Column.GROUP, null).getRows();
    assertEquals(
        List.of(0.08, 0.8, 4.0),
        MEASURES.stream().map(column -> rows.getFirst().computeBound(column, true)).toList());
    assertEquals(
        List.of(0.0, Double.NaN, Double.NaN),
        MEASURES.stream().map(column -> rows.get(1).computeBound(column, false)).toList());
    // Of the 11,440 ways to place 9 among 16 baskets, 270 + 10 + 120 are at most as likely.
    assertArrayEquals(
        new double[] {400 / 11_440.0, 1, 400 / 11_440.0},
        rows.stream().mapToDouble(Trend.Row::pValue).toArray(),
        1e-12);
  }

  @Test
  void undefinedMeasureSortsLast() {
    for (SortOrder order : SortOrder.values()) {
      assertEquals(
          order == SortOrder.DESC ? List.of("a", "c", "b") : List.of("c", "a", "b"),
          new Trend(GROUPS, TOTALS, Trend.Column.LIFT, order)
              .getRows().stream().map(row -> row.group().key()).toList());
    }
  }

  @Test
  void boundsContainTheExactMeasures() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 10_000; trial++) {
      long count = random.nextInt(5);
      long[] counts = {
        count, count + random.nextInt(5), count + random.nextInt(5), 13 + random.nextInt(5)
      };
      List<CountInterval> wide =
          Arrays.stream(counts)
              .mapToObj(value ->
                  new CountInterval(
                      Math.max(0, value - random.nextInt(4)), value + random.nextInt(4)))
              .toList();
      Trend.Row exact =
          new Trend(List.of(CountGroup.ofExact("a", counts)), TOTALS, Trend.Column.GROUP, null)
              .getRows()
              .getFirst();
      Trend.Row row =
          new Trend(
                  List.of(new CountGroup("a", wide.getLast(), wide.subList(0, 3))),
                  TOTALS,
                  Trend.Column.GROUP,
                  null)
              .getRows()
              .getFirst();
      for (Trend.Column column : MEASURES) {
        double value = exact.computeBound(column, false);
        assertTrue(
            Double.isNaN(value)
                || (row.computeBound(column, false) <= value
                    && value <= row.computeBound(column, true)),
            () -> column + " of " + exact + " in " + row);
      }
    }
  }

  @Test
  void keysFollowTimeAndNumbers() {
    assertEquals("2027-01-04", Grouping.parse("by", "week").getKey(LocalDate.of(2027, 1, 10)));
    assertEquals(
        List.of("mon", "fri", "sun"),
        Stream.of("sun", "fri", "mon")
            .sorted(Grouping.parse("by", "weekday").getKeyOrder())
            .toList());
    assertEquals(
        List.of("9", "10", "a", ""),
        Stream.of("", "a", "10", "9").sorted(Grouping.parse("by", "hour").getKeyOrder()).toList());
  }
}
