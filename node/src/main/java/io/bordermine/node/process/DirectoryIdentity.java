package io.bordermine.node.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * The content of {@code identity.json}, which ties a data directory to its cluster and owners. Its
 * checksum distinguishes a corrupt file from the file of another cluster.
 *
 * @param owners site ids, or the process id of a coordinator or an aggregator
 */
record DirectoryIdentity(int formatVersion, String clusterId, List<String> owners) {
  static final String FILE_NAME = "identity.json";
  private static final int FORMAT_VERSION = 1;

  DirectoryIdentity {
    Validation.checkRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
  }

  /** Marks {@code directory}, unless it belongs to another cluster or only to other owners. */
  static void claimDirectory(Path directory, String clusterId, List<String> owners)
      throws IOException {
    var expected = new DirectoryIdentity(FORMAT_VERSION, clusterId, owners);
    Path file = directory.resolve(FILE_NAME);
    Path checksumFile = directory.resolve("identity.crc");
    String expectedChecksum = computeChecksum(StrictJson.formatValue(expected).getBytes(UTF_8));
    Optional<String> actualChecksum = readIfPossible(file).map(DirectoryIdentity::computeChecksum);
    Optional<String> storedChecksum =
        readIfPossible(checksumFile).map(bytes -> new String(bytes, ISO_8859_1));
    if (Files.exists(file) && actualChecksum.isEmpty()) {
      Validation.checkArgument(
          storedChecksum.equals(Optional.of(expectedChecksum)),
          ("%s is unreadable, and %s does not show that the directory belongs to %s of cluster %s;"
                  + " if it does, delete both files")
              .formatted(file, checksumFile, owners, clusterId));
    } else if (Files.exists(file)
        && storedChecksum.isPresent()
        && !storedChecksum.equals(actualChecksum)) {
      LoggerFactory.getLogger(DirectoryIdentity.class)
          .warn("{} does not match its checksum; writing it again", file);
    } else if (Files.exists(file)) {
      DirectoryIdentity stored = StrictJson.readFile(file, DirectoryIdentity.class);
      if (stored.equals(expected) && (storedChecksum.isPresent() || !Files.exists(checksumFile))) {
        return;
      }
      // The file names only the sites of the last start, but a retired one keeps its directory.
      boolean hasOwner =
          !Collections.disjoint(stored.owners, owners)
              || owners.stream()
                  .anyMatch(owner ->
                      Files.isDirectory(SiteConfiguration.resolveLogDirectory(directory, owner)));
      Validation.checkArgument(
          stored.clusterId.equals(clusterId) && hasOwner,
          "data directory %s belongs to %s of cluster %s, expected %s of cluster %s"
              .formatted(directory, stored.owners, stored.clusterId, owners, clusterId));
    }
    StrictJson.writeFile(file, expected);
    FileDisk.replaceFile(checksumFile, expectedChecksum);
  }

  private static Optional<byte[]> readIfPossible(Path file) {
    try {
      return Files.exists(file) ? Optional.of(Files.readAllBytes(file)) : Optional.empty();
    } catch (IOException e) {
      LoggerFactory.getLogger(DirectoryIdentity.class)
          .warn("Cannot read {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  private static String computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return Long.toHexString(checksum.getValue());
  }
}
