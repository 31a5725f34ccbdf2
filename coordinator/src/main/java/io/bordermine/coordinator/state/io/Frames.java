package io.bordermine.coordinator.state.io;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The framing of every file of a coordinator: a CRC-32C of all that follows, the format version and
 * the payload length, each as 4 big-endian bytes, and then the payload.
 */
public final class Frames {
  public static final int HEADER_BYTES = 12;

  /** The most that is written between two syncs, so that the state log's own syncs stay short. */
  public static final int CHUNK_BYTES = 4 << 20;

  private static final int FORMAT_VERSION = 2;
  private static final int VERSION_OFFSET = 4;
  private static final int LENGTH_OFFSET = 8;

  private Frames() {}

  /** An intact frame from a newer release, which must not be treated as corrupt and replaced. */
  public static final class UnsupportedFormatException extends IOException {
    UnsupportedFormatException(int version) {
      super(
          "coordinator state has format version %d, but this release reads only versions up to %d"
              .formatted(version, FORMAT_VERSION));
    }
  }

  /** Writes a frame in one operation, and returns the offset of its end. */
  public static long writeFrame(Disk.File file, long offset, byte[] payload) throws IOException {
    file.write(offset, encodeFrames(payload));
    return offset + HEADER_BYTES + payload.length;
  }

  /** Returns one frame for each of {@code payloads}. */
  public static ByteBuffer encodeFrames(byte[]... payloads) {
    ByteBuffer frames =
        ByteBuffer.allocate(
            Arrays.stream(payloads).mapToInt(payload -> HEADER_BYTES + payload.length).sum());
    for (byte[] payload : payloads) {
      frames.put(createHeader(FORMAT_VERSION, payload)).put(payload);
    }
    return frames.flip();
  }

  /** Returns the payload of the frame at {@code offset}; empty if it is incomplete or corrupt. */
  public static Optional<byte[]> readFrame(Disk.File file, long offset) throws IOException {
    long available = file.size() - offset - HEADER_BYTES;
    if (available < 0) {
      return Optional.empty();
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(offset, header);
    int length = header.getInt(LENGTH_OFFSET);
    if (length < 0 || length > available) {
      return Optional.empty();
    }
    byte[] payload = new byte[length];
    file.read(offset + HEADER_BYTES, ByteBuffer.wrap(payload));
    int version = header.getInt(VERSION_OFFSET);
    if (!header.flip().equals(createHeader(version, payload))) {
      return Optional.empty();
    }
    if (version < 1 || version > FORMAT_VERSION) {
      throw new UnsupportedFormatException(version);
    }
    return Optional.of(payload);
  }

  /** Atomically and durably replaces the file {@code name} with one frame. */
  public static void replaceFile(Disk disk, String name, byte[] payload) throws IOException {
    String temporaryName = name + ".tmp";
    try (Disk.File file = disk.open(temporaryName)) {
      file.truncate(0);
      file.write(0, createHeader(FORMAT_VERSION, payload));
      for (int start = 0; start <= payload.length; start += CHUNK_BYTES) {
        file.write(
            (long) HEADER_BYTES + start,
            ByteBuffer.wrap(payload, start, Math.min(CHUNK_BYTES, payload.length - start)));
        file.sync();
      }
    } catch (IOException e) {
      disk.delete(temporaryName);
      throw e;
    }
    disk.rename(temporaryName, name);
    disk.syncDirectory();
  }

  private static ByteBuffer createHeader(int version, byte[] payload) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(VERSION_OFFSET, version)
            .putInt(LENGTH_OFFSET, payload.length);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), VERSION_OFFSET, HEADER_BYTES - VERSION_OFFSET);
    checksum.update(payload);
    return header.putInt(0, (int) checksum.getValue());
  }
}
