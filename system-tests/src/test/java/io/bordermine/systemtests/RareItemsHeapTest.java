package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.node.process.JvmOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query under which a site names all its items ends neither the site nor the coordinator. */
@Tag("slow")
@Tag("large-data")
@Timeout(600)
final class RareItemsHeapTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final List<String> COPIES = List.of("site-000-primary", "site-000-replica");
  private static final int BATCH_ITEM_COUNT = 100_000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"256, 2000, 900000, topK, 10", "1500, 200, 1200000, minCount, 2"})
  void queryIsRefusedAndEveryProcessStartsAgain(
      int siteMebibytes, int coordinatorMebibytes, int itemCount, String field, int value)
      throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        var client = cluster.createClient().withRetryTimeout(Duration.ofSeconds(60))) {
      restartWithHeap(cluster, COPIES, siteMebibytes);
      restartWithHeap(cluster, List.of(COORDINATOR), coordinatorMebibytes);
      for (int first = 0; first < itemCount; first += BATCH_ITEM_COUNT) {
        client.insertBatch("site-000", "sales-" + first, null, createBaskets(first));
      }
      assertCommonItemIsCounted(client);

      var error =
          assertThrows(
              BordermineException.class,
              () -> client.runQuery(Map.of(field, value, "limit", 0), _ -> {}));
      assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode(), error::toString);
      assertCommonItemIsCounted(client);

      restartWithHeap(cluster, List.of(COORDINATOR), coordinatorMebibytes);
      assertCommonItemIsCounted(client);
      for (String process : List.of(COORDINATOR, COPIES.getFirst(), COPIES.getLast())) {
        assertFalse(cluster.readLog(process).contains("OutOfMemoryError"), process);
      }
    }
  }

  private static void assertCommonItemIsCounted(BordermineClient client) {
    var answer = client.runQuery(Map.of("minSupport", "1%", "allowLag", "none"), _ -> {});
    assertTrue(answer.isExact());
    assertEquals(1, answer.itemsetCount());
  }

  private void restartWithHeap(ClusterFixture cluster, List<String> processes, int mebibytes)
      throws Exception {
    for (String process : processes) {
      cluster.killProcess(process);
      Files.writeString(
          JvmOptions.getFile(directory, process),
          "-Xmx%dm -XX:MaxDirectMemorySize=4g -XX:+UseG1GC -XX:+ExitOnOutOfMemoryError"
              .formatted(mebibytes));
    }
    cluster.startProcesses(processes.toArray(String[]::new));
  }

  private static RequestBody createBaskets(int firstItem) {
    String text =
        IntStream.iterate(firstItem, item -> item < firstItem + BATCH_ITEM_COUNT, item -> item + 2)
            .mapToObj(item -> "bag " + item + " " + (item + 1) + "\n")
            .collect(Collectors.joining());
    return RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8));
  }
}
