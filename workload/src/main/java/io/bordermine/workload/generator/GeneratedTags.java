package io.bordermine.workload.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The tags of generated baskets: the {@code hour}, and for nine in ten a {@code segment}. */
public final class GeneratedTags {
  public static final String SEGMENT = "segment";
  public static final String LOYAL = "loyal";
  private static final int HOURS_PER_DAY = 24;

  private GeneratedTags() {}

  /** Returns the tags of each basket. Longer baskets are more often loyal. */
  public static List<Map<String, String>> createTags(BatchKey key, Baskets baskets) {
    var random = new SplittableRandom(((long) key.siteIndex() << 32) + key.firstInterval());
    List<Map<String, String>> tags = new ArrayList<>();
    for (int basket = 0; basket < baskets.size(); basket++) {
      long interval = key.firstInterval() + (long) basket * key.intervalCount() / baskets.size();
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

  /** Returns one JSON object a line, with the items and the tags of each basket. */
  public static byte[] encodeNdjson(BatchKey key, Baskets baskets) {
    List<Map<String, String>> tags = createTags(key, baskets);
    StringBuilder text = new StringBuilder();
    for (int basket = 0; basket < baskets.size(); basket++) {
      String separator = "{\"items\":[\"";
      for (int item : baskets.getBasket(basket)) {
        text.append(separator).append(item);
        separator = "\",\"";
      }
      separator = "\"],\"tags\":{\"";
      for (Map.Entry<String, String> tag : new TreeMap<>(tags.get(basket)).entrySet()) {
        text.append(separator).append(tag.getKey()).append("\":\"").append(tag.getValue());
        separator = "\",\"";
      }
      text.append("\"}}\n");
    }
    return text.toString().getBytes(UTF_8);
  }
}
