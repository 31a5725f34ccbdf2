package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.cli.cluster.ReadinessProbe;
import io.bordermine.client.BordermineClient;
import io.bordermine.node.configuration.ClusterConfiguration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/**
 * A local cluster of real processes, with faults. Process ids are {@code coordinator-N}, {@code
 * aggregator-N}, {@code site-NNN-primary}, {@code -replica} and {@code -spare}, or {@code sites-N}
 * with {@code --site-processes}.
 */
public final class ClusterFixture implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final PortRange ports = PortRange.reservePorts();
  private final Thread shutdownHook = new Thread(this::killAllProcesses);

  private ClusterFixture(Path directory) throws IOException {
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Controls the cluster in {@code directory}, without starting a process. */
  public static ClusterFixture openDirectory(Path directory) throws IOException {
    ClusterLogExtension.logDirectory = directory.resolve("logs");
    return new ClusterFixture(directory);
  }

  /** Runs {@code cluster start} on free ports with {@code options}, such as {@code --sites 2}. */
  public static ClusterFixture startCluster(Path directory, Object... options) throws Exception {
    return startCluster(
        directory,
        basePort -> {
          List<Object> arguments = new ArrayList<>(List.of(options));
          arguments.addAll(List.of("--base-port", basePort));
          return arguments;
        });
  }

  /**
   * Runs {@code cluster init} into {@code deploymentDirectory} for a host list that names only
   * 127.0.0.1, and starts that bundle, which uses TLS and tokens.
   */
  public static ClusterFixture startDeployment(Path deploymentDirectory, String hostList)
      throws Exception {
    Path hostsFile = Files.writeString(deploymentDirectory.resolve("hosts.txt"), hostList);
    return startCluster(
        deploymentDirectory.resolve("hosts", "127.0.0.1"),
        basePort -> {
          Commands.runBordermine(
                  "cluster",
                  "init",
                  "--hosts=" + hostsFile,
                  "--deployment-dir=" + deploymentDirectory,
                  "--data-dir=data",
                  "--base-port=" + basePort)
              .assertSuccess();
          return List.of();
        });
  }

  private static ClusterFixture startCluster(Path directory, Preparation preparation)
      throws Exception {
    var fixture = openDirectory(directory);
    try {
      List<Object> arguments = new ArrayList<>(List.of("cluster", "start"));
      arguments.addAll(List.of("--data-dir", directory, "--timeout", TIMEOUT.toSeconds()));
      arguments.addAll(preparation.prepareOptions(fixture.ports.getBasePort()));
      Commands.runBordermine(arguments.toArray()).assertSuccess();
      return fixture;
    } catch (Exception | AssertionError failure) {
      fixture.close();
      throw failure;
    }
  }

  /** Runs the command line with {@code arguments} and the option that names this cluster. */
  public Commands.Result runCommand(String... arguments) throws IOException, InterruptedException {
    return Commands.runBordermine(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + getClusterFile())).toArray());
  }

  /** Polls {@code condition} until it holds, and fails after a timeout. */
  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    waitUntilEqual(description, () -> true, condition);
  }

  /** Polls both values until they are equal, and fails with the last ones after a timeout. */
  public static <T> void waitUntilEqual(
      String description, Callable<T> expected, Callable<T> actual) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      T expectedValue = expected.call();
      T actualValue = actual.call();
      if (expectedValue.equals(actualValue) || System.nanoTime() - deadline > 0) {
        assertEquals(expectedValue, actualValue, "timeout waiting until " + description);
        return;
      }
      Thread.sleep(50);
    }
  }

  public boolean isReady(String processId) throws InterruptedException {
    try (var probe = new ReadinessProbe(directory, openCluster().getConfiguration())) {
      return probe.fetchNotReadyReason(processId).isEmpty();
    }
  }

  public Path getClusterFile() {
    return directory.resolve(ClusterConfiguration.FILE_NAME);
  }

  /** Reads the current {@code cluster.json}. */
  public LocalCluster openCluster() {
    return new LocalCluster(directory);
  }

  public BordermineClient createClient() {
    return BordermineClient.fromClusterFile(getClusterFile());
  }

  public URI getUrl(String processId) {
    return openCluster().getConfiguration().getProcess(processId).url();
  }

  public Path getDataDirectory(String processId) {
    return directory.resolve(
        openCluster().getConfiguration().getProcess(processId).dataDirectory());
  }

  public String readLog(String processId) throws IOException {
    return Files.readString(openCluster().getLogFile(processId));
  }

  /** Sends SIGKILL and waits until the process has ended. Fails if it is not running. */
  public void killProcess(String processId) throws Exception {
    getProcess(processId).destroyForcibly();
    waitUntil(processId + " has ended", () -> openCluster().findProcess(processId).isEmpty());
  }

  public void pauseProcess(String processId) throws Exception {
    sendSignal("STOP", processId);
  }

  public void resumeProcess(String processId) throws Exception {
    sendSignal("CONT", processId);
  }

  /** Starts a stopped process and waits for its pid file, but not for readiness. */
  public void launchProcess(String processId) throws Exception {
    LocalCluster cluster = openCluster();
    cluster.launchProcess(processId);
    waitUntil(processId + " runs", () -> cluster.findProcess(processId).isPresent());
  }

  /** Starts the given processes (by default all) unless they run, and waits for readiness. */
  public void startProcesses(String... processIds) throws Exception {
    LocalCluster cluster = openCluster();
    cluster.startProcesses(
        processIds.length == 0 ? cluster.listLocalProcessIds() : List.of(processIds), TIMEOUT);
  }

  /** Gives a stopped process an empty disk. */
  public void wipeDisk(String processId) throws IOException {
    try (var paths = Files.walk(getDataDirectory(processId))) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Copies the disk of a stopped or paused process, for {@link #restoreDisk}. */
  public Path snapshotDisk(String processId) throws IOException {
    Path snapshot = Files.createTempDirectory(directory, "snapshot").resolve(processId);
    copyDirectory(getDataDirectory(processId), snapshot);
    return snapshot;
  }

  /** Pauses a running process while its disk is copied. */
  public Path snapshotRunningDisk(String processId) throws Exception {
    List<Path> snapshots = new ArrayList<>();
    pauseProcess(processId);
    waitUntil(
        "the disk of " + processId + " is copied",
        () -> {
          try {
            return snapshots.add(snapshotDisk(processId));
          } catch (NoSuchFileException renamedBeforeSignalDelivery) {
            return false;
          }
        });
    resumeProcess(processId);
    return snapshots.getFirst();
  }

  /** Gives a stopped process an old disk. */
  public void restoreDisk(String processId, Path snapshot) throws IOException {
    wipeDisk(processId);
    copyDirectory(snapshot, getDataDirectory(processId));
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    try (ports) {
      killAllProcesses();
    }
  }

  private void killAllProcesses() {
    if (!Files.exists(getClusterFile())) {
      return;
    }
    try {
      LocalCluster cluster = openCluster();
      for (String id : cluster.listLocalProcessIds()) {
        cluster.findProcess(id).ifPresent(ProcessHandle::destroyForcibly);
      }
      cluster.stopProcesses(cluster.listLocalProcessIds());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot stop the cluster in " + directory, e);
    }
  }

  private ProcessHandle getProcess(String processId) throws IOException {
    var process = openCluster().findProcess(processId);
    assertTrue(process.isPresent(), processId + " is not running:\n" + readLog(processId));
    return process.orElseThrow();
  }

  private void sendSignal(String signal, String processId) throws Exception {
    String command = "kill -" + signal + " " + getProcess(processId).pid();
    Commands.runProcess(new ProcessBuilder("sh", "-c", command)).assertSuccess();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (var paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private interface Preparation {
    List<Object> prepareOptions(int basePort) throws Exception;
  }
}
