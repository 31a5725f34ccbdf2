package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.StoreFixtures.createCut;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.log.LocalStateLog;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site is either at its last published position or named as uncertain. */
class UncertainSitesTest {
  private static final Set<String> ALL_SITES = Set.of("site-0", "site-1");

  private final SimulatedDisk memory = new SimulatedDisk(new Random(1));

  private SingleStoreFixture createPublishedFixture() throws IOException {
    var fixture = new SingleStoreFixture(1, 2, memory);
    fixture.store.setFoundingSites(List.copyOf(ALL_SITES));
    long leadershipId = fixture.echoedLeadershipId;
    fixture.store.reportEvidence(
        StoreFixtures.createEchoes(2, leadershipId).stream()
            .map(echo -> echo.toBuilder().setFirstLeadershipId(leadershipId).build())
            .toList());
    fixture.publishCut(createCut(2, 5));
    return fixture;
  }

  @Test
  void retiredSiteReturnsAtItsPublishedPosition() throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    fixture.waitFor(fixture.store.changeMembership(editor -> editor.retireSite("site-0")));
    fixture.waitFor(
        fixture.store.changeMembership(editor -> editor.addSite(fixture.sites.getFirst())));
    assertEquals(createCut(2, 5), fixture.getState().published());
    assertEquals(Set.of(), fixture.getState().uncertainSites());
  }

  @Test
  void siteThatWasRetiredWithoutItsPositionIsTheOnlyUncertainOne() throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    fixture.waitFor(
        fixture.store.changeMembership(editor -> {
          StateChange.Builder change = editor.retireSite("site-0");
          change.getEventsBuilder(0).clearRetiredPosition();
          return change;
        }));
    for (String site : List.of("site-0", "new")) {
      fixture.waitFor(
          fixture.store.changeMembership(editor -> editor.addSite(StoreFixtures.createSite(site))));
    }
    fixture.restartStore();
    assertEquals(Set.of("site-0"), fixture.getState().uncertainSites());
  }

  @Test
  void processRestartNeedsNoSiteButRebootNeedsConfirmation() throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    for (int restart = 0; restart < 2; restart++) {
      fixture.restartStore();
      assertEquals(Set.of(), fixture.getState().uncertainSites());
    }
    memory.wipe();
    fixture.restartStore();
    assertEquals(ALL_SITES, fixture.getState().uncertainSites());
    fixture.waitFor(StoreFixtures.saveCatalog(fixture.store, new byte[1]));
    fixture.restartStore();
    assertEquals(ALL_SITES, fixture.getState().uncertainSites());
    fixture.store.reportEvidence(StoreFixtures.createEchoes(2, fixture.echoedLeadershipId));
    fixture.waitFor(fixture.store.confirmCut(Set.of()));
    assertEquals(Set.of(), fixture.getState().uncertainSites());
  }

  @Test
  void oldEmptyOrCorruptDiskIsNeverTakenForACurrentOne() throws IOException {
    int certainCount = 0;
    for (long seed = 0; seed < 100; seed++) {
      memory.wipe();
      var fixture = new SingleStoreFixture(seed, 2, memory);
      SimulatedDisk disk = fixture.node.getDisk();
      RandomGenerator random = fixture.simulation.getRandom();
      List<SimulatedDisk.Snapshot> backups = new ArrayList<>();
      long sequence = 0;
      for (int round = 0; round < 20; round++) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          fixture.publishCut(createCut(2, ++sequence));
          backups.add(disk.takeSnapshot());
        }
        fixture.node.crash();
        switch (random.nextInt(6)) {
          case 0 -> disk.wipe();
          case 1 -> disk.corruptRandomFile();
          case 2 -> memory.corruptRandomFile();
          case 3 ->
              disk.restoreSnapshot(
                  backups.reversed().get(random.nextInt(Math.min(5, backups.size()))));
          default -> {}
        }
        fixture.restartStore();
        if (!fixture.getState().uncertainSites().equals(ALL_SITES)) {
          certainCount++;
          assertEquals(createCut(2, sequence), fixture.getState().published(), "seed " + seed);
        }
      }
    }
    assertTrue(certainCount > 500, "certainCount " + certainCount);
  }

  @Test
  void corruptStateFilesAreRefusedAndAnEmptyDiskMakesEverySiteUncertain() throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    SimulatedDisk disk = fixture.node.getDisk();
    disk.corruptFile(LocalStateLog.LOG_FILE, 20);
    disk.corruptFile(LocalStateLog.BACKUP_FILE, 20);
    byte[] expected = disk.takeSnapshot().files().get(LocalStateLog.LOG_FILE);
    String message = assertThrows(IOException.class, fixture::restartStore).toString();
    assertTrue(message.contains("empty data directory"), message);
    assertArrayEquals(expected, disk.takeSnapshot().files().get(LocalStateLog.LOG_FILE));
    disk.wipe();
    fixture.restartStore();
    assertEquals(ALL_SITES, fixture.getState().uncertainSites());
  }

  @Test
  void unreadableRunIdMakesEverySiteUncertain() throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    fixture.faults.isUnreadable = "run-id"::equals;
    fixture.restartStore();
    assertEquals(ALL_SITES, fixture.getState().uncertainSites());
  }

  @Test
  void publicationConfirmsOnlyTheSitesThatItNames() throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    memory.wipe();
    fixture.restartStore();
    fixture.publishCut(createCut(1, 6));
    fixture.restartStore();
    assertEquals(Set.of("site-1"), fixture.getState().uncertainSites());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 42})
  void currentDiskIsUncertainUnlessASiteEchoesAKnownLeadership(long echo) throws IOException {
    SingleStoreFixture fixture = createPublishedFixture();
    fixture.echoedLeadershipId = echo;
    fixture.restartStore();
    assertEquals(ALL_SITES, fixture.getState().uncertainSites());
    fixture.restartStore();
    assertEquals(ALL_SITES, fixture.getState().uncertainSites());
  }

  @Test
  void echoesOfHalfTheSitesProveTheDisk() throws IOException {
    var fixture = new SingleStoreFixture(1, 4, memory);
    fixture.publishCut(createCut(4, 5));
    long leadershipId = fixture.echoedLeadershipId;
    fixture.echoedLeadershipId = 0;
    fixture.restartStore();
    fixture.store.reportEvidence(StoreFixtures.createEchoes(1, leadershipId));
    assertEquals(4, fixture.waitFor(fixture.store.listUncertainMembers()).size());

    fixture.store.reportEvidence(StoreFixtures.createEchoes(2, leadershipId));
    assertEquals(Set.of(), fixture.waitFor(fixture.store.listUncertainMembers()));
  }
}
