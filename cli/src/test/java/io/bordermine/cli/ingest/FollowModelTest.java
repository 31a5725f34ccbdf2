package io.bordermine.cli.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Files arrive out of order and grow, while sites fail and the command is killed. Once the faults
 * end, each receipt must be that of the newest file that has it.
 */
class FollowModelTest extends FeedFixture {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final int ROUND_COUNT = 2;
  private static final int STEP_COUNT = 25;
  private static final int NO_KILL = Integer.MAX_VALUE;

  /** By modification time, the keys of each file's receipts. */
  private final SortedMap<Integer, List<String>> keysByTime = new TreeMap<>();

  private final Set<String> failingSites = ConcurrentHashMap.newKeySet();
  private final AtomicInteger writesBeforeKill = new AtomicInteger(NO_KILL);
  private final List<String> history = new ArrayList<>();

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
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setFailingRequests(ErrorCode.UNAVAILABLE, this::failsRequest);
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int step = 0; step < STEP_COUNT; ) {
          step += runUntilKilled(random);
        }
        failingSites.clear();
        try (DirectoryFeed feed = openKillableFeed()) {
          runPass(feed, 0);
          do {
            history.add(loadFiles(feed) + runPass(feed, 60));
            assertEquals(List.of(), listFiles("rejected"), history::toString);
          } while (listFiles("in/done").size() < keysByTime.size());
        }
        assertEquals(listExpectedBaskets(), sites.readBaskets(), history::toString);
      }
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
    keysByTime.put(time, keys);
    var text = new StringBuilder(HEADER);
    keys.forEach(key -> text.append(formatRow(key, time)));
    addFile(time + ".csv", text.toString(), time);
    // The link follows the file wherever it moves, as its producer's descriptor does.
    Files.createLink(directory.resolve("open-" + time), directory.resolve("in", time + ".csv"));
    history.add("delivered " + time + ": " + keys);
  }

  private void appendReceipt(Random random) throws IOException {
    int time = List.copyOf(keysByTime.keySet()).get(random.nextInt(keysByTime.size()));
    String key = selectSite(random) + ",2024-03-01,late" + history.size();
    keysByTime.getOrDefault(time, new ArrayList<>()).add(key);
    Path file = Files.writeString(directory.resolve("open-" + time), formatRow(key, time), APPEND);
    // The position of a file that has not been loaded would otherwise depend on that.
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * time));
    history.add("appended to " + time + ": " + key);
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
    return key + "," + formatItem(key, time) + "\n";
  }

  private static String formatItem(String key, int time) {
    return key.replace(',', '_') + "_from_" + time;
  }
}
