package io.bordermine.benchmarks;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Acknowledgement latency, CPU time, memory and disk of one site. See
 * journal/decisions/site-ingestion.md.
 */
@Command(
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Loads the first site of a local cluster, writes to it during cold queries, then turns its"
            + " window over during warm queries. A later run continues with the next batch.")
public final class IngestionBenchmark implements Callable<Integer> {
  private static final int LOAD_ROW_COUNT = 3;
  private static final int TURNOVER_ROW_COUNT = 6;
  private static final Duration QUERY_PAUSE = Duration.ofSeconds(1);

  @Option(names = "--cluster", required = true)
  private Path clusterFile;

  @Option(names = "--baskets", defaultValue = "7500000")
  private long windowBaskets;

  @Option(names = "--batch-intervals", defaultValue = "1", description = "10-minute intervals.")
  private int batchIntervals;

  @Option(names = "--ids", description = "Send NDJSON with receipt ids and dates.")
  private boolean sendsIds;

  @Option(names = "--clients", defaultValue = "32", description = "Concurrent requests.")
  private int clientCount;

  @Option(names = "--rate", defaultValue = "20", description = "Inserts a second after the load.")
  private double insertRate;

  @Option(names = "--supports", split = ",", description = "The thresholds to query.")
  private List<String> supports = new ArrayList<>();

  @Option(names = "--turnovers", defaultValue = "0")
  private double turnoverCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IngestionBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    var writer =
        new MeasuredWriter(clusterFile, windowBaskets, batchIntervals, clientCount, sendsIds);
    MeasuredWriter.printHeader();
    while (writer.getNextBatch() < writer.getWindowBatches()) {
      measureLoad(writer, Math.ceilDiv(writer.getWindowBatches(), LOAD_ROW_COUNT));
    }
    // The first write of a run loads the client's classes.
    writer.writeNextBatch();
    for (String support : supports) {
      var query = CompletableFuture.supplyAsync(() -> timeQuery(writer, support));
      writer.measureWrites(
          support, insertRate, writer::generateBody, count -> count > 0 && query.isDone());
      query.join();
    }
    int endBatch = writer.getNextBatch() + (int) (turnoverCount * writer.getWindowBatches());
    while (writer.getNextBatch() < endBatch) {
      measureTurnover(
          writer,
          Math.min(
              endBatch - writer.getNextBatch(),
              Math.ceilDiv(writer.getWindowBatches(), TURNOVER_ROW_COUNT)));
    }
    return 0;
  }

  private void measureLoad(MeasuredWriter writer, int batchCount) throws Exception {
    int first = writer.getNextBatch();
    List<byte[]> bodies =
        IntStream.range(first, first + batchCount)
            .parallel()
            .mapToObj(writer::generateBody)
            .toList();
    writer.measureWrites(
        "load", Double.MAX_VALUE, batch -> bodies.get(batch - first), count -> count == batchCount);
  }

  private void measureTurnover(MeasuredWriter writer, int batchCount) throws Exception {
    var finished = new AtomicBoolean();
    try (var analysts = Executors.newCachedThreadPool()) {
      List<Future<String>> summaries =
          supports.stream()
              .map(support -> analysts.submit(() -> repeatQuery(writer, support, finished)))
              .toList();
      try {
        writer.measureWrites(
            "turnover", insertRate, writer::generateBody, count -> count == batchCount);
      } finally {
        finished.set(true);
      }
      for (Future<String> summary : summaries) {
        System.out.println(summary.get());
      }
    }
  }

  private String repeatQuery(MeasuredWriter writer, String support, AtomicBoolean finished)
      throws InterruptedException {
    List<Double> seconds = new ArrayList<>();
    do {
      seconds.add(timeQuery(writer, support));
      Thread.sleep(QUERY_PAUSE);
    } while (!finished.get());
    seconds.sort(null);
    return "  %d queries at %s: median %.2f s, slowest %.2f s"
        .formatted(seconds.size(), support, seconds.get(seconds.size() / 2), seconds.getLast());
  }

  private double timeQuery(MeasuredWriter writer, String support) {
    long startNanos = System.nanoTime();
    writer.getClient().runQuery(Map.of("minSupport", support), _ -> {});
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
