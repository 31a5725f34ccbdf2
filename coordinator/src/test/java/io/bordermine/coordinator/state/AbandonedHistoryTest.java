package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All three disks are replaced, and one of the former disks, with higher terms, returns later. */
@Tag("slow")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AbandonedHistoryTest {
  private static final byte[] FORMER_CATALOG = {1};
  private static final byte[] CURRENT_CATALOG = {2};

  /** Longer than an election takes. */
  private static final Duration ELECTION_WINDOW = Duration.ofSeconds(4);

  @TempDir private Path directory;

  /**
   * Saves {@link #CURRENT_CATALOG} after all disks were emptied or, with {@code restored},
   * restored.
   *
   * @return the first member's disk from just before that replacement
   */
  private static Path abandonHistory(RaftGroupFixture group, boolean restored) throws Exception {
    saveCatalog(group, FORMER_CATALOG);
    group.members.forEach(Member::stop);
    Map<Member, Path> backups = new HashMap<>();
    for (Member member : group.members) {
      backups.put(member, member.backUpDisk());
    }
    for (int restart = 0; restart < 3; restart++) {
      startMembers(group.members);
      saveCatalog(group, FORMER_CATALOG);
      group.members.forEach(Member::stop);
    }
    Path formerDisk = group.members.getFirst().backUpDisk();
    for (var backup : backups.entrySet()) {
      if (restored) {
        backup.getKey().restoreDisk(backup.getValue());
      } else {
        backup.getKey().wipeDisk();
      }
    }
    startMembers(group.members);
    saveCatalog(group, CURRENT_CATALOG);
    return formerDisk;
  }

  private static void startMembers(List<Member> members) throws Exception {
    for (Member member : members) {
      member.start();
    }
  }

  private static void saveCatalog(RaftGroupFixture group, byte[] catalog) throws Exception {
    group.waitUntilReady();
    group.publishNextCut();
    StoreFixtures.saveCatalog(group.waitForLeader().getStore(), catalog).join();
    var cut = group.publishNextCut();
    for (Member member : group.members) {
      waitUntil(() -> member.getStore().getState().getPublishedCut().equals(cut));
    }
  }

  private static void assertCurrentCatalog(List<Member> members) throws InterruptedException {
    for (Member member : members) {
      waitUntil(member::isReady);
      assertArrayEquals(CURRENT_CATALOG, StoreFixtures.getCatalog(member.getStore()), member.id);
    }
  }

  private static List<Long> countAbandonedLogs(RaftGroupFixture group) {
    return group.members.stream().map(member -> member.countFiles("raft.abandoned")).toList();
  }

  @ParameterizedTest
  @CsvSource({"false,true", "true,true", "false,false"})
  void formerDiskCatchesUp(boolean restored, boolean allRestart) throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      Path formerDisk = abandonHistory(group, restored);
      List<Member> restarted = allRestart ? group.members : group.members.subList(0, 1);
      restarted.forEach(Member::stop);
      restarted.getFirst().restoreDisk(formerDisk);
      startMembers(restarted);
      assertCurrentCatalog(group.members);
      assertEquals(List.of(1L, 0L, 0L), countAbandonedLogs(group));
    }
  }

  @Test
  void formerDiskCatchesUpWhileOneCoordinatorIsDead() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      Path formerDisk = abandonHistory(group, false);
      group.members.getLast().stop();
      // The survivors exchange promises within a few polls.
      Thread.sleep(ELECTION_WINDOW);
      Member returning = group.members.getFirst();
      returning.stop();
      returning.restoreDisk(formerDisk);
      returning.start();
      assertCurrentCatalog(group.members.subList(0, 2));
    }
  }

  @Test
  void twoHistoriesBesideAnEmptyDiskWaitForTheOperator() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      Path formerDisk = abandonHistory(group, false);
      group.members.forEach(Member::stop);
      Member returning = group.members.getFirst();
      returning.restoreDisk(formerDisk);
      group.members.getLast().wipeDisk();
      startMembers(group.members);
      String expectedProblem =
          "the Raft logs of a and of coordinators [b] have different histories: on the machine whose disk is outdated, run `bordermine cluster stop`, empty the data directory, and run `bordermine cluster start`";
      waitUntil(() -> returning.getStore().findProblem().equals(Optional.of(expectedProblem)));
      Thread.sleep(ELECTION_WINDOW);
      assertEquals(Optional.empty(), group.findLeader());
      assertEquals(List.of(0L, 0L, 0L), countAbandonedLogs(group));

      returning.stop();
      returning.wipeDisk();
      returning.start();
      assertCurrentCatalog(group.members);
    }
  }
}
