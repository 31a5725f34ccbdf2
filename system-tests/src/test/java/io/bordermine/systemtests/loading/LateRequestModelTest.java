package io.bordermine.systemtests.loading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.systemtests.loading.drivers.CommandLineDriver;
import io.bordermine.systemtests.loading.drivers.Driver;
import io.bordermine.systemtests.loading.drivers.JavaSiteApi;
import io.bordermine.systemtests.loading.drivers.LateRequests;
import io.bordermine.systemtests.loading.drivers.Launcher;
import io.bordermine.systemtests.loading.drivers.PythonDriver;
import io.bordermine.systemtests.loading.drivers.PythonWorkers;
import io.bordermine.systemtests.loading.drivers.RequestDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the seeds of {@link LoadingModelTest} through the three clients, while a write of each
 * command arrives late. It takes the same properties, with up to 96 seeds.
 */
@Tag("slow")
@Tag("large-data")
final class LateRequestModelTest {
  private static final int FIRST_SEED = Integer.getInteger("loading.seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("loading.seedCount", 15);
  private static final int THREAD_COUNT = 8;

  private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();

  @Test
  void lateRequestChangesNoCount(@TempDir Path directory) throws Exception {
    List<Integer> seeds = IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).boxed().toList();
    try (var python = new PythonWorkers(2);
        var launcher = new Launcher();
        var cluster = new LoadingCluster(directory)) {
      cluster.startSites(
          seeds.stream().flatMap(seed -> SeededScenario.listSites(seed).stream()).toList());
      List<Driver> drivers =
          List.of(
              new RequestDriver("Java", JavaSiteApi::new),
              new CommandLineDriver(launcher, python),
              new PythonDriver(python));
      try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
        seeds.forEach(seed -> executor.execute(() -> runSeed(cluster, seed, drivers)));
      }
    }
    assertEquals(
        List.of(),
        List.copyOf(failures.keySet()),
        () -> String.join("\n", failures.values().stream().limit(3).toList()));
  }

  private void runSeed(LoadingCluster cluster, int seed, List<Driver> drivers) {
    var network = new LateRequests();
    Scenario scenario = null;
    try {
      scenario = new Scenario(cluster, SeededScenario.listSites(seed), _ -> {});
      new SeededScenario(seed, scenario, drivers.stream().map(network::wrapDriver).toList())
          .runSteps();
      assertFalse(network.getDeliveries().isEmpty());
      var repeatNetwork = new LateRequests();
      new SeededScenario(seed, scenario, drivers).runRepeatConflict(repeatNetwork);
      assertEquals(1, repeatNetwork.getDeliveries().size());
    } catch (Exception | AssertionError failure) {
      failures.put(
          seed,
          "seed %d: %s, after%n%s%nand the late requests%n%s%n"
              .formatted(
                  seed,
                  failure,
                  scenario == null ? "" : scenario.formatHistory(),
                  String.join("\n", network.getDeliveries())));
    }
  }
}
