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
    if (Files.exists(file)) {
      updateConfiguration(file);
    } else {
      ClusterConfiguration created =
          layout
              .createConfiguration(directory.toAbsolutePath().normalize())
              .withSettings(settingsOptions.applyTo(ClusterSettings.DEFAULT));
      JvmOptions.writeForLocalCluster(directory, created);
      StrictJson.writeFile(file, created);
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
    ClusterConfiguration existing = ClusterConfiguration.readFile(file);
    LocalLayout.checkOptions(spec.commandLine().getParseResult(), existing);
    ClusterSettings settings = settingsOptions.applyTo(existing.settings());
    if (!settings.equals(existing.settings())) {
      StrictJson.writeFile(file, existing.withSettings(settings));
      printMessage("Saved " + settings + ". A running process needs a restart to apply them.");
    }
  }

  private void printMessage(String message) {
    spec.commandLine().getErr().println(message);
  }
}
