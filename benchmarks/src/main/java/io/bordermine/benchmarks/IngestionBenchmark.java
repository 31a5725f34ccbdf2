package io.bordermine.benchmarks;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClusterFile;
import io.bordermine.client.RequestBody;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Acknowledgement latency, CPU time and disk usage of one site. See journal/site-ingestion.md. */
@Command(
    mixinStandardHelpOptions = true,
    description = "Loads the first site of an empty local cluster, then turns its window over.")
public final class IngestionBenchmark implements Callable<Integer> {
  private static final int ROWS_PER_WINDOW = 3;

  @Option(names = "--cluster", required = true)
  private Path clusterFile;

  @Option(names = "--baskets", defaultValue = "7500000")
  private long windowBaskets;

  @Option(names = "--batch-intervals", defaultValue = "1", description = "10-minute intervals.")
  private int batchIntervals;

  @Option(names = "--clients", defaultValue = "1")
  private int clientCount;

  @Option(names = "--turnovers", defaultValue = "0")
  private int turnoverCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IngestionBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    int rowBatches = getWindowBatches() / ROWS_PER_WINDOW;
    System.out.println("baskets\tbaskets/s\tprimary CPU s\treplica CPU s\tp50 ms\tp99 ms\tdisk MB");
    try (BordermineClient client = BordermineClient.fromClusterFile(clusterFile)) {
      for (int row = 0; row < (1 + turnoverCount) * ROWS_PER_WINDOW; row++) {
        measureRow(client, row * rowBatches, rowBatches);
      }
    }
    return 0;
  }

  private int getWindowBatches() {
    return Chain.WINDOW_INTERVALS / batchIntervals;
  }

  private void measureRow(BordermineClient client, int firstBatch, int batchCount)
      throws Exception {
    ClusterFile.SiteEntry site = ClusterFile.read(clusterFile).sites().getFirst();
    Chain chain = new Chain(1, 1, windowBaskets);
    List<byte[]> bodies =
        IntStream.range(firstBatch, firstBatch + batchCount)
            .parallel()
            .mapToObj(batch -> BatchKey.createRegular(0, batch * batchIntervals, batchIntervals))
            .map(key -> chain.generateBatch(key).toFimiText())
            .toList();
    long[] latencies = new long[batchCount];
    List<Callable<Long>> writes = new ArrayList<>();
    for (byte[] body : bodies) {
      int batch = firstBatch + writes.size();
      writes.add(() -> {
        if (batch >= getWindowBatches()) {
          client.expireBatch(site.id(), "batch-" + (batch - getWindowBatches()));
        }
        long sentNanos = System.nanoTime();
        var reply = client.insertBatch(site.id(), "batch-" + batch, null, RequestBody.ofText(body));
        latencies[batch - firstBatch] = System.nanoTime() - sentNanos;
        return (long) reply.basketCount();
      });
    }
    double primarySeconds = readCpuSeconds(site.primary());
    double replicaSeconds = readCpuSeconds(site.replica());
    long startNanos = System.nanoTime();
    long basketCount = 0;
    try (var clients = Executors.newFixedThreadPool(clientCount)) {
      for (Future<Long> write : clients.invokeAll(writes)) {
        basketCount += write.get();
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Arrays.sort(latencies);
    File directory =
        Path.of(findProcess(site.primary()).dataDirectory(), "sites", site.id()).toFile();
    System.out.printf(
        "%d\t%.0f\t%.2f\t%.2f\t%.1f\t%.1f\t%.0f%n",
        basketCount,
        basketCount / seconds,
        readCpuSeconds(site.primary()) - primarySeconds,
        readCpuSeconds(site.replica()) - replicaSeconds,
        latencies[batchCount / 2] / 1e6,
        latencies[batchCount * 99 / 100] / 1e6,
        Arrays.stream(Objects.requireNonNull(directory.listFiles())).mapToLong(File::length).sum()
            / 1e6);
  }

  private double readCpuSeconds(String processId) throws IOException {
    long pid = Long.parseLong(Files.readString(Path.of(findProcess(processId).pidFile())).strip());
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toMillis()
        / 1e3;
  }

  private ClusterFile.ProcessEntry findProcess(String processId) {
    return ClusterFile.read(clusterFile).processes().stream()
        .filter(process -> process.id().equals(processId))
        .findFirst()
        .orElseThrow();
  }
}
