package io.bordermine.systemtests.loading;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.ItemsetTable;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import io.bordermine.systemtests.PortRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of the classes under test, or of the launcher in the property {@code loading.launcher}.
 */
final class LoadingCluster implements AutoCloseable {
  private static final @Nullable String LAUNCHER = System.getProperty("loading.launcher");

  /** They are 26 hours apart, so their dates always differ. */
  private static final List<String> TIME_ZONES = List.of("Etc/GMT+12", "Etc/GMT-14");

  private final Path directory;
  private final ClusterFixture fixture;
  private final PortRange ports = PortRange.reservePorts();
  private int startCount;

  LoadingCluster(Path directory) throws IOException {
    this.directory = directory;
    fixture = ClusterFixture.openDirectory(directory);
  }

  /** Starts or restarts the cluster, on another day than before. */
  void startProcesses() throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", "start", "--data-dir=" + directory, "--timeout=180"));
    if (startCount == 0) {
      arguments.addAll(
          List.of(
              "--sites=2",
              "--coordinators=1",
              "--site-processes=2",
              "--base-port=" + ports.getBasePort()));
    } else {
      runCommand(List.of("cluster", "stop", "--data-dir=" + directory)).assertSuccess();
    }
    arguments.add("--time-zone=" + TIME_ZONES.get(startCount++ % TIME_ZONES.size()));
    runCommand(arguments).assertSuccess();
  }

  Commands.Result runCommand(List<String> arguments) throws IOException, InterruptedException {
    return Commands.runProcess(createProcess(arguments));
  }

  void killCommand(List<String> arguments, Duration delay) throws Exception {
    Process process =
        createProcess(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    var _ = process.waitFor(delay);
    process.destroyForcibly().waitFor();
  }

  BordermineClient createClient() {
    return fixture.createClient();
  }

  /** Returns the exact count of each item, after all acknowledged writes. */
  Map<Integer, Long> countItems() {
    try (BordermineClient client = createClient()) {
      ItemsetTable table =
          client.runQueryAndDownload(
              Map.of("minCount", 1, "allowLag", "none", "exactOnly", true),
              _ -> {},
              answer -> client.readResult(answer.resultId()));
      Map<Integer, Long> counts = new TreeMap<>();
      for (int row = 0; row < table.getRowCount(); row++) {
        counts.put(
            Integer.parseInt(table.getItems(row).getFirst()), table.getIntervals().lower()[row]);
      }
      return counts;
    }
  }

  private ProcessBuilder createProcess(List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            LAUNCHER == null
                ? LocalCluster.createJavaCommand("-XX:+UseSerialGC")
                : List.of(LAUNCHER));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    builder.environment().put("BORDERMINE_CLUSTER", directory.toString());
    return builder;
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      fixture.close();
    }
  }
}
