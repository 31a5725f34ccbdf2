package io.bordermine.systemtests.loading;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random {@code ingest} and {@code expire} commands on a real cluster. After each, the window
 * equals {@link LoadingModel}, or the command was refused as documented and changed nothing.
 */
final class LoadingModelTest {
  private static final long FIRST_SEED = Long.getLong("loading.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("loading.seedCount", 1);
  private static final int STEP_COUNT = Integer.getInteger("loading.steps", 40);

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void windowEqualsTheModelAfterEachCommand(long seed, @TempDir Path directory) throws Exception {
    try (var cluster = new LoadingCluster(directory.resolve("cluster"))) {
      cluster.startProcesses();
      new LoadingScenario(cluster, directory, seed).runSteps(STEP_COUNT);
    }
  }
}
