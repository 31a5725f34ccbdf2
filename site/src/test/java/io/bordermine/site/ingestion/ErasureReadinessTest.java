package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.StoredItems;
import io.bordermine.site.partitions.DayRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once an erasure has returned, no ready node has the items in a file. */
final class ErasureReadinessTest {
  private final SimulatedSite site = SimulatedSite.startWithSpare(0);
  private final LoadingSite loader = new LoadingSite(site);

  @BeforeEach
  void insertReceipts() {
    loader.writeBatch("date=2026-03-02&operation=insert", "1=tea", "7=secret");
    site.runSeconds(2);
  }

  @ParameterizedTest
  @CsvSource({
    "primary,pause",
    "replica,pause",
    "spare,pause",
    "primary,isolate",
    "replica,isolate",
    "spare,isolate"
  })
  void absentNodeIsNotReadyWithTheItems(String host, String fault) {
    Node absent =
        switch (host) {
          case "primary" -> site.primary;
          case "replica" -> site.replica;
          default -> site.spare;
        };
    if (fault.equals("pause")) {
      absent.machine.pause();
    } else {
      site.simulation.getNetwork().isolateHost(host);
    }
    Node writer = absent == site.primary ? site.replica : site.primary;
    site.waitUntilPair(writer, absent == site.spare ? site.replica : site.spare);
    assertEquals(List.of(host), eraseReceipt(writer));
    assertTrue(hasItems(absent));
    assertFalse(isReady(absent));

    if (fault.equals("pause")) {
      absent.machine.resume();
    } else {
      site.simulation.getNetwork().clearFaults();
    }
    site.waitUntil(() -> isReady(absent));
    assertFalse(hasItems(absent));
  }

  @Test
  void erasureOutwaitsTheLeaseOfANodeThatRefusesConnections() {
    site.spare.machine.crash();
    long startNanos = site.simulation.getNanoTime();
    assertEquals(List.of("spare"), eraseReceipt(site.primary));
    assertTrue(site.simulation.getNanoTime() - startNanos >= Duration.ofSeconds(8).toNanos());
  }

  @Test
  void nodesStayReadyWhileIdleAndAfterTheLossOfOthers() {
    List<Node> nodes = List.of(site.primary, site.replica, site.spare);
    Duration duration = Duration.ofSeconds(30);
    assertFalse(site.simulation.runUntil(() -> !nodes.stream().allMatch(this::isReady), duration));
    for (Node lost : List.of(site.spare, site.replica)) {
      lost.machine.losePower();
      assertFalse(site.simulation.runUntil(() -> !isReady(site.primary), duration));
    }
  }

  @Test
  void returningNodeWithAnArchiveIsNotReadyUntilThatIsRemoved() throws IOException {
    String archiveName = "archive-1-000000000001.log";
    site.spare.disk.mount().open(archiveName).close();
    site.spare.disk.mount().syncDirectory();
    site.spare.machine.losePower();
    assertEquals(List.of("spare"), eraseReceipt(site.primary));
    site.spare.start();
    assertFalse(site.simulation.runUntil(() -> isReady(site.spare), Duration.ofSeconds(30)));
    assertTrue(site.spare.getLog().findErasureProblem().contains("archive-1-*"));
    site.spare.disk.mount().delete(archiveName);
    site.waitUntil(() -> isReady(site.spare));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatIsArchivedAfterAnErasureIsReadyOnlyIfItHadThatErasure(boolean hadErasure)
      throws IOException {
    if (hadErasure) {
      eraseReceipt(site.primary);
    }
    SimulatedDisk.Snapshot backup = site.replica.disk.takeSnapshot();
    site.insertBatch("abandoned");
    site.runSeconds(5);
    site.spare.machine.losePower();
    restoreCopies(backup);
    site.insertBatch("new");
    if (!hadErasure) {
      eraseReceipt(site.getPrimary());
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      site.spare.start();
      site.runSeconds(30);
      assertTrue(
          site.spare.disk.mount().listFiles().stream()
              .anyMatch(name -> name.startsWith("archive-1-")));
      assertEquals(hadErasure, isReady(site.spare), site.spare.getLog()::findErasureProblem);
      site.spare.machine.losePower();
    }
  }

  private void restoreCopies(SimulatedDisk.Snapshot backup) {
    site.primary.restartWith(disk -> disk.restoreSnapshot(backup));
    site.replica.restartWith(disk -> disk.restoreSnapshot(backup));
    site.restoreSite(site.primary, site.replica);
    site.waitUntilWritable();
  }

  /** Returns the offline nodes. */
  private List<String> eraseReceipt(Node primary) {
    return site.waitFor(primary.getService().getErasures().eraseReceipt("7", DayRange.ALL, false))
        .offlineNodes();
  }

  private boolean isReady(Node node) {
    return (node.isServing() || node.getLog().isSpare())
        && node.getLog().findErasureProblem().isEmpty();
  }

  private static boolean hasItems(Node node) {
    try {
      return StoredItems.readItems(node.disk).contains("secret");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
