package io.bordermine.cli.cluster;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.node.process.JvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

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
    boolean existed = Files.exists(file);
    if (!existed) {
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
    if (existed) {
      updateStoredSettings(cluster);
    }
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
        if (!updated
            .settings()
            .equals(settingsOptions.getStoredOptions().applyTo(stored.settings()))) {
          printMessage(
              "Saved " + updated.settings() + ". A running process needs a restart to apply them.");
        }
      }
    }
  }

  /** The coordinators of an existing cluster ignore these settings in {@code cluster.json}. */
  private void updateStoredSettings(LocalCluster cluster) {
    Map<String, Object> fields = settingsOptions.getStoredOptions().toFields();
    if (fields.isEmpty()) {
      return;
    }
    if (cluster.getConfiguration().caFile() != null) {
      printMessage(SettingsCommand.CHANGE_HINT);
      return;
    }
    try (var client =
        new BordermineClient(
            ClientSettings.fromClusterFile(ClusterFile.read(cluster.getClusterFile())))) {
      JsonNode stored = client.callCoordinator(SettingsCommand.createRequest(Map.of()));
      fields
          .entrySet()
          .removeIf(
              field -> stored.path(field.getKey()).asString().equals(field.getValue().toString()));
      if (!fields.isEmpty()) {
        printMessage(
            "Stored the settings "
                + client.callCoordinator(SettingsCommand.createRequest(fields))
                + ".");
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
