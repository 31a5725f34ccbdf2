package io.bordermine.coordinator.engine.storage;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A read-only view of the first {@code size} bytes of a file, for many small, ascending reads. */
final class ReadAheadFile implements Disk.File {
  private static final int BUFFER_BYTES = 32 << 10;

  private final Disk.File file;
  private final long size;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferOffset;

  ReadAheadFile(Disk.File file, long size) {
    this.file = file;
    this.size = size;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long offset, ByteBuffer target) throws IOException {
    int length = target.remaining();
    if (offset < bufferOffset || offset + length > bufferOffset + buffer.capacity()) {
      ByteBuffer filled =
          ByteBuffer.allocate(Math.max(length, (int) Math.min(BUFFER_BYTES, size - offset)));
      file.read(offset, filled);
      buffer = filled;
      bufferOffset = offset;
    }
    target.put(buffer.array(), (int) (offset - bufferOffset), length);
  }

  @Override
  public void write(long offset, ByteBuffer source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void truncate(long newSize) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
