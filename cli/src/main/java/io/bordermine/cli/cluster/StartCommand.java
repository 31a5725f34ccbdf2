package io.bordermine.cli.cluster;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.node.process.JvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code cluster start}. */
@Command(
    name = "start",
    description =
        "Starts a cluster on this machine, or the stopped processes of an existing cluster or"
            + " host bundle, and returns once they are ready.")
final class StartCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private LocalLayout layout;
  @Mixin private SettingsOptions settingsOptions;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory of cluster.json, the data and the logs.")
  private Path directory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "600",
      description = "The time to wait for readiness. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path file = directory.resolve(ClusterConfiguration.FILE_NAME);
    if (!Files.exists(file)) {
      ClusterConfiguration created =
          layout
              .createConfiguration(directory.toAbsolutePath().normalize())
              .withSettings(settingsOptions.applyTo(ClusterSettings.DEFAULT));
      try (var _ = ConfigurationLock.acquireLock(directory)) {
        if (!Files.exists(file)) {
          JvmOptions.writeForLocalCluster(directory, created);
          StrictJson.writeFile(file, created);
        }
      }
    } else {
      updateConfiguration(file);
    }
    var cluster = new LocalCluster(directory);
    List<String> processIds = cluster.listLocalProcessIds();
    cluster.startProcesses(processIds, Duration.ofSeconds(timeoutSeconds));
    printMessage(
        "Ready processes: %d. Queries: %s. Cluster file: %s"
            .formatted(
                processIds.size(),
                cluster.getConfiguration().queryUrls().getFirst(),
                cluster.getClusterFile()));
    return 0;
  }

  private void updateConfiguration(Path file) throws IOException {
    ClusterConfiguration stored = StrictJson.readFile(file, ClusterConfiguration.class);
    LocalLayout.checkOptions(spec.commandLine().getParseResult(), stored);
    // A bundle may be read-only, so only a change takes the lock.
    if (!stored.equals(readUpdatedConfiguration(file))) {
      try (var _ = ConfigurationLock.acquireLock(directory)) {
        ClusterConfiguration updated = readUpdatedConfiguration(file);
        StrictJson.writeFile(file, updated);
        if (!updated.settings().equals(stored.settings())) {
          printMessage(
              "Saved " + updated.settings() + ". A running process needs a restart to apply them.");
        }
      }
    }
  }

  private ClusterConfiguration readUpdatedConfiguration(Path file) {
    ClusterConfiguration existing = ClusterConfiguration.readForStart(file);
    return existing.withSettings(settingsOptions.applyTo(existing.settings()));
  }

  private void printMessage(String message) {
    spec.commandLine().getErr().println(message);
  }
}
