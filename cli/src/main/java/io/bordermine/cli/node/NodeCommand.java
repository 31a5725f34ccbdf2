package io.bordermine.cli.node;

import io.bordermine.cli.configuration.ClusterConfiguration;
import io.bordermine.cli.configuration.ProcessConfiguration;
import io.bordermine.cli.configuration.Role;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.system.HeapGrowthMonitor;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code node}. */
@Command(name = "node", description = "Runs one process of a cluster in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  @Option(names = "--cluster", paramLabel = "FILE", required = true, description = "cluster.json.")
  private Path clusterFile;

  @Option(names = "--id", paramLabel = "ID", required = true, description = "The process id.")
  private String processId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path file = clusterFile.toAbsolutePath();
    ClusterConfiguration cluster = ClusterConfiguration.readFile(file);
    ProcessConfiguration process = cluster.getProcess(processId);
    List<String> sites = cluster.listHostedSiteIds(processId);
    Path dataDirectory = file.resolveSibling(process.dataDirectory());
    PidFile.acquireLock(file.resolveSibling(process.pidFile()));
    PidFile.acquireLock(dataDirectory.resolve("lock"));
    DirectoryIdentity.claimDirectory(
        dataDirectory, cluster.clusterId(), sites.isEmpty() ? List.of(processId) : sites);
    Thread.setDefaultUncaughtExceptionHandler(NodeCommand::haltProcess);
    HeapGrowthMonitor.startIfEnabled();

    PrometheusMeterRegistry metrics = createMetrics(dataDirectory);
    Credentials credentials =
        cluster.caFile() == null
            ? null
            : NodeCredentials.loadAndWatch(
                file.resolveSibling(cluster.caFile()).resolveSibling(""), process, sites, metrics);
    TcpNetwork network = openNetwork(cluster.clusterId(), process, credentials);
    ProcessExecutors executors = startExecutors(process.role(), sites.size());
    var context =
        new NodeContext(cluster, file, processId, dataDirectory, executors, network, metrics);
    RoleServices services =
        switch (process.role()) {
          case COORDINATOR -> CoordinatorWiring.startCoordinator(context);
          case AGGREGATOR -> CoordinatorWiring.startAggregator(context);
          case SITE -> SiteWiring.startSites(context);
        };
    var options =
        new HttpServer.Options(
            cluster.clusterId(),
            process.getBindHost(),
            process.url().getPort(),
            credentials,
            cluster.queryUrls(),
            metrics,
            services.notReadyReason());
    try (var _ = new HttpServer(options, services.routes())) {
      if (process.role() == Role.SITE) {
        ProcessExecutors.prioritizeRequestThreads();
      }
      LoggerFactory.getLogger(NodeCommand.class).info("{} serves {}", processId, process.url());
      Thread.currentThread().join();
    }
    return 0;
  }

  private static TcpNetwork openNetwork(
      String clusterId, ProcessConfiguration process, @Nullable Credentials credentials)
      throws IOException {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    var network = new TcpNetwork(clusterId, credentials, threadCount);
    network.bind(process.getBindHost(), process.nodePort());
    return network;
  }

  private static ProcessExecutors startExecutors(Role role, int siteCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    // A coordinator has one loop for mining and one for consensus, which mining must not delay.
    int loopCount = role == Role.COORDINATOR ? 2 : Math.clamp(siteCount, 1, coreCount);
    return new ProcessExecutors(loopCount, coreCount);
  }

  private static PrometheusMeterRegistry createMetrics(Path dataDirectory) {
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics(),
            new DiskSpaceMetrics(dataDirectory.toFile()))
        .forEach(binder -> binder.bindTo(metrics));
    return metrics;
  }

  /** A task that failed halfway may have left counts inconsistent; a restart recomputes them. */
  private static void haltProcess(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(NodeCommand.class)
          .error("halting after an uncaught exception in thread {}", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
