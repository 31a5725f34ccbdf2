package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.log.LocalStateLog;
import io.bordermine.core.Validation;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** One coordinator and three keep their state in different files, and cannot read each other's. */
public final class StoreLayout {
  private StoreLayout() {}

  /** Refuses a {@code dataDirectory} whose state belongs to another number of coordinators. */
  public static void checkCoordinatorCount(Path dataDirectory, int coordinatorCount)
      throws IOException {
    List<Path> singleStore =
        Stream.of(LocalStateLog.LOG_FILE, LocalStateLog.BACKUP_FILE)
            .map(dataDirectory.resolve("state")::resolve)
            .filter(file -> !Files.notExists(file))
            .toList();
    Path raftDirectory = dataDirectory.resolve("raft");
    List<Path> raftStore = hasRaftEntries(raftDirectory) ? List.of(raftDirectory) : List.of();
    boolean single = coordinatorCount == 1;
    List<Path> otherStore = single ? raftStore : singleStore;
    Validation.checkArgument(
        otherStore.isEmpty() || !(single ? singleStore : raftStore).isEmpty(),
        ("data directory %s belongs to a cluster with %s, but cluster.json lists %d. Return to the"
                + " former list. To change the number, back up the coordinators, start the new ones"
                + " with empty data directories, and restore the backup")
            .formatted(
                dataDirectory, single ? "3 coordinators" : "1 coordinator", coordinatorCount));
    // Up to release 0.3.0 a change of the number left both. The next change must not pass for that.
    for (Path path : otherStore) {
      Files.move(path, path.resolveSibling(path.getFileName() + ".unused-" + UUID.randomUUID()));
      new FileDisk(path.resolveSibling("")).syncDirectory();
    }
  }

  private static boolean hasRaftEntries(Path raftDirectory) throws IOException {
    if (Files.notExists(raftDirectory)) {
      return false;
    }
    try (Stream<Path> paths = Files.walk(raftDirectory)) {
      return paths.anyMatch(path -> path.getFileName().toString().matches("(log_|snapshot\\.).*"));
    }
  }
}
