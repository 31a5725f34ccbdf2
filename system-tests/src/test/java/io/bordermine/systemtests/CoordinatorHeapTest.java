package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.node.process.JvmOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Neither a query nor a stored tier ends a coordinator whose heap is small. */
@Tag("slow")
@Tag("large-data")
@Timeout(600)
final class CoordinatorHeapTest {
  private static final String COORDINATOR = "coordinator-0";

  @TempDir Path directory;

  @Test
  void oversizedQueryIsRefusedAndOversizedTierIsNotLoaded() throws Exception {
    try (var cluster = startCluster();
        var client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(20))) {
      restartWithHeap(cluster, 300);
      insertBaskets(client);
      assertTrue(runQuery(client, 5).isExact());

      var error = assertThrows(BordermineException.class, () -> runQuery(client, 1));
      assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode(), error::toString);
      assertTrue(runQuery(client, 5).isExact());

      restartWithHeap(cluster, 2000);
      assertTrue(runQuery(client, 2).itemsetCount() > 500_000);
      restartWithHeap(cluster, 100);
      assertTrue(runQuery(client, 100).isExact());
      assertFalse(cluster.readLog(COORDINATOR).contains("OutOfMemoryError"));
    }
  }

  /** No second tier takes a part of the limit, and there are more workers than vectors. */
  @Test
  void tierNearTheLimitDoesNotFillTheHeapWhileItsVectorsAreDecoded() throws Exception {
    try (var cluster = startCluster();
        var client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(20))) {
      restartWithHeap(cluster, 2000);
      insertBaskets(client);
      assertTrue(runQuery(client, 2).itemsetCount() > 500_000);
      cluster.killProcess(COORDINATOR);
      Path snapshot = cluster.snapshotDisk(COORDINATOR);

      for (int mebibytes : new int[] {100, 110, 120, 130, 150, 165, 176, 180, 200}) {
        cluster.restoreDisk(COORDINATOR, snapshot);
        startWithHeap(cluster, mebibytes, "-XX:ActiveProcessorCount=32");
        assertTrue(runQuery(client, 100).isExact());
        cluster.killProcess(COORDINATOR);
      }
      String log = cluster.readLog(COORDINATOR);
      assertTrue(
          log.lines().anyMatch(line -> line.matches(".*Restored a tier .* \\d{6} itemsets")), log);
      assertFalse(log.contains("OutOfMemoryError"), log);
    }
  }

  private ClusterFixture startCluster() throws Exception {
    return ClusterFixture.startCluster(
        directory, "--sites=12", "--site-processes=2", "--no-count-ahead");
  }

  private static void insertBaskets(BordermineClient client) {
    var random = new SplittableRandom(1);
    client
        .getSites()
        .forEach(site -> client.insertBatch(site, "sales", null, createBaskets(random)));
  }

  private void restartWithHeap(ClusterFixture cluster, int mebibytes) throws Exception {
    cluster.killProcess(COORDINATOR);
    startWithHeap(cluster, mebibytes, "");
  }

  private void startWithHeap(ClusterFixture cluster, int mebibytes, String jvmOptions)
      throws Exception {
    Files.writeString(
        JvmOptions.getFile(directory, COORDINATOR),
        "-Xmx%dm -XX:+UseG1GC -XX:+ExitOnOutOfMemoryError %s".formatted(mebibytes, jvmOptions));
    cluster.startProcesses(COORDINATOR);
  }

  /** Most of the itemsets occur once, so each site names candidates of its own. */
  private static RequestBody createBaskets(RandomGenerator random) {
    var text = new StringBuilder();
    for (int basket = 0; basket < 2000; basket++) {
      random
          .doubles(random.nextInt(2, 21))
          .forEach(exponent -> text.append((int) (5 * Math.pow(1600, exponent))).append(' '));
      text.append('\n');
    }
    return RequestBody.ofText(text.toString().getBytes(UTF_8));
  }

  private static QueryAnswer runQuery(BordermineClient client, int minCount) {
    return client.runQuery(Map.of("minCount", minCount, "timeoutMs", 300_000), _ -> {});
  }
}
