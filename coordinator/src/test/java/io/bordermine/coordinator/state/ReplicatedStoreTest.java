package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.ClusterStateStore.LeaderState;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.raft.RaftSettings;
import io.bordermine.core.Cut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ReplicatedStoreTest {
  /** Longer than an election takes. */
  private static final Duration ELECTION_WINDOW = Duration.ofMillis(3500);

  @TempDir Path directory;

  private static LeaderState waitForState(RaftGroupFixture group) throws InterruptedException {
    return RaftGroupFixture.waitForValue(() -> group.findLeader().flatMap(Member::findState));
  }

  @Test
  void followersCopyLargeAttachmentWhileCutsArePublished() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      byte[] attachment = new byte[100 << 20];
      new Random(1).nextBytes(attachment);
      Member leader = group.waitForLeader();
      var save = StoreFixtures.saveResult(leader.getStore(), "result", attachment);
      for (Member follower : group.getOthers(leader)) {
        waitUntil(() -> {
          assertDoesNotThrow(group::publishNextCut);
          return follower.countFiles("attachment-") == 1
              && follower.getStore().getDocuments().findDocument("result").isPresent();
        });
        assertArrayEquals(
            attachment, StoreFixtures.readResult(follower.getStore(), "result").join());
      }
      save.join();
    }
  }

  @Test
  void isolatedLeaderConfirmsNothingAndItsSuccessorHasAllState() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      byte[] catalog = new byte[DocumentStore.MAX_DOCUMENT_BYTES];
      byte[] attachment = new byte[2 * Frames.CHUNK_BYTES + 1];
      new Random(1).nextBytes(catalog);
      new Random(2).nextBytes(attachment);
      Member leader = group.waitForLeader();
      StoreFixtures.saveCatalog(leader.getStore(), catalog).join();
      StoreFixtures.saveResult(leader.getStore(), "result", attachment).join();
      Cut cut = group.publishNextCut();
      for (Member follower : group.getOthers(leader)) {
        waitUntil(() -> follower.countFiles("attachment-") == 1);
        waitUntil(() -> follower.getStore().getState().getPublishedCut().equals(cut));
      }

      leader.isolated = true;
      assertFalse(leader.tryPublish(cut), "an unchanged cut also needs a majority");

      LeaderState state = waitForState(group);
      assertEquals(cut, state.published());
      assertFalse(state.possiblyStale());
      CoordinatorStore successor = group.waitForLeader().getStore();
      assertArrayEquals(catalog, StoreFixtures.getCatalog(successor));
      assertArrayEquals(attachment, StoreFixtures.readResult(successor, "result").join());
      leader.isolated = false;
      waitUntil(() -> leader.getStore().getLeaderId().equals(successor.getLeaderId()));
    }
  }

  @Test
  void electionsResumeAfterNoMemberCouldPersistItsTerm() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Cut cut = group.publishNextCut();
      // A directory with the name of the temporary file makes each write of the term fail.
      List<Path> blockers = new ArrayList<>();
      for (Member member : group.members) {
        blockers.add(getLogDirectory(member).resolve("raft-meta.tmp"));
        Files.createDirectories(blockers.getLast().resolve("child"));
        member.isolated = true;
      }
      waitUntil(() -> group.members.stream().allMatch(member -> member.findState().isEmpty()));
      group.members.forEach(member -> member.isolated = false);
      Thread.sleep(ELECTION_WINDOW.multipliedBy(2));
      assertTrue(group.findLeader().isEmpty());

      for (Path blocker : blockers) {
        FileUtils.deleteFully(blocker);
      }
      assertEquals(cut, waitForState(group).published());
    }
  }

  /** Ratis leaves empty files when the disks are full during an election. */
  @ParameterizedTest
  @ValueSource(strings = {"", "term=q\nvotedFor=a\n"})
  void unreadableTermFilesLoseNoState(String content) throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      byte[] catalog = {1, 2, 3};
      StoreFixtures.saveCatalog(group.waitForLeader().getStore(), catalog).join();
      Cut cut = group.publishNextCut();
      group.members.forEach(Member::stop);
      for (Member member : group.members) {
        Files.writeString(getLogDirectory(member).resolve("raft-meta"), content);
        member.start();
      }
      assertEquals(cut, waitForState(group).published());
      assertArrayEquals(catalog, StoreFixtures.getCatalog(group.waitForLeader().getStore()));
    }
  }

  private static Path getLogDirectory(Member member) {
    return member.createSettings().getLogDirectory();
  }

  @Test
  void oldDiskAndLaggingFollowerElectNoLeader() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.publishNextCut();
      Member restored = group.getOthers(group.waitForLeader()).getFirst();
      restored.stop();
      Path backup = restored.backUpDisk();
      restored.start();
      group.waitUntilReady();
      Member holder = group.getOthers(restored).getFirst();
      Member lagging = group.getOthers(restored).getLast();
      lagging.isolated = true;
      Cut cut = group.publishNextCut();

      holder.isolated = true;
      restored.stop();
      restored.restoreDisk(backup);
      restored.start();
      lagging.isolated = false;
      Thread.sleep(ELECTION_WINDOW.multipliedBy(2));
      assertEquals(Optional.empty(), group.findLeader());
      assertEquals(
          Optional.of(
              "this coordinator has restarted and waits for coordinators ["
                  + holder.id
                  + "]: run `bordermine cluster start` there, with an empty data directory if the machine is lost"),
          restored.getStore().findProblem());

      holder.isolated = false;
      assertEquals(cut, waitForState(group).published());
      group.waitUntilReady();
      assertEquals(cut, restored.getStore().getState().getPublishedCut());
    }
  }

  /** The two members' disks and memories are those of a joint restart that has lost nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRestartedMembersWaitForTheThird(boolean rebooted) throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member holder = group.members.getFirst();
      List<Member> restarted = group.getOthers(holder);
      StoreFixtures.saveCatalog(group.waitForLeader().getStore(), new byte[] {1}).join();

      // One member runs on another machine meanwhile, or its disk is restored afterwards.
      Member moved = restarted.getFirst();
      Member lagging = restarted.getLast();
      moved.stop();
      Path backup = moved.backUpDisk();
      Path formerMemory = Files.move(moved.memoryDirectory, directory.resolve("former-memory"));
      moved.start();
      group.waitUntilReady();
      lagging.stop();
      group.publishNextCut();
      StoreFixtures.saveCatalog(group.waitForLeader().getStore(), new byte[] {2}).join();
      holder.stop();
      moved.stop();
      moved.restoreDisk(backup);
      FileUtils.deleteFully(moved.memoryDirectory);
      if (rebooted) {
        FileUtils.deleteFully(lagging.memoryDirectory);
      } else {
        Files.move(formerMemory, moved.memoryDirectory);
      }

      moved.start();
      lagging.start();
      Thread.sleep(ELECTION_WINDOW.multipliedBy(2));
      assertEquals(
          Optional.empty(),
          group.findLeader().map(leader -> StoreFixtures.getCatalog(leader.getStore())[0]));
      holder.start();
      assertArrayEquals(new byte[] {2}, StoreFixtures.getCatalog(group.waitForLeader().getStore()));
    }
  }

  @Test
  void oneIntactDiskRestoresAllThreeCoordinators() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      Cut cut = group.publishNextCut();
      List<Member> followers = group.getOthers(group.waitForLeader());
      group.members.forEach(Member::stop);
      for (Member follower : followers) {
        follower.wipeDisk();
        follower.start();
      }
      Thread.sleep(ELECTION_WINDOW);
      assertEquals(Optional.empty(), group.findLeader());
      for (Member member : group.members) {
        if (!followers.contains(member)) {
          member.start();
        }
      }
      LeaderState state = waitForState(group);
      assertEquals(cut, state.published());
      assertTrue(state.possiblyStale());
    }
  }

  @Test
  void survivorsRestartInTurnWithEmptyDisksWhileOneCoordinatorIsDead() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member dead = group.waitForLeader();
      dead.stop();
      for (Member survivor : group.getOthers(dead)) {
        Cut cut = group.publishNextCut();
        // The survivors exchange promises within a few polls.
        Thread.sleep(ELECTION_WINDOW);
        survivor.stop();
        survivor.wipeDisk();
        survivor.start();
        waitUntil(survivor::isReady);
        assertEquals(cut, survivor.getStore().getState().getPublishedCut());
      }
      Cut cut = group.publishNextCut();
      dead.start();
      group.waitUntilReady();
      assertEquals(cut, dead.getStore().getState().getPublishedCut());
    }
  }

  @Test
  void logIsCompactedAndFollowerRecoversFromCorruptionOfEachFileType() throws Exception {
    try (var group = new RaftGroupFixture(directory, 600)) {
      for (int i = 0; i < RaftSettings.SNAPSHOT_INTERVAL_ENTRIES + 10; i++) {
        group.publishNextCut();
      }
      for (String prefix : List.of("log_inprogress", "snapshot", "raft-meta")) {
        Cut cut = group.publishNextCut();
        Member follower = group.getOthers(group.waitForLeader()).getFirst();
        follower.stop();
        List<Path> files = findFiles(follower, prefix);
        assertFalse(files.isEmpty(), prefix);
        for (Path file : files) {
          byte[] bytes = Files.readAllBytes(file);
          bytes[bytes.length / 2] ^= 1;
          Files.write(file, bytes);
        }
        follower.start();
        waitUntil(follower::isReady);
        assertEquals(cut, follower.getStore().getState().getPublishedCut());
      }
      for (Member member : group.members) {
        member.stop();
        assertEquals(List.of(), findFiles(member, "log_0-"));
      }
    }
  }

  private static List<Path> findFiles(Member member, String prefix) throws IOException {
    return member.listFiles().stream()
        .filter(file -> file.getFileName().toString().startsWith(prefix))
        .toList();
  }
}
