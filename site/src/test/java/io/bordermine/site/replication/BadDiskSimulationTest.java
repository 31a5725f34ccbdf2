package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.DiskFault;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One of three disks blocks or fails, on a busy or an idle site, and another node restarts or hands
 * over shortly before or after that. The other two nodes must serve while the fault lasts.
 */
class BadDiskSimulationTest {
  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void twoIntactDisksKeepTheSiteWritable(DiskFault fault) {
    long firstSeed = Long.getLong("bordermine.seed", 1);
    LongStream.range(firstSeed, firstSeed + Long.getLong("bordermine.seeds", 40))
        .forEach(seed -> new Scenario(seed, fault).runRounds());
  }

  private static final class Scenario {
    private final long seed;
    private final DiskFault fault;
    private final SimulatedSite site;
    private final RandomGenerator random;
    private final List<Node> nodes;
    private final Map<String, Long> acknowledged = new TreeMap<>();
    private int batchCount;
    private boolean isBusy;

    Scenario(long seed, DiskFault fault) {
      this.seed = seed;
      this.fault = fault;
      site = new SimulatedSite(seed, 0);
      random = site.simulation.getRandom();
      nodes = new ArrayList<>(List.of(site.primary, site.replica, site.spare));
    }

    void runRounds() {
      site.startNodes();
      for (int round = 0; round < 3; round++) {
        Collections.shuffle(nodes, random);
        isBusy = random.nextBoolean();
        runRound(nodes.get(0), nodes.get(1));
      }
      acknowledged.forEach((batchId, sequence) ->
          assertEquals(
              batchId, site.getPrimary().getLog().getIndex().getHeader(sequence).batchId()));
    }

    private void runRound(Node bad, Node other) {
      runMillis(random.nextInt(3000));
      bad.disk.scheduleFault(random.nextInt(12), () -> bad.disk.setFault(fault));
      runMillis(random.nextInt(random.nextBoolean() ? 100 : 20_000));
      boolean hasRestarted = random.nextInt(4) > 0 || !other.isServing();
      boolean isInTransit =
          isBusy
              && bad == site.getPrimary()
              && other == site.getReplica()
              && !bad.getLog().hasFailedDisk();
      if (!hasRestarted) {
        site.sendDirective(
            site.getDirective().toBuilder()
                .setKnownEpoch(other.getLog().getEpoch())
                .setHandoverMemberId(other.getMember().getId()));
      } else {
        other.machine.crash();
        runMillis(random.nextInt(3000));
        other.start();
      }
      runMillis(2000);
      bad.disk.cancelFault();
      bad.disk.setFault(fault);
      runMillis(25_000);

      assertTrue(bad.getLog().hasFailedDisk(), this::toString);
      // A restarted replica may have served a record in transit, and then lost it with its disk.
      if (!(hasRestarted && isInTransit && hasLongestLog(bad))) {
        assertFalse(bad.isServing(), this::toString);
        requireService();
      }

      bad.disk.setFault(DiskFault.NONE);
      runMillis(5000);
      assertFalse(bad.getLog().hasFailedDisk(), this::toString);
      assertTrue(site.findNode(SiteRole.VOTING_SPARE).isPresent(), this::toString);
      requireService();
    }

    private boolean hasLongestLog(Node node) {
      long length = node.getLog().getState().loggedSequence();
      return nodes.stream()
          .allMatch(each -> each == node || each.getLog().getState().loggedSequence() < length);
    }

    private void requireService() {
      int acknowledgedCount = acknowledged.size();
      submitWrite();
      runMillis(500);
      assertTrue(acknowledged.size() > acknowledgedCount, this::toString);
      assertTrue(site.waitFor(site.getPrimary().confirmRead()), this::toString);
    }

    private void runMillis(int millis) {
      for (int remainingMillis = millis; remainingMillis > 0; remainingMillis -= 200) {
        if (isBusy) {
          submitWrite();
        }
        site.simulation.runFor(Duration.ofMillis(Math.min(200, remainingMillis)));
      }
    }

    private void submitWrite() {
      String batchId = "batch-" + batchCount++;
      if (site.getPrimary().machine.isRunning()) {
        var _ =
            site.getPrimary()
                .insertBatch(batchId)
                .thenAccept(result -> acknowledged.put(batchId, result.sequence()));
      }
    }

    @Override
    public String toString() {
      return "seed %d, %s at the first of %s".formatted(seed, fault, nodes);
    }
  }
}
