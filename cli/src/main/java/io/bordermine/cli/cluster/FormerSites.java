package io.bordermine.cli.cluster;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.configuration.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The content of {@code former-sites.json}: the entries of the sites that have left {@code
 * cluster.json}. A site that is added again needs the same ids, ports and data directories.
 */
record FormerSites(
    int formatVersion, List<ProcessConfiguration> processes, List<SiteConfiguration> sites) {
  private static final String FILE_NAME = "former-sites.json";
  private static final int FORMAT_VERSION = 1;

  FormerSites {
    Validation.checkRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
  }

  /**
   * Returns the former sites of {@code directory}, together with the entries of {@code cluster}.
   */
  static FormerSites readWithCurrent(Path directory, ClusterConfiguration cluster) {
    Map<String, ProcessConfiguration> processes = new LinkedHashMap<>();
    Map<String, SiteConfiguration> sites = new LinkedHashMap<>();
    Path file = directory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      FormerSites stored = StrictJson.readFile(file, FormerSites.class);
      stored.processes.forEach(process -> processes.put(process.id(), process));
      stored.sites.forEach(site -> sites.put(site.id(), site));
    }
    cluster.processes().forEach(process -> processes.put(process.id(), process));
    cluster.sites().forEach(site -> sites.put(site.id(), site));
    return new FormerSites(
        FORMAT_VERSION, List.copyOf(processes.values()), List.copyOf(sites.values()));
  }

  /** Stores the sites that {@code next} removes. Call it before {@code next} is written. */
  static void recordRemovals(
      Path directory, ClusterConfiguration current, ClusterConfiguration next) throws IOException {
    List<String> nextIds = next.sites().stream().map(SiteConfiguration::id).toList();
    if (!current.sites().stream().map(SiteConfiguration::id).allMatch(nextIds::contains)) {
      FormerSites known = readWithCurrent(directory, current);
      List<SiteConfiguration> sites =
          known.sites.stream().filter(site -> !nextIds.contains(site.id())).toList();
      List<String> processIds =
          sites.stream().flatMap(site -> site.getProcessIds().stream()).toList();
      Stream<ProcessConfiguration> processes =
          known.processes.stream().filter(process -> processIds.contains(process.id()));
      StrictJson.writeFile(
          directory.resolve(FILE_NAME), new FormerSites(FORMAT_VERSION, processes.toList(), sites));
    }
  }
}
