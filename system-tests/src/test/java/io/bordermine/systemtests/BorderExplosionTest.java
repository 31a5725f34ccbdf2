package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.node.process.JvmOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The negative border grows from 100,000 to 10 million candidates in one step: the pairs of 448
 * frequent items, and then those of 4,489. Each site's baskets are the lines of an affine plane
 * over the items, so every one of those pairs occurs once at every site.
 */
@Tag("slow")
@Tag("large-data")
@Timeout(900)
final class BorderExplosionTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final List<String> PROCESSES = List.of(COORDINATOR, "sites-0", "sites-1");
  private static final int SITE_COUNT = 3;

  /** A prime. A line has this many items, and an item lies on one more line. */
  private static final int ORDER = 67;

  private static final int ITEM_COUNT = ORDER * ORDER;
  private static final int POPULAR_ITEM_COUNT = 448;
  private static final int PLANE_ITEM_COUNT = SITE_COUNT * (ORDER + 1);

  /** Each popular item, and each item of a promotion, is sold alone this often. */
  private static final int SINGLE_COUNT = 200;

  @TempDir Path directory;

  /** Either the threshold falls, or a promotion at one site lifts all other items above it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answerIsExactWithoutSendingTheBorder(boolean isPromotion) throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=" + SITE_COUNT, "--site-processes=2", "--no-count-ahead");
        var client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(60))) {
      restartWithSmallHeaps(cluster);
      for (String site : client.getSites()) {
        insertBaskets(client, site, "plane", createPlane());
      }
      insertBaskets(client, "site-000", "popular", createSingles(0, POPULAR_ITEM_COUNT));
      int minCount = PLANE_ITEM_COUNT + SINGLE_COUNT;
      Map<Set<String>, Long> expected = new HashMap<>();
      addItems(expected, 0, POPULAR_ITEM_COUNT, minCount);
      assertResult(client, minCount, expected, 100_128);
      double earlierCandidateCount = readCounter(cluster, "reported_candidates");

      if (isPromotion) {
        insertBaskets(client, "site-001", "sale", createSingles(POPULAR_ITEM_COUNT, ITEM_COUNT));
      } else {
        minCount = PLANE_ITEM_COUNT;
      }
      addItems(expected, POPULAR_ITEM_COUNT, ITEM_COUNT, minCount);
      addBundle(client, expected, minCount);
      assertResult(client, minCount, expected, 10_073_313);

      double candidateCount = readCounter(cluster, "reported_candidates") - earlierCandidateCount;
      assertTrue(candidateCount < 100_000, "the sites have named " + candidateCount);
      for (String process : PROCESSES) {
        assertFalse(cluster.readLog(process).contains("OutOfMemoryError"), process);
      }
    }
  }

  private void restartWithSmallHeaps(ClusterFixture cluster) throws Exception {
    for (String process : PROCESSES) {
      cluster.killProcess(process);
      Files.writeString(
          JvmOptions.getFile(directory, process),
          "-Xmx1g -XX:MaxDirectMemorySize=4g -XX:+UseG1GC -XX:+ExitOnOutOfMemoryError");
    }
    cluster.startProcesses(PROCESSES.toArray(String[]::new));
  }

  private static String createPlane() {
    var text = new StringBuilder();
    for (int line = 0; line < ITEM_COUNT + ORDER; line++) {
      int slope = line / ORDER;
      int offset = line % ORDER;
      for (int x = 0; x < ORDER; x++) {
        text.append(slope == ORDER ? offset * ORDER + x : x * ORDER + (slope * x + offset) % ORDER);
        text.append(x + 1 < ORDER ? ' ' : '\n');
      }
    }
    return text.toString();
  }

  private static String createSingles(int firstItem, int endItem) {
    return IntStream.range(firstItem, endItem)
        .mapToObj(item -> (item + "\n").repeat(SINGLE_COUNT))
        .collect(joining());
  }

  private static void addItems(
      Map<Set<String>, Long> counts, int firstItem, int endItem, long count) {
    IntStream.range(firstItem, endItem).forEach(item -> counts.put(Set.of("" + item), count));
  }

  /**
   * Makes three of the 10 million pairs just frequent, with a third of their count at each site.
   */
  private static void addBundle(
      BordermineClient client, Map<Set<String>, Long> counts, int minCount) {
    int copyCount = Math.ceilDiv(minCount, SITE_COUNT) - 1;
    for (String site : client.getSites()) {
      insertBaskets(client, site, "bundle", "1000 2500\n1000 4400\n2500 4400\n".repeat(copyCount));
    }
    List<String> items = List.of("1000", "2500", "4400");
    for (int index = 0; index < items.size(); index++) {
      counts.merge(Set.of(items.get(index)), 2L * SITE_COUNT * copyCount, Long::sum);
      counts.put(
          Set.of(items.get(index), items.get((index + 1) % 3)), SITE_COUNT * (copyCount + 1L));
    }
  }

  private static void insertBaskets(
      BordermineClient client, String site, String batchId, String text) {
    client.insertBatch(site, batchId, null, RequestBody.ofText(text.getBytes(UTF_8)));
  }

  private static void assertResult(
      BordermineClient client,
      int minCount,
      Map<Set<String>, Long> expected,
      long borderPairCount) {
    QueryAnswer answer =
        client.runQuery(
            Map.of("minCount", minCount, "limit", 10_000, "allowLag", "none", "timeoutMs", 600_000),
            _ -> {});
    assertTrue(answer.isExact());
    assertEquals(
        expected,
        answer.itemsets().stream()
            .collect(toMap(itemset -> Set.copyOf(itemset.items()), QueryAnswer.Itemset::count)));
    long itemCount = expected.keySet().stream().filter(items -> items.size() == 1).count();
    assertEquals(borderPairCount, itemCount * (itemCount - 1) / 2 - (expected.size() - itemCount));
  }

  private static double readCounter(ClusterFixture cluster, String name) throws IOException {
    try (InputStream metrics =
        cluster.getUrl(COORDINATOR).resolve("/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("bordermine_" + name))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .findFirst()
          .orElseThrow();
    }
  }
}
