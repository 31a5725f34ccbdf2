package io.bordermine.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.health.DiskHealth;
import io.bordermine.runtime.health.DiskMonitor;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskMonitorTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode("node");
  private final DiskMonitor monitor = new DiskMonitor(machine.start(), false);
  private final DiskHealth health = monitor.getHealth();
  private final Disk disk = monitor.getLogDisk();

  private void runSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  private void startMonitor() {
    monitor.start(() -> {});
    runSeconds(1);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void idleNodeNoticesAFaultAndItsEnd(DiskFault fault) {
    startMonitor();
    machine.getDisk().setFault(fault);
    runSeconds(15);
    assertTrue(health.findProblem().isPresent());
    assertFalse(monitor.canOverwrite());

    machine.getDisk().setFault(DiskFault.NONE);
    runSeconds(2);
    assertEquals(Optional.empty(), health.findProblem());
    assertTrue(monitor.canOverwrite());
  }

  @Test
  void syncThatHasNotReturnedBlocksTheDiskWhichIsThenSlowUntilAFastOne() throws IOException {
    try (Disk.File file = disk.open("file")) {
      machine
          .getDisk()
          .scheduleFault(
              0,
              () -> {
                runSeconds(4);
                assertFalse(health.isBlocked());
                runSeconds(2);
                assertTrue(health.isBlocked());
              });
      file.sync();
      assertTrue(health.isSlow());
      file.sync();
      assertFalse(health.isSlow());
    }
  }

  @Test
  void writeThatHasNotReturnedBlocksTheDisk() throws IOException {
    var wasBlocked = new AtomicBoolean();
    try (Disk.File file = disk.open("file")) {
      machine
          .getDisk()
          .scheduleFault(
              0,
              () -> {
                runSeconds(6);
                wasBlocked.set(health.isBlocked());
              });
      file.write(0, ByteBuffer.allocate(1));
    }

    assertTrue(wasBlocked.get());
    assertFalse(health.isBlocked() || health.isSlow());
  }

  @ParameterizedTest
  @EnumSource
  void longCallOnABusyDiskIsNoProblemUntilItsTimeout(DiskHealth.CallKind kind) {
    startMonitor();
    try (var _ = health.startCall(kind)) {
      assertFalse(
          simulation.runUntil(() -> health.findProblem().isPresent(), Duration.ofSeconds(29)));
    }
    assertFalse(health.isSlow());

    try (var _ = health.startCall(kind)) {
      runSeconds(31);
      assertTrue(health.findProblem().isPresent());
    }
  }

  @Test
  void fastProbesHideNoSlowLog() throws IOException {
    startMonitor();
    try (Disk.File file = disk.open("file")) {
      machine
          .getDisk()
          .scheduleFault(
              0,
              () -> {
                runSeconds(6);
                assertTrue(health.isSlow());
              });
      file.sync();
    }
    runSeconds(15);
    assertTrue(health.isSlow());
    assertEquals(Optional.empty(), health.findProblem());
  }

  @Test
  void failedReadMarksTheDiskUntilAProbeButTheEndOfAFileDoesNot() throws IOException {
    startMonitor();
    try (Disk.File file = disk.open("file")) {
      assertThrows(EOFException.class, () -> file.read(0, ByteBuffer.allocate(1)));
      assertEquals(Optional.empty(), health.findProblem());

      machine.getDisk().setUnreadable("file", 0);
      assertThrows(IOException.class, () -> file.read(0, ByteBuffer.allocate(1)));
      assertEquals(Optional.of("the disk fails: Input/output error"), health.findProblem());
    }
    runSeconds(2);
    assertEquals(Optional.empty(), health.findProblem());
  }

  @Test
  void fullDiskStaysMarkedButOverwrites() {
    startMonitor();
    machine.getDisk().setFull(true);
    runSeconds(30);
    assertEquals(Optional.empty(), health.findProblem());
    health.recordFailure("No space left on device");
    runSeconds(30);
    assertTrue(health.findProblem().isPresent() && monitor.canOverwrite());
  }
}
