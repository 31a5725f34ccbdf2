package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.formats.Gzip;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The adjusted lift on Complete Journey's categories, in which large baskets raise every lift. */
@Tag("slow")
@Tag("large-data")
final class AdjustedLiftDataTest {
  private static final Path DATA_DIRECTORY =
      Commands.ROOT.resolve("../shared/data/complete_journey");

  @TempDir Path directory;

  @Test
  void medianIsOneAfterTheItemsAreShuffled() throws Exception {
    assumeTrue(Files.exists(DATA_DIRECTORY), DATA_DIRECTORY + " is absent");
    Map<String, String> categories = new HashMap<>();
    readRows("products.csv.gz").forEach(row -> categories.put(row[0], row[2]));
    List<String[]> lines =
        readRows("transactions.csv.gz").stream()
            .filter(row -> !categories.getOrDefault(row[2], "").isEmpty())
            .map(row -> row[1] + "," + categories.get(row[2]))
            .distinct()
            .map(line -> line.split(",", 2))
            .toList();
    List<String> items = new ArrayList<>(lines.stream().map(line -> line[1]).toList());
    assertEquals(2.53, computeMedian(mineRules(lines, items, 2), "lift"), 0.02);

    Collections.shuffle(items, new Random(1));
    for (int length = 2; length <= 3; length++) {
      List<JsonNode> rules = mineRules(lines, items, length);
      assertTrue(computeMedian(rules, "lift") > 1.5);
      assertEquals(1, computeMedian(rules, "adjustedLift"), 0.05);
    }
  }

  private static List<String[]> readRows(String name) throws IOException {
    try (var input = Gzip.openStream(Files.newInputStream(DATA_DIRECTORY.resolve(name)))) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .skip(1)
          .map(line -> line.split(",", -1))
          .toList();
    }
  }

  /** Gives each of {@code lines} the item with its index. */
  private List<JsonNode> mineRules(List<String[]> lines, List<String> items, int length)
      throws Exception {
    Map<String, Set<String>> baskets = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      baskets.computeIfAbsent(lines.get(index)[0], _ -> new HashSet<>()).add(items.get(index));
    }
    Path file =
        Files.write(
            directory.resolve("baskets.ndjson"),
            baskets.values().stream().map(JsonMapper.shared()::writeValueAsString).toList());
    return Commands.runBordermine(
            "mine",
            file,
            "--null-value=",
            "--min-support=1%",
            "--adjusted-lift",
            "--min-length=" + length,
            "--max-length=" + length,
            "--format=ndjson")
        .assertSuccess()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .toList();
  }

  private static double computeMedian(List<JsonNode> rules, String column) {
    assertTrue(rules.size() > 500, "rules: " + rules.size());
    return rules.stream()
        .mapToDouble(rule -> rule.path(column).asDouble())
        .sorted()
        .toArray()[rules.size() / 2];
  }
}
