package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.bordermine.cli.ingest.FileIngester.Settings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.formats.reader.BasketReader.Grouping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loads the growing files of one directory in random groupings. No two baskets are equal, so none
 * may count twice, even if {@code --additional} is untrue. See
 * journal/decisions/loading-model-test.md.
 */
@Timeout(120)
final class DirectoryLoadingModelTest {
  private static final long FIRST_SEED = Long.getLong("loading.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("loading.seedCount", 20);
  private static final int STEP_COUNT = Integer.getInteger("loading.steps", 20);
  private static final LocalDate DATE = LocalDate.of(2024, 3, 1);

  @TempDir Path directory;
  private final List<String> history = new ArrayList<>();
  private final List<String> fileNames = new ArrayList<>();
  private final Set<String> window = new HashSet<>();
  private final Set<String> undatedBaskets = new HashSet<>();
  private final Set<String> removedBaskets = new HashSet<>();
  private InProcessSites sites;
  private Path inputDirectory;
  private SplittableRandom random = new SplittableRandom(0);
  private int basketCount;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a");
    inputDirectory = Files.createDirectory(directory.resolve("input"));
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commandCountsEachBasketOnceOrChangesNothing(long seed) throws IOException {
    startScenario(seed);
    addFile(selectFileSize());
    for (int step = 0; step < STEP_COUNT; step++) {
      changeFiles();
      int mode = random.nextInt(8);
      boolean undated = mode > 0 && seed % 3 == 0 && random.nextBoolean();
      var settings =
          new Settings("a", false, undated ? null : DATE, null, false, mode == 0, mode > 3);
      List<Path> files = new ArrayList<>(listFiles());
      Collections.shuffle(files, random);
      if (random.nextBoolean()) {
        files = files.subList(0, random.nextInt(files.size()) + 1);
      }
      switch (random.nextInt(7)) {
        case 0, 1 -> runCommand(settings, Grouping.UNKNOWN, files);
        case 2 -> runCommand(settings, Grouping.ONE_TABLE, files);
        case 3 -> runCommand(settings, Grouping.UNKNOWN, List.of(concatenateFiles(files)));
        case 4 -> {
          List<Path> paths = List.of(files.getFirst(), inputDirectory);
          runCommand(settings, Grouping.UNKNOWN, random.nextBoolean() ? paths : paths.reversed());
        }
        default -> runCommand(settings, Grouping.UNKNOWN, List.of(inputDirectory));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void wholeDirectoryIsNeverRefused(long seed) throws IOException {
    startScenario(seed);
    addFile(150);
    var settings = new Settings("a", false, DATE, null, false, false, false);
    for (int step = 0; step < STEP_COUNT; step++) {
      boolean accepted =
          random.nextInt(3) == 0
              ? runCommand(settings, Grouping.ONE_TABLE, listFiles())
              : runCommand(settings, Grouping.UNKNOWN, List.of(inputDirectory));
      assertTrue(accepted, this::formatHistory);
      changeFiles();
    }
  }

  private void startScenario(long seed) {
    random = new SplittableRandom(seed);
    history.add("seed " + seed);
  }

  private void changeFiles() throws IOException {
    for (int count = random.nextInt(3); count > 0; count--) {
      switch (random.nextInt(5)) {
        case 0 ->
            inputDirectory =
                Files.move(inputDirectory, directory.resolve("input" + random.nextInt(1_000_000)));
        case 1, 2 -> addFile(selectFileSize());
        default ->
            appendBaskets(fileNames.get(random.nextInt(fileNames.size())), random.nextInt(8, 40));
      }
    }
  }

  private int selectFileSize() {
    return random.nextInt(3) == 0 ? random.nextInt(100, 160) : random.nextInt(8, 70);
  }

  private void addFile(int count) throws IOException {
    fileNames.add("%d-%d.jsonl".formatted(random.nextInt(10), fileNames.size()));
    appendBaskets(fileNames.getLast(), count);
  }

  private void appendBaskets(String name, int count) throws IOException {
    Files.write(
        inputDirectory.resolve(name),
        IntStream.range(basketCount, basketCount + count).mapToObj("[\"%d\"]"::formatted).toList(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    basketCount += count;
    history.add("append %d baskets to %s".formatted(count, name));
  }

  private List<Path> listFiles() {
    return fileNames.stream().sorted().map(inputDirectory::resolve).toList();
  }

  private Path concatenateFiles(List<Path> files) throws IOException {
    history.add("concatenate " + files);
    return Files.write(directory.resolve("all" + history.size() + ".jsonl"), readLines(files));
  }

  private List<String> readLines(List<Path> paths) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path path : paths) {
      lines.addAll(Files.isDirectory(path) ? readLines(listFiles()) : Files.readAllLines(path));
    }
    return lines;
  }

  /** Returns whether the command was accepted. Its repeat must then be accepted too. */
  private boolean runCommand(Settings settings, Grouping grouping, List<Path> paths)
      throws IOException {
    if (!tryIngest(settings, grouping, paths)) {
      assertWindow();
      return false;
    }
    if (settings.replaceDates()) {
      removedBaskets.addAll(window);
      window.retainAll(undatedBaskets);
    }
    // A removed basket may stay outside the window, if the command says so.
    boolean reportsSkipped = history.getLast().contains("skipped");
    Set<String> stored = Set.copyOf(sites.readBaskets());
    for (String line : readLines(paths)) {
      String basket = line.replaceAll("\\D", "");
      boolean skipped =
          reportsSkipped && removedBaskets.contains(basket) && !stored.contains(basket);
      if (!skipped && window.add(basket) && settings.date() == null) {
        undatedBaskets.add(basket);
      }
    }
    assertWindow();
    if (!tryIngest(settings, grouping, paths)) {
      fail("the repeat is refused: " + formatHistory());
    }
    assertWindow();
    return true;
  }

  private boolean tryIngest(Settings settings, Grouping grouping, List<Path> paths)
      throws IOException {
    String command =
        Stream.of(
                paths.toString(),
                grouping == Grouping.ONE_TABLE ? " --one-table" : "",
                settings.date() != null ? " --date" : "",
                settings.additional() ? " --additional" : "",
                settings.replaceDates() ? " --replace-dates" : "")
            .reduce("ingest ", String::concat);
    try {
      history.add(
          command
              + ": "
              + InProcessSites.ingestFiles(
                  sites.getClient(), settings, grouping, paths.toArray(Path[]::new)));
      return true;
    } catch (BordermineException e) {
      history.add(
          command + ": refused: " + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
      assertEquals(ErrorCode.INVALID_ARGUMENT, e.getCode(), this::formatHistory);
      return false;
    }
  }

  private void assertWindow() throws IOException {
    List<String> stored = sites.readBaskets();
    long expectedCount = stored.stream().distinct().filter(window::contains).count();
    if (expectedCount != window.size() || expectedCount != stored.size()) {
      fail(
          "%d baskets are missing, and %d are extra: %s"
              .formatted(
                  window.size() - expectedCount, stored.size() - expectedCount, formatHistory()));
    }
  }

  private String formatHistory() {
    return String.join("\n", history).replace(directory + "/", "");
  }
}
