package io.bordermine.workload.replay;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Applies the {@link FaultSchedule} to the processes of this machine. */
final class FaultRunner {
  /** All machines must identify the victims before one of them acts and the roles change. */
  private static final long SELECTION_LEAD_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration SLOW_SITE_PAUSE = Duration.ofSeconds(3);
  private static final long SLOW_SITE_RUN_NANOS = Duration.ofSeconds(1).toNanos();

  private final BordermineClient client;
  private final ProcessControl processes;
  private final CountDownLatch repair = new CountDownLatch(1);
  private CompletableFuture<?> running = CompletableFuture.allOf();

  FaultRunner(BordermineClient client, ProcessControl processes) {
    this.client = client;
    this.processes = processes;
  }

  void startFaults(Scenario scenario, long streamStartNanos) {
    long originNanos = streamStartNanos + scenario.computeLeadNanos();
    running =
        CompletableFuture.allOf(
            FaultSchedule.listFaults(scenario).stream()
                .map(fault -> Tasks.startTask(() -> runFault(fault, originNanos)))
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns when every stopped process has been started again. */
  void repairFaults() {
    repair.countDown();
    Tasks.joinTask(running);
  }

  private void runFault(FaultSchedule.Entry fault, long originNanos) {
    long startNanos = originNanos + fault.startNanos();
    if (!Tasks.waitUntil(startNanos - SELECTION_LEAD_NANOS, repair)) {
      return;
    }
    List<String> victims = selectProcesses(fault);
    try {
      if (Tasks.waitUntil(startNanos, repair)) {
        injectFault(fault.kind(), victims, originNanos + fault.endNanos());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void injectFault(FaultSchedule.Kind kind, List<String> victims, long endNanos)
      throws IOException, InterruptedException {
    switch (kind) {
      case SLOW_SITE -> {
        do {
          processes.pauseProcesses(victims, SLOW_SITE_PAUSE, false);
        } while (Tasks.waitUntil(System.nanoTime() + SLOW_SITE_RUN_NANOS, repair)
            && System.nanoTime() < endNanos);
      }
      case OUTAGE, DEAD_COPY, COORDINATOR_RESTART -> {
        processes.killProcesses(victims);
        Tasks.waitUntil(endNanos, repair);
        processes.startProcesses(victims);
      }
      case SITE_POWER_LOSS, LEADER_POWER_LOSS -> {
        // A kill alone would close the connections, so that peers would need no timeout.
        processes.pauseProcesses(
            victims, Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())), true);
        processes.startProcesses(victims);
      }
    }
  }

  private List<String> selectProcesses(FaultSchedule.Entry fault) {
    return switch (fault.kind()) {
      case OUTAGE, SLOW_SITE ->
          fault.sites().stream().flatMap(site -> processes.listProcesses(site).stream()).toList();
      case DEAD_COPY ->
          fetchMembers().stream()
              .filter(member -> fault.sites().contains(member.path("site").asString()))
              .map(member -> member.path("primary").path("id").asString())
              .toList();
      case COORDINATOR_RESTART -> processes.listLocalCoordinators();
      case SITE_POWER_LOSS -> selectMachines(fetchMembers());
      case LEADER_POWER_LOSS ->
          processes.listLocalCoordinators().isEmpty()
              ? List.of()
              : List.of(StatusMonitor.fetchStatus(client).path("coordinator").asString());
    };
  }

  private List<JsonNode> fetchMembers() {
    return client
        .callCoordinator(ApiRequest.createGet("/v1/membership"))
        .path("sites")
        .valueStream()
        .toList();
  }

  /** Returns the processes of a quarter of the hosts or, if there is one, of the processes. */
  static List<String> selectMachines(List<JsonNode> members) {
    List<JsonNode> copies = members.stream().flatMap(FaultRunner::streamCopies).toList();
    Function<JsonNode, String> getHost = copy -> URI.create(copy.path("url").asString()).getHost();
    Function<JsonNode, String> getId = copy -> copy.path("id").asString();
    Function<JsonNode, String> getMachine =
        copies.stream().map(getHost).distinct().count() > 1 ? getHost : getId;
    List<String> machines = copies.stream().map(getMachine).distinct().sorted().toList();
    Set<String> selected = new HashSet<>();
    for (String machine : machines) {
      selected.add(machine);
      if (selected.size() > Math.ceilDiv(machines.size(), 4)
          || members.stream()
              .anyMatch(
                  member -> streamCopies(member).map(getMachine).allMatch(selected::contains))) {
        selected.remove(machine);
      }
    }
    return copies.stream()
        .filter(copy -> selected.contains(getMachine.apply(copy)))
        .map(getId)
        .distinct()
        .toList();
  }

  private static Stream<JsonNode> streamCopies(JsonNode member) {
    return Stream.of(member.path("primary"), member.path("replica"));
  }
}
