package io.bordermine.cli.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.Receipt;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Files arrive out of order and grow, while sites fail and the command is killed. Once the faults
 * end, each receipt must be that of the newest file that has it, and only the files whose order is
 * uncertain are rejected. Producers pause inside a quantity or an id, have wrong clocks, reuse the
 * names of rejected files, and share the done directory.
 */
class FollowModelTest extends FeedFixture {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final int ROUND_COUNT = 2;
  private static final int STEP_COUNT = 25;
  private static final String QUANTITY_END = ".75\n";
  private static final String ID_LAST_HEADER = "site,date,item,quantity,receipt\n";
  private static final int NO_KILL = Integer.MAX_VALUE;

  /** By modification time. */
  private final NavigableMap<Integer, Delivery> deliveries = new TreeMap<>();

  /** The items of the receipts that no file of {@link #deliveries} decides. */
  private final Map<String, String> otherItems = new HashMap<>();

  private final Set<String> failingSites = ConcurrentHashMap.newKeySet();
  private final AtomicInteger writesBeforeKill = new AtomicInteger(NO_KILL);
  private final List<String> history = new ArrayList<>();

  private long clockOffsetSeconds;

  private static final class Delivery {
    final int time;
    final boolean endsWithId;
    final List<String> keys = new ArrayList<>();

    /** The keys that no version of the file had when it got its position. */
    final Set<String> gainedKeys = new HashSet<>();

    /** The times of the newer files that may have arrived before it. */
    final Set<Integer> overtakingTimes = new HashSet<>();

    /** Those of them that certainly had their position by then. */
    final Set<Integer> attemptedTimes = new HashSet<>();

    /** What the paused producer has yet to write. */
    String pendingText = "";

    boolean hasGrown;

    /** The time of the newest file at its last growth. */
    int growthTime;

    Delivery(int time, boolean endsWithId) {
      this.time = time;
      this.endsWithId = endsWithId;
    }

