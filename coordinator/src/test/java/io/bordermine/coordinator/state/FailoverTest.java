package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.ClusterStateStore.LeaderState;
import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.core.Cut;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.runtime.transport.LinkLimit;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When three coordinators change their leader, and when they must not. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailoverTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOfBothFollowersMakesSitesUncertainOnlyWithOldDisks(boolean oldDisks)
      throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      group.publishNextCut();
      Member leader = group.waitForLeader();
      Map<Member, Path> backups = new LinkedHashMap<>();
      for (Member follower : group.getOthers(leader)) {
        backups.put(follower, follower.backUpDisk());
      }
      for (int round = 0; round < 2; round++) {
        Cut cut = group.publishNextCut();
        waitUntil(() ->
            group.members.stream()
                .allMatch(member -> member.getStore().getState().getPublishedCut().equals(cut)));
      }
      long leadershipId = StoreFixtures.getLeadershipId(leader.getStore());
      backups.keySet().forEach(Member::stop);
      waitUntil(() -> leader.findState().isEmpty());
      for (var backup : backups.entrySet()) {
        if (oldDisks) {
          backup.getKey().restoreDisk(backup.getValue());
        }
        backup.getKey().start();
      }
      Member successor = group.waitForLeader();
      assertTrue(successor.findState().orElseThrow().possiblyStale());
      successor.getStore().reportEvidence(StoreFixtures.createEchoes(2, leadershipId));
      assertEquals(oldDisks, !successor.getStore().listUncertainMembers().join().isEmpty());
    }
  }

  @Test
  void leaderYieldsToAFollowerThatReachesMoreSites() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Cut cut = group.publishNextCut();
      Member follower = group.getOthers(group.waitForLeader()).getLast();
      follower.getStore().reportCopies(List.of(CopyStatus.newBuilder().setSite("site-0").build()));
      LeaderState state = RaftGroupFixture.waitForValue(follower::findState);
      assertEquals(cut, state.published());
      assertFalse(state.possiblyStale());
    }
  }

  @Test
  void largeCatalogOverASlowLinkCausesNoElection() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3, new LinkLimit(20, 10))) {
      group.waitUntilReady();
      Member leader = group.waitForLeader();
      long term = leader.findState().orElseThrow().term();
      byte[] catalog = new byte[3 << 20];
      new Random(1).nextBytes(catalog);
      CompletableFuture<?> save = StoreFixtures.saveCatalog(leader.getStore(), catalog);
      int publicationCount = 0;
      for (; !save.isDone(); publicationCount++) {
        group.publishNextCut();
      }
      save.join();
      assertTrue(publicationCount > 10, "publicationCount " + publicationCount);
      waitUntil(() ->
          group.members.stream()
              .allMatch(
                  member -> Arrays.equals(catalog, StoreFixtures.getCatalog(member.getStore()))));
      assertEquals(Optional.of(term), leader.findState().map(LeaderState::term));
    }
  }

  /** A restarted server would need both peers before it votes again. */
  @Test
  void candidateWithoutVotesDoesNotRestartItsServer() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member follower = group.getOthers(group.waitForLeader()).getFirst();
      follower.isolated = true;
      Optional<String> noLeader = Optional.of("the coordinators have no leader");
      waitUntil(() -> follower.getStore().findProblem().equals(noLeader));
      for (int check = 0; check < 70; check++) {
        Thread.sleep(100);
        assertEquals(noLeader, follower.getStore().findProblem());
      }
    }
  }
}
