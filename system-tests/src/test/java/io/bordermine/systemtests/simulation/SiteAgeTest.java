package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.PackedNames;
import io.bordermine.formats.FimiParser;
import io.bordermine.node.NodeTuning;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.replication.WriteRequest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs one site for two years, by moving the clocks twice a day. Each step has an overlap and a
 * correction, and each batch new items. Without an automatic window, a client expires all batches
 * but the first.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
@Tag("slow")
class SiteAgeTest {
  private static final int WINDOW_DAYS = 90;
  private static final int CLIENT_WINDOW_STEPS = 14;
  private static final int BATCHES_PER_STEP = 24;
  private static final int ITEM_COUNT = 1000;
  private static final int BASKETS_PER_BATCH = 5;
  private static final LogSettings LOG = new LogSettings(64 << 10, 16 << 10, 64 << 10);

  private final boolean automatic;
  private final SimulatedCluster cluster;
  private final RecordingClient client;
  private final SimulatedCluster.Site site;
  private int stepCount;
  private int batchCount;

  /** The heap is that of the whole simulation. A restart reads all of the disk and the records. */
  private record Usage(
      long heapBytes,
      long indexBytes,
      long windowBytes,
      long diskBytes,
      long recordCount,
      long peakRecordCount,
      Duration recoveryTime) {}

  SiteAgeTest(boolean automatic) {
    this.automatic = automatic;
    cluster = startCluster(automatic ? WINDOW_DAYS : null);
    client = new RecordingClient(cluster);
    site = cluster.sites.getFirst();
  }

  @Test
  void resourcesLevelOff() throws IOException {
    if (!automatic) {
      insertReceipts("permanent", 0, "", InsertOptions.Mode.ADD);
    }
    Usage first = runYear();
    Usage second = runYear();
    String message = "after one year: " + first + "; after two: " + second;
    System.out.println(message);
    assertTrue(second.heapBytes < first.heapBytes + (1 << 20), message);
    assertTrue(second.indexBytes < 1.1 * first.indexBytes, message);
    assertTrue(second.windowBytes < 1.1 * first.windowBytes, message);
    assertTrue(second.diskBytes < 1.1 * first.diskBytes, message);
    assertTrue(second.recordCount < 1.1 * first.recordCount, message);
    assertTrue(second.peakRecordCount < 1.1 * first.peakRecordCount, message);

    Map<String, Long> expected = client.queryCounts("50%");
    for (SimulatedCluster.Copy copy : site.getCopies()) {
      copy.machine.losePower();
      cluster.startIfStopped(copy.machine);
    }
    cluster.waitUntilHealthy();
    assertEquals(expected.get("tea"), client.queryCounts("1%").get("tea"));
  }

  private static SimulatedCluster startCluster(@Nullable Integer windowDays) {
    NodeTuning tuning = SimulatedCluster.Shape.createFlat(1).tuning();
    return new SimulatedCluster(
        1,
        new SimulatedCluster.Shape(
            1,
            0,
            1,
            windowDays,
            new NodeTuning(tuning.engine(), LOG, tuning.border(), tuning.borderBytes())));
  }

  private Usage runYear() throws IOException {
    long peakRecordCount = 0;
    for (int step = 1; step <= 2 * 365; step++) {
      LogIndex index = site.primary().getIngestion().getLog().getIndex();
      peakRecordCount =
          Math.max(peakRecordCount, index.getTail().sequence() - index.getBase().getSequence());
      Duration elapsed = Duration.ofHours(stepCount++ == 0 ? 0 : 12);
      site.getCopies().forEach(copy -> copy.machine.advanceClocks(elapsed));
      cluster.getLeader().machine.advanceClocks(elapsed);
      cluster.simulation.runFor(Duration.ofSeconds(12));
      IntStream.range(0, BATCHES_PER_STEP)
          .forEach(_ -> insertReceipts("batch", ++batchCount, "", InsertOptions.Mode.ADD));
      insertReceipts("overlap", batchCount, "", InsertOptions.Mode.ADD);
      insertReceipts("correction", batchCount - 1, " jam", InsertOptions.Mode.REPLACE_RECEIPTS);
      if (!automatic && stepCount > CLIENT_WINDOW_STEPS) {
        expireStep(batchCount - CLIENT_WINDOW_STEPS * BATCHES_PER_STEP);
      }
      if (step % 73 == 0) {
        long liveSteps =
            Math.min(
                stepCount, automatic ? 2 * (WINDOW_DAYS + 1) - stepCount % 2 : CLIENT_WINDOW_STEPS);
        assertEquals(
            Map.of("tea", (liveSteps * BATCHES_PER_STEP + (automatic ? 0 : 1)) * BASKETS_PER_BATCH),
            client.queryCounts("50%"));
      }
    }
    return measureUsage(peakRecordCount);
  }

  private void expireStep(int lastNumber) {
    Stream.concat(
            IntStream.range(0, BATCHES_PER_STEP)
                .mapToObj(offset -> "batch-" + (lastNumber - offset)),
            Stream.of("overlap-" + lastNumber, "correction-" + (lastNumber - 1)))
        .map(id ->
            site.primary().getIngestion().expireBatch(new WriteRequest.Expiry(id, true, Set.of())))
        .toList()
        .forEach(expiry -> cluster.simulation.waitFor(expiry, SimulatedCluster.TIMEOUT));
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

  private Usage measureUsage(long peakRecordCount) throws IOException {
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
          peakRecordCount,
          recoveryTime);
    }
  }
}