    String formatLine(String key) {
      int idIndex = key.lastIndexOf(',');
      return endsWithId
          ? "%s,%s,1%s\n"
              .formatted(key.substring(0, idIndex), formatItem(key, time), key.substring(idIndex))
          : formatRow(key, time);
    }
  }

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
        for (Delivery file : deliveries.values()) {
          if (!file.pendingText.isEmpty()) {
            appendText(file, "");
          }
        }
        try (DirectoryFeed feed = openKillableFeed()) {
          runPass(feed, 0);
          do {
            history.add(loadFiles(feed) + runPass(feed, 60));
          } while (listFiles("in").stream().anyMatch(name -> name.matches("\\d+\\.csv")));
        }
        checkRejectedFiles();
        assertEquals(listExpectedBaskets(), sites.readBaskets(), history::toString);
      }
      runRejectionSteps(random);
      runSingleReceiptSteps(random, proxy);
    }
  }

  private void checkRejectedFiles() throws IOException {
    List<String> rejected = listFiles("rejected");
    for (Delivery file : deliveries.values()) {
      String name = file.time + ".csv";
      if (rejected.contains(name)) {
        assertTrue(
            file.keys.stream().anyMatch(key -> mayBeUncertain(file, key)), () -> name + history);
        assertContains(
            "receipts stay as",
            Files.readString(directory.resolve("rejected", name + ".error.txt")));
        loadOvertakenReceipts(file);
      } else {
        assertTrue(
            file.keys.stream().noneMatch(key -> isUncertain(file, key)), () -> name + history);
      }
    }
    assertEquals(
        deliveries.size(), listFiles("in/done").size() + rejected.size() / 2, history::toString);
  }

  private List<Delivery> listNewerFiles(Delivery file, String key) {
    return deliveries.tailMap(file.time, false).values().stream()
        .filter(newer -> newer.keys.contains(key))
        .toList();
  }

  private boolean mayBeUncertain(Delivery file, String key) {
    return mayBeOvertaken(file, key)
        || listNewerFiles(file, key).stream()
            .anyMatch(newer ->
                file.gainedKeys.contains(key) || file.overtakingTimes.contains(newer.time));
  }

  private boolean isUncertain(Delivery file, String key) {
    List<Delivery> newerFiles = listNewerFiles(file, key);
    return !newerFiles.isEmpty()
        && newerFiles.stream()
            .allMatch(newer -> file.attemptedTimes.contains(newer.time) && !newer.hasGrown);
  }

  /** Returns whether a late file may have stored the receipt while {@code file} was growing. */
  private boolean mayBeOvertaken(Delivery file, String key) {
    return mayPrecedeGrowth(file, key)
        || (file.hasGrown
            && deliveries.values().stream()
                .anyMatch(older ->
                    older.keys.contains(key) && older.overtakingTimes.contains(file.time)));
  }

  /** Returns whether an older file may have gained the receipt after {@code file} was written. */
  private boolean mayPrecedeGrowth(Delivery file, String key) {
    return deliveries.headMap(file.time).values().stream()
        .anyMatch(older -> older.gainedKeys.contains(key) && older.growthTime >= file.time);
  }

  /** Follows the advice of the message, as an operator who knows the order. */
  private void loadOvertakenReceipts(Delivery file) {
    for (String key : file.keys) {
      if (mayBeOvertaken(file, key) && listNewerFiles(file, key).isEmpty()) {
        loadManually(key, file.time);
      }
    }
  }

  private void loadManually(String key, int time) {
    writeFile("manual.csv", QUANTITY_HEADER + formatRow(key, time));
    runCommand("ingest manual.csv --replace");
  }

  /** A rejected file is repaired, or is deleted and its name is reused, after some days. */
  private void runRejectionSteps(Random random) throws IOException {
    String key = selectSite(random) + ",2024-03-01,0";
    int time = deliveries.lastKey() + 1;
    String header = (random.nextBoolean() ? "Sales\n" : "") + QUANTITY_HEADER;
    boolean isRepair = random.nextBoolean();
    String rows = isRepair ? formatRow(key, time) + formatRow("a,2024-03-01,kept", time) : "";
    String refusedRows =
        isRepair && random.nextBoolean()
            ? rows.replaceAll("(?m)^[abc],", "unknown,")
            : rows + formatRow("unknown,2024-03-01,0", time);
    try (DirectoryFeed feed = openKillableFeed()) {
      addFile("reused.csv", header + refusedRows, clockOffsetSeconds + time);
      assertContains("reused.csv: rejected", loadFiles(feed));
      if (!isRepair || random.nextBoolean()) {
        deleteRejectedFile("reused.csv");
        loadFiles(feed);
      }
    }
    advanceStateAge(random.nextBoolean() ? 6 : 8);
    try (DirectoryFeed feed = openKillableFeed()) {
      otherItems.put(key, formatItem(key, time + 1));
      addFile(
          "next.csv", QUANTITY_HEADER + formatRow(key, time + 1), clockOffsetSeconds + time + 1);
      assertContains("next.csv: done", loadFiles(feed));
      // Another feed's file takes the name of an archived one.
      Files.delete(directory.resolve("in/done/next.csv"));
      writeFile("in/done/next.csv", QUANTITY_HEADER + formatRow("a,2024-03-01,foreign", 0));
      if (isRepair) {
        otherItems.put("a,2024-03-01,kept", formatItem("a,2024-03-01,kept", time));
      } else {
        otherItems.put(key, formatItem(key, time + 2));
        rows = formatRow(key, time + 2);
      }
      addCurrentFile(random.nextBoolean() ? "reused.csv" : "copy.csv", header + rows, 0);
      String log = runPass(feed, 30) + loadFiles(feed) + loadFiles(feed);
      assertContains(isRepair ? "1 receipts stay as" : ".csv: done", log);
    }
    assertEquals(listExpectedBaskets(), sites.readBaskets(), history::toString);
  }

  private void addCurrentFile(String name, String text, int clockErrorSeconds) throws IOException {
    addFile(name, text);
    Files.setLastModifiedTime(
        directory.resolve("in", name), FileTime.from(Instant.now().plusSeconds(clockErrorSeconds)));
  }

  /** Other writers and wrong clocks meet one receipt each, in a random order. */
  private void runSingleReceiptSteps(Random random, InterceptingProxy proxy) throws Exception {
    List<String> ids = new ArrayList<>(List.of("touched", "voided", "clocks", "expired"));
    Collections.shuffle(ids, random);
    for (String id : ids) {
      String key = "a,2024-03-01," + id;
      String name = id + ".csv";
      String export = QUANTITY_HEADER + formatRow(key, 1);
      try (DirectoryFeed feed = openKillableFeed()) {
        switch (id) {
          case "touched" -> {
            addCurrentFile(name, export, 0);
            loadFiles(feed);
            loadManually(key, 2);
            otherItems.put(key, formatItem(key, 2));
            Files.setLastModifiedTime(directory.resolve("in/done", name), FileTime.fromMillis(0));
            assertEquals("", runPass(feed, 30) + loadFiles(feed));
          }
          case "voided" -> {
            addCurrentFile(name, export, 0);
            addCurrentFile("voids.csv", export.replace(QUANTITY_END, "\n"), 0);
            loadFiles(feed);
            Files.writeString(directory.resolve("in/done", name), formatRow(key + 2, 1), APPEND);
            otherItems.put(key + 2, formatItem(key + 2, 1));
            assertContains(name + ": done", runPass(feed, 30) + loadFiles(feed));
          }
          case "clocks" -> {
            int errorSeconds = random.nextBoolean() ? 7200 : 0;
            addCurrentFile(name, export, errorSeconds);
            runPass(feed, 0);
            runPass(feed, random.nextBoolean() ? 0 : 30);
            addCurrentFile("slow.csv", QUANTITY_HEADER + formatRow(key, 2), errorSeconds - 60);
            assertContains("slow.csv: rejected", loadFiles(feed));
            otherItems.put(key, formatItem(key, 1));
          }
          default -> {
            insertReceipts("till", DATE, new Receipt(id, List.of("tea")));
            proxy.setDelayedRequests(InterceptingProxy::isWrite);
            addCurrentFile(name, export, 0);
            assertContains(name + ": waiting", loadFiles(feed));
            proxy.setDelayedRequests(_ -> false);
            Files.delete(directory.resolve("in", name));
            runCommand("expire --site=a till");
            assertEquals(Set.of(412), Set.copyOf(proxy.deliverDelayedRequests()));
          }
        }
      }
      assertEquals(listExpectedBaskets(), sites.readBaskets(), id);
    }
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
    if (percentile < 60 || deliveries.isEmpty()) {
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
    int count = deliveries.size();
    // Unique, and for a third of the files earlier than that of some delivered ones.
    int time = 1000 * (10 + count - (random.nextInt(3) == 0 ? random.nextInt(10) : 0)) + count;
    var file = new Delivery(time, random.nextInt(3) == 0);
    Stream.generate(() -> selectKey(random))
        .limit(1 + random.nextInt(6))
        .distinct()
        .forEach(file.keys::add);
    if (random.nextInt(4) == 0) {
      // The truncated id is that of a receipt of other files.
      file.keys.add(selectSite(random) + ",2024-03-01,0paused" + time);
      file.pendingText = file.endsWithId ? "paused" + time + "\n" : QUANTITY_END;
      file.gainedKeys.addAll(file.endsWithId ? file.keys : List.of());
    }
    recordArrival(file);
    file.overtakingTimes.stream().filter(this::isAttempted).forEach(file.attemptedTimes::add);
    deliveries.put(time, file);
    var text = new StringBuilder(file.endsWithId ? ID_LAST_HEADER : QUANTITY_HEADER);
    file.keys.forEach(key -> text.append(file.formatLine(key)));
    text.setLength(text.length() - file.pendingText.length());
    addFile(time + ".csv", text.toString(), clockOffsetSeconds + time);
    // The link follows the file wherever it moves, as its producer's descriptor does.
    Files.createLink(directory.resolve("open-" + time), directory.resolve("in", time + ".csv"));
    history.add("delivered " + time + ": " + file.keys);
  }

  private void recordArrival(Delivery file) {
    file.overtakingTimes.addAll(deliveries.tailMap(file.time, false).keySet());
  }

  private boolean isAttempted(int time) {
    return history.stream()
        .flatMap(String::lines)
        .anyMatch(line -> line.startsWith(time + ".csv: "));
  }

  /** Appends a new receipt, or a correction of another file's. */
  private void appendReceipt(Random random) throws IOException {
    Delivery file = List.copyOf(deliveries.values()).get(random.nextInt(deliveries.size()));
    String key = selectKey(random);
    if (file.keys.contains(key) || random.nextBoolean()) {
      key = selectSite(random) + ",2024-03-01,late" + history.size();
    }
    file.keys.add(key);
    file.gainedKeys.add(key);
    appendText(file, file.formatLine(key));
  }

  private void appendText(Delivery file, String rows) throws IOException {
    String text = file.pendingText + rows;
    file.pendingText = "";
    file.hasGrown = true;
    Path path = Files.writeString(directory.resolve("open-" + file.time), text, APPEND);
    // A file has its position from its first attempt on.
    if (!isAttempted(file.time)) {
      Files.setLastModifiedTime(path, FileTime.fromMillis(1000 * (clockOffsetSeconds + file.time)));
      recordArrival(file);
    } else {
      file.growthTime = deliveries.lastKey();
      Files.setLastModifiedTime(
          path, FileTime.fromMillis(1000 * (clockOffsetSeconds + file.growthTime) + 1));
    }
    history.add("appended to " + file.time + ": " + text);
  }

  private List<String> listExpectedBaskets() {
    Map<String, String> itemsByKey = new HashMap<>();
    deliveries.forEach(
        (time, file) -> file.keys.forEach(key -> itemsByKey.put(key, formatItem(key, time))));
    itemsByKey.putAll(otherItems);
    return itemsByKey.values().stream().sorted().toList();
  }

  private static String selectKey(Random random) {
    return "%s,2024-03-0%d,%d"
        .formatted(selectSite(random), 1 + random.nextInt(2), random.nextInt(3));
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
