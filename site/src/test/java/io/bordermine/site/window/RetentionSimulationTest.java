package io.bordermine.site.window;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.WriteResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Seeded runs of a site with a window under wrong clocks, crashes, failovers and lost disks. */
class RetentionSimulationTest {
  private static final int WINDOW_DAYS = 3;
  private static final int STEP_COUNT = 120;

  private int purgeCount;
  private long reinsertedCount;

  @Test
  void noClockDestroysABasket() {
    long firstSeed = Long.getLong("bordermine.seed", 1);
    long seedCount = Long.getLong("bordermine.seeds", 60);
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        new Scenario(seed).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "%s; repeat with -Dbordermine.seed=%d -Dbordermine.seeds=1".formatted(e, seed), e);
      }
    }
    assertTrue(
        purgeCount >= seedCount - 1 && reinsertedCount >= seedCount - 1,
        "only %d dates were purged and %d baskets reinserted"
            .formatted(purgeCount, reinsertedCount));
  }

  private final class Scenario {
    private final SimulatedSite site;
    private final WindowedSite window;
    private final RandomGenerator random;

    /** The item of each receipt id, by day, for the dates that are not purged. */
    private final NavigableMap<Integer, Map<String, String>> receipts = new TreeMap<>();

    /** The run time when each retained day first had enough later dates. */
    private final Map<Integer, Double> dueRunDays = new HashMap<>();

    /** The batch that brought each item. */
    private final Map<String, String> batchIds = new HashMap<>();

    private final Map<Node, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();
    private double runDays;
    private int errorDays;
    private int batchCount;

    Scenario(long seed) {
      site =
          SimulatedSite.startPair(
              seed, WINDOW_DAYS, new LogSettings(2048, 1024, 0, Duration.ofDays(2), 16));
      window = new WindowedSite(site);
      random = site.simulation.getRandom();
    }

    void run() {
      window.runChecks();
      for (int step = 0; step < STEP_COUNT; step++) {
        int choice = random.nextInt(10);
        if (choice < 4) {
          writeReceipt();
        } else if (choice < 7) {
          for (int count = random.nextInt(1, 5); count > 0; count--) {
            runDays += 0.5;
            window.runDays(0.5);
            checkDates();
          }
        } else {
          injectFault(random.nextBoolean() ? site.primary : site.replica);
          recoverSite();
        }
        checkDates();
      }
      correctClocks();
      reinsertedCount += window.reinsertAll().basketCount();
      site.runSeconds(1);
      checkDates();
      assertEquals(
          List.of(),
          WindowedSite.listRetainedDays(window.getPrimary()).stream()
              .filter(day -> day >= window.getDay() - WINDOW_DAYS)
              .toList());
    }

    private void injectFault(Node node) {
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          int gapDays = random.nextInt(1, 40);
          if (random.nextBoolean()) {
            errorDays += gapDays;
            window.rebootDuringJump(gapDays);
          } else {
            window.rebootAfterDays(gapDays);
          }
          node.disk.scheduleFault(random.nextInt(6), node.machine::losePower);
          if (window.getPrimary().machine.isRunning()) {
            var _ = window.getPrimary().getService().confirmClock();
          }
        }
        case 2 -> correctClocks();
        case 3 -> {
          correctClocks();
          node.disk.scheduleFault(random.nextInt(6), node.machine::losePower);
          var _ =
              window
                  .getPrimary()
                  .getService()
                  .reinsertRetained(DayRange.ALL)
                  .thenAccept(outcome -> reinsertedCount += outcome.basketCount());
        }
        case 4 -> {
          node.machine.setClockSkew(Duration.ofDays(random.nextInt(-400, 400)));
          window.runChecks();
          window.moveWallClocks(0);
        }
        case 5 -> window.swapRoles();
        case 6 -> oldDisks.put(node, node.disk.takeSnapshot());
        case 7 -> node.restartWith(SimulatedDisk::wipe);
        case 8 ->
            node.restartWith(
                disk -> disk.restoreSnapshot(oldDisks.getOrDefault(node, disk.takeSnapshot())));
        default -> node.restartWith(SimulatedDisk::corruptRandomFile);
      }
    }

    private void correctClocks() {
      window.moveWallClocks(-errorDays);
      errorDays = 0;
      window.confirmClock();
    }

    private void recoverSite() {
      site.runSeconds(2);
      for (Node node : List.of(site.primary, site.replica)) {
        node.disk.cancelFault();
        if (!node.machine.isRunning()) {
          node.start();
        }
      }
      window.runChecks();
      site.waitUntil(
          () -> site.primary.getLog().isReplicating() && site.replica.getLog().isReplicating());
    }

    /** Inserts, corrects or repeats one of a date's few receipts. */
    private void writeReceipt() {
      int day = window.getDay() - random.nextInt(WINDOW_DAYS + 1);
      String id = "r" + random.nextInt(3);
      String stored = receipts.getOrDefault(day, Map.of()).get(id);
      boolean replace = stored != null && random.nextBoolean();
      String item = stored == null || replace ? "item" + batchCount : stored;
      String batchId = "batch-" + batchCount++;
      batchIds.putIfAbsent(item, batchId);
      CompletableFuture<WriteResult> write = window.sendReceipt(batchId, day, id, item, replace);
      site.waitUntil(write::isDone);
      if (write.isCompletedExceptionally()) {
        assertEquals(
            ErrorCode.OUTSIDE_WINDOW,
            assertInstanceOf(BordermineException.class, write.exceptionNow()).getCode());
      } else {
        receipts.computeIfAbsent(day, _ -> new HashMap<>()).put(id, item);
      }
      site.runSeconds(1);
    }

    /** Each date is counted, retained, or purged by the rule. */
    private void checkDates() {
      Node primary = window.getPrimary();
      site.waitUntil(() ->
          primary.getCommitted().equals(window.getReplica().getLog().getIndex().getTail())
              && primary.getCommitted().equals(primary.getLog().getIndex().getTail()));
      List<Integer> retainedDays = WindowedSite.listRetainedDays(primary);
      assertEquals(retainedDays, WindowedSite.listRetainedDays(window.getReplica()));
      for (int day : List.copyOf(receipts.keySet())) {
        long epochDay = WindowedSite.DAY_ZERO.toEpochDay() + day;
        if (primary.getLog().getIndex().findLiveInserts(epochDay, epochDay).length > 0) {
          dueRunDays.remove(day);
        } else if (!retainedDays.contains(day)) {
          assertTrue(
              runDays - dueRunDays.getOrDefault(day, runDays) >= 7,
              "day " + day + " is purged early");
          receipts.remove(day);
          dueRunDays.remove(day);
          purgeCount++;
        } else if (receipts.tailMap(day, false).size() >= WINDOW_DAYS + 2) {
          dueRunDays.putIfAbsent(day, runDays);
        }
      }
      assertEquals(
          receipts.entrySet().stream()
              .flatMap(date -> date.getValue().values().stream())
              .filter(item -> !isRetained(primary.getLog().getIndex(), item))
              .sorted()
              .toList(),
          WindowedSite.readWindow(primary));
    }

    /** A power loss can leave a date partly retained. */
    private boolean isRetained(LogIndex index, String item) {
      RecordHeader insert = requireNonNull(index.findInsert(requireNonNull(batchIds.get(item))));
      return index.findRetention(insert.getSequence()) != null;
    }
  }
}
