package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.StoreFixtures.createCut;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.log.LocalStateLog;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single coordinator opens the log of an earlier release, whose changes have no marks. */
class UnmarkedLogTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publicationsOfAnUnchangedCutDoNotWait(boolean failingDisk) throws IOException {
    var fixture = new SingleStoreFixture(1, 2, new SimulatedDisk(new Random(1)));
    fixture.publishCut(createCut(2, 5));
    fixture.waitFor(StoreFixtures.saveCatalog(fixture.store, new byte[] {1}));
    StateChange unmarked =
        readSnapshot(fixture).toBuilder().clearChangeMarks().setRevision(1000).build();
    Frames.replaceFile(fixture.runtime.disk(), LocalStateLog.LOG_FILE, unmarked.toByteArray());
    fixture.restartStore();
    assertEquals(Set.of(), fixture.getState().uncertainSites());
    assertEquals(0, readSnapshot(fixture).getChangeMarksCount());

    fixture.faults.failingSyncCount = failingDisk ? Integer.MAX_VALUE : 0;
    fixture.store.initializeSettings(SharedSettings.getDefaultInstance());
    List<CompletableFuture<Void>> publications = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      publications.add(fixture.startPublish(createCut(2, 5)));
      fixture.simulation.runFor(Duration.ofMillis(200));
    }
    assertTrue(publications.stream().allMatch(CompletableFuture::isDone));
    publications.forEach(fixture::waitFor);
    fixture.faults.failingSyncCount = 0;
    fixture.simulation.runFor(Duration.ofSeconds(2));
    fixture.publishCut(createCut(2, 5));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(1, readSnapshot(fixture).getChangeMarksCount());
  }

  private static StateChange readSnapshot(SingleStoreFixture fixture) throws IOException {
    return new LocalStateLog(fixture.runtime, "reader", null).getState().toSnapshot();
  }
}
