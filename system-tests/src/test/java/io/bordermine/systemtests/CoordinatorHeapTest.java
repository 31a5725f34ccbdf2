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
@Timeout(600)
final class CoordinatorHeapTest {
  private static final String COORDINATOR = "coordinator-0";

  @TempDir Path directory;

  @Test
  void oversizedQueryIsRefusedAndOversizedTierIsNotLoaded() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=12", "--site-processes=2", "--no-count-ahead");
        var client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(20))) {
      restartWithHeap(cluster, 300);
      var random = new SplittableRandom(1);
      client
          .getSites()
          .forEach(site -> client.insertBatch(site, "sales", null, createBaskets(random)));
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

  private void restartWithHeap(ClusterFixture cluster, int mebibytes) throws Exception {
    cluster.killProcess(COORDINATOR);
    Files.writeString(
        JvmOptions.getFile(directory, COORDINATOR),
        "-Xmx%dm -XX:+UseG1GC -XX:+ExitOnOutOfMemoryError".formatted(mebibytes));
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
