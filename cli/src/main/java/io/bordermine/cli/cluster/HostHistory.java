package io.bordermine.cli.cluster;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The content of {@code host-history.json}: what {@code cluster.json} omits of earlier host lists.
 *
 * @param processesByLine the processes of each line in the order of its hosts, followed by those
 *     that have left it, newest first
 */
record HostHistory(int formatVersion, Map<String, List<ProcessConfiguration>> processesByLine) {
  private static final String FILE_NAME = "host-history.json";
  private static final int FORMAT_VERSION = 1;

  HostHistory {
    Validation.checkRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
  }

  static HostHistory createEmpty() {
    return new HostHistory(FORMAT_VERSION, new TreeMap<>());
  }

  static HostHistory readFile(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file) ? StrictJson.readFile(file, HostHistory.class) : createEmpty();
  }

  void writeFile(Path directory) throws IOException {
    StrictJson.writeFile(directory.resolve(FILE_NAME), this);
  }

  List<ProcessConfiguration> listAllProcesses() {
    return processesByLine.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the processes of {@code line}, updated from {@code current}, which users may edit. */
  List<ProcessConfiguration> listProcesses(String line, List<ProcessConfiguration> current) {
    Map<String, ProcessConfiguration> processes = new LinkedHashMap<>();
    Stream.concat(processesByLine.getOrDefault(line, List.of()).stream(), current.stream())
        .forEach(process -> processes.put(process.id() + " " + process.getHost(), process));
    return List.copyOf(processes.values());
  }

  void recordLine(
      String line, List<ProcessConfiguration> listed, List<ProcessConfiguration> known) {
    processesByLine.put(line, Stream.concat(listed.stream(), known.stream()).distinct().toList());
  }
}
