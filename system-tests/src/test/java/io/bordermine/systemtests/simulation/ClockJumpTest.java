package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rebooted site must expire nothing after a clock jump, and resume expiry after a shutdown during
 * which the leader has run.
 */
class ClockJumpTest {
  private static final Duration GAP = Duration.ofDays(20);
  private static final String OTHER_SITE_HOST = "site-001-replica";

  @ParameterizedTest
  @CsvSource({
    "coordinator-0, 0, 1",
    "follower, 0, 3",
    "aggregator-0, 2, 1",
    "site-000-spare, 0, 1",
    "site-001-replica, 0, 1",
    "site-001-spare, 2, 3"
  })
  void jumpThatOneRunningNodeHasSeenLosesNothing(
      String host, int aggregatorCount, int coordinatorCount) {
    var test = new Fixture(aggregatorCount, coordinatorCount);
    SimulatedNode witness = test.findMachine(host);
    witness.setClockSkew(GAP);
    test.rebootAfterGap(test.listMachinesExcept(witness));
    test.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-0", "aggregator-0", OTHER_SITE_HOST})
  void jumpThatARestartedNodeHasSeenLosesNothing(String host) {
    var test = new Fixture(1, 1);
    SimulatedNode witness = test.findMachine(host);
    witness.crash();
    witness.setClockSkew(GAP);
    test.rebootAfterGap(test.listMachinesExcept(witness));
    test.cluster.startIfStopped(witness);
    test.assertNothingLost();
  }

  @Test
  void jumpAndARollingRebootWhileTheSiteIsOffLoseNothing() {
    var test = new Fixture(1, 3);
    test.copies.forEach(SimulatedNode::losePower);
    test.setAllClocks(GAP);
    for (SimulatedNode machine : test.listRunningMachines()) {
      test.runSeconds(20);
      test.rebootAfterGap(List.of(machine));
    }
    test.rebootAfterGap(test.copies);
    test.assertNothingLost();
  }

  @Test
  void siteThatFollowsTheLeadersJumpDaysLaterLosesNothing() {
    var test = new Fixture(0, 1);
    test.cluster.getLeader().machine.setClockSkew(GAP);
    for (int step = 0; step < 6; step++) {
      test.listRunningMachines().forEach(machine -> machine.advanceClocks(Duration.ofHours(12)));
      test.runSeconds(12);
    }
    test.rebootAfterGap(test.copies);
    test.setAllClocks(GAP.plusHours(72));
    test.assertNothingLost();
  }

  /** The leader has run with its wrong clock for longer than that clock is ahead. */
  @Test
  void siteThatRebootsWithTheLeadersOldErrorLosesNothing() {
    var test = new Fixture(0, 1);
    test.cluster.getLeader().machine.setClockSkew(Duration.ofDays(3));
    for (int step = 0; step < 12; step++) {
      test.listRunningMachines().forEach(machine -> machine.advanceClocks(Duration.ofHours(12)));
      test.runSeconds(12);
    }
    test.copies.forEach(SimulatedNode::losePower);
    test.setAllClocks(Duration.ofDays(9));
    test.copies.forEach(test.cluster::startIfStopped);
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
  void shutdownNeedsAConfirmationOnlyIfTheLeadersClockStopped(String host, boolean parentsReboot) {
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
    if (parentsReboot || host.equals("coordinator-0")) {
      test.assertExpiredAfterConfirmation();
    } else {
      test.assertExpired();
    }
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
    test.shutDownBesideLeader(test.listRunningMachines());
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
  void jumpAndARebootOfAllMachinesLoseNothing() {
    var test = new Fixture(0, 1);
    test.setAllClocks(GAP);
    test.rebootAfterGap(test.copies);
    test.runSeconds(20);
    test.rebootAfterGap(test.listRunningMachines());
    test.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 60})
  void jumpAndTwoFailoversLoseNothing(int delaySeconds) {
    var test = new Fixture(0, 1);
    test.setAllClocks(GAP);
    test.rebootAfterGap(test.copies);
    test.runSeconds(delaySeconds);
    test.insertBatch();
    SimulatedNode primary = test.site.primary().machine;
    test.copies.stream().filter(copy -> !copy.equals(primary)).forEach(SimulatedNode::losePower);
    test.runSeconds(120);
    test.copies.forEach(test.cluster::startIfStopped);
    test.rebootAfterGap(List.of(test.cluster.getLeader().machine));
    test.runSeconds(30);
    primary.losePower();
    test.assertNothingLost();
  }

  /** The last record has a time after the jump, but no periodic check has seen that time. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void jumpAndAnEmptyDiskLoseNothing(int copyIndex, boolean leaderIsolated) {
    var test = new Fixture(0, 1);
    test.setAllClocks(GAP);
    test.rebootAfterGap(test.copies);
    test.runSeconds(3);
    test.insertBatch();
    test.copies.forEach(SimulatedNode::losePower);
    test.copies.get(copyIndex).getDisk().wipe();
    if (leaderIsolated) {
      test.cluster.simulation.getNetwork().isolateHost("coordinator-0");
    }
    test.rebootAfterGap(test.copies);
    test.runSeconds(60);
    test.cluster.simulation.getNetwork().clearFaults();
    test.runSeconds(120);
    test.site.primary().machine.losePower();
    test.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void copyWithAnEmptyDiskResumesExpiryAfterAShutdown(int copyIndex) {
    var test = new Fixture(0, 1);
    List<SimulatedNode> machines = test.listRunningMachines();
    test.copies.forEach(SimulatedNode::losePower);
    test.copies.get(copyIndex).getDisk().wipe();
    test.shutDownBesideLeader(machines);
    test.assertExpired();
    test.site.primary().machine.losePower();
    test.assertExpired();
  }

  @Test
  void leaderClockThatWasAheadBeforeAShutdownDoesNotSuspendExpiry() {
    var test = new Fixture(0, 1);
    test.cluster.getLeader().machine.setClockSkew(Duration.ofDays(17));
    for (int step = 0; step < 6; step++) {
      test.listRunningMachines().forEach(machine -> machine.advanceClocks(Duration.ofHours(12)));
      test.runSeconds(12);
    }
    test.copies.forEach(SimulatedNode::losePower);
    test.listRunningMachines().forEach(machine -> machine.advanceClocks(GAP.minusDays(3)));
    test.rebootAfterGap(test.copies);
    test.runSeconds(60);
    test.setAllClocks(GAP);
    test.assertExpired();
  }

  @Test
  void pastErrorOfTheLeadersClockDoesNotSuspendExpiry() {
    var test = new Fixture(0, 1);
    test.copies.forEach(SimulatedNode::losePower);
    test.listRunningMachines().forEach(machine -> machine.advanceClocks(Duration.ofDays(3)));
    for (int skewDays : List.of(3, -2, 3)) {
      test.cluster.getLeader().machine.setClockSkew(Duration.ofDays(skewDays));
      test.runSeconds(10);
    }
    test.listRunningMachines().forEach(machine -> machine.advanceClocks(GAP.minusDays(3)));
    test.rebootAfterGap(test.copies);
    test.assertExpired();
  }

  /** With {@code sharedClock}, the aggregator has the leader's clock, as on the same machine. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shutdownOfAllMachinesNeedsOneConfirmation(boolean sharedClock) {
    var test = new Fixture(1, 1);
    SimulatedNode leader = test.cluster.getLeader().machine;
    List<SimulatedNode> skewed =
        sharedClock ? List.of(leader, test.findMachine("aggregator-0")) : List.of(leader);
    test.listRunningMachines().forEach(SimulatedNode::losePower);
    test.setAllClocks(GAP);
    skewed.forEach(machine -> machine.setClockSkew(Duration.ZERO));
    test.cluster.simulation.getNodes().forEach(test.cluster::startIfStopped);
    test.runSeconds(30);
    skewed.forEach(SimulatedNode::crash);
    test.setAllClocks(GAP);
    skewed.forEach(test.cluster::startIfStopped);
    test.assertExpiredAfterConfirmation();
  }

  @Test
  void machineWhoseClockStoodStillDuringAShutdownDoesNotSuspendExpiry() {
    var test = new Fixture(0, 1);
    SimulatedNode suspended = test.findMachine(OTHER_SITE_HOST);
    suspended.pause();
    test.shutDownBesideLeader(test.listMachinesExcept(suspended));
    suspended.resume();
    test.assertExpired();
  }

  @Test
  void retainedBatchesTakeNoCountingMemory() {
    var test = new Fixture(0, 1);
    assertTrue(test.cluster.sumCounter("bordermine.window.memory.bytes") > 0);
    test.setAllClocks(GAP);
    test.runSeconds(20);
    var _ = test.site.primary().getIngestion().confirmClock();
    test.runSeconds(20);
    assertEquals(0, test.cluster.sumCounter("bordermine.window.memory.bytes"));
    test.assertFirstBatchRetained();
  }

  @Test
  void warmAnswersFollowEarlyExpiriesAndReinsertions() {
    var test = new Fixture(0, 1);
    test.client.insertBatch(0, "7x milk tea / 2x jam");
    test.client.insertBatch(1, "3x milk tea");
    Map<String, Long> expected = test.client.queryCounts("10%");
    for (int round = 0; round < 2; round++) {
      test.setAllClocks(GAP);
      test.runSeconds(20);
      var _ = test.site.primary().getIngestion().confirmClock();
      test.runSeconds(20);
      assertEquals(Map.of("milk", 3L, "tea", 3L, "milk tea", 3L), test.client.queryCounts("10%"));
      test.setAllClocks(Duration.ZERO);
      test.runSeconds(20);
      var _ = test.site.primary().getIngestion().confirmClock();
      var _ = test.site.primary().getIngestion().reinsertRetained(DayRange.ALL);
      test.runSeconds(20);
      assertEquals(expected, test.client.queryCounts("10%"));
    }
  }

  private static final class Fixture {
    final SimulatedCluster cluster;
    final SimulatedCluster.Site site;
    final List<SimulatedNode> copies;
    private final RecordingClient client;
    private int batchCount;

    Fixture(int aggregatorCount, int coordinatorCount) {
      var shape = new Shape(2, aggregatorCount, coordinatorCount, 7, Shape.createFlat(2).tuning());
      cluster = new SimulatedCluster(1, shape, true);
      site = cluster.sites.getFirst();
      copies = site.getCopies().stream().map(copy -> copy.machine).toList();
      client = new RecordingClient(cluster);
      insertBatch();
      runSeconds(30);
    }

    void insertBatch() {
      client.insertBatch(0, "milk");
      batchCount++;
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

    /** Switches {@code machines} off for the gap, except the leader. */
    void shutDownBesideLeader(List<SimulatedNode> machines) {
      SimulatedNode leader = cluster.getLeader().machine;
      leader.advanceClocks(GAP);
      rebootAfterGap(machines.stream().filter(machine -> !machine.equals(leader)).toList());
    }

    CommittedLog.State getState() {
      return site.primary().getIngestion().getLog().getState();
    }

    void assertSuspended() {
      runSeconds(120);
      assertEquals(batchCount, getState().loggedSequence());
      assertTrue(getState().problem().contains("clock/confirm"), getState().problem());
    }

    /** Expects every batch in the answers, during the jump and after its correction. */
    void assertNothingLost() {
      runSeconds(120);
      assertEquals(Map.of("milk", (long) batchCount), client.queryCounts("50%"));
      setAllClocks(Duration.ZERO);
      runSeconds(30);
      assertEquals(Map.of("milk", (long) batchCount), client.queryCounts("50%"));
    }

    /** Expects the jump to hide the first batch only, and its reinsertion to restore the answer. */
    void assertFirstBatchRetained() {
      runSeconds(120);
      assertEquals(
          batchCount - 1, client.queryCounts("50%").getOrDefault("milk", 0L), "visible batches");
      setAllClocks(Duration.ZERO);
      runSeconds(30);
      cluster.simulation.waitFor(
          site.primary().getIngestion().reinsertRetained(DayRange.ALL), SimulatedCluster.TIMEOUT);
      assertEquals(Map.of("milk", (long) batchCount), client.queryCounts("50%"));
    }

    /** The history equals that of a jump, because no clock has run through the gap. */
    void assertExpiredAfterConfirmation() {
      assertSuspended();
      var _ = site.primary().getIngestion().confirmClock();
      assertExpired();
    }

    void assertExpired() {
      runSeconds(90);
      assertEquals("", getState().problem());
      assertEquals(2, getState().loggedSequence());
    }
  }
}
