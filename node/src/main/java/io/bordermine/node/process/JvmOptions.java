package io.bordermine.node.process;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.runtime.security.Loopback;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Writes {@code jvm/ID.options}, which divides a machine among its processes. A process derives its
 * memory budgets from its heap size and its thread pools from its processor count.
 */
public final class JvmOptions {
  /** Permits the largest batch. A local process gets this much if all heaps then fit. */
  private static final double PREFERRED_LOCAL_HEAP_BYTES = 2.3e9;

  /** No process starts with less. More processes than then fit need {@code --site-processes}. */
  private static final double MIN_HEAP_BYTES = 300e6;

  /** Baskets, retained results and the JVMs themselves are outside the heaps. */
  private static final double MAX_LOCAL_PERCENT = 80;

  private static final double SHARED_COORDINATORS_PERCENT = 48;

  /** Sites differ in size, so a busy process may use more than an equal share of the cores. */
  private static final int CORE_OVERCOMMIT = 4;

  private static final String HEADER =
      "# Generated. Delete this line to keep your changes when the cluster is reconfigured.";

  /**
   * Keeps the heap close to the live data; see journal/decisions/site-memory.md. The marking
   * threshold must lie above the occupancy that the free ratios maintain, or marking never stops.
   */
  private static final List<String> SMALL_FOOTPRINT_OPTIONS =
      List.of(
          "-Xms256m",
          "-XX:GCTimeRatio=2",
          "-XX:MinHeapFreeRatio=12",
          "-XX:MaxHeapFreeRatio=15",
          "-XX:InitiatingHeapOccupancyPercent=90",
          "-XX:-G1UseAdaptiveIHOP",
          "-Xmn32m",
          "-XX:G1ReservePercent=0",
          "-XX:MaxTenuringThreshold=2",
          "-XX:G1PeriodicGCInterval=10000",
          "-XX:TrimNativeHeapInterval=10000");

