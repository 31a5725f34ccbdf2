package io.bordermine.cli.follow;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a file. Its path cannot, because other programs write to the same directories.
 *
 * @param creationTime tells a reused {@code inode} apart; null if the file system stores none
 * @param checksum of the first {@code size} bytes
 */
record FileFingerprint(long inode, @Nullable Instant creationTime, long size, long checksum) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** {@code changedDirectory} shows whether the file system stores creation times. */
  static FileFingerprint readFingerprint(FileVersion version, Path changedDirectory)
      throws IOException {
    Path file = version.path();
    var attributes = Files.readAttributes(file, BasicFileAttributes.class);
    var probe = Files.readAttributes(changedDirectory, BasicFileAttributes.class);
    // The JDK returns the modification time in place of an unknown creation time.
    boolean hasCreationTime =
        !probe.creationTime().equals(probe.lastModifiedTime())
            && Files.getAttribute(file, "unix:dev")
                .equals(Files.getAttribute(changedDirectory, "unix:dev"));
    return new FileFingerprint(
        readInode(file),
        hasCreationTime ? attributes.creationTime().toInstant() : null,
        version.size(),
        computeChecksum(file, version.size()));
  }

  /** Returns whether {@code file} is the same file, and still starts with the same bytes. */
  boolean isPrefixOf(Path file) throws IOException {
    var attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return readInode(file) == inode
        && (creationTime == null || creationTime.equals(attributes.creationTime().toInstant()))
        && hasEqualStart(file);
  }

  /** Returns whether {@code file}, which may be another one, starts with the same bytes. */
  boolean hasEqualStart(Path file) throws IOException {
    return Files.size(file) >= size && computeChecksum(file, size) == checksum;
  }

  private static long readInode(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:ino");
  }

  private static long computeChecksum(Path file, long byteCount) throws IOException {
    var checksum = new CRC32C();
    try (InputStream input = Files.newInputStream(file)) {
      for (long offset = 0; offset < byteCount; offset += BUFFER_BYTES) {
        checksum.update(input.readNBytes((int) Math.min(BUFFER_BYTES, byteCount - offset)));
      }
    }
    return checksum.getValue();
  }
}
