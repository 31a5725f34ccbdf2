package io.bordermine.systemtests.simulation;

import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws faults. They overlap freely, except that only one copy of a site has lost data at a time.
 */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> machines;
  private final Map<String, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
  private final Map<String, Copy> damagedCopies = new HashMap<>();

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.simulation.getRandom();
    this.network = cluster.simulation.getNetwork();
    this.machines = cluster.simulation.getNodes();
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void injectFault() {
    SimulatedNode machine = chooseElement(machines);
    switch (random.nextInt(14)) {
      case 0 -> machine.crash();
      case 1 -> machine.losePower();
      case 2 -> {
        if (machine.isRunning()) {
          machine.getDisk().scheduleFault(random.nextInt(8), machine::losePower);
        }
      }
      case 3 -> machine.pause();
      case 4 -> machine.getDisk().setFull(true);
      case 5 -> network.cutLink(machine.getHost(), chooseElement(machines).getHost());
      case 6 -> network.isolateHost(machine.getHost());
      case 7 -> network.setFaultRates(random.nextDouble(0.1), 0.3, 0.3);
      case 8 -> machine.setMaxWorkerDelay(Duration.ofSeconds(3));
      case 9 ->
          machines.forEach(node -> snapshots.put(node.getHost(), node.getDisk().takeSnapshot()));
      case 10, 11 -> failCoordinator();
      default -> damageCopy(chooseElement(cluster.sites));
    }
  }

  void healOneMachine() {
    healMachine(chooseElement(machines));
    if (random.nextInt(3) == 0) {
      network.clearFaults();
    }
  }

  void healAll() {
    network.clearFaults();
    machines.forEach(this::healMachine);
  }

  private void healMachine(SimulatedNode machine) {
    machine.getDisk().cancelFault();
    machine.getDisk().setFull(false);
    machine.setMaxWorkerDelay(Duration.ofMillis(10));
    machine.resume();
    cluster.startIfStopped(machine);
  }

  private void failCoordinator() {
    if (cluster.consensus != null) {
      cluster.consensus.electLeader();
    } else {
      replaceDisk(cluster.getLeader().machine);
    }
  }

  private void damageCopy(Site site) {
    Copy damaged = damagedCopies.get(site.id());
    Copy copy = damaged != null && !site.isHealthy() ? damaged : chooseElement(site.getCopies());
    damagedCopies.put(site.id(), copy);
    if (random.nextInt(3) == 0) {
      LOGGER.info("Corrupting a file of {}", copy.machine.getHost());
      copy.machine.crash();
      copy.machine.getDisk().corruptRandomFile();
      healMachine(copy.machine);
    } else {
      replaceDisk(copy.machine);
    }
  }

  private void replaceDisk(SimulatedNode machine) {
    machine.crash();
    SimulatedDisk.Snapshot snapshot = snapshots.get(machine.getHost());
    if (snapshot != null && random.nextBoolean()) {
      LOGGER.info("Restoring an old disk of {}", machine.getHost());
      machine.getDisk().restoreSnapshot(snapshot);
    } else {
      LOGGER.info("Wiping the disk of {}", machine.getHost());
      machine.getDisk().wipe();
    }
    healMachine(machine);
  }
}
