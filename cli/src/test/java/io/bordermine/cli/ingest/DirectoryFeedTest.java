package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.window.AutomaticWindow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DirectoryFeedTest extends FeedFixture {
  @Test
  void loadsAFileOnceItHasBeenUnchanged() throws IOException {
    try (DirectoryFeed feed = openFeed("")) {
      addFile("store/sales.csv", HEADER + "a,2024-03-01,1,tea\n");
      List.of(".hidden.csv", "next.csv.part", "_temporary/0.csv")
          .forEach(name -> addFile(name, HEADER + "a,2024-03-01,2,rye\n"));
      runPass(feed, 0);
      assertEquals("", runPass(feed, 29));
      addFile("store/sales.csv", HEADER + "a,2024-03-01,1,tea\na,2024-03-01,1,jam\n");
      runPass(feed, 1);
      assertEquals("", runPass(feed, 29));
      assertEquals(
          "store/sales.csv: done, 1 baskets inserted, 0 already present\n", runPass(feed, 1));

      addFile("store/sales.csv", HEADER + "b,2024-03-01,1,oat\n");
      loadFiles(feed);
      assertEquals("", loadFiles(feed));
    }
    assertBaskets("jam tea\noat");
    assertEquals(List.of("store/sales-2.csv", "store/sales.csv"), listFiles("in/done"));
  }

  @Test
  void logHasNoBasket() throws IOException {
    addFile("sales.csv", HEADER + "a,2024-03-01,1,tea\n");
    PrintStream original = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (DirectoryFeed feed = openFeed("")) {
      loadFiles(feed);
    } finally {
      System.setErr(original);
    }
    assertContains("sales.csv: receipt-csv; rows: 1", log.toString(UTF_8));
    assertFalse(log.toString(UTF_8).contains("'tea'"), log.toString(UTF_8));
  }

  @Test
  void refusalInTheLogHasNoBasket() throws IOException {
    addFile("twice.csv", "at,item\n2024-03-01T10:00Z,tea\n2024-03-01T11:00+01:00,jam\n");
    addFile("broken.jsonl", "[\"tea\", jam]\n");
    try (DirectoryFeed feed = openFeed(" --site=a --date=2024-03-01 --basket-column=at:time=at")) {
      String log = loadFiles(feed);
      assertFalse(log.contains("tea") || log.contains("jam"), log);
    }
    assertEquals(4, listFiles("rejected").size());
    String message = Files.readString(directory.resolve("rejected/twice.csv.error.txt"));
    assertContains("one receipt twice", message);
    assertFalse(message.contains("tea") || message.contains("jam"), message);
  }

  @Test
  void refusedFilesMoveWithTheirMessagesAndTheOthersLoad() throws IOException {
    addFile("1.csv", HEADER + "a,2024-03-01,1,tea\n");
    addFile("2.csv", HEADER + "b,2024-03-01,1,rye\na,2024-03-01,1,jam\n");
    addFile("3.csv", HEADER + "unknown,2024-03-01,1,jam\n");
    addFile("4.csv.gz", "\u001f\u008b truncated");
    addFile("5.csv", HEADER + "b,2024-03-01,2,oat\n");
    try (DirectoryFeed feed = openFeed(" --json")) {
      List<JsonNode> lines = loadFiles(feed).lines().map(JsonMapper.shared()::readTree).toList();
      assertEquals(
          List.of("done", "rejected", "rejected", "rejected", "done"),
          lines.stream().map(line -> line.get("status").asString()).toList());
      assertEquals("BATCH_CONFLICT", lines.get(1).at("/error/code").asString());
      assertEquals(1, lines.getLast().at("/sites/0/dates/0/insertedCount").asInt());
    }
    assertBaskets("tea\noat");
    assertEquals(6, listFiles("rejected").size());
    assertContains(
        "'unknown', which is not a site",
        Files.readString(directory.resolve("rejected/3.csv.error.txt")));
  }

  @Test
  void eachFileWithoutIdsIsItsOwnSource() throws IOException {
    try (DirectoryFeed feed = openFeed(DATED + " --source=till")) {
      addFile("0900.dat", "1 2\n");
      addFile("0910 (copy).dat", "1 2\n");
      loadFiles(feed);
      addFile("0900.dat", "1 2\n");
      assertContains("done, 0 baskets inserted, 1 already present", loadFiles(feed));
    }
    assertBaskets("1 2\n1 2");
    assertOutput("1 baskets", "expire --source=till.0900.dat");
    assertEquals(
        1,
        sites
            .getClient()
            .getLoader("a")
            .expirePartitions(Map.of("source", "till.0910 (copy).dat"))
            .basketCount());
  }

  /** A file every 10 minutes corrects one receipt at two sites, and the command restarts hourly. */
  @ParameterizedTest
  @EnumSource(names = {"REPLICA_UNAVAILABLE", "UNAUTHENTICATED"})
  void filesOfOneSiteWaitForHoursAndThenLoadInOrder(ErrorCode code) throws Exception {
    try (var proxy = new InterceptingProxy(sites.getUrl(), 0, () -> {})) {
      connectTo(proxy.getUrl());
      proxy.setFailingRequests(code, request -> request.contains("/sites/a/"));
      for (int hour = 0; hour < 6; hour++) {
        try (DirectoryFeed feed = openFeed(" --replace")) {
          for (int index = 6 * hour; index < 6 * hour + 6; index++) {
            addFile(
                "all-" + index + ".csv",
                HEADER
                    + "a,2024-03-01,1,a%1$d\na,2024-03-01,r%1$d,tea\nb,2024-03-01,1,old%1$d\n"
                        .formatted(index));
            addFile("b-" + index + ".csv", HEADER + "b,2024-03-01,1,b" + index + "\n");
            runPass(feed, 0);
            runPass(feed, 600);
            assertBaskets("b" + index);
          }
        }
      }
      assertEquals(36, listFiles("in/done").size());

      try (DirectoryFeed feed = openFeed(" --replace")) {
        loadFiles(feed);
        assertEquals("", runPass(feed, 600), "a waiting file is read again");
        proxy.setFailingRequests(code, _ -> false);
        runUntilDone(feed, 72);
      }
    }
    assertBaskets("a35\nb35\n" + "tea\n".repeat(36));
    assertEquals(List.of(), listFiles("rejected"));
    // Each file has one progress file, and two of keys for each attempt that has reached a site.
    assertEquals(
        Map.of("json", 72L, "keys", 216L, "lock", 1L),
        listFiles("in/.bordermine").stream()
            .collect(
                Collectors.groupingBy(
                    name -> name.replaceFirst(".*\\.", ""), Collectors.counting())));
    advanceStateAge(8);
    try (DirectoryFeed feed = openFeed(" --replace")) {
      runPass(feed, 0);
    }
    assertEquals(List.of("horizon", "lock"), listFiles("in/.bordermine"));
  }

  @Test
  void fileWaitsWhileItsSiteAwaitsAReinsertion() throws Exception {
    addFile("sales.csv", HEADER + "a,2024-03-01,1,tea\n");
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      connectTo(proxy.getUrl());
      proxy.setErrorMessage("site a: " + AutomaticWindow.describeReinsertable(100));
      proxy.setFailingRequests(ErrorCode.BATCH_CONFLICT, request -> !request.startsWith("GET "));
      try (DirectoryFeed feed = openFeed("")) {
        assertContains("sales.csv: waiting", loadFiles(feed));
        proxy.setFailingRequests(ErrorCode.BATCH_CONFLICT, _ -> false);
        runUntilDone(feed, 1);
      }
    }
    assertBaskets("tea");
  }

  @Test
  void fileThatAnAssumedDayRuleRefusesWaits() throws Exception {
    writeFile("first.csv", "receipt,time,item\n1,2024-03-01T12:00Z,tea\n");
    runCommand("ingest first.csv --site=a --time-column=time --day-start=04:00 --time-zone=UTC");
    addFile("night.csv", "receipt,time,item\n2,2024-03-02T01:00Z,jam\n");
    try (var proxy = new InterceptingProxy(sites.getUrl(), 0, () -> {})) {
      connectTo(proxy.getUrl());
      proxy.setFailingRequests(ErrorCode.UNAVAILABLE, _ -> true);
      try (DirectoryFeed feed = openFeed(" --site=a --time-column=time --date=2024-03-01")) {
        assertContains("night.csv: waiting", loadFiles(feed));
        proxy.setFailingRequests(ErrorCode.UNAVAILABLE, _ -> false);
        runUntilDone(feed, 1);
      }
    }
    assertBaskets("tea\njam");
  }

  @Test
  void fileThatIsReplacedDuringItsLoadIsLoadedToo() throws IOException {
    addFile("sales.csv", HEADER + "a,2024-03-01,1,tea\n");
    try (var proxy =
        new InterceptingProxy(
            sites.getUrl(), 1, () -> addFile("sales.csv", HEADER + "a,2024-03-01,2,jam\n"))) {
      connectTo(proxy.getUrl());
      try (DirectoryFeed feed = openFeed("")) {
        loadFiles(feed);
        assertTrue(proxy.hasRunTask());
        loadFiles(feed);
      }
    }
    assertBaskets("tea\njam");
  }

  /** A file in place of the done directory stops the move where a kill could. */
  @Test
  void startCompletesAnInterruptedMove() throws IOException {
    addFile("store/sales.csv", HEADER + "a,2024-03-01,1,tea\n");
    writeFile("in/done/store", "");
    try (DirectoryFeed feed = openFeed("")) {
      addFile("next.csv", HEADER + "a,2024-03-01,2,jam\n");
      loadFiles(feed);
    }
    assertEquals(List.of(), listFiles("in/store"));
    Files.delete(directory.resolve("in/done/store"));
    try (DirectoryFeed feed = openFeed("")) {
      assertEquals("", runPass(feed, 0));
    }
    assertEquals(List.of("next.csv", "store/sales.csv"), listFiles("in/done"));
    assertBaskets("tea\njam");
  }

  @Test
  void refusesASecondCommandAndWrongOptions() throws IOException {
    try (DirectoryFeed _ = openFeed("")) {
      assertContains(
          "another command follows",
          String.valueOf(assertThrows(BordermineException.class, () -> openFeed("")).getMessage()));
    }
    assertRefused("needs --done-directory", "ingest in/ --follow");
    assertRefused("need --follow", "ingest in/ --done-directory done/");
    assertRefused("excludes --dry-run", COMMAND + " --dry-run");
    assertRefused("must not contain", COMMAND.replace("in/done", "in/"));
    assertRefused("one existing directory", COMMAND.replace("ingest in/", "ingest cluster.json"));
    assertRefused("has no site d", COMMAND + " --site=d");
  }
}
