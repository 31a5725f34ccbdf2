package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.core.Cut;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.LogWorkerStall;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose disk does not work leaves the group to its followers. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class LeaderDiskTest {
  @TempDir private Path directory;

  private static void assertReplaced(RaftGroupFixture group, Member leader)
      throws InterruptedException {
    waitUntil(() -> leader.findState().isEmpty());
    group.publishNextCut();
    assertNotEquals(leader, group.waitForLeader());
    assertFalse(leader.isReady());
  }

  @Test
  void leaderWithAFullDiskLeavesButTheLastTwoStay() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      leader.faults.noFreeSpace = true;
      assertReplaced(group, leader);

      group.members.forEach(member -> member.faults.noFreeSpace = true);
      Thread.sleep(3000);
      assertEquals(2, group.members.stream().filter(Member::isReady).count());
      group.members.forEach(member -> member.faults.noFreeSpace = false);
      group.waitUntilReady();
    }
  }

  @Test
  void leaderWithSlowSyncsHandsOverAndStaysInTheGroup() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      leader.faults.syncDelay = Duration.ofSeconds(2);
      waitUntil(() -> leader.findState().isEmpty());
      group.publishNextCut();
      assertNotEquals(leader, group.waitForLeader());
      group.waitUntilReady();
    }
  }

  @Test
  void leaderWhoseReadsFailLeaves() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      leader.faults.isUnreadable = _ -> true;
      var save = StoreFixtures.saveResult(leader.getStore(), "failed", new byte[100]);
      assertReplaced(group, leader);
      waitUntil(save::isCompletedExceptionally);
      StoreFixtures.saveResult(group.waitForLeader().getStore(), "saved", new byte[100]).get();

      leader.faults.isUnreadable = _ -> false;
      group.waitUntilReady();
    }
  }

  /** A watch would otherwise end as if its site group had been deleted. */
  @Test
  void leaderThatLeavesKeepsItsDocumentsForRunningRequests() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      var documents = leader.getStore().getDocuments();
      var saved = documents.saveDocument("group", new byte[] {1}).get();
      leader.faults.noFreeSpace = true;
      assertReplaced(group, leader);
      assertEquals(Optional.of(saved), documents.findDocument("group"));
    }
  }

  /** Ratis closes its server after a pause of 60 s, and after some write errors. */
  @Test
  void coordinatorWhoseIdleServerHasClosedItselfRejoins() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      Member follower = group.getOthers(leader).getFirst();
      // The check of the disk must have seen the last flush index.
      Thread.sleep(3000);
      var node = (Optional<?>) readField(readField(follower.getStore(), "log"), "node");
      ((RaftServer) readField(node.orElseThrow(), "server")).close();
      group.waitUntilReady();
      group.waitForLeader().stop();
      Cut cut = group.publishNextCut();
      assertEquals(cut, group.waitForLeader().getStore().getState().getPublishedCut());
    }
  }

  private static Object readField(Object target, String name) throws ReflectiveOperationException {
    Field field = target.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(target);
  }

  /** The audit log fails in the same way, so no request appends an entry. */
  @ParameterizedTest
  @ValueSource(strings = {"mkfifo", "mkdir"})
  void idleLeaderWhoseWritesBlockOrFailLeavesAndReturns(String command) throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      Path blocker = directory.resolve("blocker");
      assertEquals(0, new ProcessBuilder(command, blocker.toString()).start().waitFor());
      Path probe = leader.dataDirectory.resolve("write-probe.tmp");
      Path link = Files.createSymbolicLink(directory.resolve("link"), blocker);
      Files.move(link, probe, StandardCopyOption.ATOMIC_MOVE);
      try {
        assertReplaced(group, leader);
      } finally {
        Files.delete(probe);
        if (!Files.isDirectory(blocker)) {
          // A reader that comes and goes ends the wait of the FIFO's writers with an error.
          new RandomAccessFile(blocker.toFile(), "rw").close();
        }
      }
      group.waitUntilReady();
    }
  }

  @Test
  void leaderWithAStalledDiskLeavesAndReturns() throws Exception {
    try (var stall = new LogWorkerStall();
        var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      try {
        stall.stallServer(leader.id);
        var _ = leader.getStore().getDocuments().confirmLeadership();
        assertReplaced(group, leader);
      } finally {
        stall.endStall();
      }
      group.waitUntilReady();
    }
  }
}
