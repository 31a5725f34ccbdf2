package io.bordermine.cli.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.runtime.system.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a followed directory, and how far each has been loaded. Every step survives a kill;
 * see journal/decisions/following-a-directory.md.
 */
public final class FollowedDirectory implements Closeable {
  static final String MESSAGE_SUFFIX = ".error.txt";

  /** Hidden files, and those that a transfer renames once they are complete. */
  private static final String SKIPPED_NAME =
      "(?s)[._].*|.*\\.(?i:tmp|part|partial|filepart|crdownload)";

  private static final String PROGRESS_SUFFIX = ".json";

  private final Path directory;
  private final Path doneDirectory;
  private final Path rejectedDirectory;
  private final Path stateDirectory;
  private final Duration minAge;
  private final FileChannel lock;
  private final Set<String> printedWarnings = new HashSet<>();
  private Map<Entry, Long> firstSeenNanos = Map.of();

  /** One version of a file. {@code name} is relative to the directory. */
  public record Entry(Path name, long size, FileTime modifiedTime, String fileKey) {
    static Entry of(Path name, BasicFileAttributes attributes) {
      return new Entry(
          name,
          attributes.size(),
          attributes.lastModifiedTime(),
          String.valueOf(attributes.fileKey()));
    }

    /** Omits the file key, whose device number may change at a reboot. */
    String computeId() {
      return UUID.nameUUIDFromBytes((name + "\n" + size + "\n" + modifiedTime).getBytes(UTF_8))
          .toString();
    }
  }

  /** {@code refusal} is set once a refused file is about to move. */
  private record Progress(String name, Set<String> loadedSites, @Nullable String refusal) {}

