package io.bordermine.site.log.files;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.RecordId;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the committed record, which no frame names until another write follows. Without it, a
 * recovery would take a corrupt last record for a torn one.
 */
public final class CommitFile {
  public static final String NAME = "committed";

  private static final int FILE_SIZE = StateFile.PREFIX_SIZE + 2 * Long.BYTES;
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitFile.class);

  private final StateFile file;
  private boolean directorySynced;
  private boolean hasFailed;

  public CommitFile(Disk disk) {
    file = new StateFile(disk, NAME);
  }

  /** Returns no bytes if the file is absent, or is unreadable with {@code skipUnreadable}. */
  public byte[] readBytes(boolean skipUnreadable) throws IOException {
    try {
      return file.readBytes();
    } catch (UnreadableException e) {
      if (!skipUnreadable) {
        throw e;
      }
      return new byte[0];
    }
  }

  /** Corrects one wrong bit by the checksum. Returns null if {@code bytes} have more. */
  public @Nullable RecordId decodeRecord(byte[] bytes) throws IOException {
    byte[] content = file.decodeContent(bytes);
    int bitCount = bytes.length == FILE_SIZE ? FILE_SIZE * Byte.SIZE : 0;
    for (int bit = 0; content == null && bit < bitCount; bit++) {
      byte[] candidate = bytes.clone();
      candidate[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      content = file.decodeContent(candidate);
    }
    if (content == null) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(content);
    return new RecordId(input.getLong(), input.getLong());
  }

  /**
   * Returns whether {@code bytes}, which may be corrupt, have the checksum or the chain hash of
   * {@code id}. Neither is written before its commit, so a torn file matches no uncommitted record.
   */
  public static boolean matchesRecord(byte[] bytes, RecordId id) {
    if (bytes.length != FILE_SIZE) {
      return false;
    }
    ByteBuffer actual = ByteBuffer.wrap(bytes);
    ByteBuffer expected = ByteBuffer.wrap(StateFile.encodeContent(encodeRecord(id)));
    return actual.getInt(0) == expected.getInt(0)
        || actual.getLong(FILE_SIZE - Long.BYTES) == id.chainHash();
  }

  private static byte[] encodeRecord(RecordId id) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(id.sequence())
        .putLong(id.chainHash())
        .array();
  }

  /** Returns whether {@code committed} is durable. */
  public boolean writeRecord(RecordId committed) {
    try {
      if (hasFailed) {
        // Overwriting part of an unreadable sector fails too.
        deleteFile();
      }
      file.overwriteWithoutDirectorySync(encodeRecord(committed));
      if (!directorySynced) {
        file.disk().syncDirectory();
        directorySynced = true;
      }
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("cannot store committed sequence {}: {}", committed.sequence(), e.toString());
      }
      hasFailed = true;
    }
    return !hasFailed;
  }

  public void deleteFile() throws IOException {
    directorySynced = false;
    file.disk().delete(file.name());
  }
}
