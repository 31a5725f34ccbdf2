package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the committed record, which no frame names until another write follows. Without it, a
 * recovery would take a corrupt last record for a torn one. Only {@link #syncFile} is thread-safe.
 */
final class CommitFile {
  static final String NAME = "committed";

  private static final Logger LOGGER = LoggerFactory.getLogger(CommitFile.class);

  private final StateFile file;
  private volatile boolean unsynced;
  private boolean hasFailed;

  CommitFile(Disk disk) {
    file = new StateFile(disk, NAME);
  }

  /** Returns the origin if the file is absent or corrupt. */
  RecordId readRecord() throws IOException {
    byte[] content = file.readContent();
    if (content == null) {
      return RecordId.ORIGIN;
    }
    ByteBuffer input = ByteBuffer.wrap(content);
    return new RecordId(input.getLong(), input.getLong());
  }

  /** Returns false after a failure, which must not fail a write that is already durable. */
  boolean writeRecord(RecordId committed) {
    ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES);
    try {
      if (hasFailed) {
        // Overwriting part of an unreadable sector fails too.
        deleteFile();
      }
      file.overwriteWithoutSync(
          content.putLong(committed.sequence()).putLong(committed.chainHash()).array());
      unsynced = true;
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("cannot store committed sequence {}: {}", committed.sequence(), e.toString());
      }
      hasFailed = true;
    }
    return !hasFailed;
  }

  boolean isUnsynced() {
    return unsynced;
  }

  void syncFile() throws IOException {
    unsynced = false;
    file.syncContent();
  }

  void deleteFile() throws IOException {
    file.disk().delete(file.name());
  }
}
