package io.bordermine.workload.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Amounts;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The details of generated baskets: the {@code hour}, for nine in ten a {@code segment}, and
 * amounts.
 */
public final class GeneratedTags {
  public static final String SEGMENT = "segment";
  public static final String LOYAL = "loyal";
  private static final int HOURS_PER_DAY = 24;

  private static final int MAX_PRICE_CENTS = 1_000;
  private static final int MILLIONTHS_PER_CENT = 10_000;
  private static final int UNVALUED_INTERVAL = 50;

  private GeneratedTags() {}

  /** Returns each item's fixed price times a quantity, in millionths. One basket in 50 has none. */
  public static long[] createAmounts(BatchKey key, Baskets baskets) {
    var random = new SplittableRandom(~(((long) key.siteIndex() << 32) + key.firstInterval()));
    long[] amounts = new long[baskets.getOccurrenceCount()];
    for (int basket = 0; basket < baskets.size(); basket++) {
      boolean hasAmounts = random.nextInt(UNVALUED_INTERVAL) > 0;
      for (int offset = baskets.offsets()[basket];
          offset < baskets.offsets()[basket + 1];
          offset++) {
        long cents = 1 + baskets.items()[offset] * 7919L % MAX_PRICE_CENTS;
        amounts[offset] =
            hasAmounts
                ? cents * MILLIONTHS_PER_CENT * Math.max(1, random.nextInt(-5, 5))
                : Amounts.NONE;
      }
    }
    return amounts;
  }

  /** Returns the tags of each basket. Longer baskets are more often loyal. */
  public static List<Map<String, String>> createTags(BatchKey key, Baskets baskets) {
    var random = new SplittableRandom(((long) key.siteIndex() << 32) + key.firstInterval());
    List<Map<String, String>> tags = new ArrayList<>();
    for (int basket = 0; basket < baskets.size(); basket++) {
      long interval = computeInterval(key, baskets, basket);
      String hour =
          Long.toString(interval % Chain.DAY_INTERVALS * HOURS_PER_DAY / Chain.DAY_INTERVALS);
      int length = baskets.offsets()[basket + 1] - baskets.offsets()[basket];
      String segment =
          random.nextInt(length + 10) < length
              ? LOYAL
              : random.nextInt(4) == 0 ? "new" : "occasional";
      tags.add(
          random.nextInt(10) == 0 ? Map.of("hour", hour) : Map.of("hour", hour, SEGMENT, segment));
    }
    return tags;
  }

  private static long computeInterval(BatchKey key, Baskets baskets, int basket) {
    return key.firstInterval() + (long) basket * key.intervalCount() / baskets.size();
  }

  /**
   * Returns one JSON object a line for each basket, with a date if the history has a {@code
   * firstDate}.
   */
  public static byte[] encodeNdjson(BatchKey key, Baskets baskets, @Nullable LocalDate firstDate) {
    long[] amounts = createAmounts(key, baskets);
    List<Map<String, String>> tags = createTags(key, baskets);
    StringBuilder text = new StringBuilder();
    for (int basket = 0; basket < baskets.size(); basket++) {
      String separator = "{\"items\":[\"";
      for (int item : baskets.getBasket(basket)) {
        text.append(separator).append(item);
        separator = "\",\"";
      }
      text.append('"');
      separator = "],\"values\":[";
      for (int offset = baskets.offsets()[basket];
          offset < baskets.offsets()[basket + 1] && amounts[offset] != Amounts.NONE;
          offset++) {
        text.append(separator).append(Amounts.formatAmount(amounts[offset]));
        separator = ",";
      }
      separator = "],\"tags\":{\"";
      for (Map.Entry<String, String> tag : new TreeMap<>(tags.get(basket)).entrySet()) {
        text.append(separator).append(tag.getKey()).append("\":\"").append(tag.getValue());
        separator = "\",\"";
      }
      text.append("\"}");
      if (firstDate != null) {
        text.append(",\"date\":\"")
            .append(firstDate.plusDays(computeInterval(key, baskets, basket) / Chain.DAY_INTERVALS))
            .append('"');
      }
      text.append("}\n");
    }
    return text.toString().getBytes(UTF_8);
  }
}
