package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.PackedNames;
import io.bordermine.formats.FimiParser;
import io.bordermine.node.NodeTuning;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.log.BatchContent;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.InsertOptions;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.LogStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs one site for two years with an automatic window, by moving the clocks twice a day. Each step
 * has an overlap and a correction, and each batch new items.
 */
class SiteAgeTest {
  private static final int WINDOW_DAYS = 90;
  private static final int BATCHES_PER_STEP = 24;
  private static final int ITEM_COUNT = 1000;
  private static final int BASKETS_PER_BATCH = 5;
  private static final LogSettings LOG = new LogSettings(64 << 10, 16 << 10, 64 << 10);

  private final SimulatedCluster cluster = startCluster();
  private final RecordingClient client = new RecordingClient(cluster);
  private final SimulatedCluster.Site site = cluster.sites.getFirst();
  private int stepCount;
  private int batchCount;

  /** The heap is that of the whole simulation. A restart reads all of the disk and the records. */
  private record Usage(
      long heapBytes,
      long indexBytes,
      long windowBytes,
      long diskBytes,
      long recordCount,
      Duration recoveryTime) {}

  @Test
  void resourcesLevelOff() throws IOException {
    Usage first = runYear();
    Usage second = runYear();
    String message = "after one year: " + first + "; after two: " + second;
    System.out.println(message);
    assertTrue(second.heapBytes < first.heapBytes + (1 << 20), message);
    assertTrue(second.indexBytes < 1.1 * first.indexBytes, message);
    assertTrue(second.windowBytes < 1.1 * first.windowBytes, message);
    assertTrue(second.diskBytes < 1.1 * first.diskBytes, message);
    assertTrue(second.recordCount < 1.1 * first.recordCount, message);

    Map<String, Long> expected = client.queryCounts("50%");
    for (SimulatedCluster.Copy copy : site.getCopies()) {
      copy.machine.losePower();
      cluster.startIfStopped(copy.machine);
    }
    cluster.waitUntilHealthy();
    assertEquals(expected.get("tea"), client.queryCounts("1%").get("tea"));
  }

  private static SimulatedCluster startCluster() {
    NodeTuning tuning = SimulatedCluster.Shape.createFlat(1).tuning();
    return new SimulatedCluster(
        1,
        new SimulatedCluster.Shape(
            1,
            0,
            1,
            WINDOW_DAYS,
            new NodeTuning(tuning.engine(), LOG, tuning.border(), tuning.borderBytes())));
  }

  private Usage runYear() throws IOException {
    for (int step = 1; step <= 2 * 365; step++) {
      Duration skew = Duration.ofHours(12L * stepCount++);
      site.getCopies().forEach(copy -> copy.machine.setClockSkew(skew));
      cluster.getLeader().machine.setClockSkew(skew);
      cluster.simulation.runFor(Duration.ofSeconds(12));
      IntStream.range(0, BATCHES_PER_STEP)
          .forEach(_ -> insertReceipts("batch", ++batchCount, "", InsertOptions.Mode.ADD));
      insertReceipts("overlap", batchCount, "", InsertOptions.Mode.ADD);
      insertReceipts("correction", batchCount - 1, " jam", InsertOptions.Mode.REPLACE_RECEIPTS);
      if (step % 73 == 0) {
        long liveSteps = Math.min(stepCount, 2 * (WINDOW_DAYS + 1) - stepCount % 2);
        assertEquals(
            Map.of("tea", liveSteps * BATCHES_PER_STEP * BASKETS_PER_BATCH),
            client.queryCounts("50%"));
      }
    }
    return measureUsage();
  }

  private void insertReceipts(String kind, int number, String addedItems, InsertOptions.Mode mode) {
    String[] ids =
        IntStream.range(0, BASKETS_PER_BATCH)
            .mapToObj(basket -> number + "-" + basket)
            .toArray(String[]::new);
    String text =
        Arrays.stream(ids)
            .map(id -> "tea %d coupon-%s%s\n".formatted(number % ITEM_COUNT, id, addedItems))
            .collect(Collectors.joining());
    EncodedBatch batch =
        EncodedBatch.of(
            new BatchContent(FimiParser.parse(text.getBytes(UTF_8)), PackedNames.of(ids)));
    cluster.simulation.waitFor(
        site.primary()
            .getIngestion()
            .insertBatch(kind + "-" + number, null, batch, new InsertOptions(mode, false, 0)),
        SimulatedCluster.TIMEOUT);
  }

  private Usage measureUsage() throws IOException {
    ManagementFactory.getMemoryMXBean().gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    disk.restoreSnapshot(site.primary().machine.getDisk().takeSnapshot());
    long startNanos = System.nanoTime();
    try (LogStore store = new LogStore(disk.mount(), site.id(), LOG)) {
      store.recoverIndex();
      Duration recoveryTime = Duration.ofNanos(System.nanoTime() - startNanos);
      return new Usage(
          heapBytes,
          site.primary().getIngestion().getLog().getIndexBytes(),
          cluster.sumCounter("bordermine.window.memory.bytes"),
          disk.takeSnapshot().files().values().stream().mapToLong(bytes -> bytes.length).sum(),
          store.getIndex().getTail().sequence() - store.getIndex().getBase().getSequence(),
          recoveryTime);
    }
  }
}
