package io.bordermine.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A flat directory that only its owner can read, and that takes its final name when it is complete.
 * Otherwise it is deleted: when it is closed, when the process is terminated, or, after {@code
 * SIGKILL} or a power loss, when the next one is created beside it.
 */
public final class PartialDirectory implements Closeable {
  private static final String PREFIX = ".partial-";
  private static final String LOCK_NAME = "partial.lock";

  private final Path target;
  private final FileDisk parentDisk;
  private final Path path;
  private final FileChannel lockChannel;
  private final Thread shutdownHook = new Thread(this::deleteAtShutdown);

  public PartialDirectory(Path target) throws IOException {
    this.target = target;
    Path parent = target.toAbsolutePath().resolveSibling("");
    parentDisk = new FileDisk(parent);
    deleteAbandonedDirectories(parent);
    path = Files.createTempDirectory(parent, PREFIX);
    lockChannel = FileChannel.open(path.resolve(LOCK_NAME), CREATE_NEW, WRITE);
    lockChannel.lock();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Deletes the partial directories in {@code parent} whose process has ended. */
  public static void deleteAbandonedDirectories(Path parent) throws IOException {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent, PREFIX + "*")) {
      directories.forEach(PartialDirectory::deleteIfAbandoned);
    }
  }

  public Path getPath() {
    return path;
  }

  /** Durably gives the directory its final name. The caller has synced its files. */
  public synchronized void moveToTarget() throws IOException {
    Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    Files.delete(target.resolve(LOCK_NAME));
    new FileDisk(target).syncDirectory();
    parentDisk.syncDirectory();
  }

  @Override
  public synchronized void close() throws IOException {
    try (lockChannel) {
      deleteDirectory(path);
    }
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The process is ending, and the hook finds nothing to delete.
    }
  }

  private synchronized void deleteAtShutdown() {
    try {
      deleteDirectory(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void deleteIfAbandoned(Path directory) {
    try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_NAME), WRITE)) {
      if (channel.tryLock() != null) {
        deleteDirectory(directory);
      }
    } catch (IOException | OverlappingFileLockException e) {
      // It belongs to another user or program, or is in use in this process.
    }
  }

  /** Deletes the lock last, so that an interrupted deletion is resumed. */
  private static void deleteDirectory(Path directory) throws IOException {
    while (Files.exists(directory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(directory, file -> !file.endsWith(LOCK_NAME))) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
      }
      Files.deleteIfExists(directory.resolve(LOCK_NAME));
      try {
        Files.delete(directory);
      } catch (DirectoryNotEmptyException e) {
        // During a shutdown, the main thread still creates files.
      }
    }
  }
}
