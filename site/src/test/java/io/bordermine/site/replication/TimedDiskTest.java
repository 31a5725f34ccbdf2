package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TimedDiskTest {
  @Test
  void syncThatHasNotReturnedMakesTheDiskSlowUntilAFastOne() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedNode machine = simulation.addNode("node");
    NodeRuntime runtime = machine.start();
    TimedDisk disk = new TimedDisk(runtime.disk(), runtime.loop());
    try (Disk.File file = disk.open("file")) {
      machine
          .getDisk()
          .scheduleFault(
              0,
              () -> {
                simulation.runFor(Duration.ofSeconds(4));
                assertFalse(disk.isSlow());
                simulation.runFor(Duration.ofSeconds(2));
                assertTrue(disk.isSlow());
              });
      file.sync();
      assertTrue(disk.isSlow());
      file.sync();
      assertFalse(disk.isSlow());
    }
  }

  @Test
  void writeThatHasNotReturnedMakesTheDiskSlow() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedNode machine = simulation.addNode("node");
    NodeRuntime runtime = machine.start();
    TimedDisk disk = new TimedDisk(runtime.disk(), runtime.loop());
    var wasSlow = new AtomicBoolean();
    try (Disk.File file = disk.open("file")) {
      machine
          .getDisk()
          .scheduleFault(
              0,
              () -> {
                simulation.runFor(Duration.ofSeconds(6));
                wasSlow.set(disk.isSlow());
              });
      file.write(0, ByteBuffer.allocate(1));
    }

    assertTrue(wasSlow.get());
    assertFalse(disk.isSlow());
  }
}
