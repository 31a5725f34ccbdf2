package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.DayRule;
import java.util.Map;
import java.util.Random;

/**
 * How an input is written. None of this may change the outcome of its command.
 *
 * @param seed decides the order of the rows, and the other choices of a driver
 * @param mapsColumns whether the id columns have other names than their fields
 * @param storedRules the day rule of each site that has one
 */
public record Layout(
    long seed,
    boolean isParquet,
    boolean reversesColumns,
    boolean padsIds,
    boolean mapsColumns,
    boolean prefersOptions,
    Map<String, DayRule> storedRules) {
  public static Layout generateLayout(Random random, Map<String, DayRule> storedRules) {
    return new Layout(
        random.nextLong(),
        random.nextInt(3) == 0,
        random.nextBoolean(),
        random.nextInt(3) == 0,
        random.nextInt(3) == 0,
        random.nextBoolean(),
        storedRules);
  }

  /** Pads a number with zeros, spaces or invisible characters, alike within one input. */
  String formatIdValue(String value) {
    if (!padsIds || value.contains(":")) {
      return value;
    }
    return (seed % 2 == 0 ? "000%s" : " 0%s\u200b").formatted(value);
  }
}
