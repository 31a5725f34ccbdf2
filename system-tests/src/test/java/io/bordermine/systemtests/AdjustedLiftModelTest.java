package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The adjusted lift of rules with 2 to 6 items, against its definition. */
final class AdjustedLiftModelTest {
  private static final double[] SUPPORTS = {0.9, 0.7, 0.5, 0.3, 0.2, 0.1, 0.03, 0.01};

  @TempDir Path directory;

  /** Each shopper has a factor for all items, and one item attracts another. */
  private static List<Set<String>> generateBaskets(long seed) {
    var random = new SplittableRandom(seed);
    List<Set<String>> baskets = new ArrayList<>();
    while (baskets.size() < 20_000) {
      Set<String> basket = new HashSet<>();
      double factor = random.nextDouble(0.3, 2);
      for (int item = 0; item < SUPPORTS.length; item++) {
        double attraction = item == 5 && basket.contains("item" + seed) ? 3 : 1;
        if (random.nextDouble() < SUPPORTS[item] * factor * attraction) {
          basket.add("item" + item);
        }
      }
      if (!basket.isEmpty()) {
        baskets.add(basket);
      }
    }
    return baskets;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void equalsTheEnumerationOfAllBaskets(long seed) throws Exception {
    List<Set<String>> baskets = generateBaskets(seed);
    Path file =
        Files.write(
            directory.resolve("baskets.ndjson"),
            baskets.stream().map(JsonMapper.shared()::writeValueAsString).toList());
    var model = new EnumeratedBaskets(baskets);
    Set<Integer> lengths = new HashSet<>();
    for (String line :
        Commands.runBordermine("mine", file, "--min-count=2", "--adjusted-lift", "--format=ndjson")
            .assertSuccess()
            .lines()
            .toList()) {
      JsonNode rule = JsonMapper.shared().readTree(line);
      Set<String> antecedent = readItems(rule.path("antecedent"));
      Set<String> consequent = readItems(rule.path("consequent"));
      lengths.add(antecedent.size() + consequent.size());
      double expected =
          rule.path("lift").asDouble() / model.computeExpectedLift(antecedent, consequent);
      assertEquals(expected, rule.path("adjustedLift").asDouble(), 1e-6 * expected, line);
    }
    assertTrue(lengths.containsAll(List.of(2, 3, 4, 5, 6)), lengths::toString);
  }

  /** Every subset of 8 items occurs once, so they are independent in the baskets of each size. */
  @ParameterizedTest
  @CsvSource({"0, 3000", "16, 0"})
  void isOneAmongManyRareItemsAndInLargeBaskets(int stapleCount, int singleCount) throws Exception {
    List<String> staples = IntStream.range(0, stapleCount).mapToObj("staple%d"::formatted).toList();
    List<String> lines = new ArrayList<>();
    for (int subset = 0; subset < 256; subset++) {
      List<String> basket = new ArrayList<>(staples);
      BitSet.valueOf(new long[] {subset}).stream().forEach(item -> basket.add("item" + item));
      if (basket.size() > 1) {
        lines.add(JsonMapper.shared().writeValueAsString(basket));
      }
    }
    IntStream.range(0, singleCount).forEach(index -> lines.add("[\"other" + index % 300 + "\"]"));
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "mine",
                Files.write(directory.resolve("baskets.ndjson"), lines),
                "--min-count=1",
                "--max-length=6",
                "--adjusted-lift",
                "--format=ndjson"));
    staples.forEach(item -> arguments.add("--exclude=" + item));
    List<String> rules =
        Commands.runBordermine(arguments.toArray()).assertSuccess().lines().toList();
    assertTrue(rules.size() > 1000);
    for (String rule : rules) {
      assertEquals(
          1, JsonMapper.shared().readTree(rule).path("adjustedLift").asDouble(), 1e-6, rule);
    }
  }

  private static Set<String> readItems(JsonNode items) {
    return items.valueStream().map(JsonNode::asString).collect(Collectors.toSet());
  }
}
