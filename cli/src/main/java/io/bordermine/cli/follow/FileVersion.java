package io.bordermine.cli.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/** One version of a followed file. */
public record FileVersion(
    FileName name, Path path, long size, FileTime modifiedTime, String fileKey) {
  static FileVersion of(FileName name, Path path, BasicFileAttributes attributes) {
    return new FileVersion(
        name,
        path,
        attributes.size(),
        attributes.lastModifiedTime(),
        String.valueOf(attributes.fileKey()));
  }

  static Optional<FileVersion> readVersion(FileName name, Path path) throws IOException {
    try {
      return Optional.of(
          of(
              name,
              path,
              Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  public boolean isCurrent() throws IOException {
    return readVersion(name, path).equals(Optional.of(this));
  }

  /** Returns when the file was last written or renamed, by the clock of its file system. */
  Instant readChangeTime() {
    try {
      return ((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant();
    } catch (IOException _) {
      // It has gone since the listing, or its load will report the cause.
      return Instant.now();
    }
  }

  /** Omits the file key, whose device number may change at a reboot. */
  String computeId() {
    var text = new FileName(name.bytes() + "\n" + size + "\n" + modifiedTime);
    return UUID.nameUUIDFromBytes(text.toBytes("")).toString();
  }
}
