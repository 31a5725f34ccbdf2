package io.bordermine.systemtests.simulation;

import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs a scenario for the seeds that the properties {@code firstSeed} and {@code seedCount} select.
 */
final class SeededRuns {
  private SeededRuns() {}

  /**
   * Returns the result of each seed. It prints every failure, and then throws that of the lowest
   * seed.
   */
  static <T> List<T> runSeeds(long defaultSeedCount, LongFunction<T> scenario) {
    long firstSeed = Long.getLong("firstSeed", 0);
    var failures = new ConcurrentSkipListMap<Long, Throwable>();
    List<T> results =
        LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", defaultSeedCount))
            .parallel()
            .boxed()
            .flatMap(seed -> {
              try {
                return Stream.of(HiddenFailureDetector.runScenario(() -> scenario.apply(seed)));
              } catch (RuntimeException | AssertionError e) {
                System.out.printf("seed %d failed: %.1500s%n", seed, e);
                failures.put(seed, e);
                return Stream.empty();
              }
            })
            .toList();
    if (!failures.isEmpty()) {
      throw new AssertionError(
          "seeds %s failed; repeat with -DseedCount=1 -DfirstSeed=%d"
              .formatted(failures.keySet(), failures.firstKey()),
          failures.firstEntry().getValue());
    }
    return results;
  }
}