  /** A node unloads few classes and changes few references; see acknowledgement-latency.md. */
  private static final List<String> SHORT_PAUSE_OPTIONS =
      List.of(
          "-XX:-ClassUnloadingWithConcurrentMark",
          // Without class unloading, reaching this size causes a full collection.
          "-XX:MetaspaceSize=256m",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-G1UseConcRefinement");

  /** At the request rate of one site, C2 spends more time on this code than it saves. */
  private static final List<String> C1_ONLY_PACKAGES =
      List.of(
          "io.bordermine.runtime",
          "io.bordermine.server",
          "io.bordermine.site.ingestion",
          "io.bordermine.site.replication",
          "io.javalin",
          "io.micrometer",
          "io.netty",
          "jakarta",
          "jdk.internal.classfile",
          "jdk.internal.loader",
          "kotlin",
          "org.eclipse",
          "sun.nio.ch",
          "sun.nio.fs",
          "sun.util");

  /** Compiles each vector loop early and only once; see journal/decisions/counting-kernel.md. */
  private static final List<String> SCAN_WARMUP_OPTIONS =
      List.of(
          "-XX:InlineSmallCode=600",
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,io.bordermine.counting.VectorPrimitives::*,0.02");

  /**
   * Smaller compilations end sooner and are discarded less often. The processes of a local cluster
   * all compile on the cores that count its first queries; see journal/decisions/small-sites.md.
   */
  private static final List<String> SHORT_COMPILATION_OPTIONS =
      List.of("-XX:FreqInlineSize=120", "-XX:InlineSmallCode=600");

  /**
   * Snapshots and replies are humongous objects. Beside a young generation of the default 60%, they
   * fill the space that a collection needs, which then promotes all of it; see leader-work.md.
   */
  private static final List<String> COORDINATOR_OPTIONS =
      List.of(
          "-XX:MaxGCPauseMillis=50",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:G1MaxNewSizePercent=20");

  /** Leaves half of the host to results outside the heap and to the page cache of the vectors. */
  private static final int DEDICATED_COORDINATOR_PERCENT = 50;

  /**
   * Page faults inside a collection can outlast the election timeout, and delay a site's
   * acknowledgements; see shared-results.md and acknowledgement-latency.md.
   */
  private static final List<String> FIXED_HEAP_OPTIONS =
      List.of("-XX:MaxHeapFreeRatio=100", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages");

  private JvmOptions() {}

  public static Path getFile(Path directory, String processId) {
    return directory.resolve("jvm", processId + ".options");
  }

  /** Writes the options for a cluster whose processes all run on this machine. */
  public static void writeForLocalCluster(Path directory, ClusterConfiguration cluster)
      throws IOException {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    int coreCount = Runtime.getRuntime().availableProcessors();
    int coreShare = Math.max(2, CORE_OVERCOMMIT * coreCount / cluster.processes().size());

    Map<String, Double> percents = computeLocalHeapPercents(cluster.processes(), memoryBytes);
    for (ProcessConfiguration process : cluster.processes()) {
      List<String> options =
          createOptions(cluster, process, requireNonNull(percents.get(process.id())), false);
      SHORT_COMPILATION_OPTIONS.stream()
          .filter(option -> !options.contains(option))
          .forEach(options::add);
      if (process.role() != Role.COORDINATOR && coreShare < coreCount) {
        options.add("-XX:ActiveProcessorCount=" + coreShare);
      }
      writeFile(directory, process, options);
    }
  }

  /** Returns each process's heap size, by id, as a percentage of {@code memoryBytes}. */
  public static Map<String, Double> computeLocalHeapPercents(
      List<ProcessConfiguration> processes, long memoryBytes) {
    double preferredPercent = Math.min(25, 100 * PREFERRED_LOCAL_HEAP_BYTES / memoryBytes);
    Map<String, Double> percents = new HashMap<>();
    Map<String, Double> otherPercents = new HashMap<>();
    for (ProcessConfiguration process : processes) {
      double percent = computeHeapPercent(process.role(), processes);
      if (process.role() == Role.COORDINATOR) {
        percents.put(process.id(), percent);
      } else {
        otherPercents.put(process.id(), Math.max(preferredPercent, percent));
      }
    }
    double scale =
        Math.min(1, (MAX_LOCAL_PERCENT - sumValues(percents)) / sumValues(otherPercents));
    otherPercents.forEach((id, percent) ->
        percents.put(id, Math.max(scale * percent, 100 * MIN_HEAP_BYTES / memoryBytes)));
    return percents;
  }

  private static double sumValues(Map<String, Double> percents) {
    return percents.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Writes the options for the processes of one host, whose size is unknown. */
  public static void writeForHost(
      Path directory, ClusterConfiguration cluster, List<ProcessConfiguration> hostProcesses)
      throws IOException {
    for (ProcessConfiguration process : hostProcesses) {
      double percent = computeHeapPercent(process.role(), hostProcesses);
      // Several loopback addresses are one machine.
      boolean fixedHeap =
          process.role() != Role.AGGREGATOR
              && hostProcesses.size() == 1
              && !Loopback.isLoopback(process.url().getHost());
      writeFile(directory, process, createOptions(cluster, process, percent, fixedHeap));
    }
    // These files also list the processes of the host, so those of removed processes must go.
    var expected = hostProcesses.stream().map(process -> getFile(directory, process.id())).toList();
    try (var files = Files.newDirectoryStream(directory.resolve("jvm"), "*.options")) {
      for (Path file : files) {
        if (!expected.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  /** Sites get less than a whole machine because their baskets are outside the heap. */
  private static double computeHeapPercent(Role role, List<ProcessConfiguration> hostProcesses) {
    long sameRoleCount = hostProcesses.stream().filter(other -> other.role() == role).count();
    boolean dedicated = sameRoleCount == hostProcesses.size();
    return switch (role) {
      case COORDINATOR ->
          hostProcesses.size() == 1
              ? DEDICATED_COORDINATOR_PERCENT
              : Math.min(25, SHARED_COORDINATORS_PERCENT / sameRoleCount);
      case AGGREGATOR -> (dedicated ? 70.0 : 10.0) / sameRoleCount;
      case SITE -> (dedicated ? 50.0 : 40.0) / sameRoleCount;
    };
  }

  private static List<String> createOptions(
      ClusterConfiguration cluster,
      ProcessConfiguration process,
      double heapPercent,
      boolean fixedHeap) {
    List<String> options = new ArrayList<>(List.of(HEADER));
    options.add(String.format(Locale.ROOT, "-XX:MaxRAMPercentage=%.3f", heapPercent));
    options.addAll(List.of("-XX:+ExitOnOutOfMemoryError", "-XX:+UseG1GC"));
    boolean singleCopy = cluster.listHostedSites(process.id()).size() == 1;
    if (singleCopy) {
      options.addAll(SMALL_FOOTPRINT_OPTIONS);
      options.addAll(SHORT_PAUSE_OPTIONS);
      options.add("-XX:CompileCommand=quiet");
      // C2 stops at this limit, and C1 then compiles the method without profiling.
      C1_ONLY_PACKAGES.forEach(
          name -> options.add("-XX:CompileCommand=MaxNodeLimit," + name + ".*::*,1"));
    } else if (fixedHeap) {
      options.add(String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%.3f", heapPercent));
      options.addAll(FIXED_HEAP_OPTIONS);
    } else {
      options.add("-Xms64m");
    }
    if (process.role() == Role.COORDINATOR) {
      options.addAll(COORDINATOR_OPTIONS);
      if (cluster.listProcesses(Role.COORDINATOR).size() > 1) {
        // A new leader compiles for 20 s. More than one optimizing thread would take a third of its
        // cores from the waiting queries; see journal/decisions/failover-at-full-size.md.
        options.add("-XX:CICompilerCount=2");
      }
    }
    if (process.role() == Role.SITE) {
      // The default would limit the off-heap baskets to the size of the heap.
      options.add("-XX:MaxDirectMemorySize=16t");
      options.addAll(SCAN_WARMUP_OPTIONS);
      if (fixedHeap && !singleCopy) {
        options.addAll(List.of("-XX:MaxGCPauseMillis=20", "-XX:MaxTenuringThreshold=2"));
      }
    }
    return options;
  }

  private static void writeFile(Path directory, ProcessConfiguration process, List<String> options)
      throws IOException {
    Path file = getFile(directory, process.id());
    if (!Files.exists(file) || Files.readString(file).startsWith(HEADER)) {
      FileDisk.replaceFile(file, String.join("\n", options) + "\n");
    }
  }
}
