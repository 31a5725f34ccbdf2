package io.bordermine.site.epoch;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochSimulationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOneHistoryAndFreshReadsAndThenMakesProgress(boolean blocksDisks) {
    long firstSeed = Long.getLong("bordermine.seed", 1);
    long seedCount = Long.getLong("bordermine.seeds", 300);
    long acknowledgedCount =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .map(seed -> runScenario(seed, blocksDisks))
            .sum();
    assertTrue(
        acknowledgedCount >= 30 * (seedCount - 1),
        "the faults left only " + acknowledgedCount + " acknowledged writes");
  }

  private static long runScenario(long seed, boolean blocksDisks) {
    try {
      return new EpochScenario(blocksDisks ? -seed : seed).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          ("repeat with: mvn -pl site -am test -Dtest=EpochSimulationTest -Dbordermine.seed=%d"
                  + " -Dbordermine.seeds=1: %s")
              .formatted(seed, e.getMessage()),
          e);
    }
  }
}
