package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.runtime.Disk;
import io.bordermine.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CheckpointStoreTest {
  @TempDir Path directory;

  private static byte[] createValue(int length, int content) {
    byte[] value = new byte[length];
    Arrays.fill(value, (byte) content);
    return value;
  }

  @Test
  void confirmedValueSurvivesPowerLossAtEveryDiskOperation() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      var fixture = new SingleStoreFixture(seed, 1);
      fixture.waitFor(fixture.store.saveCheckpoint("tier/site", createValue(99, 0)));
      fixture.waitFor(fixture.store.saveCheckpoint("tier/site", createValue(99, 1)));
      fixture.node.getDisk().scheduleFault(seed % 12, fixture.node::losePower);
      CompletableFuture<Void> save = fixture.store.saveCheckpoint("tier/site", createValue(99, 2));
      fixture.simulation.runFor(Duration.ofSeconds(1));
      fixture.node.losePower();
      fixture.restartStore();
      byte[] loaded = fixture.waitFor(fixture.store.loadCheckpoint("tier/site")).orElseThrow();
      boolean confirmed = save.isDone() && !save.isCompletedExceptionally();
      assertArrayEquals(createValue(99, confirmed ? 2 : loaded[0]), loaded, "seed " + seed);
      assertEquals(List.of("tier/site"), fixture.waitFor(fixture.store.listCheckpoints()));
    }
  }

  @Test
  void laterWriteReplacesAQueuedOne() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    CompletableFuture<?>[] saves =
        IntStream.rangeClosed(1, 100)
            .mapToObj(index ->
                fixture.store.saveCheckpoint("key-" + index % 2, createValue(100_000, index)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = fixture.store.deleteCheckpoint("key-1");
    assertEquals(100, fixture.store.loadCheckpoint("key-0").join().orElseThrow()[0]);
    assertEquals(List.of("key-0"), fixture.waitFor(fixture.store.listCheckpoints()));
    fixture.waitFor(CompletableFuture.allOf(saves));
    assertTrue(fixture.node.getDisk().getWrittenBytes() < 110_000);
  }

  @Test
  void corruptionOfAnyByteMakesTheValueAbsent() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    SimulatedDisk disk = fixture.node.getDisk();
    fixture.waitFor(fixture.store.saveCheckpoint("key", createValue(3, 1)));
    SimulatedDisk.Snapshot intact = disk.takeSnapshot();
    String name =
        intact.files().keySet().stream()
            .filter(file -> file.startsWith("checkpoint-"))
            .findAny()
            .orElseThrow();
    for (int offset = 0; offset < requireNonNull(intact.files().get(name)).length; offset++) {
      fixture.node.crash();
      disk.restoreSnapshot(intact);
      disk.corruptFile(name, offset);
      fixture.restartStore();
      assertEquals(Optional.empty(), fixture.waitFor(fixture.store.loadCheckpoint("key")));
    }
  }

  @Test
  void checkpointInFrameVersion1IsRead() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    ByteBuffer frame = ByteBuffer.allocate(13).putInt(0).putInt(1).putInt(1).put((byte) 7);
    var checksum = new CRC32C();
    checksum.update(frame.array(), 4, 9);
    try (Disk.File file = fixture.node.getDisk().mount().open("checkpoint")) {
      file.write(0, frame.putInt(0, (int) checksum.getValue()).flip());
    }
    fixture.restartStore();
    assertArrayEquals(
        new byte[] {7}, fixture.waitFor(fixture.store.loadCheckpoint()).orElseThrow());
    assertEquals(List.of(), fixture.waitFor(fixture.store.listCheckpoints()));
  }

  @Test
  void returningFollowerCatchesUpAndOneIntactDiskRestoresTheOthers() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      Member follower = group.getOthers(leader).getFirst();
      leader.getStore().saveCheckpoint("deleted", createValue(1, 1)).join();
      leader.getStore().saveCheckpoint("key-100", createValue(1, 1)).join();
      waitUntil(() -> follower.countFiles("checkpoint-") == 2);
      follower.stop();
      List<String> keys = IntStream.range(100, 130).mapToObj(index -> "key-" + index).toList();
      byte[] value = createValue(ValueFiles.CHUNK_BYTES + 1, 2);
      leader.getStore().deleteCheckpoint("deleted").join();
      keys.forEach(key -> leader.getStore().saveCheckpoint(key, value).join());
      follower.start();
      waitUntil(() -> follower.countFiles("checkpoint-") == keys.size());
      assertThrows(
          CompletionException.class, () -> follower.getStore().deleteCheckpoint("key-100").join());

      for (Member member : group.getOthers(follower)) {
        member.stop();
        member.wipeDisk();
      }
      for (Member member : group.getOthers(follower)) {
        member.start();
      }
      for (Member member : group.members) {
        waitUntil(() -> member.getStore().listCheckpoints().join().equals(keys));
        waitUntil(() -> member.countFiles("checkpoint-") == keys.size());
        keys.forEach(key ->
            assertArrayEquals(value, member.getStore().loadCheckpoint(key).join().orElseThrow()));
      }
    }
  }

  @Test
  void followersHaveEveryValueAfterAFlush() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      CoordinatorStore leader = group.waitForLeader().getStore();
      for (int count = 1; count <= 3000; count++) {
        var _ = leader.saveCheckpoint("key-" + count, createValue(2000, count));
        if (count % 100 == 0) {
          long startNanos = System.nanoTime();
          leader.flushCheckpoints().join();
          boolean timedOut = System.nanoTime() - startNanos >= 1_000_000_000;
          for (Member member : group.members) {
            assertTrue(timedOut || member.countFiles("checkpoint-") == count);
          }
        }
      }
      waitUntil(() ->
          group.members.stream().allMatch(member -> member.countFiles("checkpoint-") == 3000));
    }
  }
}
