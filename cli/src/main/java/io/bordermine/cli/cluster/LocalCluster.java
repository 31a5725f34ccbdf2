package io.bordermine.cli.cluster;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.process.JvmOptions;
import io.bordermine.node.process.PidFile;
import io.bordermine.runtime.transport.ProtocolMismatches;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Controls the processes that a cluster directory or a host's bundle runs on this machine. */
public final class LocalCluster {
  private static final String MAIN_CLASS = "io.bordermine.cli.Main";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PID_FILE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /** A process that can become ready without the nodes of another release needs less. */
  private static final Duration MISMATCH_TIMEOUT = Duration.ofSeconds(20);

  private static final int LOG_TAIL_LINE_COUNT = 10;

  private final Path directory;
  private final ClusterConfiguration configuration;

  /** Opens a directory that contains {@code cluster.json}. */
  public LocalCluster(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
    configuration =
        ClusterConfiguration.readFile(this.directory.resolve(ClusterConfiguration.FILE_NAME));
  }

  /** Returns the command that runs bordermine with this JVM's code and {@code jvmOptions}. */
  public static List<String> createJavaCommand(String... jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:-UsePerfData"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.matches("-XX:SharedArchiveFile=.*|-Xlog:.*"))
        .forEach(command::add);
    command.addAll(List.of(jvmOptions));
    Pattern.compile("\\S+")
        .matcher(System.getenv().getOrDefault("BORDERMINE_JAVA_OPTS", ""))
        .results()
        .forEach(word -> command.add(word.group()));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    return command;
  }

  public ClusterConfiguration getConfiguration() {
    return configuration;
  }

  public Path getClusterFile() {
    return directory.resolve(ClusterConfiguration.FILE_NAME);
  }

  public Path getLogFile(String processId) {
    return directory.resolve("logs", processId + ".log");
  }

  /** Returns the processes of this machine: those that have JVM options in the directory. */
  public List<String> listLocalProcessIds() {
    List<String> ids =
        configuration.processes().stream()
            .map(ProcessConfiguration::id)
            .filter(id -> Files.exists(JvmOptions.getFile(directory, id)))
            .toList();
    Validation.checkArgument(
        !ids.isEmpty(), directory + " is neither a local cluster nor the bundle of a host");
    return ids;
  }

  public Optional<ProcessHandle> findProcess(String processId) throws IOException {
    return PidFile.findOwner(directory.resolve(configuration.getProcess(processId).pidFile()));
  }

  /** Starts one process, which outlives this one, and returns without waiting. */
  public Process launchProcess(String processId) throws IOException {
    return launchProcess(processId, System.getProperty("java.class.path"));
  }

  /** Does the same with the code of another build. */
  public Process launchProcess(String processId, String classPath) throws IOException {
    List<String> command = createJavaCommand("@" + JvmOptions.getFile(directory, processId));
    command.set(command.lastIndexOf("-cp") + 1, classPath);
    command.addFirst("nohup");
    command.addAll(List.of("node", "--cluster", getClusterFile().toString(), "--id", processId));
    Path logFile = getLogFile(processId);
    Files.createDirectories(logFile.getParent());
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .redirectErrorStream(true)
        .start();
  }

  /**
   * Starts those of {@code processIds} that are not running and waits until all are ready. If one
   * exits, the others that this call started are stopped. After a timeout they keep running.
   */
  public void startProcesses(List<String> processIds, Duration timeout)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    Map<String, Process> launched = new HashMap<>();
    superviseProcesses(processIds, launched);
    try (var probe = new ReadinessProbe(directory, configuration)) {
      for (String id : processIds) {
        String reason = probe.fetchNotReadyReason(id);
        long mismatchStartNanos = System.nanoTime();
        while (!reason.isEmpty()) {
          if (!reason.contains(ProtocolMismatches.SUMMARY)) {
            mismatchStartNanos = System.nanoTime();
          } else if (System.nanoTime() - mismatchStartNanos > MISMATCH_TIMEOUT.toNanos()) {
            throw new BordermineException(
                ErrorCode.UNAVAILABLE,
                "%s keeps running, but is not ready until more nodes are upgraded; follow the order in CHANGELOG.md (%s)"
                    .formatted(id, reason));
          }
          if (System.nanoTime() - deadline > 0) {
            throw new BordermineException(
                ErrorCode.UNAVAILABLE,
                "%s is not ready after %d s (%s); see %s"
                    .formatted(id, timeout.toSeconds(), reason, getLogFile(id)));
          }
          Thread.sleep(POLL_INTERVAL);
          superviseProcesses(processIds, launched);
          reason = probe.fetchNotReadyReason(id);
        }
      }
    }
  }

  /** Waits until a launched process can be found and stopped, or throws after a timeout. */
  void waitForPidFile(String processId) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PID_FILE_TIMEOUT.toNanos();
    while (findProcess(processId).isEmpty()) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(processId + " has not started; see " + getLogFile(processId));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Sends SIGTERM, then SIGKILL after a timeout, and returns when the processes have ended. */
  public void stopProcesses(List<String> processIds) throws IOException, InterruptedException {
    for (String id : processIds) {
      findProcess(id).ifPresent(ProcessHandle::destroy);
    }
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (String id : processIds) {
      for (var process = findProcess(id); process.isPresent(); process = findProcess(id)) {
        if (System.nanoTime() - deadline > 0
            && !process.get().destroyForcibly()
            && process.get().isAlive()) {
          throw new IOException("cannot kill " + id + ", which has pid " + process.get().pid());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Stops those of {@code processIds} that were started before they were given {@code site}. */
  void stopProcessesWithoutSite(List<String> processIds, String site)
      throws IOException, InterruptedException {
    try (var probe = new ReadinessProbe(directory, configuration)) {
      for (String id : processIds) {
        if (probe.lacksSite(id, site)) {
          stopProcesses(List.of(id));
        }
      }
    }
  }

  /** Runs on every poll, because a process that was just killed holds its lock for a moment. */
  private void superviseProcesses(List<String> processIds, Map<String, Process> launched)
      throws IOException {
    for (String id : processIds) {
      Process process = launched.get(id);
      if (process == null && findProcess(id).isEmpty()) {
        launched.put(id, launchProcess(id));
      } else if (process != null && !process.isAlive() && findProcess(id).isEmpty()) {
        launched.values().forEach(Process::destroyForcibly);
        launched.values().forEach(other -> other.onExit().join());
        List<String> lines = Files.readAllLines(getLogFile(id));
        int tailStart = Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT);
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            "%s exited with status %d; %s ends with:%n%s"
                .formatted(
                    id,
                    process.exitValue(),
                    getLogFile(id),
                    String.join("\n", lines.subList(tailStart, lines.size()))));
      }
    }
  }
}
