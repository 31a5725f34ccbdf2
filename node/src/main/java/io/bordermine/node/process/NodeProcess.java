package io.bordermine.node.process;

import io.bordermine.coordinator.state.StoreLayout;
import io.bordermine.node.NodeContext;
import io.bordermine.node.NodeTuning;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.runtime.Release;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import io.bordermine.site.border.resources.ScanScheduler;
import io.micrometer.core.instrument.Gauge;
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
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs one role of a cluster in this JVM. */
public final class NodeProcess {
  private static final Duration VERSION_POLL_INTERVAL = Duration.ofSeconds(1);

  private NodeProcess() {}

  /** {@code file} is the absolute path of {@code cluster.json}. */
  public static void runUntilKilled(Path file, String processId)
      throws IOException, InterruptedException {
    ClusterConfiguration cluster = ClusterConfiguration.readForStart(file);
    ProcessConfiguration process = cluster.getProcess(processId);
    List<String> sites = cluster.listHostedSiteIds(processId);
    Path dataDirectory = file.resolveSibling(process.dataDirectory());
    long memberId =
        process.role() == Role.SITE ? MemberIdentity.readMemberId(cluster, file, dataDirectory) : 0;
    PidFile.acquireLock(file.resolveSibling(process.pidFile()));
    PidFile.acquireLock(dataDirectory.resolve("lock"));
    var versionMarker = new ClusterVersionMarker(new FileDisk(dataDirectory));
    DirectoryIdentity.claimDirectory(
        dataDirectory, cluster.clusterId(), sites.isEmpty() ? List.of(processId) : sites);
    if (process.role() == Role.COORDINATOR) {
      StoreLayout.checkCoordinatorCount(
          dataDirectory, cluster.listProcesses(Role.COORDINATOR).size());
    }
    NativeLibraries.selectDirectory(dataDirectory.resolve("native"), process.role() == Role.SITE);
    Thread.setDefaultUncaughtExceptionHandler(new CrashHandler());

    PrometheusMeterRegistry metrics = createMetrics(dataDirectory);
    Credentials credentials =
        cluster.caFile() == null
            ? null
            : NodeCredentials.loadAndWatch(
                file.resolveSibling(cluster.caFile()).resolveSibling(""), process, sites, metrics);
    TcpNetwork network = createNetwork(cluster.clusterId(), credentials);
    network.setClusterVersion(versionMarker.getVersion());
    network.setProcessId(process.role() == Role.SITE ? "" : processId);
    Gauge.builder("bordermine.cluster.version", network::getClusterVersion).register(metrics);
    ProcessExecutors executors = startExecutors(process.role(), sites.size());
    var platform =
        new SystemPlatform(cluster.clusterId(), dataDirectory, memberId, executors, network);
    var tuning = NodeTuning.createForHeap(cluster.settings(), Runtime.getRuntime().maxMemory());
    var context = new NodeContext(cluster, processId, platform, tuning, metrics);
    RoleEndpoints endpoints =
        switch (process.role()) {
          case COORDINATOR ->
              RoleEndpoints.startCoordinator(context, file, dataDirectory, network, credentials);
          case AGGREGATOR -> RoleEndpoints.startAggregator(context);
          case SITE -> RoleEndpoints.startSites(context);
        };
    // Handshakes before the services listen would be refused, and would only delay the start.
    network.bind(process.getBindHost(), process.nodePort());
    var options =
        new HttpServer.Options(
            cluster.clusterId(),
            process.getBindHost(),
            process.url().getPort(),
            credentials,
            cluster.queryUrls(),
            metrics,
            () -> addCauses(endpoints.notReadyReason().get(), network, credentials));
    try (var _ = new HttpServer(options, endpoints.routes())) {
      if (process.role() != Role.AGGREGATOR) {
        ProcessExecutors.prioritizeRequestThreads();
      }
      LoggerFactory.getLogger(NodeProcess.class).info("{} serves {}", processId, process.url());
      while (true) {
        // A node that learns of the version late only writes the earlier formats for longer.
        versionMarker.raiseVersion(endpoints.finalizedVersion().getAsInt());
        network.setClusterVersion(versionMarker.getVersion());
        Thread.sleep(VERSION_POLL_INTERVAL);
      }
    }
  }

  private static TcpNetwork createNetwork(String clusterId, @Nullable Credentials credentials) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    TcpNetwork.disableLeakDetection();
    return new TcpNetwork(clusterId, credentials, threadCount);
  }

  private static String addCauses(
      String notReadyReason, TcpNetwork network, @Nullable Credentials credentials) {
    return notReadyReason.isEmpty()
        ? ""
        : Stream.of(
                Optional.ofNullable(credentials).flatMap(Credentials::findClockProblem),
                network.getProtocolMismatches().findDescription(),
                Optional.of(notReadyReason))
            .flatMap(Optional::stream)
            .collect(Collectors.joining("; "));
  }

  private static ProcessExecutors startExecutors(Role role, int siteCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    // A coordinator has one loop for mining and one for consensus, which mining must not delay.
    int loopCount = role == Role.COORDINATOR ? 2 : Math.clamp(siteCount, 1, coreCount);
    int poolSize = role == Role.SITE ? ScanScheduler.computePoolSize(coreCount) : coreCount;
    return new ProcessExecutors(loopCount, coreCount, poolSize);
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
    Gauge.builder("bordermine.build.info", () -> 1)
        .tag("version", Release.CURRENT.name())
        .register(metrics);
    return metrics;
  }
}
