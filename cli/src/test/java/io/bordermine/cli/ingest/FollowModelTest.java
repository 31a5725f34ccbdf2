package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Files arrive out of order and grow, while sites fail and the command is killed. Each attempt must
 * have the status and the effect that {@link FeedOracle} computes. Once the faults end, each
 * receipt must be that of the newest file that has it, unless that file is rejected. Producers
 * pause inside a quantity or an id, have wrong clocks, reuse the names of rejected files, and share
 * the done directory.
 */
class FollowModelTest extends FeedFixture {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final int ROUND_COUNT = 2;
  private static final int STEP_COUNT = 25;
  private static final String QUANTITY_END = ".75\n";
  private static final String ID_LAST_HEADER = "site,date,item,quantity,receipt\n";
  private static final Pattern FILE_MARKER = Pattern.compile("(?:_from_|paused)(\\d+)");
  private static final int NO_KILL = Integer.MAX_VALUE;

  /** By modification time. */
  private final NavigableMap<Integer, Delivery> deliveries = new TreeMap<>();

  /** The items of the receipts that no file of {@link #deliveries} decides. */
  private final Map<String, String> otherItems = new HashMap<>();

  private final Set<String> failingSites = ConcurrentHashMap.newKeySet();
  private final AtomicInteger writesBeforeKill = new AtomicInteger(NO_KILL);
  private final List<String> history = new ArrayList<>();

  private final FeedOracle oracle = new FeedOracle();

  /** By the index of an attempt in the current pass, the sites that have checked it. */
  private final Map<Integer, Set<String>> reachedSites = new ConcurrentHashMap<>();

  private final Set<String> interruptedSites = ConcurrentHashMap.newKeySet();

  /** By path and size, the order in which the running command has first listed the files. */
  private final Map<String, Integer> arrivalIndexes = new HashMap<>();

  private volatile int lastSentFile;
  private int arrivalCount;
  private long clockOffsetSeconds;

  private static final class Delivery {
    final int time;
    final boolean endsWithId;
    final List<String> keys = new ArrayList<>();

