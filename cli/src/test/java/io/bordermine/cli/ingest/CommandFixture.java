package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.removal.EraseCommand;
import io.bordermine.cli.removal.ExpireCommand;
import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

/** Runs whole commands against the sites a, b and c. */
@Timeout(120)
abstract class CommandFixture {
  static final LocalDate DATE = LocalDate.of(2024, 3, 1);
  static final String HEADER = "site,date,receipt,item\n";
  static final String QUANTITY_HEADER = "site,date,receipt,item,quantity\n";
  static final String FIMI = " --input-format=fimi";
  static final String DATED = " --site=a --date=2024-03-01" + FIMI;

  @TempDir Path directory;
  InProcessSites sites;

  /** The standard output of the command that has ended last. */
  String lastOutput = "";

  /** What the running command has printed so far. */
  volatile ByteArrayOutputStream currentOutput = new ByteArrayOutputStream();

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a", "b", "c");
    connectTo(sites.getUrl());
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  /** Replaces the sites by empty ones whose window ends tomorrow and includes {@link #DATE}. */
  void restartWithWindow() throws Exception {
    sites.close();
    sites = new InProcessSites(directory.resolve("window"), 36_000, "a", "b", "c");
    connectTo(sites.getUrl());
  }

  void connectTo(URI url) {
    writeClusterFile(List.of(url), "a", "b", "c");
  }

  void writeClusterFile(List<URI> urls, String... siteIds) {
    Map<String, Object> cluster =
        Map.of(
            "queryUrls",
            urls,
            "processes",
            List.of(
                Map.of("id", "first", "url", urls.getFirst()),
                Map.of("id", "last", "url", urls.getLast())),
            "sites",
            Stream.of(siteIds)
                .map(site -> Map.of("id", site, "primary", "first", "replica", "last"))
                .toList());
    writeFile("cluster.json", JsonMapper.shared().writeValueAsString(cluster));
  }

  /** Returns the standard output. A word with a dot or a slash is a file. */
  String runCommand(String commandLine) {
    return captureOutput(parseCommand(commandLine));
  }

  Runnable parseCommand(String commandLine) {
    List<String> words = new ArrayList<>();
    for (String word : commandLine.split(" +", -1)) {
      words.add(word.matches("[^-].*[./].*") ? directory.resolve(word).toString() : word);
    }
    words.add("--cluster=" + directory.resolve("cluster.json"));
    if (!commandLine.contains("--retry-seconds")) {
      words.add("--retry-seconds=1");
    }
    Runnable command =
        switch (words.removeFirst()) {
          case "ingest" -> new IngestCommand();
          case "expire" -> new ExpireCommand();
          case "erase" -> new EraseCommand();
          case "adopt" -> new AdoptCommand();
          default -> throw new IllegalArgumentException(commandLine);
        };
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(words.toArray(String[]::new));
    return command;
  }

  String captureOutput(Runnable command) {
    PrintStream original = System.out;
    var output = new ByteArrayOutputStream();
    currentOutput = output;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      command.run();
    } finally {
      System.setOut(original);
      lastOutput = output.toString(UTF_8);
    }
    return lastOutput;
  }

  /** Asserts that the command prints {@code expected}. */
  void assertOutput(String expected, String commandLine) {
    assertContains(expected, runCommand(commandLine));
  }

  /** Asserts that the command fails with {@code expected} in its error. */
  BordermineException assertFails(String expected, String commandLine) {
    var failure = assertThrows(BordermineException.class, () -> runCommand(commandLine));
    assertContains(expected, failure.getCode() + ": " + failure.getMessage());
    return failure;
  }

  /** Asserts exit status 2, and that no site has logged an operation. */
  void assertRefused(String expected, String commandLine) {
    List<Integer> logSizes = readLogSizes();
    assertEquals(2, assertFails(expected, commandLine).getCode().getExitStatus());
    assertEquals(logSizes, readLogSizes());
    assertEquals("", lastOutput);
  }

  /** Asserts that the command prints {@code expected}, and that no site has logged an operation. */
  void assertUnchanged(String expected, String commandLine) {
    List<Integer> logSizes = readLogSizes();
    assertOutput(expected, commandLine);
    assertEquals(logSizes, readLogSizes());
  }

  /** Runs {@code first}, and all of {@code second} just before its write {@code writeNumber}. */
  void runWithInterveningWrite(String first, int writeNumber, Runnable second) throws IOException {
    Runnable task =
        () -> {
          connectTo(sites.getUrl());
          second.run();
        };
    try (var proxy = new InterceptingProxy(sites.getUrl(), writeNumber, task)) {
      connectTo(proxy.getUrl());
      try {
        runCommand(first + " --parallelism=1");
      } finally {
        assertTrue(proxy.hasRunTask());
      }
    }
  }

  List<Integer> readLogSizes() {
    return Stream.of("a", "b", "c").map(site -> sites.getClient().readLog(site, 1).size()).toList();
  }

  void writeFile(String name, String text) {
    try {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes to site a as a till does. */
  void insertReceipts(String batchId, @Nullable LocalDate date, Receipt... receipts) {
    sites.getClient().insertBatch("a", batchId, date, RequestBody.ofReceipts(List.of(receipts)));
  }

  /** Takes one basket a line, in any order. */
  void assertBaskets(String expected) throws IOException {
    assertEquals(expected.lines().sorted().toList(), sites.readBaskets());
  }

  static void assertContains(String expected, String text) {
    assertTrue(text.contains(expected), text);
  }

  static String formatBaskets(int from, int to) {
    return formatRows("%d\n", from, to);
  }

  /** Returns the rows of receipts of site a and {@link #DATE} whose one item equals their id. */
  static String formatReceipts(int from, int to) {
    return formatRows("a,2024-03-01,%1$d,%1$d\n", from, to);
  }

  static String formatRows(String format, int from, int to) {
    return IntStream.range(from, to).mapToObj(format::formatted).collect(Collectors.joining());
  }
}
