package io.bordermine.cli.backup;

import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.process.NodeBackup;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that select one site copy on this machine. */
final class SiteSelection {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      required = true,
      defaultValue = "${env:BORDERMINE_CLUSTER}",
      description = "cluster.json or its directory. Default: BORDERMINE_CLUSTER.")
  private Path clusterPath;

  @Option(names = "--id", paramLabel = "ID", required = true, description = "The site process.")
  private String processId;

  @Option(names = "--site", paramLabel = "SITE", description = "Needed if it hosts several sites.")
  private @Nullable String site;

  Path resolveLogDirectory() {
    Path clusterFile = ClusterConfiguration.resolveFile(clusterPath);
    var process = ClusterConfiguration.readFile(clusterFile).getProcess(processId);
    return SiteConfiguration.resolveLogDirectory(
        clusterFile.toAbsolutePath().resolveSibling(process.dataDirectory()), resolveSite());
  }

  NodeBackup createBackup() {
    return new NodeBackup(ClusterConfiguration.resolveFile(clusterPath), processId, resolveSite());
  }

  void printTail(SitePosition tail, Path directory) {
    spec.commandLine()
        .getOut()
        .printf(
            "%s: sequence %d, %d baskets, in %s%n",
            resolveSite(), tail.sequence(), tail.getBasketCount(), directory);
  }

  String resolveSite() {
    List<String> hosted =
        ClusterConfiguration.readFile(ClusterConfiguration.resolveFile(clusterPath))
            .listHostedSiteIds(processId);
    if (site == null ? hosted.size() != 1 : !hosted.contains(site)) {
      throw Validation.createError(
          "--site must name one of the sites of process " + processId + ": " + hosted);
    }
    return site == null ? hosted.getFirst() : site;
  }
}