    /** What the paused producer has yet to write. */
    String pendingText = "";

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
      proxy.setObserver(this::recordRequest);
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
          runCheckedPass(feed, 0);
          do {
            for (int elapsedSeconds : List.of(0, 30, 60)) {
              runCheckedPass(feed, elapsedSeconds);
            }
          } while (listFiles("in").stream().anyMatch(name -> name.matches("\\d+\\.csv")));
        }
        checkRejectedFiles();
        assertEquals(listExpectedBaskets(), sites.readBaskets(), history::toString);
      }
      runRejectionSteps(random);
      runSingleReceiptSteps(random, proxy);
    }
  }

  /** Follows the advice of the messages, as an operator who knows the order. */
  private void checkRejectedFiles() throws IOException {
    List<String> rejected = listFiles("rejected");
    Set<String> decidedKeys = new HashSet<>();
    for (Delivery file : deliveries.descendingMap().values()) {
      String name = file.time + ".csv";
      if (rejected.contains(name)) {
        assertContains(
            "receipts stay as",
            Files.readString(directory.resolve("rejected", name + ".error.txt")));
      }
      for (String key : file.keys) {
        String item = formatItem(key, file.time);
        if (decidedKeys.add(key) && !item.equals(oracle.getItems(key))) {
          assertTrue(rejected.contains(name), () -> item + " is lost in silence: " + history);
          loadManually(key, file.time);
          oracle.storeReceipt(key, item, "manual");
        }
      }
    }
    assertEquals(
        deliveries.size(), listFiles("in/done").size() + rejected.size() / 2, history::toString);
  }

  private void runCheckedPass(DirectoryFeed feed, int elapsedSeconds) throws IOException {
    Map<Integer, FeedOracle.Version> versions = readVersions();
    reachedSites.clear();
    interruptedSites.clear();
    try {
      runPass(feed, elapsedSeconds);
    } finally {
      history.add(lastOutput);
      List<String> lines = listStatusLines(lastOutput);
      for (int index = 0; index < lines.size(); index++) {
        String line = lines.get(index);
        int file = Integer.parseInt(line.substring(0, line.indexOf('.')));
        Set<String> reached = reachedSites.getOrDefault(index, Set.of());
        String status = oracle.completeAttempt(file, requireNonNull(versions.get(file)), reached);
        assertTrue(line.startsWith(file + ".csv: " + status), () -> status + history);
      }
      if (writesBeforeKill.get() < 0) {
        Set<String> reached = requireNonNull(reachedSites.get(lines.size()));
        oracle.killAttempt(
            lastSentFile,
            requireNonNull(versions.get(lastSentFile)),
            reached,
            interruptedSites,
            sites.readBaskets());
      }
      assertEquals(oracle.listBaskets(), sites.readBaskets(), history::toString);
    }
  }

  /** Files that one listing finds arrive together, unless they have appeared a second apart. */
  private Map<Integer, FeedOracle.Version> readVersions() throws IOException {
    Map<Path, Instant> changeTimes = new HashMap<>();
    for (int time : deliveries.keySet()) {
      Path path = directory.resolve("in", time + ".csv");
      if (Files.exists(path)) {
        changeTimes.put(path, ((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant());
      }
    }
    Map<Integer, FeedOracle.Version> versions = new HashMap<>();
    Instant lastChangeTime = Instant.EPOCH;
    for (Map.Entry<Path, Instant> entry :
        changeTimes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      Path path = entry.getKey();
      String versionName = path + " " + Files.size(path);
      if (!arrivalIndexes.containsKey(versionName)) {
        arrivalCount += entry.getValue().isAfter(lastChangeTime.plusSeconds(1)) ? 1 : 0;
        lastChangeTime = entry.getValue();
      }
      var position =
          new FeedOracle.Position(
              Files.getLastModifiedTime(path).toMillis(),
              arrivalIndexes.computeIfAbsent(versionName, _ -> arrivalCount));
      int time = Integer.parseInt(path.getFileName().toString().replace(".csv", ""));
      versions.put(
          time, describeVersion(requireNonNull(deliveries.get(time)), Files.size(path), position));
    }
    return versions;
  }

  private static FeedOracle.Version describeVersion(
      Delivery file, long size, FeedOracle.Position position) {
    Map<String, String> itemsByKey = new HashMap<>();
    file.keys.forEach(key -> itemsByKey.put(key, formatItem(key, file.time)));
    String lastKey = null;
    boolean isLastKeyUncertain = false;
    if (!file.pendingText.isEmpty()) {
      // A truncated quantity makes the last receipt a void.
      String item = itemsByKey.remove(file.keys.getLast());
      if (file.endsWithId) {
        lastKey = file.keys.getLast().replaceFirst("paused.*", "");
        isLastKeyUncertain =
            file.keys.size() == 1 || !file.keys.get(file.keys.size() - 2).equals(lastKey);
        itemsByKey.merge(lastKey, item, (first, second) -> first + " " + second);
      }
    }
    Set<String> fileSites = file.keys.stream().map(key -> key.substring(0, 1)).collect(toSet());
    return new FeedOracle.Version(
        size, position, fileSites, itemsByKey, lastKey, isLastKeyUncertain);
  }

  private void recordRequest(String request, String body) {
    Matcher marker = FILE_MARKER.matcher(body);
    if (marker.find()) {
      lastSentFile = Integer.parseInt(marker.group(1));
    } else if (request.contains("/loads/check") && !failingSites.contains(getSite(request))) {
      reachedSites
          .computeIfAbsent(
              listStatusLines(currentOutput.toString(UTF_8)).size(),
              _ -> ConcurrentHashMap.newKeySet())
          .add(getSite(request));
    }
  }

  private static List<String> listStatusLines(String output) {
    return output.lines().filter(line -> line.matches("\\d+\\.csv: .*")).toList();
  }

  private static String getSite(String request) {
    return request.split("/", -1)[3];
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
        runCheckedPass(feed, List.of(0, 10, 30, 60).get(random.nextInt(4)));
      }
    } catch (KillError _) {
      history.add("killed");
    }
    writesBeforeKill.set(NO_KILL);
    return stepCount;
  }

  private DirectoryFeed openKillableFeed() throws IOException {
    arrivalIndexes.clear();
    return ((IngestCommand) parseCommand(COMMAND + " --replace"))
        .openFeed(() -> {
          if (writesBeforeKill.get() < 0) {
            throw new KillError();
          }
          return nowNanos;
        });
  }

  private boolean failsRequest(String request) {
    if (failingSites.contains(getSite(request))) {
      return true;
    }
    boolean isWrite = InterceptingProxy.isWrite(request);
    boolean isKilled = writesBeforeKill.addAndGet(isWrite ? -1 : 0) < 0;
    if (isKilled && (isWrite || request.contains("/fence"))) {
      interruptedSites.add(getSite(request));
    }
    return isKilled;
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
      file.keys.add(selectSite(random) + ",2024-03-01,1paused" + time);
      file.pendingText = file.endsWithId ? "paused" + time + "\n" : QUANTITY_END;
    }
    deliveries.put(time, file);
    var text = new StringBuilder(file.endsWithId ? ID_LAST_HEADER : QUANTITY_HEADER);
    file.keys.forEach(key -> text.append(file.formatLine(key)));
    text.setLength(text.length() - file.pendingText.length());
    addFile(time + ".csv", text.toString(), clockOffsetSeconds + time);
    // The link follows the file wherever it moves, as its producer's descriptor does.
    Files.createLink(directory.resolve("open-" + time), directory.resolve("in", time + ".csv"));
    history.add("delivered " + time + ": " + file.keys);
  }

  /** Appends a new receipt, or a correction of another file's. */
  private void appendReceipt(Random random) throws IOException {
    Delivery file = List.copyOf(deliveries.values()).get(random.nextInt(deliveries.size()));
    String key = selectKey(random);
    if (file.keys.contains(key) || random.nextBoolean()) {
      key = selectSite(random) + ",2024-03-01,late" + history.size();
    }
    file.keys.add(key);
    appendText(file, file.formatLine(key));
  }

  private void appendText(Delivery file, String rows) throws IOException {
    String text = file.pendingText + rows;
    file.pendingText = "";
    Path path = Files.writeString(directory.resolve("open-" + file.time), text, APPEND);
    // A file has its position from its first attempt on.
    long milliseconds =
        oracle.isAttempted(file.time) ? 1000L * deliveries.lastKey() + 1 : 1000L * file.time;
    Files.setLastModifiedTime(path, FileTime.fromMillis(1000 * clockOffsetSeconds + milliseconds));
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
