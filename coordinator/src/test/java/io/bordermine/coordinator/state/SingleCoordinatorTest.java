package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.StoreFixtures.createCut;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.Cut;
import io.bordermine.runtime.Disk;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SingleCoordinatorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void confirmedCutSurvivesCrashOrPowerLossAtEveryDiskOperation() throws IOException {
    for (long seed = 0; seed < 300; seed++) {
      SingleStoreFixture fixture = new SingleStoreFixture(seed, 3);
      RandomGenerator random = fixture.simulation.getRandom();
      SimulatedNode node = fixture.node;
      long confirmed = 0;
      for (int round = 0; round < 10; round++) {
        node.getDisk()
            .scheduleFault(
                random.nextInt(25), random.nextBoolean() ? node::losePower : node::crash);
        while (node.isRunning()) {
          node.getDisk().setFull(random.nextInt(8) == 0);
          CompletableFuture<Void> result = fixture.startPublish(createCut(3, confirmed + 1));
          fixture.simulation.waitUntil(() -> result.isDone() || !node.isRunning(), TIMEOUT);
          if (result.isDone() && !result.isCompletedExceptionally()) {
            confirmed++;
          }
        }
        fixture.restartStore();
        assertTrue(
            fixture.getState().published().includes(createCut(3, confirmed)), "seed " + seed);
        assertTrue(
            createCut(3, confirmed + 1).includes(fixture.getState().published()), "seed " + seed);
        assertTrue(fixture.getState().possiblyStale());
      }
    }
  }

  @Test
  void publishWritesOnlyChangedSitesAndSharesSyncs() throws IOException {
    SingleStoreFixture fixture = new SingleStoreFixture(1, 6000);
    SimulatedDisk disk = fixture.node.getDisk();
    Cut base = createCut(6000, 1);
    fixture.publishCut(base);
    long syncCount = disk.getSyncCount();
    long writtenBytes = disk.getWrittenBytes();
    fixture.publishCut(base);
    assertEquals(syncCount, disk.getSyncCount());

    CompletableFuture<?>[] results =
        IntStream.range(2, 42)
            .mapToObj(sequence -> fixture.startPublish(base.merge(createCut(1, sequence))))
            .toArray(CompletableFuture<?>[]::new);
    fixture.simulation.waitFor(CompletableFuture.allOf(results), TIMEOUT);
    assertEquals(syncCount + 2, disk.getSyncCount());
    assertTrue(disk.getWrittenBytes() - writtenBytes < 100);
    fixture.restartStore();
    assertEquals(base.merge(createCut(1, 41)), fixture.getState().published());
  }

  @Test
  void compactionBoundsTheLog() throws IOException {
    SingleStoreFixture fixture = new SingleStoreFixture(1, 600);
    for (int sequence = 1; sequence <= 700; sequence++) {
      fixture.publishCut(createCut(600, sequence));
    }
    SimulatedDisk disk = fixture.node.getDisk();
    assertTrue(disk.getWrittenBytes() > 8 << 20);
    assertTrue(
        disk.takeSnapshot().files().values().stream().mapToInt(file -> file.length).sum()
            < 5 << 20);
    fixture.restartStore();
    assertEquals(createCut(600, 700), fixture.getState().published());
  }

  @Test
  void publishFailsForAnotherTermOrMembershipVersion() throws IOException {
    SingleStoreFixture fixture = new SingleStoreFixture(1, 1);
    for (CompletableFuture<Void> result :
        List.of(
            fixture.store.publish(2, 1, createCut(1, 1)),
            fixture.store.publish(1, 2, createCut(1, 1)))) {
      assertThrows(CompletionException.class, () -> fixture.simulation.waitFor(result, TIMEOUT));
    }
    assertEquals(createCut(1, 0), fixture.store.getState().getPublishedCut());
  }

  @Test
  void corruptBitNeverLosesTheCatalogOrAltersData() throws IOException {
    byte[] content = {1, 2, 3};
    for (long seed = 0; seed < 300; seed++) {
      SingleStoreFixture fixture = new SingleStoreFixture(seed, 1);
      fixture.simulation.waitFor(StoreFixtures.saveCatalog(fixture.store, content), TIMEOUT);
      fixture.simulation.waitFor(
          StoreFixtures.saveResult(fixture.store, "result", content), TIMEOUT);
      fixture.publishCut(createCut(1, 1));
      fixture.node.getDisk().corruptRandomFile();
      fixture.restartStore();
      assertArrayEquals(content, StoreFixtures.getCatalog(fixture.store));
      assertTrue(Set.of(createCut(1, 0), createCut(1, 1)).contains(fixture.getState().published()));
      assertArrayEquals(
          content,
          fixture.waitFor(
              StoreFixtures.readResult(fixture.store, "result").exceptionally(_ -> content)));
    }
  }

  @Test
  void corruptionOfAnyByteMakesAnAttachmentUnavailable() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    SimulatedDisk disk = fixture.node.getDisk();
    fixture.waitFor(StoreFixtures.saveResult(fixture.store, "result", new byte[3]));
    SimulatedDisk.Snapshot intact = disk.takeSnapshot();
    Map.Entry<String, byte[]> file =
        intact.files().entrySet().stream()
            .filter(entry -> entry.getKey().startsWith("attachment-"))
            .findAny()
            .orElseThrow();
    for (int offset = 0; offset < file.getValue().length; offset++) {
      fixture.node.crash();
      disk.restoreSnapshot(intact);
      disk.corruptFile(file.getKey(), offset);
      fixture.restartStore();
      String failure =
          assertThrows(
                  CompletionException.class,
                  () -> fixture.waitFor(StoreFixtures.readResult(fixture.store, "result")))
              .toString();
      assertTrue(failure.contains("restore it from a backup"), failure);
      assertEquals(Optional.empty(), fixture.store.findProblem());
    }
  }

  @Test
  void deletesTheCheckpointsOfEarlierReleases() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    Disk disk = fixture.node.getDisk().mount();
    for (String name : List.of("checkpoint", "checkpoint-1")) {
      disk.open(name).close();
    }
    fixture.restartStore();
    assertEquals(
        List.of(),
        disk.listFiles().stream().filter(name -> name.startsWith("checkpoint")).toList());
  }
}
