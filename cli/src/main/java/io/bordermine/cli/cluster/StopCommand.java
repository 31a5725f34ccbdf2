package io.bordermine.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code cluster stop}. */
@Command(name = "stop", description = "Stops a cluster's processes on this machine. Data is kept.")
final class StopCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory of cluster.json.")
  private Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var cluster = new LocalCluster(directory);
    cluster.stopProcesses(cluster.listLocalProcessIds());
    return 0;
  }
}
