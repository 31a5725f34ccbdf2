package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.replay.Measure;
import io.bordermine.workload.replay.ReplayReport;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code replay} and {@code demo} on real processes. */
@Tag("slow")
@Tag("large-data")
class ReplayTest {
  private static final String SHORT_RUN =
      "--sites=3 --baskets=90000 --lowest-support=0.1% --analysts=4 --think-time=0.3 --duration=3";

  @TempDir Path directory;

  private static Commands.Result runReplay(
      ClusterFixture cluster, String options, String... moreOptions) throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("replay", "--cluster=" + cluster.getClusterFile()));
    arguments.addAll(List.of(options.split(" ")));
    arguments.addAll(List.of(moreOptions));
    return Commands.runBordermine(arguments.toArray());
  }

  /** Runs the analysts and two site processes, and returns the analysts' result. */
  private static Commands.Result runRoles(ClusterFixture cluster, String... options)
      throws Exception {
    try (PortRange ports = PortRange.reservePorts();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      String exchange = "--exchange-timeout=120 --exchange=http://127.0.0.1:" + ports.getBasePort();
      List<Future<Commands.Result>> workers = new ArrayList<>();
      for (String indexes : List.of("0,2", "1")) {
        workers.add(
            executor.submit(() ->
                runReplay(cluster, exchange + " --role=sites --site-indexes=" + indexes, options)));
      }
      Commands.Result result =
          runReplay(cluster, exchange + " --role=analysts --workload=sale " + SHORT_RUN, options);
      for (Future<Commands.Result> worker : workers) {
        worker.get().assertSuccess();
      }
      return result;
    }
  }

  private String getJsonOption() {
    return "--json=" + directory.resolve("report.json");
  }

  private ReplayReport readReport() {
    return JsonMapper.shared().readValue(directory.resolve("report.json"), ReplayReport.class);
  }

  private Map<String, Long> readCounters(String phaseName) {
    return readReport().phases().stream()
        .filter(phase -> phase.name().equals(phaseName))
        .findFirst()
        .orElseThrow()
        .counters();
  }

  @Test
  void smallOrdinaryDayHasNoWrongAnswer() throws Exception {
    try (var cluster =
        ClusterFixture.startCluster(
            directory, "--sites=16", "--site-processes=2", "--no-count-ahead")) {
      String options =
          "--scale=small --lowest-support=0.05% --compression=120 --duration=4 --queries=100";
      runReplay(cluster, options, getJsonOption()).assertSuccess();

      assertTrue(readReport().checked().exactAnswers() >= 140, readReport().checked().toString());
      assertTrue(readCounters("lower to 0.05%").getOrDefault("window_scans", 0L) > 0);

      // In the first run, each standby copy counts the new plan once in the background.
      runReplay(cluster, options, getJsonOption()).assertSuccess();
      Map<String, Long> steady = readCounters("steady");
      assertTrue(steady.getOrDefault("border_updated_baskets", 0L) > 0, steady.toString());
      assertEquals(0, steady.get("window_scans"), steady.toString());
      runReplay(cluster, "--seed=2").assertFailure(2, "the same --seed");
    }
  }

  @Test
  void growthAndFaultsContinueFromEarlierReplay() throws Exception {
    try (var cluster =
        ClusterFixture.startCluster(
            directory, "--sites=3", "--site-processes=2", "--no-count-ahead")) {
      for (String workload : List.of("growth", "faults")) {
        runReplay(cluster, SHORT_RUN + " --workload=" + workload, getJsonOption()).assertSuccess();
        assertTrue(readReport().checked().exactAnswers() > 6, readReport().checked().toString());
      }
    }
  }

  @Test
  void dayAndLoweringReportTheirTargets() throws Exception {
    try (var cluster =
        ClusterFixture.startCluster(
            directory, "--sites=3", "--site-processes=2", "--no-count-ahead")) {
      for (var target : Map.of("day", "R1", "lowering", "R5").entrySet()) {
        runReplay(
                cluster,
                SHORT_RUN + " --settle=0 --no-faults --workload=" + target.getKey(),
                getJsonOption())
            .assertSuccess();
        ReplayReport report = readReport();
        assertTrue(report.checked().exactAnswers() > 3, report.checked().toString());
        assertTrue(
            report.measures().stream()
                .anyMatch(
                    measure -> measure.target().equals(target.getValue()) && measure.value() > 0),
            report.measures().toString());
      }
    }
  }

  @Test
  void limitsTimeAnExactAnswerAfterEachEvent() throws Exception {
    try (var cluster =
        ClusterFixture.startCluster(
            directory, "--sites=3", "--site-processes=2", "--no-count-ahead")) {
      runReplay(cluster, SHORT_RUN + " --settle=0 --no-faults --workload=limits", getJsonOption())
          .assertSuccess();
      ReplayReport report = readReport();
      assertTrue(report.checked().exactAnswers() > 3, report.checked().toString());
      assertEquals(
          List.of("X2", "X3", "X4"),
          report.measures().stream()
              .filter(measure -> measure.name().startsWith("0.1% exact with all sites"))
              .map(Measure::target)
              .toList());
    }
  }

  @Test
  void taggedWorkloadChecksTheAnalyses() throws Exception {
    try (var cluster =
        ClusterFixture.startCluster(
            directory, "--sites=3", "--site-processes=2", "--no-count-ahead")) {
      runReplay(cluster, SHORT_RUN + " --settle=0 --workload=tags", getJsonOption())
          .assertSuccess();
      List<Measure> measures = readReport().measures();
      assertEquals(
          2,
          measures.stream().filter(measure -> measure.target().equals("R18")).count(),
          measures::toString);
    }
  }

  @Test
  void rolesCheckSampleOverTls() throws Exception {
    String hosts =
        "coordinator 127.0.0.1\n"
            + "site site-00%d 127.0.0.1 127.0.0.1\n".repeat(3).formatted(0, 1, 2);
    try (var cluster = ClusterFixture.startDeployment(directory, hosts)) {
      String token = "--token-file=" + directory.resolve("tokens", "administrator.token");
      runReplay(cluster, SHORT_RUN + " --role=load", token).assertSuccess();
      runRoles(cluster, token, getJsonOption()).assertSuccess();
      assertTrue(readReport().checked().exactAnswers() >= 2, readReport().checked().toString());
    }
  }

  @Test
  void bothChecksDetectAlteredBatch() throws Exception {
    try (var cluster =
            ClusterFixture.startCluster(
                directory, "--sites=3", "--site-processes=2", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      int basketCount = new Chain(1, 3, 90_000).countBaskets(BatchKey.createRegular(0, 0, 1));
      byte[] altered = "7\n".repeat(basketCount).getBytes(StandardCharsets.UTF_8);
      client.insertBatch(
          "site-000", "replay-1-3-90000-REGULAR-0-1", null, RequestBody.ofText(altered));

      for (Commands.Result result :
          List.of(runRoles(cluster, "--compression=1"), runReplay(cluster, SHORT_RUN))) {
        assertEquals(1, result.exitStatus(), result.stderr());
        assertTrue(result.stdout().contains("VIOLATION EXACTNESS"), result.stdout());
      }
    }
  }

  @Test
  void demoChecksItsAnswers() throws Exception {
    try (PortRange ports = PortRange.reservePorts()) {
      String output =
          Commands.runBordermine("demo", "--base-port", ports.getBasePort()).assertSuccess();
      assertTrue(output.contains("All 4 exact and"), output);
    }
  }
}
