package io.bordermine.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.client.LogEntry;
import io.bordermine.client.RequestBody;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Writes generated batches to the first site of a local cluster, and measures both copies. */
final class MeasuredWriter {
  private final int batchIntervals;
  private final int clientCount;
  private final boolean sendsIds;
  private final Chain chain;
  private final BordermineClient client;
  private final String site;
  private final NodeUsage primary;
  private final NodeUsage replica;
  private int nextBatch;

  private record Write(long basketCount, long latencyNanos) {}

  MeasuredWriter(
      Path clusterFile, long windowBaskets, int batchIntervals, int clientCount, boolean sendsIds)
      throws IOException {
    this.batchIntervals = batchIntervals;
    this.clientCount = clientCount;
    this.sendsIds = sendsIds;
    ClusterFile cluster = ClusterFile.read(clusterFile);
    ClusterFile.SiteEntry entry = cluster.sites().getFirst();
    site = entry.id();
    primary = new NodeUsage(clusterFile, entry.primary());
    replica = new NodeUsage(clusterFile, entry.replica());
    chain = new Chain(1, 1, windowBaskets);
    ClientSettings settings = ClientSettings.fromClusterFile(cluster);
    client =
        new BordermineClient(
            new ClientSettings(
                settings.queryUrls(),
                settings.siteUrls(),
                System.getenv("BORDERMINE_TOKEN"),
                settings.caFile(),
                settings.retryTimeout()));
    nextBatch = (int) client.readLog(site, 1).stream().filter(LogEntry::isInsert).count();
  }

  static void printHeader() {
    System.out.println("Pairs are primary/replica.");
    System.out.println(
        "phase\tinserts\ts\tbaskets/s\tCPU s\tp50 ms\tp90 ms\tp99 ms\tmax ms\tMiB\tpeak MiB\tdisk MB");
  }

  BordermineClient getClient() {
    return client;
  }

  int getNextBatch() {
    return nextBatch;
  }

  int getWindowBatches() {
    return Chain.WINDOW_INTERVALS / batchIntervals;
  }

  byte[] generateBody(int batch) {
    byte[] text =
        chain
            .generateBatch(BatchKey.createRegular(0, batch * batchIntervals, batchIntervals))
            .toFimiText();
    if (!sendsIds) {
      return text;
    }
    // Ascending 11-digit ids with gaps, as a chain-wide counter gives to one store.
    var random = new SplittableRandom(batch);
    long id = 30_000_000_000L + 100_000L * batch * batchIntervals;
    StringBuilder json = new StringBuilder();
    for (String line : new String(text, UTF_8).lines().toList()) {
      id += random.nextInt(1, 30);
      json.append("{\"id\":\"" + id + "\",\"items\":[\"" + line.replace(" ", "\",\"") + "\"]}\n");
    }
    return json.toString().getBytes(UTF_8);
  }

  void writeNextBatch() {
    int batch = nextBatch++;
    writeBatch(batch, generateBody(batch));
  }

  /** Prints one row. Writes start on schedule, so a pause of the site delays several of them. */
  void measureWrites(
      String phase, double rate, IntFunction<byte[]> bodies, IntPredicate isLastCount)
      throws Exception {
    double primarySeconds = primary.readCpuSeconds();
    double replicaSeconds = replica.readCpuSeconds();
    primary.resetPeakMemory();
    replica.resetPeakMemory();
    List<Future<Write>> futures = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (var clients = Executors.newFixedThreadPool(clientCount)) {
      while (!isLastCount.test(futures.size())) {
        int batch = nextBatch++;
        byte[] body = bodies.apply(batch);
        long dueNanos = startNanos + (long) (futures.size() * 1e9 / rate);
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        futures.add(clients.submit(() -> writeBatch(batch, body)));
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    List<Write> writes = new ArrayList<>();
    for (Future<Write> future : futures) {
      writes.add(future.get());
    }
    long[] latencies = writes.stream().mapToLong(Write::latencyNanos).sorted().toArray();
    System.out.printf(
        "%s\t%d\t%.1f\t%.0f\t%.2f/%.2f\t%.1f\t%.1f\t%.1f\t%.1f\t%s\t%s\t%.0f/%.0f%n",
        phase,
        latencies.length,
        seconds,
        writes.stream().mapToLong(Write::basketCount).sum() / seconds,
        primary.readCpuSeconds() - primarySeconds,
        replica.readCpuSeconds() - replicaSeconds,
        latencies[latencies.length / 2] / 1e6,
        latencies[latencies.length * 9 / 10] / 1e6,
        latencies[latencies.length * 99 / 100] / 1e6,
        latencies[latencies.length - 1] / 1e6,
        formatMemory("VmRSS"),
        formatMemory("VmHWM"),
        primary.readDiskBytes() / 1e6,
        replica.readDiskBytes() / 1e6);
  }

  private String formatMemory(String field) throws IOException {
    return primary.readMebibytes(field) + "/" + replica.readMebibytes(field);
  }

  private Write writeBatch(int batch, byte[] body) {
    long sentNanos = System.nanoTime();
    LocalDate date =
        sendsIds
            ? LocalDate.EPOCH.plusDays(Duration.ofMinutes(10L * batch * batchIntervals).toDays())
            : null;
    var reply =
        client.insertBatch(
            site,
            "batch-" + batch,
            date,
            sendsIds ? RequestBody.ofNdjson(body) : RequestBody.ofText(body));
    var write = new Write(reply.basketCount(), System.nanoTime() - sentNanos);
    if (batch >= getWindowBatches()) {
      client.expireBatch(site, "batch-" + (batch - getWindowBatches()));
    }
    return write;
  }
}
