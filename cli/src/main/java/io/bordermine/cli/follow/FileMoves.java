package io.bordermine.cli.follow;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import io.bordermine.cli.follow.ProgressFiles.Progress;
import io.bordermine.cli.follow.ProgressFiles.State;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Moves files out of a followed directory, in steps that survive a kill. A producer may replace a
 * file at any time, so it is first renamed to a hidden name, which shows what has been taken.
 *
 * @param keepsOriginals whether a file that is copied to the done directory also keeps that hidden
 *     name, so that a producer which still has it open is noticed
 * @param verifiedVersions by id, the moved files with another time whose bytes were found equal
 */
record FileMoves(
    Path directory,
    Path doneDirectory,
    Path rejectedDirectory,
    Path stateDirectory,
    ProgressFiles progressFiles,
    boolean keepsOriginals,
    Map<String, FileVersion> verifiedVersions) {
  private static final String MESSAGE_SUFFIX = ".error.txt";

  /** Renames {@code file} within its file system. Returns false if it is gone. */
  boolean startMove(FileVersion file, Progress progress) throws IOException {
    String id = file.computeId();
    try {
      try {
        renameFile(file, progress, stateDirectory.resolve(id));
      } catch (AtomicMoveNotSupportedException _) {
        renameFile(file, progress, file.path().resolveSibling(".bordermine-" + id));
      }
      return true;
    } catch (NoSuchFileException _) {
      progressFiles.deleteProgress(id);
      return false;
    }
  }

  private void renameFile(FileVersion file, Progress progress, Path staged) throws IOException {
    progressFiles.writeProgress(file.computeId(), progress.withStagingPath(staged));
    Files.move(file.path(), staged, ATOMIC_MOVE);
    FileDisk.syncPath(staged.resolveSibling(""));
    FileDisk.syncPath(file.path().resolveSibling(""));
  }

  /** Does nothing unless a move has started and is incomplete. */
  void completeMove(String id) throws IOException {
    Progress progress = progressFiles.findProgress(id);
    if (progress == null || progress.isMoved()) {
      return;
    }
    Path staged = getStagingPath(id, progress);
    FileName name = progress.resolveName();
    if (!isStaged(id, progress)) {
      if (progress.target() != null) {
        progressFiles.writeProgress(id, progress.asMoved(State.RENAMED));
      }
    } else if (progress.target() != null || hasId(name, staged, id)) {
      moveToTarget(id, progress, staged);
    } else if (hasId(name, name.resolveIn(directory), id)) {
      // Release 0.5.0 was killed while it copied the file here.
      Files.delete(staged);
    } else {
      // No site has this version.
      transferFile(staged, name.findFreeName(directory, "").resolveIn(directory), id);
      Files.deleteIfExists(staged);
      progressFiles.deleteProgress(id);
    }
  }

  private void moveToTarget(String id, Progress started, Path staged) throws IOException {
    String refusal = started.refusal();
    Path parent = refusal == null ? doneDirectory : rejectedDirectory;
    FileName target = started.resolveName().findFreeName(parent, "");
    Progress progress = started.withTarget(target);
    // A file that was deleted from there must not seem to have changed.
    for (String formerId :
        refusal == null ? progressFiles.listDoneIds(target) : List.<String>of()) {
      Progress former = requireNonNull(progressFiles.findProgress(formerId));
      if (former.isMoved() && former.state() != State.COPIED) {
        progressFiles.deleteProgress(formerId);
      }
    }
    progressFiles.writeProgress(id, progress);
    if (refusal != null) {
      Path message = target.findFreeName(parent, MESSAGE_SUFFIX).resolveIn(parent);
      FileDisk.replaceFile(message, refusal + "\n", "rw-r--r--");
    }
    boolean copied = transferFile(staged, target.resolveIn(parent), id);
    progressFiles.writeProgress(id, progress.asMoved(copied ? State.COPIED : State.RENAMED));
    if (copied && (refusal != null || !keepsOriginals)) {
      Files.delete(staged);
    }
  }

  /** Returns whether it had to copy the file. {@code target} appears whole or not at all. */
  private static boolean transferFile(Path staged, Path target, String id) throws IOException {
    FileDisk.createDirectories(target.resolveSibling(""));
    boolean copied = false;
    try {
      Files.move(staged, target, ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      Path partial = target.resolveSibling("." + id);
      Files.copy(staged, partial, REPLACE_EXISTING, COPY_ATTRIBUTES);
      FileDisk.syncPath(partial);
      Files.move(partial, target, ATOMIC_MOVE);
      copied = true;
    }
    FileDisk.syncPath(target.resolveSibling(""));
    FileDisk.syncPath(staged.resolveSibling(""));
    return copied;
  }

  /** Returns whether the path that a file has moved to has other content. */
  boolean hasChanged(String id, Progress progress) throws IOException {
    if (!progress.isMoved() || progress.state() == State.REMOVED) {
      return false;
    }
    FileVersion current =
        FileVersion.readVersion(progress.resolveName(), getOriginalPath(id, progress)).orElse(null);
    if (current == null
        || current.computeId().equals(id)
        || current.equals(verifiedVersions.get(id))) {
      return false;
    }
    FileFingerprint fingerprint = progress.fingerprint();
    if (fingerprint != null
        && current.size() == fingerprint.size()
        && fingerprint.isPrefixOf(current.path())) {
      verifiedVersions.put(id, current);
      return false;
    }
    return true;
  }

  /** Returns whether a changed file is the moved one, to which its producer has appended. */
  boolean hasGrown(String id, Progress progress) throws IOException {
    FileFingerprint fingerprint = progress.fingerprint();
    Path original = getOriginalPath(id, progress);
    // No other program uses the hidden name.
    return isStaged(id, progress)
        || (fingerprint != null
            && Files.size(original) > fingerprint.size()
            && fingerprint.isPrefixOf(original));
  }

  /** Moves a changed file back, or returns false while its name, which is its source, is taken. */
  boolean returnFile(String id, Progress progress) throws IOException {
    Path original = getOriginalPath(id, progress);
    Path returned = progress.resolveName().resolveIn(directory);
    if (Files.exists(returned, LinkOption.NOFOLLOW_LINKS)) {
      return false;
    }
    FileName target = requireNonNull(progress.target());
    if (progress.state() == State.COPIED && progressFiles.listDoneIds(target).equals(List.of(id))) {
      Files.deleteIfExists(target.resolveIn(doneDirectory));
    }
    Path message = new FileName(target.bytes() + MESSAGE_SUFFIX).resolveIn(rejectedDirectory);
    if (progress.refusal() != null && Files.exists(message)) {
      Files.delete(message);
    }
    progressFiles.writeProgress(id, progress.asMoved(State.RETURNED));
    if (transferFile(original, returned, id)) {
      Files.delete(original);
    }
    return true;
  }

  /** Returns the name of the file that its producer may have open. */
  private Path getOriginalPath(String id, Progress progress) {
    return progress.state() == State.COPIED || isStaged(id, progress)
        ? getStagingPath(id, progress)
        : requireNonNull(progress.target())
            .resolveIn(progress.refusal() == null ? doneDirectory : rejectedDirectory);
  }

  /** Returns whether the file of {@code progress} is in the rejected directory. */
  boolean isStillRejected(Progress progress) {
    FileName target = progress.target();
    return target != null
        && progress.refusal() != null
        && progress.state() != State.REMOVED
        && progress.state() != State.RETURNED
        && Files.exists(target.resolveIn(rejectedDirectory), LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns whether the followed directory has a file with a name of {@code progress}. */
  boolean hasSuccessor(Progress progress) {
    return Stream.of(progress.resolveName(), progress.target())
        .anyMatch(name ->
            name != null && progress.hasName(name) && Files.exists(name.resolveIn(directory)));
  }

  boolean isStaged(String id, Progress progress) {
    return Files.exists(getStagingPath(id, progress), LinkOption.NOFOLLOW_LINKS);
  }

  /** Deletes the progress, and the original of a copied file. */
  void forgetFile(String id, Progress progress) throws IOException {
    if (progress.state() == State.COPIED) {
      Files.deleteIfExists(getStagingPath(id, progress));
    }
    verifiedVersions.remove(id);
    progressFiles.deleteProgress(id);
  }

  private Path getStagingPath(String id, Progress progress) {
    String uri = progress.stagingPath();
    // The followed directory may have been renamed.
    return uri == null || uri.endsWith("/" + id)
        ? stateDirectory.resolve(id)
        : Path.of(URI.create(uri));
  }

  private static boolean hasId(FileName name, Path path, String id) throws IOException {
    return FileVersion.readVersion(name, path)
        .filter(version -> version.computeId().equals(id))
        .isPresent();
  }
}
