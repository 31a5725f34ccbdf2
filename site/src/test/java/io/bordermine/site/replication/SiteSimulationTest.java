package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteSimulationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAcknowledgedOperationsUnderRandomFaults(boolean hasCallFaults) {
    long firstSeed = Long.getLong("bordermine.seed", 1);
    long seedCount = Long.getLong("bordermine.seeds", 300);
    long acknowledgedCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        acknowledgedCount += new SiteFaultScenario(seed, hasCallFaults).run();
      } catch (AssertionError | IOException | RuntimeException e) {
        throw new AssertionError(
            ("%s; repeat with: mvn -pl site -am test -Dtest=SiteSimulationTest"
                    + " -Dbordermine.seed=%d -Dbordermine.seeds=1")
                .formatted(e.getMessage(), seed),
            e);
      }
    }
    assertTrue(
        acknowledgedCount >= 30 * (seedCount - 1),
        "the faults left only " + acknowledgedCount + " acknowledged operations");
  }
}
