package io.bordermine.node.process;

import io.bordermine.coordinator.api.MembershipApi;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Marks the sites in {@code cluster.json} that a single coordinator has retired. That coordinator
 * adds every listed site at its start, because its disk may be old. The markers are therefore
 * stored with the configuration, and not in the data directory.
 */
final class RetirementMarkers implements MembershipApi.RetirementRecord {
  private static final String SUFFIX = ".retired";

  private final Path directory;

  /** With three coordinators, the markers of a former leader would be outdated. */
  private final boolean singleCoordinator;

  RetirementMarkers(Path clusterFile, ClusterConfiguration cluster) {
    // The systemd unit permits writes only to the bundle's credentials.
    directory =
        cluster.caFile() == null
            ? clusterFile.resolveSibling("run")
            : clusterFile.resolveSibling(cluster.caFile()).resolveSibling("");
    singleCoordinator = cluster.listProcesses(Role.COORDINATOR).size() == 1;
  }

  /** Returns {@code cluster} without its marked sites, and deletes all other markers. */
  ClusterConfiguration removeRetiredSites(ClusterConfiguration cluster) throws IOException {
    List<Path> usedFiles =
        cluster.sites().stream()
            .filter(_ -> singleCoordinator)
            .map(site -> getFile(site.id()))
            .toList();
    if (Files.isDirectory(directory)) {
      try (var files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
        for (Path file : files) {
          if (!usedFiles.contains(file)) {
            Files.delete(file);
          }
        }
      }
    }
    List<SiteConfiguration> sites =
        cluster.sites().stream().filter(site -> !Files.exists(getFile(site.id()))).toList();
    return cluster.withTopology(cluster.processes(), sites);
  }

  @Override
  public void setRetired(String site, boolean retired) throws IOException {
    if (retired && singleCoordinator) {
      writeMarker(site);
    } else if (Files.deleteIfExists(getFile(site))) {
      FileDisk.syncPath(directory);
    }
  }

  private void writeMarker(String site) {
    try {
      FileDisk.replaceFile(getFile(site), "");
    } catch (IOException e) {
      throw new BordermineException(
          ErrorCode.INTERNAL,
          ("site %s is retired, but a restart would add it again, because the coordinator cannot"
                  + " write %s: %s. Remove the site from the coordinator's cluster.json, or make"
                  + " that directory writable and repeat the command")
              .formatted(site, getFile(site), e));
    }
  }

  private Path getFile(String site) {
    return directory.resolve(site + SUFFIX);
  }
}
