package io.bordermine.systemtests.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.faults.HttpApi.Reply;
import io.bordermine.systemtests.faults.LinkProxy.Capture;
import io.bordermine.systemtests.faults.LinkProxy.Direction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants baskets of unique items, and searches for them in everything that leaves a site. */
@Tag("slow")
final class LocalityTest {
  private static final String SITE = "site-000";
  private static final String PRIMARY = "site-000-primary";
  private static final String REPLICA = "site-000-replica";
  private static final String COORDINATOR = "coordinator-0";
  private static final Pattern PLANTED_ITEM = Pattern.compile("planted-[0-9a-f]{16}");
  private static final int PLANTED_BASKETS_PER_BATCH = 5000;
  private static final int BATCH_COUNT = 6;

  private final Random random = new Random(1);

  @Test
  void noPlantedItemLeavesItsSite(@TempDir Path directory) throws Exception {
    try (var cluster = new ProxiedCluster(directory, "--sites=1")) {
      HttpApi api = cluster.api;
      var served = new StringBuilder();
      for (int index = 0; index < BATCH_COUNT; index++) {
        List<List<String>> baskets = new ArrayList<>(RandomData.createBaskets(random, 5000, index));
        baskets.addAll(createPlantedBaskets(PLANTED_BASKETS_PER_BATCH));
        insertBatch(api, "batch-" + index, baskets);
        served.append(queryExactAnswer(api, 0.1 / (1 << index)).lines());
      }
      sendRefusedBatches(api);
      assertEquals(200, api.expireBatch(SITE, "batch-0").status());
      served.append(queryExactAnswer(api, 0.01).lines()).append(readMonitoring(api));
      // The search finds names. Baskets as dictionary codes would exceed one byte for each basket.
      long sentBytes = checkByteCounter(cluster, PRIMARY) + checkByteCounter(cluster, REPLICA);
      System.out.println(SITE + " sent " + sentBytes + " bytes");
      assertTrue(sentBytes < BATCH_COUNT * PLANTED_BASKETS_PER_BATCH, sentBytes + " bytes");

      var faults = new ProcessFaults(cluster, 1);
      faults.injectFault(Fault.CORRUPT_DISK, List.of(PRIMARY)).close();
      cluster.waitUntilReady();
      faults.injectFault(Fault.EMPTY_DISK, List.of(REPLICA)).close();
      cluster.waitUntilReady();
      served.append(queryExactAnswer(api, 0.001).lines()).append(readMonitoring(api));
      Path coordinatorDisk = cluster.fixture.getDataDirectory(COORDINATOR);
      ClusterFixture.waitUntil(
          "the coordinator has a checkpoint", () -> decodeFiles(coordinatorDisk).contains("item-"));

      assertFalse(listPlantedItems(decodeLinks(cluster, link -> !isCrossSite(link))).isEmpty());
      assertNoPlantedItem(decodeLinks(cluster, LocalityTest::isCrossSite), "item-");
      assertNoPlantedItem(served.toString(), "bordermine_cross_site_sent_bytes_total");
      assertNoPlantedItem(decodeFiles(directory.resolve("logs")), PRIMARY + " serves");
      assertNoPlantedItem(decodeFiles(coordinatorDisk), "item-");
    }
  }

  @Test
  void byteCounterIncludesFailedConnections(@TempDir Path directory) throws Exception {
    try (var cluster = new ProxiedCluster(directory, "--sites=1")) {
      cluster.fixture.killProcess(COORDINATOR);
      cluster.launchProcesses(List.of(COORDINATOR));
      cluster.waitUntilReady();
      checkByteCounter(cluster, PRIMARY);
      checkByteCounter(cluster, REPLICA);
    }
  }

  /** A site this small has quota 0, so it reports the count of every item. */
  @Test
  void orderOfReportedItemsRevealsNoBasket(@TempDir Path directory) throws Exception {
    try (var cluster = new ProxiedCluster(directory, "--sites=1")) {
      List<List<String>> baskets = createPlantedBaskets(5);
      insertBatch(cluster.api, "batch", baskets);
      queryExactAnswer(cluster.api, 0.2);
      List<String> sortedItems = baskets.stream().flatMap(List::stream).sorted().toList();
      String sent = decodeLinks(cluster, link -> link.receiver().equals(COORDINATOR));
      assertEquals(sortedItems, listPlantedItems(sent));
    }
  }

