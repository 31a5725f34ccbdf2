package io.bordermine.systemtests;

import static io.bordermine.systemtests.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs the files in {@code monitoring/} on a real Prometheus, with shorter intervals. */
final class PrometheusTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(bordermine|jvm|disk)_\\w+");

  @TempDir Path directory;
  @AutoClose private final PortRange ports;

  PrometheusTest() throws IOException {
    ports = PortRange.reservePorts();
  }

  @Test
  void scrapesEveryMetricOfTheRulesAndAlertsOnFailures() throws Exception {
    var lookup = new ProcessBuilder("sh", "-c", "command -v prometheus");
    assumeTrue(
        System.getenv("CI") != null || Commands.runProcess(lookup).exitStatus() == 0,
        "prometheus is not on PATH");
    String rules = copyExample("alerts.yml", "for: \\w+", "for: 1s");
    copyExample("prometheus.yml", "15s", "1s");
    try (var cluster =
            ClusterFixture.startDeployment(
                directory, "coordinator 127.0.0.1\nsite site-000 127.0.0.1 127.0.0.1");
        var client = SecurityTest.createAdministratorClient(directory)) {
      Process prometheus = startPrometheus();
      try {
        waitForAlert("FeedStale");
        LocalClusterTest.insertAndQuery(client, 1);
        waitForSeries(
            "count(time() - bordermine_last_insert_timestamp_seconds < 600) == 3 unless on() ALERTS{alertname='FeedStale'}");
        waitForSeries("sum(bordermine_ready) == 3");
        waitForSeries("bordermine_leader unless on() ALERTS{severity='critical'}");
        List<String> names =
            METRIC_NAME.matcher(rules).results().map(MatchResult::group).distinct().toList();
        assertTrue(names.size() > 10, names.toString());

        cluster.killProcess("site-000-replica");
        waitForSeries("ALERTS{alertname='ProcessDown',process='site-000-replica'}");
        waitForAlert("WritesUnavailable");
        cluster.killProcess("site-000-primary");
        waitForAlert("SiteUnreachable");
        assertThrows(
            BordermineException.class,
            () -> client.runQuery(Map.of("minCount", 1, "timeoutMs", 200), _ -> {}));
        for (String name : names) {
          waitForSeries("count_over_time(" + name + "[1h])");
        }
        cluster.killProcess("coordinator-0");
        waitForAlert("NoLeader");
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  private String copyExample(String name, String pattern, String replacement) throws IOException {
    String text = Files.readString(Commands.ROOT.resolve("monitoring", name));
    Files.writeString(directory.resolve(name), text.replaceAll(pattern, replacement));
    return text;
  }

  private Process startPrometheus() throws IOException {
    return new ProcessBuilder(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:" + ports.getBasePort())
        .directory(directory.toFile())
        .redirectError(directory.resolve("prometheus.log").toFile())
        .start();
  }

  private void waitForAlert(String name) throws Exception {
    waitForSeries("ALERTS{alertstate='firing',alertname='" + name + "'}");
  }

  private void waitForSeries(String query) throws Exception {
    URI url =
        URI.create(
            "http://127.0.0.1:%d/api/v1/query?query=%s"
                .formatted(ports.getBasePort(), URLEncoder.encode(query, UTF_8)));
    waitUntil(
        query + " has a series",
        () -> {
          try (InputStream body = url.toURL().openStream()) {
            return !JsonMapper.shared().readTree(body).at("/data/result").isEmpty();
          } catch (IOException starting) {
            return false;
          }
        });
  }
}
