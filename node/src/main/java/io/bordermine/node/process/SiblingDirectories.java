package io.bordermine.node.process;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.runtime.security.Loopback;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Detects a host that has got another process id, and thus another data directory. */
public final class SiblingDirectories {
  private SiblingDirectories() {}

  /**
   * Throws if the data directory of {@code processId} is missing, and its parent has the data of a
   * coordinator or of the same site that no process of this host uses.
   */
  public static void checkEmptyStart(Path clusterFile, String processId) throws IOException {
    ClusterConfiguration cluster = ClusterConfiguration.readFile(clusterFile);
    ProcessConfiguration process = cluster.getProcess(processId);
    Path directory = clusterFile.resolveSibling(process.dataDirectory()).normalize();
    Path parent = directory.resolveSibling("");
    // On loopback, all processes share one parent, also with those that were replaced.
    if (Loopback.isLoopback(process.getHost())
        || Files.exists(directory)
        || !Files.isDirectory(parent)) {
      return;
    }
    List<Path> usedDirectories =
        cluster.processes().stream()
            .filter(other -> other.getHost().equals(process.getHost()))
            .map(other -> clusterFile.resolveSibling(other.dataDirectory()).normalize())
            .toList();
    Predicate<String> isSameData =
        process.role() == Role.COORDINATOR
            ? owner -> owner.matches(Role.COORDINATOR + "-\\d+")
            : cluster.listHostedSiteIds(processId)::contains;
    try (Stream<Path> siblings = Files.list(parent)) {
      for (Path sibling : siblings.filter(path -> !usedDirectories.contains(path)).toList()) {
        if (isRenamedCopy(sibling, directory)) {
          continue;
        }
        List<String> owners = readOwners(sibling, cluster.clusterId());
        Validation.checkArgument(
            owners.stream().noneMatch(isSameData),
            ("dataDirectory %s of %s is missing, but %s holds the data of %s, as if this host had"
                    + " changed its process id. Give each host its former id in the deployment's"
                    + " cluster.json and run 'cluster init', or rename the directory of a site"
                    + " process. To start empty, create %1$s")
                .formatted(directory, processId, sibling, owners));
      }
    }
  }

  /** Tests whether {@code sibling} is {@code directory} with a suffix that forms no process id. */
  private static boolean isRenamedCopy(Path sibling, Path directory) {
    String name = String.valueOf(directory.getFileName());
    // A packed id has no dot, but may extend another one. Other ids do so only by a number.
    String suffixPattern = name.startsWith("sites-") ? "\\..+" : "(?!-?\\d{1,3}$).+";
    return String.valueOf(sibling.getFileName()).matches(Pattern.quote(name) + suffixPattern);
  }

  private static List<String> readOwners(Path directory, String clusterId) {
    try {
      DirectoryIdentity identity =
          StrictJson.readFile(
              directory.resolve(DirectoryIdentity.FILE_NAME), DirectoryIdentity.class);
      return identity.clusterId().equals(clusterId) ? identity.owners() : List.of();
    } catch (BordermineException noDataDirectory) {
      return List.of();
    }
  }
}
