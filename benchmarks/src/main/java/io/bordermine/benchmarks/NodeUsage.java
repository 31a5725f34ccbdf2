package io.bordermine.benchmarks;

import io.bordermine.client.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The CPU time, memory and disk space of one local node process on Linux. */
final class NodeUsage {
  private final long pid;
  private final File dataDirectory;

  NodeUsage(Path clusterFile, String processId) throws IOException {
    ClusterFile.ProcessEntry process =
        ClusterFile.read(clusterFile).processes().stream()
            .filter(entry -> entry.id().equals(processId))
            .findFirst()
            .orElseThrow();
    pid = Long.parseLong(Files.readString(clusterFile.resolveSibling(process.pidFile())).strip());
    dataDirectory = clusterFile.resolveSibling(process.dataDirectory()).toFile();
  }

  double readCpuSeconds() {
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toMillis()
        / 1e3;
  }

  /** Returns a {@code field} of /proc/PID/status, such as VmRSS. */
  long readMebibytes(String field) throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/" + pid, "status")).stream()
            .filter(text -> text.startsWith(field))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", "")) / 1024;
  }

  /** Sets VmHWM to VmRSS; see proc_pid_clear_refs(5). */
  void resetPeakMemory() throws IOException {
    Files.writeString(Path.of("/proc/" + pid, "clear_refs"), "5");
  }

  long readDiskBytes() {
    return sumFileSizes(dataDirectory);
  }

  /** Unlike {@link Files#walk}, tolerates a file that compaction deletes meanwhile. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(NodeUsage::sumFileSizes).sum();
  }
}
