package io.bordermine.site.replication;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreSimulationTest {
  @Test
  void siteKeepsEveryCommittedRecordThatABackupOrASpareHas(@TempDir Path directory) {
    long firstSeed = Long.getLong("bordermine.seed", 1);
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("bordermine.seeds", 100); seed++) {
      try {
        new RestoreScenario(seed, directory.resolve("seed-" + seed)).run();
      } catch (AssertionError | IOException | RuntimeException e) {
        throw new AssertionError(
            "%s; repeat with -Dbordermine.seed=%d -Dbordermine.seeds=1"
                .formatted(e.getMessage(), seed),
            e);
      }
    }
  }
}
