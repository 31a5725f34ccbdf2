package io.bordermine.node.process;

import io.bordermine.node.SiteServices;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.site.log.LogBackup.Defect;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.replication.SiteBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Runs a {@link SiteBackup} with the configuration and the credentials of one site process. */
public record NodeBackup(Path clusterFile, String processId, String siteId) {
  public SiteBackup.Result copyLog(Path source, Path target, Set<Defect> accepted)
      throws IOException, InterruptedException {
    ClusterConfiguration cluster = ClusterConfiguration.readFile(clusterFile);
    SiteConfiguration site =
        cluster.sites().stream().filter(entry -> entry.id().equals(siteId)).findAny().orElseThrow();
    Credentials credentials =
        cluster.caFile() == null
            ? null
            : NodeCredentials.loadCredentials(
                clusterFile.toAbsolutePath().resolveSibling(cluster.caFile()).resolveSibling(""),
                cluster.getProcess(processId),
                List.of(siteId));
    try (var loop = new ThreadEventLoop("backup");
        var network = new TcpNetwork(cluster.clusterId(), credentials, 1)) {
      return new SiteBackup(
              network,
              loop,
              SiteServices.createSettings(cluster, processId, site, 0, LogSettings.DEFAULT))
          .copyLog(source, target, accepted);
    }
  }
}
