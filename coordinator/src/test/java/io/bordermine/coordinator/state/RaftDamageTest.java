package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.coordinator.state.raft.RaftSettings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Raft log is replaced only if it is damaged and the peers have its entries. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class RaftDamageTest {
  private static final byte[] CATALOG = {1, 2, 3};

  /** Covers several attempts to start the Raft server, and an election. */
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(4);

  @TempDir private Path directory;

  /** Returns stopped members with equal logs. */
  private RaftGroupFixture createStoppedGroup(boolean withSnapshot) throws Exception {
    var group = new RaftGroupFixture(directory, 3);
    group.waitUntilReady();
    StoreFixtures.saveCatalog(group.waitForLeader().getStore(), CATALOG).join();
    StoreFixtures.saveResult(group.waitForLeader().getStore(), "result", CATALOG).join();
    if (withSnapshot) {
      // An election starts a segment, and the snapshot then deletes the first one.
      group.members.forEach(Member::stop);
      startMembers(group);
      for (int index = 0; index < RaftSettings.SNAPSHOT_INTERVAL_ENTRIES + 10; index++) {
        group.publishNextCut();
      }
    }
    var cut = group.publishNextCut();
    for (Member member : group.members) {
      waitUntil(() -> member.getStore().getState().getPublishedCut().equals(cut));
      waitUntil(() -> member.countFiles("attachment-") == 1);
    }
    // Otherwise the last two would elect a leader, and log more than the first.
    group.members.forEach(member -> member.isolated = true);
    group.members.forEach(Member::stop);
    group.members.forEach(member -> member.isolated = false);
    return group;
  }

  private static void startMembers(RaftGroupFixture group) throws IOException {
    for (Member member : group.members) {
      member.start();
    }
  }

  private static Path findFile(Member member, String pattern) throws IOException {
    return member.listFiles().stream()
        .filter(file -> file.getFileName().toString().matches(pattern))
        .findFirst()
        .orElseThrow();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private static void assertRecovered(RaftGroupFixture group, long expectedReplacementCount)
      throws InterruptedException {
    group.waitUntilReady();
    for (Member member : group.members) {
      assertArrayEquals(CATALOG, StoreFixtures.getCatalog(member.getStore()));
      assertArrayEquals(CATALOG, StoreFixtures.readResult(member.getStore(), "result").join());
    }
    assertEquals(
        expectedReplacementCount,
        group.members.stream().mapToLong(member -> member.countFiles("raft.corrupt")).sum());
  }

  private static void assertRefused(RaftGroupFixture group, Member damaged)
      throws InterruptedException {
    Thread.sleep(RETRY_WINDOW);
    assertEquals(Optional.empty(), group.findLeader());
    String problem = damaged.getStore().findProblem().orElseThrow();
    assertTrue(problem.contains("empty data directory"), problem);
    assertEquals(0, damaged.countFiles("raft.corrupt"));
  }

  @Test
  void failedStartsOfAllMembersLoseNothing() throws Exception {
    try (var group = createStoppedGroup(false)) {
      // A directory with content makes the deletion of the file with its name fail.
      List<Path> blockers = new ArrayList<>();
      for (Member member : group.members) {
        blockers.add(member.createSettings().getLogDirectory().resolve("raft-meta.tmp"));
        Files.createDirectories(blockers.getLast().resolve("child"));
      }
      startMembers(group);
      Thread.sleep(RETRY_WINDOW);
      for (Path blocker : blockers) {
        FileUtils.deleteFully(blocker);
      }
      assertRecovered(group, 0);
    }
  }

  @Test
  void lockOfAFormerServerLosesNothing() throws Exception {
    try (var group = createStoppedGroup(false)) {
      Member member = group.members.getFirst();
      Path lockFile = member.createSettings().getLogDirectory().resolveSibling("in_use.lock");
      try (var channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
          var _ = channel.lock()) {
        startMembers(group);
        Thread.sleep(RETRY_WINDOW);
      }
      assertRecovered(group, 0);
    }
  }

  @Test
  void emptyDigestsAndMissingTermFilesLoseNothing() throws Exception {
    try (var group = createStoppedGroup(true)) {
      for (Member member : group.members) {
        Files.write(findFile(member, "snapshot.*\\.md5"), new byte[0]);
        Files.delete(findFile(member, "raft-meta"));
      }
      startMembers(group);
      assertRecovered(group, 0);
    }
  }

  @Test
  void tornTailsOfAllMembersAreDropped() throws Exception {
    try (var group = createStoppedGroup(false)) {
      for (Member member : group.members) {
        byte[] tornEntry = Arrays.copyOf(new byte[] {40, 8, 1, 16}, 4096);
        Files.write(findFile(member, "log_inprogress.*"), tornEntry, StandardOpenOption.APPEND);
      }
      startMembers(group);
      assertRecovered(group, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress.*", "snapshot[0-9._]*"})
  void corruptionOnAllMembersIsRefusedAndChangesNoFile(String pattern) throws Exception {
    try (var group = createStoppedGroup(pattern.startsWith("snapshot"))) {
      Map<Path, byte[]> corruptFiles = new HashMap<>();
      for (Member member : group.members) {
        Path file = findFile(member, pattern);
        flipBit(file, 20);
        corruptFiles.put(file, Files.readAllBytes(file));
      }
      startMembers(group);
      assertRefused(group, group.members.getFirst());
      for (var file : corruptFiles.entrySet()) {
        assertArrayEquals(file.getValue(), Files.readAllBytes(file.getKey()));
      }

      // One intact log has all entries of the other two.
      flipBit(findFile(group.members.getFirst(), pattern), 20);
      assertRecovered(group, 2);
    }
  }

  @Test
  void unreadableLogIsKeptWhileAPeerHasLostItsDisk() throws Exception {
    try (var group = createStoppedGroup(false)) {
      Member damaged = group.members.getFirst();
      Path segment = findFile(damaged, "log_inprogress.*");
      Path intactSegment = Files.move(segment, directory.resolve("segment"));
      // Each read of a directory fails.
      Files.createDirectory(segment);
      group.members.getLast().wipeDisk();
      startMembers(group);
      assertRefused(group, damaged);

      damaged.stop();
      Files.delete(segment);
      Files.move(intactSegment, segment);
      damaged.start();
      assertRecovered(group, 0);
    }
  }

  @Test
  void unreadableLogIsCopiedFromIntactPeers() throws Exception {
    try (var group = createStoppedGroup(false)) {
      Path segment = findFile(group.members.getFirst(), "log_inprogress.*");
      Files.delete(segment);
      Files.createDirectory(segment);
      startMembers(group);
      assertRecovered(group, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lossOfTwoDisksIsRecordedButNotOfOne(int lostCount) throws Exception {
    try (var group = createStoppedGroup(true)) {
      for (Member member : group.members.subList(0, lostCount)) {
        member.wipeDisk();
      }
      startMembers(group);
      assertRecovered(group, 0);
      Member leader = group.waitForLeader();
      StoreFixtures.saveCatalog(leader.getStore(), CATALOG).join();
      leader.stop();
      assertEquals(
          lostCount == 2,
          LossNotice.findWarning(group.waitForLeader().getStore().getDocuments()).isPresent());
    }
  }

  @Test
  void missingLogsBesideSavedRowsAreRefused() throws Exception {
    try (var group = createStoppedGroup(false)) {
      for (Member member : group.members) {
        FileUtils.deleteFully(member.createSettings().directory());
      }
      startMembers(group);
      assertRefused(group, group.members.getFirst());
      group.members.forEach(member -> assertEquals(1, member.countFiles("attachment-")));
    }
  }
}
