package io.bordermine.systemtests.loading;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.systemtests.ClusterFixture;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erases a receipt at a site with warm tiers, checkpoints and a node that is off. */
@Tag("slow")
final class EraseCommandTest {
  /** It repeats nothing, so compression stores it as it is. */
  private static final String SECRET = "q7Zx9KvW2p";

  private static final Map<String, Long> REMAINING =
      Map.of("rye", 250_000L, "tea", 1L, "jam", 1L, "jam tea", 1L);

  private final Path directory;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient client;

  EraseCommandTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startCluster(directory.resolve("cluster"), "--sites=1", "--spares");
    client = cluster.createClient();
  }

  @Test
  void itemsLeaveAnswersFilesAndLaterBackups() throws Exception {
    Path sales =
        Files.writeString(
            directory.resolve("sales.csv"),
            "date,receipt,item\n2026-03-02,1,tea\n2026-03-02,1,jam\n2026-03-02,7,tea\n2026-03-02,7,"
                + SECRET
                + "\n");
    cluster.runCommand("ingest", sales.toString()).assertSuccess();
    // A site writes checkpoints from this many baskets on.
    client.insertBatch(
        "site-000",
        "large",
        LocalDate.of(2026, 3, 1),
        RequestBody.ofText("rye\n".repeat(250_000).getBytes(UTF_8)));
    assertEquals(1, queryCounts(Map.of()).get(SECRET));
    assertEquals(2, queryCounts(Map.of("fromDate", "2026-03-02")).get("tea"));
    Path primary = cluster.getDataDirectory("site-000-primary");
    ClusterFixture.waitUntil(
        "a checkpoint exists", () -> !listEarlierCheckpoints(primary).isEmpty());
    ClusterFixture.waitUntil(
        "the spare has the receipt",
        () -> containsSecret(cluster.getDataDirectory("site-000-spare")));
    cluster.killProcess("site-000-spare");

    cluster
        .runCommand("erase", "--site=site-000", "--receipt=8")
        .assertFailure(2, "has no receipt '8'");
    cluster
        .runCommand("erase", "--site=site-000", "--receipt=7", "--date=2026-03-03")
        .assertFailure(2, "has no receipt '7' on those dates");
    assertEquals(
        "site-000: erased 1 receipt with id '7', on 2026-03-02; 1 baskets left the window\nsite-000-spare is offline, and removes the receipt when it returns\n",
        cluster.runCommand("erase", "--site=site-000", "--receipt=7").assertSuccess());
    assertFalse(containsSecret(primary));
    assertFalse(containsSecret(cluster.getDataDirectory("site-000-replica")));
    assertEquals(List.of(), listEarlierCheckpoints(primary));
    assertEquals(REMAINING, queryCounts(Map.of()));
    assertEquals(1, queryCounts(Map.of("fromDate", "2026-03-02")).get("tea"));

    // What a killed restore leaves.
    Path partial =
        Files.createDirectory(
            cluster.getDataDirectory("site-000-spare").resolve("sites", ".partial-1"));
    Files.createFile(partial.resolve("partial.lock"));
    Files.writeString(partial.resolve("000000000001.log"), SECRET);
    cluster.startProcesses("site-000-spare");
    assertFalse(Files.exists(partial));
    assertFalse(containsSecret(cluster.getDataDirectory("site-000-spare")));
    String output =
        cluster
            .runCommand("ingest", sales.toString(), "--replace-dates", "--date=2026-03-02")
            .assertSuccess();
    assertTrue(
        output.contains(
            "1 baskets inserted, 0 already present, 1 removed, 1 skipped as corrected or voided"),
        output);

    Path backup = directory.resolve("backup");
    cluster.runCommand("backup", "--id=site-000-primary", backup.toString()).assertSuccess();
    assertFalse(containsSecret(backup));
    List<String> nodes = List.of("site-000-primary", "site-000-replica", "site-000-spare");
    for (String node : nodes) {
      cluster.killProcess(node);
      cluster.wipeDisk(node);
    }
    cluster.runCommand("restore", "--id=site-000-primary", backup.toString()).assertSuccess();
    cluster.startProcesses();
    cluster.runCommand("ingest", sales.toString(), "--replace").assertSuccess();
    assertEquals(REMAINING, queryCounts(Map.of()));

    for (String node : nodes) {
      cluster.killProcess(node);
    }
    cluster.launchProcess(nodes.getFirst());
    ClusterFixture.waitUntil(
        "/health/ready names the awaited nodes, not the erasure",
        () -> readNotReadyReason(nodes.getFirst()).contains("waiting for node"));
  }

  private String readNotReadyReason(String node) throws InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request = HttpRequest.newBuilder(cluster.getUrl(node).resolve("/health/ready")).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    } catch (IOException _) {
      return "";
    }
  }

  private Map<String, Long> queryCounts(Map<String, String> scope) {
    return client
        .runQuery(Map.of("minCount", 1, "allowLag", "none", "scope", scope), _ -> {})
        .itemsets()
        .stream()
        .collect(Collectors.toMap(row -> String.join(" ", row.items()), row -> row.count()));
  }

  private static List<Path> listEarlierCheckpoints(Path dataDirectory) throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory.resolve("sites", "site-000"))) {
      return files
          .filter(file -> file.getFileName().toString().matches("border-\\p{XDigit}+"))
          .toList();
    }
  }

  private static boolean containsSecret(Path parent) throws IOException {
    Path logDirectory = parent.resolve("sites", "site-000");
    try (Stream<Path> files = Files.list(Files.exists(logDirectory) ? logDirectory : parent)) {
      for (Path file : files.toList()) {
        try {
          if (Files.readString(file, ISO_8859_1).contains(SECRET)) {
            return true;
          }
        } catch (NoSuchFileException _) {
          // A running node has renamed it.
        }
      }
      return false;
    }
  }
}
