package io.bordermine.simulation;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of one file, in the page cache and on the medium. */
final class SimulatedFile {
  private final Content durable;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private Content cached;

  private sealed interface Change {}

  private record Write(int offset, byte[] bytes) implements Change {}

  private record Truncation(int size) implements Change {}

  SimulatedFile(byte[] bytes) {
    durable = new Content(bytes.clone());
    cached = new Content(bytes.clone());
  }

  int getSize() {
    return cached.size;
  }

  byte[] copyBytes() {
    return Arrays.copyOf(cached.bytes, cached.size);
  }

  void read(long offset, ByteBuffer target) throws EOFException {
    if (offset + target.remaining() > cached.size) {
      throw new EOFException(
          "%d bytes at offset %d exceed file size %d"
              .formatted(target.remaining(), offset, cached.size));
    }
    target.put(cached.bytes, (int) offset, target.remaining());
  }

  void write(long offset, byte[] bytes) {
    addChange(new Write(Math.toIntExact(offset), bytes));
  }

  void truncate(long size) {
    addChange(new Truncation((int) Math.min(size, cached.size)));
  }

  private void addChange(Change change) {
    cached.applyChange(change);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(durable::applyChange);
    unsyncedChanges.clear();
  }

  /** Loses all unsynced changes, or else loses, keeps or tears each of them independently. */
  void losePower(RandomGenerator random) {
    if (random.nextBoolean()) {
      for (Change change : unsyncedChanges) {
        if (random.nextBoolean()) {
          durable.applyChange(change);
        } else if (change instanceof Write write && random.nextBoolean()) {
          durable.applyChange(tearWrite(write, random));
        }
      }
    }
    unsyncedChanges.clear();
    cached = new Content(Arrays.copyOf(durable.bytes, durable.size));
  }

  private Write tearWrite(Write write, RandomGenerator random) {
    int length = write.bytes.length;
    if (random.nextBoolean()) {
      // The file size reached the medium before the data did.
      durable.extendTo(write.offset + length);
    }
    int split = random.nextInt(length + 1);
    return random.nextInt(4) == 0
        ? new Write(write.offset + split, Arrays.copyOfRange(write.bytes, split, length))
        : new Write(write.offset, Arrays.copyOf(write.bytes, split));
  }

  void flipBit(int offset, int bit) {
    for (Content content : List.of(cached, durable)) {
      if (offset < content.size) {
        content.bytes[offset] ^= (byte) (1 << bit);
      }
    }
  }

  /** A growable byte array. Bytes at and above {@code size} are zero. */
  private static final class Content {
    byte[] bytes;
    int size;

    Content(byte[] bytes) {
      this.bytes = bytes;
      size = bytes.length;
    }

    void applyChange(Change change) {
      switch (change) {
        case Write(int offset, byte[] source) -> {
          extendTo(offset + source.length);
          System.arraycopy(source, 0, bytes, offset, source.length);
        }
        case Truncation(int limit) -> {
          int newSize = Math.min(size, limit);
          Arrays.fill(bytes, newSize, size, (byte) 0);
          size = newSize;
        }
      }
    }

    void extendTo(int minimumSize) {
      if (minimumSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(minimumSize, 2 * bytes.length));
      }
      size = Math.max(size, minimumSize);
    }
  }
}