  private List<List<String>> createPlantedBaskets(int basketCount) {
    return Stream.generate(() -> random.longs(4).mapToObj("planted-%016x"::formatted).toList())
        .limit(basketCount)
        .toList();
  }

  private static void insertBatch(HttpApi api, String batchId, List<List<String>> baskets)
      throws Exception {
    String text = RandomData.formatBaskets(baskets);
    ClusterFixture.waitUntil(
        batchId + " is acknowledged", () -> api.insertBatch(SITE, batchId, text).status() == 200);
  }

  private void sendRefusedBatches(HttpApi api) throws Exception {
    String item = createPlantedBaskets(1).getFirst().getFirst();
    assertEquals(409, api.insertBatch(SITE, "batch-0", item).status());
    assertEquals(413, api.insertBatch(SITE, "long-item", item.repeat(100)).status());
    for (String line : List.of(item, "[\"" + item, "{\"" + item + "\": 1}")) {
      Reply reply =
          api.sendRequest(
              "PUT", api.getBatchUrl(SITE, "malformed"), "application/x-ndjson", line, _ -> {});
      assertNoPlantedItem(reply.toString(), "INVALID_ARGUMENT");
    }
  }

  private static Reply queryExactAnswer(HttpApi api, double minSupport) throws Exception {
    Reply reply = api.sendQuery(Map.of("minSupport", minSupport, "allowLag", "none"));
    assertEquals("", reply.getErrorCode());
    return reply;
  }

  private static String readMonitoring(HttpApi api) throws Exception {
    var text = new StringBuilder(api.sendGet(COORDINATOR, "/v1/status").toString());
    for (String id : api.listProcesses()) {
      text.append(api.sendGet(id, "/metrics")).append(api.sendGet(id, "/health/ready"));
    }
    return text.toString();
  }

  /** Waits until the metric of {@code copy} equals its captured bytes, and returns their number. */
  private static long checkByteCounter(ProxiedCluster cluster, String copy) throws Exception {
    String prefix = "bordermine_cross_site_sent_bytes_total{site=\"" + SITE + "\"} ";
    ClusterFixture.waitUntilEqual(
        "the byte counter of " + copy + " equals the capture",
        () -> List.of(prefix + (double) countSentBytes(cluster, copy)),
        () ->
            cluster.api.sendGet(copy, "/metrics").lines().stream()
                .filter(line -> line.startsWith(prefix))
                .toList());
    return countSentBytes(cluster, copy);
  }

  private static long countSentBytes(ProxiedCluster cluster, String copy) {
    return cluster.proxy.getCaptures().stream()
        .filter(capture -> capture.direction().equals(new Direction(copy, COORDINATOR)))
        .mapToLong(capture -> capture.bytes().size())
        .sum();
  }

  private static boolean isCrossSite(Direction link) {
    return link.sender().equals(COORDINATOR) || link.receiver().equals(COORDINATOR);
  }

  private static String decodeLinks(ProxiedCluster cluster, Predicate<Direction> filter)
      throws IOException {
    var text = new StringBuilder();
    for (Capture capture : cluster.proxy.getCaptures()) {
      if (filter.test(capture.direction())) {
        text.append(CaptureDecoder.decodeConnection(capture.bytes().toByteArray()));
      }
    }
    return text.toString();
  }

  private static String decodeFiles(Path directory) throws IOException {
    var text = new StringBuilder();
    try (var paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        text.append(CaptureDecoder.decodeBytes(Files.readAllBytes(file)));
      }
    }
    return text.toString();
  }

  private static List<String> listPlantedItems(String text) {
    return PLANTED_ITEM.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  /** {@code expectedText} shows that the source has been read and decoded. */
  private static void assertNoPlantedItem(String text, String expectedText) {
    assertTrue(text.contains(expectedText), "the searched text lacks " + expectedText);
    assertFalse(text.contains("planted"), "found a planted item beside " + expectedText);
  }
}
