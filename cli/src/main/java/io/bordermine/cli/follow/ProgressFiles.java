package io.bordermine.cli.follow;

import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The durable {@link Progress} of file versions, by their ids. */
final class ProgressFiles {
  private static final String SUFFIX = ".json";

  private final Path directory;
  private final Map<String, Progress> progressById = new HashMap<>();
  private final Map<String, Instant> writeTimes = new HashMap<>();

  /** What has become of a file that has reached its target. */
  enum State {
    RENAMED,
    /** From another file system. */
    COPIED,
    /** It has changed there, and goes back to be loaded again. */
    RETURNED,
    /** It has left the rejected directory, and has not appeared in the followed one. */
    REMOVED
  }

  /**
   * How far one version has come. Release 0.5.0 has written only the first three fields.
   *
   * @param loadedSites those that must not get it again
   * @param refusal set once a refused file is about to move
   * @param order its position among the files
   * @param voidKeys the receipts that it or a shorter version of it may have voided
   * @param unterminatedBatchIds by site, the batch of a last line without a line break that it or a
   *     shorter version of it has sent
   * @param stagingPath the URI of its hidden name, from just before it is renamed to that
   * @param target its name in the done or rejected directory, from just before it moves there
   * @param fingerprint that of the version
   * @param state null until it is there
   */
  record Progress(
      String name,
      Set<String> loadedSites,
      @Nullable String refusal,
      @Nullable FileName exactName,
      @Nullable FileOrder order,
      @Nullable Set<Long> voidKeys,
      @Nullable Map<String, String> unterminatedBatchIds,
      @Nullable String stagingPath,
      @Nullable FileName target,
      @Nullable FileFingerprint fingerprint,
      @Nullable State state) {
    static Progress of(
        FileName name, FileOrder order, FileFingerprint fingerprint, Map<String, String> batchIds) {
      return new Progress(
          name.toString(),
          Set.of(),
          null,
          name,
          order,
          Set.of(),
          batchIds,
          null,
          null,
          fingerprint,
          null);
    }

    /** Returns the progress of a file that is in the followed directory. */
    Progress withOutcome(Set<String> sites, @Nullable String newRefusal, Set<Long> newVoidKeys) {
      return new Progress(
          name,
          Set.copyOf(sites),
          newRefusal,
          exactName,
          order,
          Set.copyOf(newVoidKeys),
          unterminatedBatchIds,
          null,
          null,
          fingerprint,
          null);
    }

    Map<String, String> getUnterminatedBatchIds() {
      return unterminatedBatchIds == null ? Map.of() : unterminatedBatchIds;
    }

    FileName resolveName() {
      return exactName == null ? FileName.ofText(name) : exactName;
    }

    Progress withStagingPath(Path path) {
      return new Progress(
          name,
          loadedSites,
          refusal,
          exactName,
          order,
          voidKeys,
          unterminatedBatchIds,
          path.toUri().toString(),
          target,
          fingerprint,
          state);
    }

    Progress withTarget(FileName newTarget) {
      return new Progress(
          name,
          loadedSites,
          refusal,
          exactName,
          order,
          voidKeys,
          unterminatedBatchIds,
          stagingPath,
          newTarget,
          fingerprint,
          state);
    }

    /** Returns whether {@code other} is its name in the followed or in the rejected directory. */
    boolean hasName(FileName other) {
      return other.equals(resolveName()) || (refusal != null && other.equals(target));
    }

    boolean isMoved() {
      return state != null;
    }

    /** A loaded file that is delivered again goes to all its sites. */
    Progress asMoved(State newState) {
      Set<String> sites = refusal == null ? Set.of() : loadedSites;
      return new Progress(
          name,
          sites,
          refusal,
          exactName,
          order,
          voidKeys,
          unterminatedBatchIds,
          stagingPath,
          target,
          fingerprint,
          newState);
    }
  }

  ProgressFiles(Path directory) throws IOException {
    this.directory = directory;
    List<Path> files;
    try (Stream<Path> entries = Files.list(directory)) {
      files = entries.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }
    for (Path file : files) {
      String id = file.getFileName().toString().replace(SUFFIX, "");
      progressById.put(id, JsonMapper.shared().readValue(file, Progress.class));
      writeTimes.put(id, Files.getLastModifiedTime(file).toInstant());
    }
  }

  /** Returns a copy. */
  Map<String, Progress> listProgress() {
    return new HashMap<>(progressById);
  }

  /** Returns the ids of the files that have moved to {@code target} in the done directory. */
  List<String> listDoneIds(FileName target) {
    return progressById.entrySet().stream()
        .filter(entry -> entry.getValue().refusal == null && target.equals(entry.getValue().target))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Nullable Progress findProgress(String id) {
    return progressById.get(id);
  }

  RejectedText getRejectedText(String id) {
    return new RejectedText(directory.resolve(id + ".words"));
  }

  boolean isOlderThan(String id, Duration age) {
    return writeTimes.getOrDefault(id, Instant.MIN).isBefore(Instant.now().minus(age));
  }

  void writeProgress(String id, Progress progress) throws IOException {
    FileDisk.replaceFile(
        directory.resolve(id + SUFFIX), JsonMapper.shared().writeValueAsString(progress));
    progressById.put(id, progress);
    writeTimes.put(id, Instant.now());
  }

  void deleteProgress(String id) throws IOException {
    Files.deleteIfExists(getRejectedText(id).path());
    Files.deleteIfExists(directory.resolve(id + SUFFIX));
    progressById.remove(id);
    writeTimes.remove(id);
  }
}
