package io.bordermine.cli.cluster;

import io.bordermine.node.process.NodeProcess;
import io.bordermine.node.process.SiblingDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code node}. */
@Command(name = "node", description = "Runs one process of a cluster in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  @Option(names = "--cluster", paramLabel = "FILE", required = true, description = "cluster.json.")
  private Path clusterFile;

  @Option(names = "--id", paramLabel = "ID", required = true, description = "The process id.")
  private String processId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SiblingDirectories.checkEmptyStart(clusterFile.toAbsolutePath(), processId);
    NodeProcess.runUntilKilled(clusterFile.toAbsolutePath(), processId);
    return 0;
  }
}
