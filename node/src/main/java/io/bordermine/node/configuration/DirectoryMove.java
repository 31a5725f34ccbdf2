package io.bordermine.node.configuration;

import io.bordermine.core.Validation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Follows a local cluster whose directory has been moved. {@code cluster start} stores absolute
 * paths, at which the processes would otherwise start with empty disks.
 *
 * @param directory the absolute path of the directory that holds {@code cluster.json}
 */
record DirectoryMove(Path directory, ClusterConfiguration cluster) {
  /** Returns the configuration with the paths of the directory that holds the data. */
  ClusterConfiguration relocateProcesses() {
    if (listRelocatable().isEmpty() || !listAmbiguous().isEmpty()) {
      return cluster;
    }
    return cluster.withTopology(
        cluster.processes().stream()
            .map(
                process -> hasGeneratedPaths(process) ? process.withLocalPaths(directory) : process)
            .toList(),
        cluster.sites());
  }

  /** Throws if a process has data in both directories, as after a copy. */
  void requireOneLocation() {
    List<ProcessConfiguration> ambiguous = listAmbiguous();
    if (!ambiguous.isEmpty()) {
      ProcessConfiguration process = ambiguous.getFirst();
      throw Validation.createError(
          ("dataDirectory of %s is %s, but %s exists too, as after a copy of the cluster's directory."
                  + " Set dataDirectory and pidFile of each process in %s to paths in this"
                  + " directory, or move the data that the cluster must not use away")
              .formatted(
                  process.id(),
                  process.dataDirectory(),
                  process.withLocalPaths(directory).dataDirectory(),
                  directory.resolve(ClusterConfiguration.FILE_NAME)));
    }
  }

  /** Returns the processes that have data in {@code directory}, where the file does not point. */
  private List<ProcessConfiguration> listRelocatable() {
    return cluster.processes().stream()
        .filter(process -> cluster.caFile() == null && hasGeneratedPaths(process))
        .filter(process ->
            isOtherDirectory(
                Path.of(process.withLocalPaths(directory).dataDirectory()),
                Path.of(process.dataDirectory())))
        .toList();
  }

  private List<ProcessConfiguration> listAmbiguous() {
    return listRelocatable().stream()
        .filter(process -> Files.exists(Path.of(process.dataDirectory())))
        .toList();
  }

  private static boolean isOtherDirectory(Path candidate, Path stored) {
    try {
      return Files.isDirectory(candidate)
          && !(Files.exists(stored) && Files.isSameFile(candidate, stored));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasGeneratedPaths(ProcessConfiguration process) {
    Path stored = Path.of(process.dataDirectory());
    return stored.isAbsolute()
        && process.equals(process.withLocalPaths(stored.resolve("../..").normalize()));
  }
}
