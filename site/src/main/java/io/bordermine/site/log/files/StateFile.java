package io.bordermine.site.log.files;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A small file: CRC32C of the rest, format version, content. */
public record StateFile(Disk disk, String name) {
  private static final int VERSION = 1;
  static final int PREFIX_SIZE = 2 * Integer.BYTES;

  public boolean exists() throws IOException {
    return disk.listFiles().contains(name);
  }

  /**
   * Returns the content, or null if the file is absent or corrupt. It syncs the file first, which
   * may exist only in the page cache.
   */
  public byte @Nullable [] readContent() throws IOException {
    return decodeContent(readBytes());
  }

  /** Syncs and reads the file without verifying it. An absent file has no bytes. */
  byte[] readBytes() throws IOException {
    if (!exists()) {
      return new byte[0];
    }
    try (Disk.File file = disk.open(name)) {
      file.sync();
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      try {
        file.read(0, ByteBuffer.wrap(bytes));
      } catch (IOException e) {
        throw new UnreadableException(name, e);
      }
      return bytes;
    }
  }

  /** Returns the content of a file with {@code bytes}, or null if they are corrupt. */
  byte @Nullable [] decodeContent(byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < PREFIX_SIZE || buffer.getInt(0) != computeCrc(bytes)) {
      return null;
    }
    int version = buffer.getInt(Integer.BYTES);
    if (version != VERSION) {
      throw new IOException(name + " has format version " + version + ", expected " + VERSION);
    }
    return Arrays.copyOfRange(bytes, PREFIX_SIZE, bytes.length);
  }

  static byte[] encodeContent(byte[] content) {
    byte[] bytes = new byte[PREFIX_SIZE + content.length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(0).putInt(VERSION).put(content);
    return buffer.putInt(0, computeCrc(bytes)).array();
  }

  /** Replaces the file atomically. */
  public void writeContent(byte[] content) throws IOException {
    writeFile(name + ".tmp", content);
    disk.rename(name + ".tmp", name);
    disk.syncDirectory();
  }

  /** Needs no free space if the size is unchanged, but a power loss may corrupt the file. */
  public void overwriteContent(byte[] content) throws IOException {
    writeFile(name, content);
    disk.syncDirectory();
  }

  /** Like {@link #overwriteContent}, for a file whose directory entry is already durable. */
  void overwriteWithoutDirectorySync(byte[] content) throws IOException {
    writeFile(name, content);
  }

  private void writeFile(String fileName, byte[] content) throws IOException {
    byte[] bytes = encodeContent(content);
    try (Disk.File file = disk.open(fileName)) {
      file.write(0, ByteBuffer.wrap(bytes));
      file.truncate(bytes.length);
      file.sync();
    }
  }

  private static int computeCrc(byte[] bytes) {
    return Checksums.computeCrc(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
  }
}
