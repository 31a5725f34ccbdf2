package io.bordermine.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.bordermine.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;

/** A directory of the local file system. */
public final class FileDisk implements Disk {
  /** The JDK copies a heap buffer through a direct buffer of equal size, cached per thread. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path directory;

  /** Opens {@code directory}, and creates it durably if it is absent. */
  public FileDisk(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    createDirectories(this.directory);
  }

  /** Atomically and durably replaces {@code file} by one that only its owner can read. */
  public static void replaceFile(Path file, String content) throws IOException {
    replaceFile(file, content, "rw-------");
  }

  /** Does the same with POSIX {@code permissions} such as {@code rw-r--r--}. */
  public static void replaceFile(Path file, String content, String permissions) throws IOException {
    Path parent = file.toAbsolutePath().resolveSibling("");
    createDirectories(parent);
    Path temporary = Files.createTempFile(parent, ".replace", ".tmp");
    try {
      Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString(permissions));
      Files.writeString(temporary, content, WRITE, SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncPath(parent);
  }

  @Override
  public File open(String name) throws IOException {
    return new ChannelFile(name, FileChannel.open(directory.resolve(name), CREATE, READ, WRITE));
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (var paths = Files.list(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void rename(String source, String target) throws IOException {
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void syncDirectory() throws IOException {
    syncPath(directory);
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long getCapacityBytes() {
    return directory.toFile().getTotalSpace();
  }

  @Override
  public MemorySegment allocatePageable(long byteCount, Arena arena) {
    try {
      if (!isAlmostFull() && byteCount < getFreeBytes() / 2) {
        return mapTemporaryFile(byteCount, arena);
      }
    } catch (IOException e) {
      // The disk has filled meanwhile, or is read-only.
    }
    return Disk.super.allocatePageable(byteCount, arena);
  }

  private MemorySegment mapTemporaryFile(long byteCount, Arena arena) throws IOException {
    // Unix unlinks the file as it is opened.
    Path file = directory.resolve(UUID.randomUUID() + ".tmp");
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
      // A store into a hole would fault once the disk is full.
      var zeros = ByteBuffer.allocate(MAX_TRANSFER_BYTES / 16);
      while (channel.position() < byteCount) {
        channel.write(zeros.clear());
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
    }
  }

  /** Durably creates the absolute {@code path} and its missing ancestors. */
  public static void createDirectories(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectories(parent);
      Files.createDirectories(path);
      syncPath(parent);
    }
  }

  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private record ChannelFile(String name, FileChannel channel) implements File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      for (long position = offset; target.hasRemaining(); ) {
        int byteCount = channel.read(sliceTransfer(target), position);
        if (byteCount < 0) {
          throw new EOFException("file " + name + " ends before offset " + position);
        }
        target.position(target.position() + byteCount);
        position += byteCount;
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      for (long position = offset; source.hasRemaining(); ) {
        int byteCount = channel.write(sliceTransfer(source), position);
        source.position(source.position() + byteCount);
        position += byteCount;
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      // fdatasync also persists the file size.
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
  }
}
