package io.bordermine.cli.backup;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.process.NodeBackup;
import io.bordermine.site.log.LogBackup.Defect;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that select one site copy on this machine, or the coordinators. */
final class NodeSelection {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--id",
      paramLabel = "ID",
      required = true,
      description = "The site process, or any coordinator.")
  private String processId;

  @Option(names = "--site", paramLabel = "SITE", description = "Needed if it hosts several sites.")
  private @Nullable String site;

  @Option(
      names = "--accept-corrupt-overwritten-batches",
      description = "For a site: accept corrupt batches whose baskets have all been overwritten.")
  private boolean acceptCorruptOverwrittenBatches;

  /** Returns the accepted defects, with {@code defect} if the command's own option accepts it. */
  Set<Defect> listAcceptedDefects(Defect defect, boolean isAccepted) {
    Set<Defect> accepted = isAccepted ? EnumSet.of(defect) : EnumSet.noneOf(Defect.class);
    if (acceptCorruptOverwrittenBatches) {
      accepted.add(Defect.CORRUPT_OVERWRITTEN_BATCH);
    }
    Validation.checkArgument(
        accepted.isEmpty() || !isCoordinator(),
        "the options --accept-... need a site process, but " + processId + " is a coordinator");
    return accepted;
  }

  /** Fails in a copied local directory, whose paths and ports are those of the original. */
  boolean isCoordinator() {
    boolean coordinator =
        ClusterConfiguration.readForStart(connection.getClusterPath()).getProcess(processId).role()
            == Role.COORDINATOR;
    Validation.checkArgument(
        !coordinator || site == null,
        "--site needs a site process, but " + processId + " is a coordinator");
    return coordinator;
  }

  BordermineClient createClient() {
    return connection.createClient();
  }

  Path resolveLogDirectory() {
    Path clusterFile = connection.getClusterPath();
    var process = ClusterConfiguration.readFile(clusterFile).getProcess(processId);
    return SiteConfiguration.resolveLogDirectory(
        clusterFile.toAbsolutePath().resolveSibling(process.dataDirectory()), resolveSite());
  }

  NodeBackup createBackup() {
    return new NodeBackup(connection.getClusterPath(), processId, resolveSite());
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
        ClusterConfiguration.readFile(connection.getClusterPath()).listHostedSiteIds(processId);
    if (site == null ? hosted.size() != 1 : !hosted.contains(site)) {
      throw Validation.createError(
          "--site must name one of the sites of process " + processId + ": " + hosted);
    }
    return site == null ? hosted.getFirst() : site;
  }
}
