package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two processes of 512 MiB hold 120 copies each. */
final class PackedProcessTest {
  private static final String BASKETS =
      "a b c d e f g h i j k l m n o p q r s\n".repeat(300)
          + "tea jam\n".repeat(900)
          + "egg ham\n".repeat(30);

  @Test
  void tierIsLoweredInPlaceIfItsForkDoesNotFit(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster =
        ClusterFixture.startCluster(
            directory,
            "--sites=120",
            "--site-processes=2",
            "--no-count-ahead",
            "--usual-support=10%")) {
      for (String processId : cluster.openCluster().listLocalProcessIds()) {
        cluster.killProcess(processId);
      }
      List<String> command = LocalCluster.createJavaCommand("-XX:+UseSerialGC");
      command.addAll(List.of("cluster", "start", "--data-dir=" + directory));
      var builder = new ProcessBuilder(command);
      builder.environment().put("BORDERMINE_JAVA_OPTS", "-Xmx512m -XX:ActiveProcessorCount=2");
      Commands.runProcess(builder).assertSuccess();

      try (BordermineClient client = cluster.createClient()) {
        for (String site : client.getSites()) {
          client.insertBatch(site, "base", null, RequestBody.ofText(BASKETS.getBytes(UTF_8)));
        }
        assertEquals((1 << 19) + 2, countItemsets(client, 0.1));
        // The standby copies count the tier too, which doubles the memory of each process.
        Thread.sleep(10_000);
        assertEquals((1 << 19) + 5, countItemsets(client, 0.02));
      }
    }
  }

  private static long countItemsets(BordermineClient client, double minSupport) throws Exception {
    return client.runQuery(Map.of("minSupport", minSupport, "limit", 0), _ -> {}).itemsetCount();
  }
}
