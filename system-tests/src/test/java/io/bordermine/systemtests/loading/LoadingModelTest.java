package io.bordermine.systemtests.loading;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.loading.drivers.CommandLineDriver;
import io.bordermine.systemtests.loading.drivers.Driver;
import io.bordermine.systemtests.loading.drivers.HttpSiteApi;
import io.bordermine.systemtests.loading.drivers.JavaSiteApi;
import io.bordermine.systemtests.loading.drivers.Launcher;
import io.bordermine.systemtests.loading.drivers.PythonDriver;
import io.bordermine.systemtests.loading.drivers.PythonWorkers;
import io.bordermine.systemtests.loading.drivers.RequestDriver;
import io.bordermine.systemtests.loading.model.Command.SiteChange;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the seeds from {@code loading.seed} on, {@code loading.seedCount} of them, while site
 * processes are killed. Without {@code loading.seed}, it also runs the regression seeds.
 */
@Tag("slow")
@Tag("large-data")
final class LoadingModelTest {
  private static final int FIRST_SEED = Integer.getInteger("loading.seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("loading.seedCount", 48);

  /**
   * Each reaches a rare state after an expiry: a version whose correction has expired before an
   * overwrite, a partition whose kind has changed, and an overwrite whose successor has expired.
   */
  private static final List<Integer> REGRESSION_SEEDS = List.of(477, 490, 1639);

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int THREAD_COUNT = Math.clamp(3L * CORE_COUNT, 8, 24);

  /** A cluster is idle for much of its start and its failover, which another one can use. */
  private static final int CLUSTER_COUNT = CORE_COUNT >= 8 ? 2 : 1;

  /** The timers of idle sites cost more than the commands, so a larger cluster is slower. */
  private static final int SEEDS_PER_CLUSTER = SeededScenario.SITE_PAIR_COUNT / 2;

  private static final int MAX_REPORTED_COUNT = Integer.getInteger("loading.reportCount", 3);

  /** It takes the writes that show a failover. */
  private static final String PROBE_SITE = "site-999";

  /** The seeds that are multiples of this go on with an automatic window. */
  private static final int WINDOW_SEED_INTERVAL = 3;

  private interface Phase {
    void runSteps(SeededScenario scenario) throws Exception;
  }

  private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();
  private final Map<String, Integer> eventCounts = new ConcurrentSkipListMap<>();

  @Test
  void everyRefusalAndCountEqualsTheModel(@TempDir Path directory) throws Exception {
    try (var python = new PythonWorkers(Math.clamp(CORE_COUNT, 2, 6));
        var launcher = new Launcher()) {
      List<Driver> drivers =
          List.of(
              new RequestDriver("HTTP", HttpSiteApi::new),
              new RequestDriver("Java", JavaSiteApi::new),
              new CommandLineDriver(launcher, python),
              new PythonDriver(python));
      List<Callable<Object>> rounds = new ArrayList<>();
      for (List<Integer> seeds : listSeedsByCluster()) {
        rounds.add(() -> {
          try (var cluster = new LoadingCluster(directory.resolve("cluster-" + seeds.getFirst()))) {
            runSeeds(cluster, seeds, drivers);
          }
          return seeds;
        });
      }
      try (ExecutorService executor = Executors.newFixedThreadPool(CLUSTER_COUNT)) {
        for (Future<Object> round : executor.invokeAll(rounds)) {
          round.get();
        }
      }
    }
    System.out.println(SEED_COUNT + " seeds from " + FIRST_SEED + ": " + eventCounts);
    assertTrue(
        failures.isEmpty(),
        () ->
            "the seeds %s failed%n%s"
                .formatted(
                    failures.keySet(),
                    failures.values().stream()
                        .limit(MAX_REPORTED_COUNT)
                        .collect(Collectors.joining("\n"))));
  }

  private static List<List<Integer>> listSeedsByCluster() {
    return Stream.concat(
            IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .boxed()
                .gather(Gatherers.windowFixed(SEEDS_PER_CLUSTER)),
            System.getProperty("loading.seed") == null
                ? Stream.of(REGRESSION_SEEDS)
                : Stream.empty())
        .toList();
  }

  private void runSeeds(LoadingCluster cluster, List<Integer> seeds, List<Driver> drivers)
      throws Exception {
    List<String> sites = new ArrayList<>(List.of(PROBE_SITE));
    seeds.forEach(seed -> sites.addAll(SeededScenario.listSites(seed)));
    cluster.startSites(sites);
    var finishedSeeds = new Semaphore(0);
    Map<Integer, SeededScenario> scenarios = new TreeMap<>();
    for (int seed : seeds) {
      var scenario =
          new Scenario(
              cluster,
              SeededScenario.listSites(seed),
              event -> eventCounts.merge(event, 1, Integer::sum));
      scenarios.put(seed, new SeededScenario(seed, scenario, drivers));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      scenarios.forEach((seed, scenario) ->
          executor.execute(() -> {
            runPhase(seed, scenario, SeededScenario::runSteps);
            finishedSeeds.release();
          }));
      // Each fault hits the commands of all running seeds.
      for (boolean awaitsFailover : List.of(true, false)) {
        finishedSeeds.acquire(seeds.size() / 4);
        cluster.restartProcess(
            seeds.getFirst() / seeds.size() + (awaitsFailover ? 0 : 1), awaitsFailover, PROBE_SITE);
      }
    }
    scenarios.keySet().removeIf(seed -> seed % WINDOW_SEED_INTERVAL != 0);
    runSiteChanges(cluster, scenarios);
  }

  /** The window is a setting of the cluster, so all {@code scenarios} pass each change together. */
  private void runSiteChanges(LoadingCluster cluster, Map<Integer, SeededScenario> scenarios)
      throws Exception {
    List<String> sites =
        scenarios.keySet().stream()
            .flatMap(seed -> SeededScenario.listSites(seed).stream())
            .toList();
    LocalDate earliestDate = CommandGenerator.DATES.getFirst();
    LocalDate longStart = earliestDate.minusDays(7);
    runPhases(scenarios, SeededScenario::prepareWindow);
    for (LocalDate firstDate : List.of(SeededScenario.WINDOW_EDGE, longStart)) {
      cluster.changeWindow(firstDate, earliestDate, sites);
      runPhases(scenarios, scenario -> scenario.runAfterChange(SiteChange.Type.WINDOW, firstDate));
    }
    cluster.reinsertRetained(sites);
    runPhases(
        scenarios, scenario -> scenario.runAfterChange(SiteChange.Type.REINSERTION, longStart));
    for (int seed : scenarios.keySet().stream().limit(1).toList()) {
      for (SiteChange.Type type : List.of(SiteChange.Type.RETIREMENT, SiteChange.Type.ADDITION)) {
        cluster.setRetired(SeededScenario.listSites(seed), type == SiteChange.Type.RETIREMENT);
        runPhase(
            seed,
            requireNonNull(scenarios.get(seed)),
            scenario -> scenario.runAfterChange(type, longStart));
      }
    }
  }

  private void runPhases(Map<Integer, SeededScenario> scenarios, Phase phase) {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      scenarios.forEach(
          (seed, scenario) -> executor.execute(() -> runPhase(seed, scenario, phase)));
    }
  }

  /** A seed ends with its first failure. */
  private void runPhase(int seed, SeededScenario scenario, Phase phase) {
    try {
      if (!failures.containsKey(seed)) {
        phase.runSteps(scenario);
      }
    } catch (Exception | AssertionError failure) {
      failures.put(
          seed, "seed %d: %s, after%n%s%n".formatted(seed, failure, scenario.formatHistory()));
    }
  }
}
