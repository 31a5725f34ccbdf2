package io.bordermine.systemtests.loading;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.bordermine.client.BatchEntry;
import io.bordermine.client.BordermineClient;
import io.bordermine.systemtests.Commands.Result;
import io.bordermine.systemtests.loading.LoadingModel.Basket;
import io.bordermine.systemtests.loading.LoadingModel.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates commands from a seed, and applies each to a cluster and to {@link LoadingModel}. */
final class LoadingScenario {
  // These narrow the commands, so that one bug does not hide another.
  private static final int MAX_FILE_COUNT = Integer.getInteger("loading.maxFiles", 3);
  private static final @Nullable String ONLY_KIND = System.getProperty("loading.kind");

  private static final List<String> SITES = List.of("site-000", "site-001");
  private static final Pattern SOURCE = Pattern.compile("\\(source (.+)\\)");
  private static final Pattern OUTDATED_COUNT = Pattern.compile("(\\d+) skipped because");

  /** The kinds of input. Each has its own dates and file names. */
  private enum Kind {
    DATED(10_000, "2024-03-01", "2024-03-02"),
    SPREAD(20_000, "2024-03-03"),
    UNDATED(30_000, "any"),
    WITHOUT_IDS(0, "2024-03-04", "2024-03-05");

    private final int firstId;
    private final String firstDate;
    private final String lastDate;

    Kind(int firstId, String... dates) {
      this.firstId = firstId;
      firstDate = dates[0];
      lastDate = dates[dates.length - 1];
    }

    String selectDate(SplittableRandom random) {
      return random.nextBoolean() ? firstDate : lastDate;
    }
  }

  private final Path directory;
  private final long seed;
  private final LoadingModel model = new LoadingModel();
  private final List<String> history = new ArrayList<>();

  /** The current version of each receipt, by id. */
  private final Map<Integer, Basket> receipts = new HashMap<>();

  /** The current content of each file without ids, by site and date. */
  private final Map<List<String>, List<List<Basket>>> exports = new HashMap<>();

  private final Map<String, Kind> kindsBySource = new TreeMap<>();
  private final Map<String, Integer> runCounts = new HashMap<>();
  private final SplittableRandom random;
  private final LoadingCluster cluster;
  private int itemCount;
  private int fileCount;
  private int siteCount = SITES.size();
  private int step;

