package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A client repeats a request whose reply is lost. */
class RepeatedCommandTest extends MembershipScenario {
  @Test
  void repeatedRestoreStartsNoSecondHistory() {
    startCluster(FLAT, false);
    long version = waitFor(getService().restoreSite(SITE, List.of(), 1));
    assertEquals(2, version);
    assertNextWriteCounts();
    assertEquals(version, waitFor(getService().restoreSite(SITE, List.of(), 1)));
  }

  @Test
  void repeatedHandoverRemovesNoSilentNode() {
    startCluster(FLAT, true);
    runSeconds(15);
    waitFor(getService().replaceNode(SITE, PRIMARY, null, true));
    cutPower(PRIMARY);
    runSeconds(20);
    waitFor(getService().replaceNode(SITE, PRIMARY, null, true));
    assertEquals(Set.of(PRIMARY, REPLICA, SPARE), Set.copyOf(readNodeIds()));
  }

  @Test
  void refusedRepeatDoesNotDenyTheEffectOfTheFirstAttempt() {
    startCluster(Shape.createFlat(2), false);
    String retired = cluster.sites.getLast().id();
    List.of(PRIMARY, REPLICA).forEach(host -> getMachine(host).pause());
    assertRefused("in effect but not confirmed", () -> waitFor(getService().retireSite(retired)));
    runSeconds(30);
    assertRefused(
        "an earlier attempt may be in effect", () -> waitFor(getService().retireSite(retired)));
    assertTrue(cluster.getLeader().getStore().findAssignment(retired).isEmpty());
  }
}
