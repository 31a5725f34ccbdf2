package io.bordermine.systemtests;

import static io.bordermine.systemtests.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.node.process.JvmOptions;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose clocks are 20 days ahead expire a window of 7 days. */
@Tag("slow")
@Timeout(600)
final class RetentionCommandsTest {
  private static final String SITE = "site-000";
  private static final String PRIMARY = "site-000-primary";

  @TempDir Path directory;

  @Test
  void retainedBatchesAreReinsertedFromABackup() throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--window-days=7");
        BordermineClient client = cluster.createClient()) {
      LocalDate today = LocalDate.now(ZoneOffset.UTC);
      LocalDate yesterday = today.minusDays(1);
      client.insertBatch(SITE, "old", yesterday, RequestBody.ofText("1\n".getBytes(UTF_8)));
      client.insertBatch(SITE, "new", today, RequestBody.ofText("1 2\n1\n".getBytes(UTF_8)));
      restartWithOffset(cluster, Duration.ofDays(20));
      waitUntil(
          "the clock is confirmed", () -> sendRequest(cluster, "POST", "clock/confirm") == 200);
      waitUntil("the window is empty", () -> client.readLog(SITE, 1).size() == 4);
      assertEquals(0, countBaskets(client));
      assertTrue(client.getBatch(SITE, "new").isExpired());
      assertEquals(
          SITE
              + ": 0 baskets in 0 batches reinserted; 3 baskets stay retained, because their dates are before the window",
          runCommand(cluster, "retained", "reinsert").assertSuccess().strip());

      Path backup = directory.resolve("backup");
      runCommand(cluster, "backup", "--id", PRIMARY, backup).assertSuccess();
      for (String processId : List.of(PRIMARY, "site-000-replica")) {
        cluster.killProcess(processId);
        cluster.wipeDisk(processId);
      }
      runCommand(cluster, "restore", "--id", PRIMARY, backup).assertSuccess();
      restartWithOffset(cluster, Duration.ZERO);
      String listing = runCommand(cluster, "retained", "list").assertSuccess();
      assertTrue(
          listing.matches(
              "(?s)site-000: 3 baskets retained.*"
                  + today
                  + ": 2 baskets in 1 batches, \\d+ bytes, inside the window.*"),
          listing);

      runCommand(cluster, "retained", "purge").assertFailure(2, "--all-dates");
      assertEquals(400, sendRequest(cluster, "DELETE", "retained"));
      assertEquals(
          400,
          sendRequest(cluster, "DELETE", "retained?fromDate=" + today + "&toDate=" + yesterday));
      assertEquals(
          SITE + ": 1 baskets in 1 batches purged",
          runCommand(cluster, "retained", "purge", "--to-date", yesterday).assertSuccess().strip());
      for (String outcome : List.of("2 baskets in 1 batches", "0 baskets in 0 batches")) {
        assertEquals(
            SITE + ": " + outcome + " reinserted",
            runCommand(cluster, "retained", "reinsert").assertSuccess().strip());
      }
      assertEquals(2, countBaskets(client));
      assertEquals(
          List.of("insert 1", "insert 2", "expire 1", "expire 2", "insert 2"),
          client.readLog(SITE, 1).stream()
              .map(entry -> entry.type() + " " + entry.basketCount())
              .toList());
      assertTrue(client.getBatch(SITE, "old").isExpired());
      assertEquals(2, client.getBatch(SITE, "new").sequence());
    }
  }

  private static long countBaskets(BordermineClient client) {
    return client.runQuery(Map.of("minCount", 1, "allowLag", "none"), _ -> {}).basketCount();
  }

  private void restartWithOffset(ClusterFixture cluster, Duration offset) throws Exception {
    List<String> processIds = cluster.openCluster().listLocalProcessIds();
    String agentOption = ClockOffsetAgent.createJvmOption(directory, offset);
    for (String processId : processIds) {
      if (cluster.openCluster().findProcess(processId).isPresent()) {
        cluster.killProcess(processId);
      }
      Path optionsFile = JvmOptions.getFile(directory, processId);
      String options = Files.readString(optionsFile).replaceAll("\"-javaagent:.*", "");
      Files.writeString(optionsFile, options + "\n\"" + agentOption + "\"\n");
    }
    cluster.startProcesses();
  }

  private static Commands.Result runCommand(ClusterFixture cluster, Object... arguments)
      throws Exception {
    List<Object> command = new ArrayList<>(List.of(arguments));
    command.add("--cluster=" + cluster.getClusterFile());
    return Commands.runBordermine(command.toArray());
  }

  private static int sendRequest(ClusterFixture cluster, String method, String subpath)
      throws Exception {
    var request =
        HttpRequest.newBuilder(cluster.getUrl(PRIMARY).resolve("/v1/sites/" + SITE + "/" + subpath))
            .method(method, HttpRequest.BodyPublishers.noBody());
    try (var http = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
