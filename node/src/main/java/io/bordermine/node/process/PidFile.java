package io.bordermine.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A file that holds a process id and is locked while that process runs, so that a stale file never
 * names an unrelated process. Byte 0 is locked for exclusion, and byte 1 once the id is written.
 */
public final class PidFile {
  /** A killed process keeps its locks until the kernel has freed its memory. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  /** The garbage collector would close an unreachable channel, and so release its locks. */
  private static final List<FileChannel> HELD_CHANNELS = new ArrayList<>();

  private PidFile() {}

  /** Locks {@code file} until this process exits, and writes the process id to it. */
  static synchronized void acquireLock(Path file) throws IOException, InterruptedException {
    FileDisk.createDirectories(file.resolveSibling(""));
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    HELD_CHANNELS.add(channel);
    long deadline = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (channel.tryLock(0, 1, false) == null) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            file + " is locked by the running process " + Files.readString(file).strip());
      }
      Thread.sleep(50);
    }
    channel.truncate(channel.write(UTF_8.encode(ProcessHandle.current().pid() + "\n")));
    channel.lock(1, 1, false);
  }

  /** Returns the other process that holds {@code file}, if any. */
  public static synchronized Optional<ProcessHandle> findOwner(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.tryLock(1, 1, true) == null
          ? ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
          : Optional.empty();
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }
}
