package io.bordermine.systemtests.faults;

import static io.bordermine.systemtests.faults.RandomData.chooseElement;

import io.bordermine.systemtests.ClusterFixture;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Applies every {@link Fault} to every role under load, with faults of different roles overlapping.
 * {@code -Dfaults.seed} selects the schedule, {@code -Dfaults.cycles} repeats it with new draws,
 * {@code -Dfaults.pattern} selects faults by name, and {@code -Dfaults.maxDelayMillis} is the
 * longest time between two steps.
 */
@EnabledOnOs(value = OS.LINUX, disabledReason = "FULL_DISK needs prlimit")
@Tag("slow")
final class FaultHistoryTest {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int CYCLE_COUNT = Integer.getInteger("faults.cycles", 1);
  private static final int MAX_DELAY_MILLIS = Integer.getInteger("faults.maxDelayMillis", 1200);
  private static final String FAULT_PATTERN = System.getProperty("faults.pattern", ".*");

  private final Random random = new Random(SEED);

  private record Injection(Fault fault, List<String> targets) {}

  @ParameterizedTest
  @ValueSource(
      strings = {"--sites=3", "--sites=2 --coordinators=3 --aggregators=2", "--sites=2 --spares"})
  void everyPromiseHoldsUnderFaults(
      String options, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    logStep("-Dfaults.seed=" + SEED + " " + options + " in " + directory);
    try (var cluster = new ProxiedCluster(directory, (Object[]) options.split(" "));
        var load = new RecordedLoad(cluster.api, SEED)) {
      var faults = new ProcessFaults(cluster, SEED);
      load.waitForProgress();
      for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
        faults.snapshotDisks(cluster.api.listProcesses());
        List<Fault> siteFaults = shuffleFaults();
        List<Fault> aggregatorFaults = shuffleFaults();
        List<Fault> coordinatorFaults = shuffleFaults();
        for (int round = 0; round < siteFaults.size(); round++) {
          List<String> nodes =
              cluster.api.listNodes(chooseElement(random, cluster.api.listSites()));
          runRound(
              faults,
              List.of(
                  selectTargets(siteFaults.get(round), shuffleElements(nodes)),
                  selectTargets(
                      aggregatorFaults.get(round),
                      shuffleElements(cluster.api.listProcesses("aggregator"))),
                  selectTargets(coordinatorFaults.get(round), orderCoordinators(cluster.api))));
          waitForRecovery(cluster, load);
        }
        restartAllWithEmptyPrimary(cluster, faults);
        waitForRecovery(cluster, load);
      }
      load.checkHistory();
    }
  }

  private void runRound(ProcessFaults faults, List<Injection> injections) throws Exception {
    List<AutoCloseable> healActions = new ArrayList<>();
    for (Injection injection : injections) {
      if (!injection.targets().isEmpty()) {
        logStep(injection.toString());
        healActions.add(faults.injectFault(injection.fault(), injection.targets()));
        Thread.sleep(random.nextInt(MAX_DELAY_MILLIS / 2, MAX_DELAY_MILLIS));
      }
    }
    for (AutoCloseable healAction : shuffleElements(healActions)) {
      Thread.sleep(random.nextInt(MAX_DELAY_MILLIS / 2));
      healAction.close();
    }
  }

  /** Whatever the primary acknowledged while its messages were held is lost with its disk. */
  private void restartAllWithEmptyPrimary(ProxiedCluster cluster, ProcessFaults faults)
      throws Exception {
    JsonNode sites =
        cluster
            .api
            .sendGet(cluster.api.listProcesses("coordinator").getFirst(), "/v1/membership")
            .parseLastLine()
            .get("sites");
    String primary =
        chooseElement(random, sites.valueStream().toList()).at("/primary/id").asString();
    logStep("restart of all processes, with an empty disk for " + primary);
    AutoCloseable healLinks = faults.injectFault(Fault.BLOCK_OUTBOUND, List.of(primary));
    Thread.sleep(MAX_DELAY_MILLIS / 2);
    try (var _ = faults.injectFault(Fault.KILL, cluster.api.listProcesses());
        healLinks) {
      cluster.fixture.wipeDisk(primary);
    }
  }

  /** Selects a prefix of {@code group}. A fault that loses data affects one disk of the group. */
  private Injection selectTargets(Fault fault, List<String> group) {
    int count = random.nextInt(3) > 0 || fault.losesData() ? 1 : random.nextInt(2, 4);
    return new Injection(fault, group.stream().limit(count).toList());
  }

  /** Returns the coordinators, in three of four calls with the leader first. */
  private List<String> orderCoordinators(HttpApi api) throws Exception {
    List<String> coordinators = shuffleElements(api.listProcesses("coordinator"));
    if (random.nextInt(4) > 0) {
      ClusterFixture.waitUntil(
          "a coordinator leads",
          () -> {
            HttpApi.Reply reply = api.sendGet(coordinators.getFirst(), "/v1/status");
            if (reply.status() == 200) {
              String leader = reply.parseLastLine().get("coordinator").asString();
              Collections.swap(coordinators, 0, coordinators.indexOf(leader));
            }
            return reply.status() == 200;
          });
    }
    return coordinators;
  }

  private static void waitForRecovery(ProxiedCluster cluster, RecordedLoad load) throws Exception {
    long startNanos = System.nanoTime();
    cluster.waitUntilReady();
    load.waitForProgress();
    logStep("recovered in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
  }

  private List<Fault> shuffleFaults() {
    return shuffleElements(
        Stream.of(Fault.values()).filter(fault -> fault.name().matches(FAULT_PATTERN)).toList());
  }

  private <T> List<T> shuffleElements(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private static void logStep(String description) {
    System.out.println(LocalTime.now(ZoneOffset.UTC) + " " + description);
  }
}
