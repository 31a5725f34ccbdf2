package io.bordermine.systemtests.faults;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.io.Attachments;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.log.LocalStateLog;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import io.bordermine.systemtests.faults.LinkProxy.Direction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Injects faults into the processes of a cluster. */
final class ProcessFaults {
  private final ProxiedCluster cluster;
  private final ClusterFixture fixture;
  private final Random random;
  private final Map<String, List<Path>> snapshots = new HashMap<>();

  private interface ProcessAction {
    void apply(String processId) throws Exception;
  }

  ProcessFaults(ProxiedCluster cluster, long seed) {
    this.cluster = cluster;
    this.fixture = cluster.fixture;
    this.random = new Random(seed);
  }

  /** Saves the disks of running processes for later {@link Fault#OLD_DISK} faults. */
  void snapshotDisks(List<String> processIds) throws Exception {
    for (String id : processIds) {
      snapshots.computeIfAbsent(id, _ -> new ArrayList<>()).add(fixture.snapshotRunningDisk(id));
    }
  }

  /** Returns the action that heals the fault. It does not wait for readiness. */
  AutoCloseable injectFault(Fault fault, List<String> targets) throws Exception {
    return switch (fault) {
      case KILL -> killProcesses(targets, _ -> {});
      case PAUSE -> applyAction(targets, fixture::pauseProcess, fixture::resumeProcess);
      case PARTITION, BLOCK_OUTBOUND, BLOCK_INBOUND -> blockLinks(fault, targets);
      case FULL_DISK ->
          applyAction(targets, id -> limitFileSize(id, "0"), id -> limitFileSize(id, "unlimited"));
      case OLD_DISK ->
          killProcesses(
              targets,
              id ->
                  fixture.restoreDisk(
                      id, RandomData.chooseElement(random, requireNonNull(snapshots.get(id)))));
      case EMPTY_DISK -> killProcesses(targets, fixture::wipeDisk);
      case CORRUPT_DISK -> killProcesses(targets, this::corruptFiles);
    };
  }

  private AutoCloseable killProcesses(List<String> targets, ProcessAction changeDisk)
      throws Exception {
    for (String id : targets) {
      fixture.killProcess(id);
      changeDisk.apply(id);
    }
    return () -> cluster.launchProcesses(targets);
  }

  private static AutoCloseable applyAction(
      List<String> targets, ProcessAction inject, ProcessAction heal) throws Exception {
    for (String id : targets) {
      inject.apply(id);
    }
    return () -> {
      for (String id : targets) {
        heal.apply(id);
      }
    };
  }

  private AutoCloseable blockLinks(Fault fault, List<String> targets) {
    List<Direction> directions = new ArrayList<>();
    for (String target : targets) {
      for (String peer : cluster.api.listProcesses()) {
        if (!targets.contains(peer) && fault != Fault.BLOCK_INBOUND) {
          directions.add(new Direction(target, peer));
        }
        if (!targets.contains(peer) && fault != Fault.BLOCK_OUTBOUND) {
          directions.add(new Direction(peer, target));
        }
      }
    }
    cluster.proxy.blockDirections(directions);
    return () -> cluster.proxy.healDirections(directions);
  }

  /** At limit 0 every write to a file fails. Unlike a small file system, this needs no root. */
  private void limitFileSize(String processId, String limit) throws Exception {
    Commands.runProcess(
            new ProcessBuilder(
                "prlimit", "--pid=" + cluster.getPid(processId), "--fsize=" + limit + ":"))
        .assertSuccess();
  }

  /** Truncates a quarter of the files, and flips one bit in half of them. */
  private void corruptFiles(String processId) throws IOException {
    try (var paths = Files.walk(fixture.getDataDirectory(processId))) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int choice = random.nextInt(4);
        if (bytes.length > 0 && choice > 0) {
          int offset = random.nextInt(bytes.length);
          bytes[offset] ^= (byte) (1 << random.nextInt(8));
          Files.write(file, choice == 1 ? Arrays.copyOf(bytes, offset) : bytes);
        }
      }
    }
    acceptLossOfState(fixture.getDataDirectory(processId).resolve("state"));
  }

  /**
   * A single coordinator refuses to start without an intact state file, until an operator removes
   * the state. Its other corrupt files stay.
   */
  private static void acceptLossOfState(Path stateDirectory) throws IOException {
    if (!Files.exists(stateDirectory.resolve(LocalStateLog.LOG_FILE))) {
      return;
    }
    Disk disk = new FileDisk(stateDirectory);
    for (String name : List.of(LocalStateLog.LOG_FILE, LocalStateLog.BACKUP_FILE)) {
      try (Disk.File file = disk.open(name)) {
        if (Frames.readFrame(file, 0).isPresent()) {
          return;
        }
      }
    }
    for (String name : disk.listFiles()) {
      if (name.startsWith(LocalStateLog.LOG_FILE) || name.startsWith(Attachments.FILE_PREFIX)) {
        disk.delete(name);
      }
    }
  }
}
