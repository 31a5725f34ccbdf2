package io.bordermine.cli.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Files arrive out of order and grow, while sites fail and the command is killed. Once the faults
 * end, each receipt must be that of the newest file that has it. Producers pause inside a quantity,
 * have a fast clock, reuse the names of rejected files, and share the done directory.
 */
class FollowModelTest extends FeedFixture {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final int ROUND_COUNT = 2;
  private static final int STEP_COUNT = 25;
  private static final String QUANTITY_END = ".75\n";
  private static final int NO_KILL = Integer.MAX_VALUE;

  /** By modification time, the keys of each file's receipts. */
  private final SortedMap<Integer, List<String>> keysByTime = new TreeMap<>();

  private final Set<String> failingSites = ConcurrentHashMap.newKeySet();
  private final AtomicInteger writesBeforeKill = new AtomicInteger(NO_KILL);
  private final List<String> history = new ArrayList<>();

  /** The times of the files whose last quantity is still 0. */
  private final Set<Integer> pausedTimes = new TreeSet<>();

  /** The files that may have arrived after one with a later time. */
  private final Set<String> lateNames = new TreeSet<>();

  private long clockOffsetSeconds;

  /** Ends the command between two of its steps, as a signal does. */
  private static final class KillError extends Error {}

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("loading.seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("loading.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachReceiptIsThatOfItsNewestFile(int seed) throws Exception {
    var random = new Random(new SplittableRandom(seed).nextLong());
    clockOffsetSeconds = seed % 2 == 0 ? 0 : Instant.now().getEpochSecond() + 86_400;
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setFailingRequests(ErrorCode.UNAVAILABLE, this::failsRequest);
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int step = 0; step < STEP_COUNT; ) {
          step += runUntilKilled(random);
        }
        failingSites.clear();
        for (int time : List.copyOf(pausedTimes)) {
          appendText(time, "");
        }
        try (DirectoryFeed feed = openKillableFeed()) {
          runPass(feed, 0);
          do {
            history.add(loadFiles(feed) + runPass(feed, 60));
          } while (listFiles("in").stream().anyMatch(name -> name.matches("\\d+\\.csv")));
        }
        assertOnlyLateFilesAreRejected();
        assertEquals(listExpectedBaskets(), sites.readBaskets(), history::toString);
      }
      runRejectionSteps(random);
    }
  }

  private void assertOnlyLateFilesAreRejected() throws IOException {
    List<String> rejected = listFiles("rejected");
    for (String name : rejected.stream().filter(name -> name.endsWith(".csv")).toList()) {
      assertTrue(lateNames.contains(name), history::toString);
      assertContains(
          "receipts stay as", Files.readString(directory.resolve("rejected", name + ".error.txt")));
    }
    assertEquals(
        keysByTime.size(), listFiles("in/done").size() + rejected.size() / 2, history::toString);
  }

  /** A rejected file is repaired, or is deleted and its name is reused, after some days. */
  private void runRejectionSteps(Random random) throws IOException {
    String key = selectSite(random) + ",2024-03-01,0";
    int time = keysByTime.lastKey() + 1;
    String refusedRow = formatRow("unknown,2024-03-01,0", time);
    boolean isRepair = random.nextBoolean();
    String rows = isRepair ? formatRow(key, time) : "";
    try (DirectoryFeed feed = openKillableFeed()) {
      addFile("reused.csv", QUANTITY_HEADER + rows + refusedRow, clockOffsetSeconds + time);
      assertContains("reused.csv: rejected", loadFiles(feed));
    }
    advanceStateAge(random.nextBoolean() ? 6 : 8);
    try (DirectoryFeed feed = openKillableFeed()) {
      if (!isRepair) {
        deleteRejectedFile("reused.csv");
      }
      keysByTime.put(time + 1, List.of(key));
      addFile(
          "next.csv", QUANTITY_HEADER + formatRow(key, time + 1), clockOffsetSeconds + time + 1);
      assertContains("next.csv: done", loadFiles(feed));
      // Another feed's file takes the name of an archived one.
      Files.delete(directory.resolve("in/done/next.csv"));
      writeFile("in/done/next.csv", QUANTITY_HEADER + formatRow("a,2024-03-01,foreign", 0));
      if (isRepair) {
        deleteRejectedFile("reused.csv");
      } else {
        keysByTime.put(time + 2, List.of(key));
        rows = formatRow(key, time + 2);
      }
      // This producer's clock is right.
      addFile("reused.csv", QUANTITY_HEADER + rows);
      Files.setLastModifiedTime(directory.resolve("in/reused.csv"), FileTime.from(Instant.now()));
      history.add(runPass(feed, 30) + loadFiles(feed) + loadFiles(feed));
    }
    assertEquals(listExpectedBaskets(), sites.readBaskets(), history::toString);
  }

  /** Returns the number of steps. */
  private int runUntilKilled(Random random) throws IOException {
    int stepCount = 1 + random.nextInt(12);
    writesBeforeKill.set(random.nextBoolean() ? random.nextInt(6) : NO_KILL);
    try (DirectoryFeed feed = openKillableFeed()) {
      for (int step = 0; step < stepCount; step++) {
        changeEnvironment(random);
        history.add(runPass(feed, List.of(0, 10, 30, 60).get(random.nextInt(4))));
      }
    } catch (KillError _) {
      history.add("killed");
    }
    writesBeforeKill.set(NO_KILL);
    return stepCount;
  }

  private DirectoryFeed openKillableFeed() throws IOException {
    return ((IngestCommand) parseCommand(COMMAND + " --replace"))
        .openFeed(() -> {
          if (writesBeforeKill.get() < 0) {
            throw new KillError();
          }
          return nowNanos;
        });
  }

  private boolean failsRequest(String request) {
    return failingSites.contains(request.split("/", -1)[3])
        || writesBeforeKill.addAndGet(InterceptingProxy.isWrite(request) ? -1 : 0) < 0;
  }

  private void changeEnvironment(Random random) throws IOException {
    int percentile = random.nextInt(100);
    if (percentile < 60 || keysByTime.isEmpty()) {
      deliverFile(random);
    } else if (percentile < 75) {
      appendReceipt(random);
    } else {
      String site = selectSite(random);
      if (!failingSites.remove(site)) {
        failingSites.add(site);
      }
      history.add("failing: " + failingSites);
    }
  }

  private void deliverFile(Random random) throws IOException {
    int count = keysByTime.size();
    // Unique, and for a third of the files earlier than that of some delivered ones.
    int time = 1000 * (10 + count - (random.nextInt(3) == 0 ? random.nextInt(10) : 0)) + count;
    List<String> keys =
        new ArrayList<>(
            IntStream.range(0, 1 + random.nextInt(6))
                .mapToObj(_ ->
                    "%s,2024-03-0%d,%d"
                        .formatted(selectSite(random), 1 + random.nextInt(2), random.nextInt(3)))
                .distinct()
                .toList());
    if (count > 0 && time < keysByTime.lastKey()) {
      lateNames.add(time + ".csv");
    }
    boolean pauses = random.nextInt(4) == 0;
    if (pauses) {
      keys.add(selectSite(random) + ",2024-03-01,paused" + time);
      pausedTimes.add(time);
    }
    keysByTime.put(time, keys);
    var text = new StringBuilder(QUANTITY_HEADER);
    keys.forEach(key -> text.append(formatRow(key, time)));
    text.setLength(text.length() - (pauses ? QUANTITY_END.length() : 0));
    addFile(time + ".csv", text.toString(), clockOffsetSeconds + time);
    // The link follows the file wherever it moves, as its producer's descriptor does.
    Files.createLink(directory.resolve("open-" + time), directory.resolve("in", time + ".csv"));
    history.add("delivered " + time + ": " + keys);
  }

  private void appendReceipt(Random random) throws IOException {
    int time = List.copyOf(keysByTime.keySet()).get(random.nextInt(keysByTime.size()));
    String key = selectSite(random) + ",2024-03-01,late" + history.size();
    keysByTime.getOrDefault(time, new ArrayList<>()).add(key);
    appendText(time, formatRow(key, time));
  }

  private void appendText(int time, String rows) throws IOException {
    String text = (pausedTimes.remove(time) ? QUANTITY_END : "") + rows;
    Path file = Files.writeString(directory.resolve("open-" + time), text, APPEND);
    // A file has its position from its first attempt on.
    if (history.stream().noneMatch(line -> line.contains(time + ".csv: "))) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(1000 * (clockOffsetSeconds + time)));
      lateNames.add(time + ".csv");
    }
    history.add("appended to " + time + ": " + text);
  }

  private List<String> listExpectedBaskets() {
    Map<String, String> itemsByKey = new HashMap<>();
    keysByTime.forEach(
        (time, keys) -> keys.forEach(key -> itemsByKey.put(key, formatItem(key, time))));
    return itemsByKey.values().stream().sorted().toList();
  }

  private static String selectSite(Random random) {
    return SITES.get(random.nextInt(SITES.size()));
  }

  private static String formatRow(String key, int time) {
    return key + "," + formatItem(key, time) + ",0" + QUANTITY_END;
  }

  private static String formatItem(String key, int time) {
    return key.replace(',', '_') + "_from_" + time;
  }
}
