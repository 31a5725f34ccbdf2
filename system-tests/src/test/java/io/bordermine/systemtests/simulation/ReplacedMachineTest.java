package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is replaced under its host name, and the former one returns with its process. */
class ReplacedMachineTest extends MembershipScenario {
  private Copy replacePausedPrimary() {
    assertTeaCount(1);
    getMachine(PRIMARY).pause();
    return startNode(cluster.replaceMachine(site, getCopy(PRIMARY)));
  }

  private void cutUplinks(List<Copy> copies) {
    for (SimulatedNode machine : simulation.getNodes()) {
      if (!machine.getHost().startsWith(SITE)) {
        copies.forEach(
            copy -> simulation.getNetwork().cutLink(copy.machine.getHost(), machine.getHost()));
      }
    }
  }

  /** The machine would stop serving by itself if it learned that its membership has ended. */
  private void resumeFormerPrimaryUninformed() {
    simulation
        .getNetwork()
        .setDropFilter(message -> message.target().equals(PRIMARY) && isAssignment(message));
    getMachine(PRIMARY).resume();
  }

  private static boolean isAssignment(SimulatedNetwork.Message message) {
    try {
      return message.service().equals(Uplink.SERVICE)
          && DownstreamMessage.parseFrom(message.payload()).hasAssignment();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newMachineJoinsOnlyWithReplaceNode(boolean namesReplacement) {
    startCluster(FLAT, false);
    Copy successor = replacePausedPrimary();
    runSeconds(60);
    assertFalse(successor.getLog().isReplicating() || getCopy(REPLICA).getLog().isReplicating());
    assertStatusContains(
        "another machine id", "replace-node site-000 site-000-primary --with site-000-primary");
    assertTeaCount(1);
    assertEquals(
        replaceNode(PRIMARY, namesReplacement ? PRIMARY : null), replaceNode(PRIMARY, PRIMARY));
    assertNextWriteCounts();
  }

  @Test
  void replacedMachineThatBootsDoesNotBecomeASecondPrimary() {
    startCluster(FLAT, false);
    replacePausedPrimary();
    cutPower(PRIMARY);
    replaceNode(PRIMARY, PRIMARY);
    startHosts(PRIMARY);
    for (int count = 0; count < 20; count++) {
      client.insertBatch(0, "tea");
      assertNull(getCopy(PRIMARY).getLog().getState().committed());
      assertTeaCount(count + 2);
    }
    cutPower(PRIMARY);
    client.insertBatch(0, "tea");
    assertTeaCount(22);
  }

  /** To the leader, the former process looks like a survivor whose peer is down. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, false, false",
    "1, 0, true, false",
    "1, 0, false, true",
    "3, 0, false, false",
    "3, 0, true, true",
    "1, 2, false, false",
    "3, 1, false, true"
  })
  void replacedMachineGivesNoOutdatedAnswer(
      int coordinatorCount, int aggregatorCount, boolean replicaRestarts, boolean leaderRestarts) {
    Shape shape = FLAT.withAggregators(aggregatorCount);
    startCluster(coordinatorCount == 3 ? shape.withThreeCoordinators() : shape, false);
    Copy successor = replacePausedPrimary();
    if (replicaRestarts) {
      getMachine(REPLICA).crash();
      startNode(getCopy(REPLICA));
    }
    replaceNode(PRIMARY, PRIMARY);
    List<Copy> copies = List.of(successor, getCopy(REPLICA));
    cutUplinks(copies);
    client.expireBatch(0, firstBatchId);
    copies.forEach(copy -> copy.machine.pause());
    if (leaderRestarts) {
      SimulatedNode leader = cluster.getLeader().machine;
      leader.crash();
      cluster.startIfStopped(leader);
    }
    resumeFormerPrimaryUninformed();
    runSeconds(15);
    assertNotNull(getCopy(PRIMARY).getLog().getState().committed());
    assertNoExactAnswer();
    assertStatusContains("stop the former machine");
  }

  /** The query is waiting when the former process connects to the aggregator of its successor. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 6, 7})
  void replacedMachineBehindTheSameAggregatorGivesNoOutdatedAnswer(int pauseSeconds) {
    startCluster(FLAT.withAggregators(2), false);
    List<Copy> copies = List.of(replacePausedPrimary(), getCopy(REPLICA));
    replaceNode(PRIMARY, PRIMARY);
    cutUplinks(copies);
    client.expireBatch(0, firstBatchId);
    copies.forEach(copy -> copy.machine.pause());
    simulation.schedule(Duration.ofSeconds(pauseSeconds), this::resumeFormerPrimaryUninformed);
    assertNoExactAnswer();
  }

  /** With a spare, the site replaces the copy without a command and without a coordinator. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatASpareReplacedUnheardGivesNoOutdatedAnswer(boolean afterHandover) {
    startCluster(FLAT, true);
    if (afterHandover) {
      replaceNode(REPLICA, null);
    }
    List<Copy> others = List.of(getCopy(REPLICA), getCopy(SPARE));
    assertTeaCount(1);
    cutUplinks(others);
    getMachine(PRIMARY).pause();
    runSeconds(15);
    client.expireBatch(0, firstBatchId);
    others.forEach(copy -> copy.machine.crash());
    getMachine(PRIMARY).resume();
    assertNoExactAnswer();
  }

  @Test
  void repairedMachineReturnsInThePlaceOfItsSuccessor() {
    startCluster(FLAT, false);
    Copy successor = replacePausedPrimary();
    cutPower(PRIMARY);
    replaceNode(PRIMARY, PRIMARY);
    client.insertBatch(0, "tea");
    successor.machine.losePower();
    simulation.getNetwork().reassignHostName(PRIMARY, PRIMARY);
    startNode(getCopy(PRIMARY));
    replaceNode(PRIMARY, PRIMARY);
    cutPower(REPLICA);
    assertTeaCount(2);
  }

  /** The heartbeats of the replica's former process arrive after those of its next one. */
  @Test
  void delayedHeartbeatOfAFormerProcessWithdrawsNoCopy() {
    startCluster(FLAT.withAggregators(2), false);
    for (String aggregator : List.of("aggregator-0", "aggregator-1")) {
      getMachine(aggregator).pause();
      runSeconds(3);
      getMachine(REPLICA).crash();
      startHosts(REPLICA);
      runSeconds(15);
      getMachine(PRIMARY).crash();
      runSeconds(15);
      getMachine(aggregator).resume();
      runSeconds(5);
      assertTeaCount(1);
      startHosts(PRIMARY);
      cluster.waitUntilHealthy();
      runSeconds(15);
    }
  }
}