  FollowedDirectory(Path directory, Path doneDirectory, Path rejectedDirectory, Duration minAge)
      throws IOException {
    this.directory = directory.toRealPath();
    this.doneDirectory = Files.createDirectories(doneDirectory).toRealPath();
    this.rejectedDirectory = Files.createDirectories(rejectedDirectory).toRealPath();
    this.minAge = minAge;
    Validation.checkArgument(
        !this.directory.startsWith(this.doneDirectory)
            && !this.directory.startsWith(this.rejectedDirectory)
            && !this.doneDirectory.equals(this.rejectedDirectory),
        "--done-directory and --rejected-directory must differ, and must not contain " + directory);
    TableFiles.checkNotVersioned(directory);
    stateDirectory = this.directory.resolve(".bordermine");
    FileDisk.createDirectories(stateDirectory);
    lock =
        FileChannel.open(
            stateDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw Validation.createError("another command follows " + directory);
    }
    recoverState();
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Completes an interrupted move, and forgets the files that are gone. */
  private void recoverState() throws IOException {
    List<Path> progressFiles;
    try (Stream<Path> files = Files.list(stateDirectory)) {
      progressFiles = files.filter(file -> file.toString().endsWith(PROGRESS_SUFFIX)).toList();
    }
    for (Path progressFile : progressFiles) {
      String id = progressFile.getFileName().toString().replace(PROGRESS_SUFFIX, "");
      Progress progress = readProgress(progressFile);
      Path name = Path.of(progress.name);
      if (Files.exists(stateDirectory.resolve(id), LinkOption.NOFOLLOW_LINKS)) {
        completeMove(id, progress);
      } else if (!hasId(directory.resolve(name), name, id)) {
        Files.delete(progressFile);
      }
    }
  }

  /**
   * Returns the files that this process has seen unchanged for the minimum age, the oldest first.
   * Their times decide only that order, because another machine's clock may have set them.
   */
  public List<Entry> listReadyFiles(long nowNanos) throws IOException {
    Map<Entry, Long> seen = new HashMap<>();
    for (Entry entry : listFiles()) {
      seen.put(entry, firstSeenNanos.getOrDefault(entry, nowNanos));
    }
    firstSeenNanos = seen;
    return seen.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() >= minAge.toNanos())
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparing(Entry::modifiedTime).thenComparing(Entry::name))
        .toList();
  }

  private List<Entry> listFiles() throws IOException {
    List<Entry> entries = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return path.equals(directory) || isFollowed(path)
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            if (isSkipped(path)) {
              return FileVisitResult.CONTINUE;
            }
            if (attributes.isRegularFile()) {
              entries.add(Entry.of(directory.relativize(path), attributes));
            } else {
              warnOnce(path + " is no regular file, and is not loaded");
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            if (path.equals(directory)) {
              throw failure;
            } else if (!(failure instanceof NoSuchFileException)) {
              warnOnce("cannot read " + path + ": " + failure);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return entries;
  }

  private boolean isFollowed(Path subdirectory) {
    if (isSkipped(subdirectory)
        || subdirectory.equals(doneDirectory)
        || subdirectory.equals(rejectedDirectory)) {
      return false;
    }
    try {
      TableFiles.checkNotVersioned(subdirectory);
      return true;
    } catch (BordermineException e) {
      warnOnce(String.valueOf(e.getMessage()));
      return false;
    }
  }

  private static boolean isSkipped(Path path) {
    return path.getFileName().toString().matches(SKIPPED_NAME);
  }

  public void warnOnce(String warning) {
    if (printedWarnings.add(warning)) {
      System.err.println("warning: " + warning);
    }
  }

  public Path getPath(Entry entry) {
    return directory.resolve(entry.name);
  }

  public boolean isUnchanged(Entry entry) throws IOException {
    return readEntry(getPath(entry), entry.name).equals(Optional.of(entry));
  }

  private static boolean hasId(Path file, Path name, String id) throws IOException {
    return readEntry(file, name).filter(entry -> entry.computeId().equals(id)).isPresent();
  }

  private static Optional<Entry> readEntry(Path file, Path name) throws IOException {
    try {
      return Optional.of(
          Entry.of(
              name,
              Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns the sites that must not get the file again, since it could undo a later correction. */
  public Set<String> readLoadedSites(Entry entry) {
    Path file = getProgressFile(entry.computeId());
    return Files.exists(file) ? readProgress(file).loadedSites : Set.of();
  }

  public void writeLoadedSites(Entry entry, Set<String> sites) throws IOException {
    writeProgress(entry.computeId(), new Progress(entry.name.toString(), sites, null));
  }

  /** Moves the file to the done directory or, with a {@code refusal}, to the rejected one. */
  public void moveFile(Entry entry, Set<String> loadedSites, @Nullable String refusal)
      throws IOException {
    String id = entry.computeId();
    var progress = new Progress(entry.name.toString(), loadedSites, refusal);
    writeProgress(id, progress);
    try {
      // A producer may replace the file at any time, so only this name shows what has been taken.
      Files.move(getPath(entry), stateDirectory.resolve(id));
    } catch (NoSuchFileException _) {
      Files.delete(getProgressFile(id));
      return;
    }
    FileDisk.syncPath(stateDirectory);
    FileDisk.syncPath(getPath(entry).resolveSibling(""));
    completeMove(id, progress);
  }

  private void completeMove(String id, Progress progress) throws IOException {
    Path taken = stateDirectory.resolve(id);
    Path name = Path.of(progress.name);
    boolean wasRead = hasId(taken, name, id);
    Path parent =
        !wasRead ? directory : progress.refusal == null ? doneDirectory : rejectedDirectory;
    Path target = findFreePath(parent.resolve(name));
    FileDisk.createDirectories(target.resolveSibling(""));
    if (wasRead && progress.refusal != null) {
      FileDisk.replaceFile(Path.of(target + MESSAGE_SUFFIX), progress.refusal + "\n", "rw-r--r--");
    }
    try {
      Files.move(taken, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      Path partial = target.resolveSibling("." + id);
      Files.copy(
          taken, partial, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
      FileDisk.syncPath(partial);
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
    }
    FileDisk.syncPath(target.resolveSibling(""));
    Files.deleteIfExists(taken);
    FileDisk.syncPath(stateDirectory);
    Files.delete(getProgressFile(id));
  }

  /** Returns {@code path}, or one with a number before its extensions. */
  private static Path findFreePath(Path path) {
    Path free = path;
    for (int number = 2; Files.exists(free, LinkOption.NOFOLLOW_LINKS); number++) {
      free =
          path.resolveSibling(path.getFileName().toString().replaceFirst("^[^.]*", "$0-" + number));
    }
    return free;
  }

  private Path getProgressFile(String id) {
    return stateDirectory.resolve(id + PROGRESS_SUFFIX);
  }

  private static Progress readProgress(Path file) {
    return JsonMapper.shared().readValue(file, Progress.class);
  }

  private void writeProgress(String id, Progress progress) throws IOException {
    FileDisk.replaceFile(getProgressFile(id), JsonMapper.shared().writeValueAsString(progress));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
