package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Twenty baskets have the same 30 items, and so 2^30 frequent itemsets. No other has more than 4.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class DenseBundleTest {
  private final Path file;
  private final Path catalog;
  @AutoClose private final ClusterFixture cluster;

  DenseBundleTest(@TempDir Path directory) throws Exception {
    var random = new Random(1);
    List<String> lines =
        new ArrayList<>(Collections.nCopies(20, joinItems(IntStream.range(500, 530))));
    for (int basket = 0; basket < 400; basket++) {
      lines.add(joinItems(random.ints(4, 100, 109).distinct()));
    }
    file = Files.write(directory.resolve("baskets.dat"), lines);
    catalog =
        Files.writeString(
            directory.resolve("catalog.csv"),
            IntStream.concat(IntStream.range(100, 109), IntStream.range(500, 530))
                .mapToObj(item -> item + (item < 500 ? ",food" + item % 2 : ",kit") + "\n")
                .collect(Collectors.joining("", "code,category\n", "")));
    cluster = ClusterFixture.startCluster(directory.resolve("cluster"), "--sites", 1);
    runCommand("ingest " + file + " --site=site-000 --cluster=" + cluster.getClusterFile())
        .assertSuccess();
    runCommand("catalog " + catalog + " --cluster=" + cluster.getClusterFile()).assertSuccess();
  }

  private static String joinItems(IntStream items) {
    return items.mapToObj(Integer::toString).collect(Collectors.joining(" "));
  }

  private static Commands.Result runCommand(String arguments) throws Exception {
    return Commands.runBordermine((Object[]) arguments.split(" ", -1));
  }

  private Commands.Result runMiner(String options) throws Exception {
    return runCommand("mine " + file + " --catalog=" + catalog + " --format=csv " + options);
  }

  @ParameterizedTest
  @CsvSource({
    "query, --min-count=10 --include=101",
    "query, --min-count=10 --include-category=food1",
    "query, --min-count=10 --exclude-category=kit",
    "query, --top-k=100",
    "query, --min-count=10 --top-k=100",
    "rules, --min-count=10 --consequent=101 --min-confidence=0",
    "rules, --min-count=10 --exclude-category=kit --min-confidence=0"
  })
  void smallResultIsFound(String command, String options) throws Exception {
    String mineOptions = (command.equals("rules") ? "--rules " : "") + options;
    List<String> expected = sortLines(runMiner(mineOptions + " --max-length=4"));
    assertTrue(expected.size() > 5, expected::toString);
    assertEquals(expected, sortLines(runMiner(mineOptions)));
    assertEquals(
        expected,
        sortLines(
            runCommand(
                command + " --cluster=" + cluster.getClusterFile() + " --format=csv " + options)));
  }

  /** Rules with equal lifts and counts have no fixed order. */
  private static List<String> sortLines(Commands.Result result) {
    return result.assertSuccess().lines().sorted().toList();
  }

  @Test
  void largeResultIsStillRefused() throws Exception {
    runMiner("--min-count=10 --exclude=500").assertFailure(3, "RESULT_TOO_LARGE");
  }
}
