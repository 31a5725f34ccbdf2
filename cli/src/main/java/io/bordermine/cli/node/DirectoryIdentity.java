package io.bordermine.cli.node;

import io.bordermine.cli.configuration.StrictJson;
import io.bordermine.cli.configuration.Validation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * The content of {@code identity.json}, which ties a data directory to its cluster and owners.
 *
 * @param owners site ids, or the process id of a coordinator or an aggregator
 */
record DirectoryIdentity(int formatVersion, String clusterId, List<String> owners) {
  private static final int FORMAT_VERSION = 1;

  DirectoryIdentity {
    Validation.checkRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
  }

  /** Marks {@code directory}, unless it belongs to another cluster or only to other owners. */
  static void claimDirectory(Path directory, String clusterId, List<String> owners)
      throws IOException {
    var expected = new DirectoryIdentity(FORMAT_VERSION, clusterId, owners);
    Path file = directory.resolve("identity.json");
    if (Files.exists(file)) {
      DirectoryIdentity stored = StrictJson.readFile(file, DirectoryIdentity.class);
      if (stored.equals(expected)) {
        return;
      }
      Validation.checkArgument(
          stored.clusterId.equals(clusterId) && !Collections.disjoint(stored.owners, owners),
          "data directory %s belongs to %s of cluster %s, expected %s of cluster %s"
              .formatted(directory, stored.owners, stored.clusterId, owners, clusterId));
    }
    StrictJson.writeFile(file, expected);
  }
}
