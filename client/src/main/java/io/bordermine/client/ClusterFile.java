package io.bordermine.client;

import io.bordermine.core.Validation;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The public fields of {@code cluster.json}.
 *
 * @param caFile the PEM file of the certificate authority, if the URLs use TLS
 */
public record ClusterFile(
    List<URI> queryUrls,
    List<ProcessEntry> processes,
    List<SiteEntry> sites,
    @Nullable String caFile) {
  public ClusterFile {
    Objects.requireNonNull(queryUrls, "queryUrls is missing");
    Objects.requireNonNull(processes, "processes is missing");
    Objects.requireNonNull(sites, "sites is missing");
  }

  /** Reads {@code file} and resolves a relative {@code caFile} against its directory. */
  public static ClusterFile read(Path file) {
    Validation.checkArgument(
        !Files.notExists(file), file + " does not exist; `cluster start` creates a cluster");
    try {
      ClusterFile cluster = Json.MAPPER.readValue(file.toFile(), ClusterFile.class);
      return new ClusterFile(
          cluster.queryUrls,
          cluster.processes,
          cluster.sites,
          cluster.caFile == null ? null : file.resolveSibling(cluster.caFile).toString());
    } catch (JacksonException e) {
      throw Validation.createError(
          "cannot read the cluster file " + file + ": " + e.getOriginalMessage());
    }
  }

  /** Returns the URLs of each site's primary, replica and spares, ordered by site id. */
  public Map<String, List<URI>> getSiteUrls() {
    Map<String, URI> processUrls =
        processes.stream().collect(Collectors.toMap(ProcessEntry::id, ProcessEntry::url));
    Map<String, List<URI>> siteUrls = new TreeMap<>();
    for (SiteEntry site : sites) {
      List<String> processIds = new ArrayList<>(Arrays.asList(site.primary, site.replica));
      processIds.addAll(Objects.requireNonNullElse(site.spares, List.of()));
      if (!processUrls.keySet().containsAll(processIds)) {
        throw Validation.createError(
            "the cluster file lacks one of the processes " + processIds + " of " + site.id);
      }
      siteUrls.put(site.id, processIds.stream().map(processUrls::get).toList());
    }
    return siteUrls;
  }

  /** One process; {@code role} is {@code site}, {@code aggregator} or {@code coordinator}. */
  public record ProcessEntry(
      String id, String role, URI url, String dataDirectory, String pidFile) {}

  /** One site; the other fields are process ids. A replacement can change their roles. */
  public record SiteEntry(
      String id, String primary, String replica, @Nullable List<String> spares) {}
}
