package io.bordermine.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Serializes the commands that read, change and write the {@code cluster.json} of a directory. */
final class ConfigurationLock {
  private ConfigurationLock() {}

  /** Blocks until no other process holds the lock of {@code directory}. */
  static Closeable acquireLock(Path directory) throws IOException {
    Path file = Files.createDirectories(directory).resolve("cluster.lock");
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    try {
      channel.lock();
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}
