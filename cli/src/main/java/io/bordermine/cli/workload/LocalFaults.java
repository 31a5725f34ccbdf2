package io.bordermine.cli.workload;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.workload.replay.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Kills and pauses the processes of a cluster on this machine. */
record LocalFaults(LocalCluster cluster, BordermineClient client) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  List<Fault> listFaults() {
    List<SiteConfiguration> sites = cluster.getConfiguration().sites();
    List<Fault> faults = new ArrayList<>();
    faults.add(
        new Fault(
            "dead site node", duration -> crashProcess(sites.getFirst().primary(), duration)));
    faults.add(new Fault("slow site", duration -> throttleSite(sites.getLast(), duration)));
    cluster.getConfiguration().processes().stream()
        .filter(process -> process.role() == Role.AGGREGATOR)
        .findFirst()
        .ifPresent(process ->
            faults.add(
                new Fault("dead aggregator", duration -> crashProcess(process.id(), duration))));
    faults.add(new Fault("dead coordinator", this::crashLeader));
    return faults;
  }

  void killProcess(String processId) throws IOException, InterruptedException {
    getProcesses().killProcesses(List.of(processId));
  }

  void restartProcess(String processId) throws IOException, InterruptedException {
    cluster.startProcesses(List.of(processId), START_TIMEOUT);
  }

  private void crashLeader(Duration duration) throws IOException, InterruptedException {
    String leader =
        client.callCoordinator(ApiRequest.createGet("/v1/status")).path("coordinator").asString();
    // Without a follower, the restart is what is measured.
    crashProcess(
        leader, cluster.getConfiguration().queryUrls().size() == 1 ? Duration.ZERO : duration);
  }

  private void crashProcess(String processId, Duration downtime)
      throws IOException, InterruptedException {
    killProcess(processId);
    Thread.sleep(downtime);
    restartProcess(processId);
  }

  /** Pauses both copies for three seconds in every four. */
  private void throttleSite(SiteConfiguration site, Duration duration)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    do {
      getProcesses()
          .pauseProcesses(List.of(site.primary(), site.replica()), Duration.ofSeconds(3), false);
      Thread.sleep(Duration.ofSeconds(1));
    } while (System.nanoTime() < deadlineNanos);
  }

  private LocalProcesses getProcesses() {
    return new LocalProcesses(cluster.getClusterFile().resolveSibling("."), null);
  }
}
