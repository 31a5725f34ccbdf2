package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.Uplink;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.CommittedLog;
import io.bordermine.systemtests.KnownBugs;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any machine that stays up tells a rebooted site whether a gap was a jump or a shutdown. */
class ClockJumpReportTest {
  private static final Duration GAP = Duration.ofDays(20);
  private static final String OTHER_SITE_HOST = "site-001-replica";

  @ParameterizedTest
  @CsvSource({
    "follower, 0, 3",
    "aggregator-0, 2, 1",
    "site-000-spare, 0, 1",
    "site-001-replica, 0, 1",
    "site-001-spare, 2, 3"
  })
  void oneRunningNodePreventsExpiry(String host, int aggregatorCount, int coordinatorCount) {
    for (Duration witnessSkew : List.of(GAP, Duration.ZERO)) {
      var test = new Fixture(aggregatorCount, coordinatorCount);
      SimulatedNode witness = test.findMachine(host);
      witness.setClockSkew(witnessSkew);
      test.rebootAfterGap(test.listMachinesExcept(witness));
      test.assertSuspended();
      var _ = test.site.primary().getIngestion().confirmClock();
      test.assertExpired();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-0", "aggregator-0", OTHER_SITE_HOST})
  void nodeThatRestartsWithoutARebootPreventsExpiry(String host) {
    var test = new Fixture(1, 1);
    SimulatedNode witness = test.findMachine(host);
    witness.crash();
    witness.setClockSkew(GAP);
    test.rebootAfterGap(test.listMachinesExcept(witness));
    test.cluster.startIfStopped(witness);
    test.assertSuspended();
  }

  @Test
  void jumpOutlastsARollingRebootWhileTheSiteIsOff() {
    var test = new Fixture(1, 3);
    test.copies.forEach(SimulatedNode::losePower);
    test.setAllClocks(GAP);
    for (SimulatedNode machine : test.listRunningMachines()) {
      test.runSeconds(20);
      test.rebootAfterGap(List.of(machine));
    }
    test.rebootAfterGap(test.copies);
    test.assertSuspended();
  }

  @Test
  void spareThatReconnectsWithItsSitePreventsExpiry() {
    var test = new Fixture(1, 1);
    SimulatedNode spare = test.findMachine("site-000-spare");
    test.cluster.simulation.getNetwork().isolateHost(spare.getHost());
    test.rebootAfterGap(test.listMachinesExcept(spare));
    test.copies.forEach(SimulatedNode::losePower);
    test.runSeconds(120);
    test.cluster.simulation.getNetwork().clearFaults();
    test.rebootAfterGap(test.copies);
    test.assertSuspended();
  }

  @Test
  void siteThatFollowsTheLeadersJumpDaysLaterExpiresNothing() {
    var test = new Fixture(0, 1);
    test.cluster.getLeader().machine.setClockSkew(GAP);
    for (int step = 0; step < 6; step++) {
      test.listRunningMachines().forEach(machine -> machine.advanceClocks(Duration.ofHours(12)));
      test.runSeconds(12);
    }
    test.rebootAfterGap(test.copies);
    test.setAllClocks(GAP.plusHours(72));
    test.assertSuspended();
  }

  /** A suspend stops the monotonic clock, and the wall clock is corrected after the resume. */
  @ParameterizedTest
  @CsvSource({
    "coordinator-0, false",
    "aggregator-0, false",
    "site-001-replica, false",
    "site-001-replica, true"
  })
  void suspendedMachineDoesNotSuspendExpiry(String host, boolean parentsReboot) {
    var test = new Fixture(2, 1);
    SimulatedNode suspended = test.findMachine(host);
    test.copies.forEach(SimulatedNode::losePower);
    suspended.pause();
    test.listMachinesExcept(suspended).forEach(machine -> machine.advanceClocks(GAP));
    test.runSeconds(20);
    if (parentsReboot) {
      for (String parent : List.of("coordinator-0", "aggregator-0", "aggregator-1")) {
        test.rebootAfterGap(List.of(test.findMachine(parent)));
      }
    }
    suspended.resume();
    test.rebootAfterGap(test.copies);
    test.runSeconds(60);
    suspended.setClockSkew(GAP);
    test.assertExpired();
  }

  @ParameterizedTest
  @CsvSource({
    "aggregator-0, 0",
    "aggregator-0, 40",
    "site-001-replica, 0",
    "site-001-replica, 40",
    "coordinator-0, 40",
    "coordinator-0, -3650"
  })
  void oneWrongClockAfterAShutdownDoesNotSuspendExpiry(String host, int skewDays) {
    var test = new Fixture(1, 1);
    test.rebootAfterGap(test.listRunningMachines());
    test.findMachine(host).setClockSkew(Duration.ofDays(skewDays));
    test.runSeconds(15);
    test.setAllClocks(GAP);
    test.assertExpired();
  }

  @Test
  void jumpOfOnlyTheLeaderDoesNotSuspendExpiryAfterItsCorrection() {
    var test = new Fixture(0, 1);
    test.copies.forEach(SimulatedNode::losePower);
    test.listRunningMachines().forEach(machine -> machine.advanceClocks(GAP));
    test.runSeconds(20);
    test.cluster.getLeader().machine.setClockSkew(GAP.plusDays(5));
    test.rebootAfterGap(test.copies);
    test.runSeconds(90);
    test.setAllClocks(GAP);
    test.assertExpired();
  }

  @Test
  void confirmedJumpDoesNotSuspendExpiryAfterALaterShutdown() {
    var test = new Fixture(1, 3);
    test.setAllClocks(Duration.ofDays(3));
    test.assertSuspended();
    var _ = test.site.primary().getIngestion().confirmClock();
    test.runSeconds(20);
    test.copies.forEach(SimulatedNode::losePower);
    test.listRunningMachines().forEach(machine -> machine.advanceClocks(GAP.minusDays(3)));
    test.rebootAfterGap(test.copies);
    test.assertExpired();
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 20})
  void correctedLeaderClockDoesNotSuspendExpiryAfterAShutdown(int skewDays) {
    var test = new Fixture(1, 3);
    test.copies.forEach(SimulatedNode::losePower);
    test.listRunningMachines().forEach(machine -> machine.advanceClocks(GAP));
    test.cluster.getLeader().machine.setClockSkew(GAP.plusDays(skewDays));
    test.runSeconds(60);
    test.setAllClocks(GAP);
    test.rebootAfterGap(test.copies);
    test.assertExpired();
  }

  @Test
  void heartbeatsOmitAJumpOnceTheLeaderAnnouncesIt() {
    var test = new Fixture(0, 1);
    var byteCount = new AtomicLong();
    test.cluster
        .simulation
        .getNetwork()
        .addTap(message -> {
          if (message.source().equals(OTHER_SITE_HOST)
              && message.service().equals(Uplink.SERVICE)) {
            byteCount.accumulateAndGet(message.payload().length, Math::max);
          }
        });
    test.runSeconds(20);
    long expectedByteCount = byteCount.get();
    test.setAllClocks(GAP);
    test.runSeconds(20);
    byteCount.set(0);
    test.runSeconds(20);
    assertEquals(expectedByteCount, byteCount.get());
  }

  /** Every node that the site can hear has the state that it would have after a shutdown. */
  @Test
  void jumpThatOnlyAnUnreachableNodeCouldReportExpiresNothing() {
    var test = new Fixture(1, 1);
    test.cluster.simulation.getNetwork().isolateHost(OTHER_SITE_HOST);
    test.rebootAfterGap(test.listMachinesExcept(test.findMachine(OTHER_SITE_HOST)));
    test.runSeconds(120);
    KnownBugs.expectFailure("L13", () -> assertEquals(1, test.getState().loggedSequence()));
  }

  private static final class Fixture {
    final SimulatedCluster cluster;
    final SimulatedCluster.Site site;
    final List<SimulatedNode> copies;

    Fixture(int aggregatorCount, int coordinatorCount) {
      var shape = new Shape(2, aggregatorCount, coordinatorCount, 7, Shape.createFlat(2).tuning());
      cluster = new SimulatedCluster(1, shape, true);
      site = cluster.sites.getFirst();
      copies = site.getCopies().stream().map(copy -> copy.machine).toList();
      new RecordingClient(cluster).insertBatch(0, "milk");
      runSeconds(30);
    }

    void runSeconds(int seconds) {
      cluster.simulation.runFor(Duration.ofSeconds(seconds));
    }

    SimulatedNode findMachine(String host) {
      return cluster.simulation.getNodes().stream()
          .filter(machine ->
              host.equals("follower")
                  ? machine.getHost().startsWith("coordinator")
                      && !machine.equals(cluster.getLeader().machine)
                  : machine.getHost().equals(host))
          .findFirst()
          .orElseThrow();
    }

    List<SimulatedNode> listRunningMachines() {
      return cluster.simulation.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    }

    List<SimulatedNode> listMachinesExcept(SimulatedNode excluded) {
      return cluster.simulation.getNodes().stream().filter(node -> !node.equals(excluded)).toList();
    }

    void setAllClocks(Duration skew) {
      cluster.simulation.getNodes().forEach(machine -> machine.setClockSkew(skew));
    }

    void rebootAfterGap(List<SimulatedNode> machines) {
      machines.forEach(SimulatedNode::losePower);
      machines.forEach(machine -> machine.setClockSkew(GAP));
      machines.forEach(cluster::startIfStopped);
    }

    CommittedLog.State getState() {
      return site.primary().getIngestion().getLog().getState();
    }

    void assertSuspended() {
      runSeconds(120);
      assertEquals(1, getState().loggedSequence());
      assertTrue(getState().problem().contains("clock/confirm"), getState().problem());
    }

    void assertExpired() {
      runSeconds(90);
      assertEquals("", getState().problem());
      assertEquals(2, getState().loggedSequence());
    }
  }
}
