package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.StoredItems;
import io.bordermine.site.partitions.DayRange;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Upserts, overwrites and erases receipts, while one node at a time fails, also within a rewrite.
 */
class ErasureSimulationTest {
  private static final int STEP_COUNT = 40;
  private static final int ID_COUNT = 30;

  /** The one item of each receipt in the window. It starts with the receipt's id and a colon. */
  private final Map<Integer, String> expected = new HashMap<>();

  private final Set<Integer> erasedIds = new HashSet<>();
  private final Map<Node, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("bordermine.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryOtherReceiptAndNoErasedItem(long seed) throws IOException {
    var site = new SimulatedSite(seed, 0);
    site.startNodes();
    var loader = new LoadingSite(site);
    var random = new Random(seed);
    List<Node> nodes = List.of(site.primary, site.replica, site.spare);
    for (int step = 0; step < STEP_COUNT; step++) {
      Node faulty = nodes.get(random.nextInt(nodes.size()));
      injectFault(faulty, random);
      int id = random.nextInt(ID_COUNT);
      if (random.nextInt(3) == 0 && expected.containsKey(id)) {
        repeatRequest(
            site,
            faulty,
            () ->
                site.getPrimary()
                    .getService()
                    .getErasures()
                    .eraseReceipt(String.valueOf(id), DayRange.ALL, false));
        expected.remove(id);
        erasedIds.add(id);
      } else {
        writeReceipts(loader, faulty, random, step);
      }
      faulty.disk.cancelFault();
      site.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
      if (!faulty.machine.isRunning()) {
        faulty.start();
      }
      site.waitUntilWritable();
      site.waitUntil(() -> nodes.stream().allMatch(node -> isReady(site, node)));
      for (Node node : nodes) {
        assertEquals(
            expected.values().stream().sorted().toList(),
            StoredItems.readWindow(node),
            node::toString);
        Set<String> items = StoredItems.readItems(node.disk);
        assertTrue(
            erasedIds.stream()
                .noneMatch(
                    erased -> items.stream().anyMatch(item -> item.startsWith(erased + ":"))),
            () -> node + " has " + items + " after the erasure of " + erasedIds);
      }
      assertEquals(expected.size(), site.getPrimary().getCommitted().getBasketCount());
    }
  }

  private static boolean isReady(SimulatedSite site, Node node) {
    return (node.isHealthy() || node.getLog().isSpare())
        && node.getLog()
            .getIndex()
            .getTail()
            .equals(site.getPrimary().getLog().getIndex().getTail())
        && node.getLog().getIndex().getMissingPayloads().isEmpty()
        && !node.getLog().hasErasedItems();
  }

  private void injectFault(Node node, Random random) {
    switch (random.nextInt(8)) {
      case 0 -> node.machine.losePower();
      case 1, 2 -> node.disk.scheduleFault(random.nextInt(1, 40), node.machine::losePower);
      case 3 -> node.restartWith(SimulatedDisk::wipe);
      case 4 ->
          node.restartWith(
              disk -> disk.restoreSnapshot(oldDisks.getOrDefault(node, disk.takeSnapshot())));
      case 5 -> node.restartWith(disk -> corruptSegment(disk, random));
      default -> oldDisks.put(node, node.disk.takeSnapshot());
    }
  }

  private static void corruptSegment(SimulatedDisk disk, Random random) {
    disk.takeSnapshot().files().entrySet().stream()
        .filter(file ->
            file.getKey().endsWith(".log") && file.getValue().length > 0 && random.nextBoolean())
        .forEach(file -> disk.corruptFile(file.getKey(), random.nextInt(file.getValue().length)));
  }

  private void writeReceipts(LoadingSite loader, Node faulty, Random random, int step) {
    boolean overwrites = random.nextInt(10) == 0;
    List<Integer> ids = random.ints(random.nextInt(1, 8), 0, ID_COUNT).distinct().boxed().toList();
    String[] receipts = ids.stream().map(id -> id + "=" + id + ":" + step).toArray(String[]::new);
    String target =
        "step-%d?date=2026-03-02&idFields=id&operation=%s"
            .formatted(
                step, overwrites ? "overwrite&fromDate=2026-03-02&toDate=2026-03-02" : "upsert");
    repeatRequest(loader.site, faulty, () -> loader.submitWrite(target, receipts));
    if (overwrites) {
      expected.clear();
    }
    ids.stream()
        .filter(id -> !erasedIds.contains(id))
        .forEach(id -> expected.put(id, id + ":" + step));
  }

  private static void repeatRequest(
      SimulatedSite site, Node faulty, Supplier<CompletableFuture<?>> request) {
    for (int attempt = 0; ; attempt++) {
      assertTrue(attempt < 20, "the request keeps failing");
      if (attempt > 1 && !faulty.machine.isRunning()) {
        faulty.start();
      }
      Node primary = site.getPrimary();
      if (primary.machine.isRunning()) {
        CompletableFuture<?> reply = request.get();
        site.waitUntil(() -> reply.isDone() || !primary.machine.isRunning());
        if (reply.isDone() && !reply.isCompletedExceptionally()) {
          return;
        }
        if (reply.isDone()
            && !(reply.exceptionNow() instanceof BordermineException refusal
                && refusal.getCode().getHttpStatus() == 503)) {
          throw new AssertionError(reply.exceptionNow());
        }
      }
      site.runSeconds(2);
    }
  }
}