  LoadingScenario(LoadingCluster cluster, Path directory, long seed) {
    this.cluster = cluster;
    this.directory = directory;
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  void runSteps(int stepCount) throws Exception {
    try {
      for (step = 0; step < stepCount; step++) {
        runStep(stepCount);
        assertWindow();
      }
    } catch (AssertionError e) {
      fail(
          "seed %d, step %d: %s, after%n%s"
              .formatted(seed, step, e.getMessage(), String.join("\n", history)),
          e);
    }
  }

  private void runStep(int stepCount) throws Exception {
    int choice = random.nextInt(100);
    Kind kind = ONLY_KIND == null ? selectKind(choice) : Kind.valueOf(ONLY_KIND);
    if (step == stepCount / 2) {
      runCommand(List.of("cluster", "add-site", "site-%03d".formatted(siteCount++)))
          .assertSuccess();
    } else if (step == stepCount / 3 || choice < 2) {
      history.add("restart on another day");
      cluster.startProcesses();
    } else if (choice < 27 && !kindsBySource.isEmpty()) {
      expireSource();
    } else if (kind == Kind.WITHOUT_IDS) {
      ingestBaskets();
    } else {
      ingestReceipts(kind);
    }
  }

  private static Kind selectKind(int percentile) {
    if (percentile < 57) {
      return Kind.WITHOUT_IDS;
    }
    return percentile < 80 ? Kind.DATED : percentile < 90 ? Kind.SPREAD : Kind.UNDATED;
  }

  private void assertWindow() {
    Map<Integer, Long> expected = model.countItems();
    Map<Integer, Long> actual = cluster.countItems();
    long lostCount = expected.keySet().stream().filter(item -> !actual.containsKey(item)).count();
    long extraCount =
        actual.values().stream().mapToLong(Long::longValue).sum() - (expected.size() - lostCount);
    assertTrue(
        expected.equals(actual),
        "%d baskets are missing, and %d are extra".formatted(lostCount, extraCount));
  }

  /** Loads overlapping exports with ids, some with corrected receipts. */
  private void ingestReceipts(Kind kind) throws Exception {
    String mode =
        kind == Kind.UNDATED
            ? "--additional"
            : selectOne(
                kind == Kind.DATED
                    ? List.of("", "", "--replace", "--replace-dates")
                    : List.of("", "--replace"));
    List<List<Integer>> idsByFile = new ArrayList<>();
    for (int count = Math.min(MAX_FILE_COUNT, random.nextInt(1, 4)); count > 0; count--) {
      List<Integer> ids = new ArrayList<>();
      for (int part = random.nextInt(1, kind == Kind.DATED ? 4 : 2); part > 0; part--) {
        ids.addAll(selectReceipts(kind));
      }
      idsByFile.add(ids.stream().distinct().toList());
    }
    if (mode.startsWith("--replace") && random.nextBoolean()) {
      receipts.put(
          idsByFile.getFirst().getFirst(),
          editBasket(requireNonNull(receipts.get(idsByFile.getFirst().getFirst()))));
    }
    Map<Path, List<Basket>> files = new LinkedHashMap<>();
    for (List<Integer> ids : idsByFile) {
      List<Basket> baskets = ids.stream().map(id -> requireNonNull(receipts.get(id))).toList();
      files.put(writeTable(selectPath(kind, files.size()), kind, baskets), baskets);
    }
    List<String> options = new ArrayList<>(List.of(mode, kind == Kind.SPREAD ? "--spread" : ""));
    options.removeIf(String::isEmpty);
    ingestFiles(kind, files, options, false);
  }

  /** Returns consecutive ids of one site and date. No other site or date has them. */
  private List<Integer> selectReceipts(Kind kind) {
    int siteIndex = kind == Kind.SPREAD ? 0 : random.nextInt(SITES.size());
    String date = kind.selectDate(random);
    int firstId =
        kind.firstId
            + 1000 * siteIndex
            + (date.equals(kind.firstDate) ? 0 : 500)
            + random.nextInt(40);
    List<Integer> ids = IntStream.range(firstId, firstId + random.nextInt(1, 40)).boxed().toList();
    ids.forEach(id ->
        receipts.computeIfAbsent(id, _ -> new Basket(SITES.get(siteIndex), date, id, ++itemCount)));
    return ids;
  }

  /** Loads new, repeated, appended, shuffled and edited files without ids. */
  private void ingestBaskets() throws Exception {
    String site = selectOne(SITES);
    String date = Kind.WITHOUT_IDS.selectDate(random);
    List<List<Basket>> known = exports.computeIfAbsent(List.of(site, date), _ -> new ArrayList<>());
    String mode = selectOne(List.of("", "", "--additional", "--replace-dates"));
    boolean additional = mode.equals("--additional");
    Map<Path, List<Basket>> files = new LinkedHashMap<>();
    Set<Integer> usedIndexes = new HashSet<>();
    for (int count = Math.min(MAX_FILE_COUNT, random.nextInt(1, 3)); count > 0; count--) {
      int index = random.nextInt(Math.min(known.size() + 1, 3));
      if (index == known.size()) {
        known.add(createBaskets(site, date, random.nextInt(100, 140)));
      }
      if (!usedIndexes.add(index)) {
        continue;
      }
      List<Basket> baskets = new ArrayList<>(known.get(index));
      int change = random.nextInt(8);
      if (change == 0 && !additional) {
        baskets.addAll(createBaskets(site, date, random.nextInt(1, 20)));
      } else if (change == 1 && !additional) {
        baskets.set(50, editBasket(baskets.get(50)));
      } else if (change == 2) {
        Collections.shuffle(baskets, random);
      }
      known.set(index, baskets);
      // --additional would be an untrue statement.
      mode = additional && isPartlyPresent(baskets) ? "" : mode;
      Path path = selectPath(Kind.WITHOUT_IDS, files.size());
      files.put(
          Files.write(path, baskets.stream().map(basket -> String.valueOf(basket.item())).toList()),
          baskets);
    }
    List<String> options =
        new ArrayList<>(List.of(mode, "--site=" + site, "--date=" + date, "--input-format=fimi"));
    options.removeIf(String::isEmpty);
    List<Basket> all = files.values().stream().flatMap(List::stream).toList();
    boolean refusable =
        !mode.equals("--replace-dates") && (model.hasOtherBaskets(all) || isPartlyPresent(all));
    ingestFiles(Kind.WITHOUT_IDS, files, options, refusable);
  }

  private boolean isPartlyPresent(List<Basket> baskets) {
    return baskets.stream().map(model.getWindow()::containsKey).distinct().count() > 1;
  }

  private void ingestFiles(
      Kind kind, Map<Path, List<Basket>> files, List<String> options, boolean refusable)
      throws Exception {
    List<String> command = new ArrayList<>(List.of("ingest"));
    files.keySet().forEach(path -> command.add(path.toString()));
    command.addAll(options);
    boolean replacesDates = options.contains("--replace-dates");
    int disturbance = replacesDates ? -1 : random.nextInt(8);
    Result result;
    if (disturbance == 0) {
      history.add("kill the next command once");
      cluster.killCommand(command, Duration.ofMillis(random.nextInt(500, 1500)));
      result = runCommand(command);
    } else if (disturbance == 1) {
      history.add("run the next command twice at once");
      var other = new FutureTask<>(() -> cluster.runCommand(command));
      Thread.startVirtualThread(other);
      result = runCommand(command);
      assertEquals(result.exitStatus(), other.get().exitStatus(), other.get().stderr());
    } else {
      result = runCommand(command);
    }
    if (refusable && result.exitStatus() == 2) {
      return;
    }
    List<String> sources =
        SOURCE.matcher(result.assertSuccess()).results().map(match -> match.group(1)).toList();
    for (String source : sources) {
      kindsBySource.put(source, kind);
      runCounts.merge(source, disturbance == 0 || disturbance == 1 ? 2 : 1, Integer::sum);
    }
    if (replacesDates) {
      model.replaceDates(
          files.values().stream().flatMap(List::stream).toList(),
          new Load(sources.getFirst(), step));
      return;
    }
    // A corrected basket may stay outside the window, if the command says so.
    Set<Integer> items = cluster.countItems().keySet();
    long skippedCount = 0;
    int index = 0;
    for (List<Basket> baskets : files.values()) {
      var load = new Load(sources.get(index++), step);
      if (options.contains("--replace")) {
        model.replaceReceipts(baskets, load);
      } else {
        List<Basket> added =
            baskets.stream()
                .filter(basket -> !model.isOutdated(basket) || items.contains(basket.item()))
                .toList();
        skippedCount += baskets.size() - added.size();
        model.addBaskets(added, load);
      }
    }
    if (disturbance > 1) {
      assertEquals(
          skippedCount,
          OUTDATED_COUNT
              .matcher(result.stdout())
              .results()
              .mapToLong(match -> Long.parseLong(match.group(1)))
              .sum(),
          "baskets that are reported as corrected");
    }
  }

  private void expireSource() throws Exception {
    List<String> sources = List.copyOf(kindsBySource.keySet());
    List<String> liveSources =
        sources.stream()
            .filter(name ->
                model.getWindow().values().stream().anyMatch(load -> load.source().equals(name)))
            .toList();
    if (liveSources.isEmpty()) {
      return;
    }
    String source = selectOne(liveSources);
    Kind kind = requireNonNull(kindsBySource.get(source));
    String date = kind.selectDate(random);
    String site = selectOne(SITES);
    List<String> command = new ArrayList<>(List.of("expire", "--force"));
    Predicate<Basket> filter = _ -> true;
    int form = kind == Kind.UNDATED || kind == Kind.SPREAD ? 0 : random.nextInt(6);
    switch (form) {
      case 0 -> command.addAll(List.of("--source=" + source, "--all-dates"));
      case 1 -> {
        command.addAll(List.of("--source=" + source, "--date=" + date));
        filter = basket -> basket.date().equals(date);
      }
      case 2 -> {
        command.add("--site=" + site);
        command.addAll(listBatchIds(site, source));
        filter = basket -> basket.site().equals(site);
      }
      default -> command.add("--source=" + source);
    }
    Result result = runCommand(command);
    List<Map.Entry<Basket, Load>> loaded =
        model.getWindow().entrySet().stream()
            .filter(entry -> entry.getValue().source().equals(source))
            .toList();
    if (form > 2
        && loaded.stream().map(entry -> entry.getKey().date()).distinct().count() > 1
        && loaded.stream().map(Map.Entry::getValue).distinct().count() > 1) {
      result.assertFailure(2, "--all-dates");
    } else if (form > 2 && result.exitStatus() != 0 && runCounts.getOrDefault(source, 0) > 1) {
      result.assertFailure(2, "--all-dates");
    } else if (result.exitStatus() == 2
        && (form == 1 || form == 2)
        && loaded.stream().map(Map.Entry::getKey).noneMatch(filter)) {
      history.add("the source has no such batch");
    } else {
      result.assertSuccess();
      model.expireSource(source, filter);
    }
  }

  private List<String> listBatchIds(String site, String source) {
    try (BordermineClient client = cluster.createClient()) {
      return client.listBatches(site, Map.of("prefix", "ingest." + source + ".")).stream()
          .map(BatchEntry::batchId)
          .toList();
    }
  }

  private Result runCommand(List<String> arguments) throws Exception {
    Result result = cluster.runCommand(arguments);
    String output = result.exitStatus() == 0 ? result.stdout() : result.stderr();
    String line =
        "%d: %s -> %d %s".formatted(step, String.join(" ", arguments), result.exitStatus(), output);
    history.add(line.replace(directory + "/", "").strip());
    return result;
  }

  /** Returns a new name, or the one that a nightly job gives to its file {@code index}. */
  private Path selectPath(Kind kind, int index) {
    boolean reused = kind == Kind.WITHOUT_IDS ? random.nextInt(4) == 0 : random.nextInt(4) > 0;
    return directory.resolve(kind + (reused ? "-nightly-" + index : "-" + ++fileCount));
  }

  private static Path writeTable(Path path, Kind kind, List<Basket> baskets) throws IOException {
    List<String> lines =
        new ArrayList<>(
            List.of(kind == Kind.UNDATED ? "site,receipt,item" : "site,date,receipt,item"));
    for (Basket basket : baskets) {
      lines.add(
          "%s,%s%d,%d"
              .formatted(
                  basket.site(),
                  kind == Kind.UNDATED ? "" : basket.date() + ",",
                  basket.id(),
                  basket.item()));
    }
    return Files.write(path, lines);
  }

  private List<Basket> createBaskets(String site, String date, int count) {
    return IntStream.range(0, count).mapToObj(_ -> new Basket(site, date, 0, ++itemCount)).toList();
  }

  private Basket editBasket(Basket basket) {
    return new Basket(basket.site(), basket.date(), basket.id(), ++itemCount);
  }

  private <T> T selectOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
