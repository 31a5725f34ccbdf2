package io.bordermine.systemtests.simulation;

import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;

/** A machine that a stopped coordinator has left, and that has not rebooted since. */
record HostSnapshot(long machineId, SimulatedDisk.Snapshot disk, SimulatedDisk.Snapshot memory) {
  /** Moves {@code node} with a copy of its disk to the machine {@code nextMachineId}. */
  static HostSnapshot leaveHost(SimulatedNode node, long nextMachineId) {
    node.crash();
    var snapshot =
        new HostSnapshot(
            node.getMachineId(),
            node.getDisk().takeSnapshot(),
            node.getSharedMemory().takeSnapshot());
    node.getSharedMemory().wipe();
    node.setMachineId(nextMachineId);
    return snapshot;
  }

  void restoreHost(SimulatedNode node) {
    node.crash();
    node.setMachineId(machineId);
    node.getDisk().restoreSnapshot(disk);
    node.getSharedMemory().restoreSnapshot(memory);
  }
}
