package io.bordermine.cli.workload;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.workload.replay.ProcessControl;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a local cluster or of one host's bundle.
 *
 * @param launcher starts a node in place of the code and JVM options of this process
 */
record LocalProcesses(Path directory, @Nullable Path launcher) implements ProcessControl {
  @Override
  public List<String> listProcesses(String site) {
    var configuration = new LocalCluster(directory).getConfiguration();
    return configuration.sites().stream()
        .filter(entry -> entry.id().equals(site))
        .flatMap(entry -> entry.getProcessIds().stream())
        .toList();
  }

  @Override
  public List<String> listLocalCoordinators() {
    return selectLocalIds(
        new LocalCluster(directory)
            .getConfiguration().listProcesses(Role.COORDINATOR).stream()
                .map(ProcessConfiguration::id)
                .toList());
  }

  @Override
  public void killProcesses(Collection<String> processIds)
      throws IOException, InterruptedException {
    findProcesses(processIds).forEach(ProcessHandle::destroyForcibly);
    new LocalCluster(directory).stopProcesses(selectLocalIds(processIds));
  }

  @Override
  public void startProcesses(Collection<String> processIds) throws IOException {
    LocalCluster cluster = new LocalCluster(directory);
    for (String id : selectLocalIds(processIds)) {
      if (launcher == null) {
        cluster.launchProcess(id);
        continue;
      }
      ProcessBuilder builder =
          new ProcessBuilder(
                  "nohup",
                  launcher.toString(),
                  "node",
                  "--cluster",
                  cluster.getClusterFile().toString(),
                  "--id",
                  id)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(cluster.getLogFile(id).toFile()))
              .redirectErrorStream(true);
      builder.environment().remove("BORDERMINE_JAVA_OPTS");
      builder.start();
    }
  }

  @Override
  public void pauseProcesses(Collection<String> processIds, Duration duration, boolean kill)
      throws IOException, InterruptedException {
    String pids =
        findProcesses(processIds).stream()
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    if (!pids.isEmpty()) {
      // The shell ends the pause even if this process is interrupted.
      String script =
          "trap '' INT HUP TERM; kill -STOP %s; sleep %s; kill -%s %s"
              .formatted(pids, duration.toMillis() / 1e3, kill ? "KILL" : "CONT", pids);
      new ProcessBuilder("sh", "-c", script).inheritIO().start().waitFor();
    }
    if (kill) {
      killProcesses(processIds);
    }
  }

  private List<String> selectLocalIds(Collection<String> processIds) {
    return new LocalCluster(directory)
        .listLocalProcessIds().stream().filter(processIds::contains).toList();
  }

  private List<ProcessHandle> findProcesses(Collection<String> processIds) throws IOException {
    LocalCluster cluster = new LocalCluster(directory);
    List<ProcessHandle> processes = new ArrayList<>();
    for (String id : selectLocalIds(processIds)) {
      cluster.findProcess(id).ifPresent(processes::add);
    }
    return processes;
  }
}
