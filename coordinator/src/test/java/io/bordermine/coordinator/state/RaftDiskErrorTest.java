package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import io.bordermine.coordinator.state.raft.RaftThreadGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a Raft member survives a disk that refuses writes. */
class RaftDiskErrorTest {
  @TempDir private Path directory;

  @Test
  void writeErrorWithFreeSpaceIsNotTakenForCorruption() throws Exception {
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      Member member = group.members.getFirst();
      member.stop();
      // A directory with content makes each change of the file with its name fail.
      List<Path> blockers =
          List.of(
              member.createSettings().getLogDirectory().resolve("raft-meta.conf"),
              member.dataDirectory.resolve("write-probe.tmp"));
      for (Path blocker : blockers) {
        Files.deleteIfExists(blocker);
        Files.createDirectories(blocker.resolve("child"));
      }
      member.start();
      assertFalse(Files.exists(member.dataDirectory.resolve("raft.corrupt")));
      assertTrue(member.getStore().findProblem().orElseThrow().contains("is not writable"));

      for (Path blocker : blockers) {
        FileUtils.deleteFully(blocker);
      }
      group.waitUntilReady();
    }
  }

  @Test
  void exceptionInAThreadOfRatisRestartsItsServer() throws Exception {
    List<ThreadGroup> earlierGroups = listServerThreadGroups();
    try (var group = new RaftGroupFixture(directory, 3)) {
      group.waitUntilReady();
      List<ThreadGroup> groups = listServerThreadGroups();
      Thread.ofPlatform()
          .group(
              groups.stream()
                  .filter(threads -> !earlierGroups.contains(threads))
                  .findFirst()
                  .orElseThrow())
          .start(() -> {
            throw new IllegalStateException("the log is closed");
          });
      waitUntil(() -> !groups.containsAll(listServerThreadGroups()));
      group.waitUntilReady();
      group.publishNextCut();
    }
  }

  private static List<ThreadGroup> listServerThreadGroups() {
    return Thread.getAllStackTraces().keySet().stream()
        .flatMap(thread ->
            Stream.iterate(thread.getThreadGroup(), Objects::nonNull, ThreadGroup::getParent))
        .filter(RaftThreadGroup.class::isInstance)
        .distinct()
        .toList();
  }
}
