package io.bordermine.cli.workload;

import io.bordermine.cli.cluster.ClusterCommand;
import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.cli.cluster.LoopbackPorts;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ProcessConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs {@link DemoScript} on a temporary local cluster. */
@Command(
    name = "demo",
    description = "Starts a local cluster, streams baskets, runs queries, kills a node and stops.")
public final class DemoCommand implements Callable<Integer> {
  /** Each JVM costs about 10 CPU seconds to start and compile, which matters on two cores. */
  private static final int SITE_PROCESS_COUNT = 2;

  private static final int PORT_COUNT = ProcessConfiguration.PORT_COUNT * (SITE_PROCESS_COUNT + 1);

  @Option(names = "--keep", description = "Leave the cluster running.")
  private boolean keep;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Use the first free ports from P on. Default: 7400.")
  private int basePort = 7400;

  @Spec private CommandSpec specification;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Validation.checkRange("--base-port", basePort, 1, 65536L - PORT_COUNT);
    // The writers would warn about the node that the script kills.
    System.setProperty("BORDERMINE_LOG_LEVEL", "ERROR");
    Path directory = Files.createTempDirectory("bordermine-demo-");
    // The hook runs after success, after a failure and after Ctrl-C.
    Thread cleanup = new Thread(() -> deleteCluster(directory));
    Runtime.getRuntime().addShutdownHook(cleanup);
    System.out.printf(
        "== Start a coordinator and %d sites, each with a primary and a replica in different processes%n",
        DemoScript.SITE_COUNT);
    int status =
        new CommandLine(new ClusterCommand())
            .setExecutionExceptionHandler(
                specification.commandLine().getExecutionExceptionHandler())
            .execute(
                "start",
                "--data-dir=" + directory,
                "--sites=" + DemoScript.SITE_COUNT,
                "--site-processes=" + SITE_PROCESS_COUNT,
                "--no-count-ahead",
                "--base-port=" + LoopbackPorts.findFreeRange(basePort, PORT_COUNT));
    if (status != 0) {
      return status;
    }
    LocalCluster cluster = new LocalCluster(directory);
    try (BordermineClient client = BordermineClient.fromClusterFile(cluster.getClusterFile())) {
      new DemoScript(cluster, client).runSteps();
    }
    if (keep) {
      Runtime.getRuntime().removeShutdownHook(cleanup);
      System.out.printf(
          """

          == The cluster is still running
          Console: %s
          Query:   bin/bordermine query --cluster %s --min-support 0.1%%
          Stop:    bin/bordermine cluster stop --data-dir %s
          """,
          cluster.getConfiguration().queryUrls().getFirst(), directory, directory);
    }
    return 0;
  }

  private static void deleteCluster(Path directory) {
    System.out.printf("%n== Stop the cluster%n");
    // A process that has just started has no pid file yet.
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroyForcibly();
      child.onExit().join();
    }
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      System.err.println("error: cannot delete " + directory + ": " + e);
    }
  }
}
