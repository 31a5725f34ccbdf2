package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bordermine.cli.ingest.FileIngester.Settings;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketReader;
import io.bordermine.formats.InputSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repeats ingestions against sites that can refuse any chosen write. */
@Timeout(120)
final class FileIngesterTest {
  private static final Settings SPREAD = new Settings(null, true, null, null);
  private static final Settings SITE_A = new Settings("a", false, null, null);
  private static final Settings COLUMNS = new Settings(null, false, null, null);

  @TempDir Path directory;

  private final Map<String, List<String>> logs =
      Map.of("a", new ArrayList<>(), "b", new ArrayList<>(), "c", new ArrayList<>());
  private final Map<String, List<String>> batches = new LinkedHashMap<>();
  private final HttpServer server;
  private final BordermineClient client;
  private volatile String failingSite = "";

  FileIngesterTest() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    client =
        new BordermineClient(
            new ClientSettings(
                urls, Map.of("a", urls, "b", urls, "c", urls), null, null, Duration.ofSeconds(30)));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
  }

  @Test
  void interruptedAppendedAndRenamedFileCountsOnce() throws IOException {
    failingSite = "b";
    assertThrows(
        BordermineException.class, () -> ingestText("x.dat", formatBaskets(0, 1000), SPREAD));
    assertTrue(getBaskets().size() > 0 && getBaskets().size() < 1000);
    failingSite = "";
    for (int basketCount : new int[] {1500, 1500, 160_000, 160_001}) {
      ingestText(basketCount + ".dat", formatBaskets(0, basketCount), SPREAD);
      assertBaskets(formatBaskets(0, basketCount));
    }
  }

  @Test
  void changedOptionsOrContentInsertNothing() throws IOException {
    String text = formatBaskets(0, 900);
    ingestText("x.dat", text, SPREAD);
    for (Settings settings :
        List.of(
            SITE_A,
            new Settings("b", false, null, null),
            new Settings(null, true, LocalDate.of(2024, 3, 1), null))) {
      assertConflict("x.dat", text, settings);
    }
    assertConflict("x.dat", text.replace("\n5\n", "\n5 6\n"), SPREAD);
    assertConflict("x.dat", formatBaskets(0, 600), SPREAD);
    assertConflict("y.dat", text.replace("\n899\n", "\n1\n") + text, SPREAD);
    assertBaskets(text);
  }

  @Test
  void renamedAndEditedFileNeedsSource() throws IOException {
    String first = formatBaskets(0, 900);
    String second = formatBaskets(1000, 1300) + formatBaskets(300, 900);
    ingestText("x.dat", first, SPREAD);
    for (String edited :
        List.of(
            second,
            "7 8\n" + first,
            formatBaskets(1, 899),
            first.replace("\n5\n", "\n5 6\n"),
            formatBaskets(890, 2000))) {
      assertConflict("y.dat", edited, SPREAD);
      assertConflict("y.dat", edited, SITE_A);
    }
    assertBaskets(first);
    ingestText("y.dat", second, new Settings(null, true, null, "second"));
    assertBaskets(first + second);
  }

  @Test
  void lateOverlapStopsBeforeRepeatedBaskets() throws IOException {
    ingestText("x.dat", formatBaskets(290_000, 300_000), new Settings("b", false, null, null));
    assertConflict("y.dat", formatBaskets(0, 300_000), SPREAD);
    assertEquals(getBaskets().stream().distinct().count(), getBaskets().size());
    client.expireBatch("b", client.readLog("b", 1).getFirst().batchId());
    ingestText("y.dat", formatBaskets(0, 300_000), SPREAD);
    assertBaskets(formatBaskets(0, 300_000));
  }

  @Test
  void repetitiveBasketsAndOtherSitesAreNoOverlap() throws IOException {
    String repetitive = "tea\njam\n".repeat(200);
    String first = formatBaskets(0, 50) + repetitive;
    ingestText("x.dat", first, SITE_A);
    ingestText("y.dat", repetitive, SITE_A);
    ingestText("z.dat", formatBaskets(1, 50), new Settings("b", false, null, null));
    assertBaskets(first + repetitive + formatBaskets(1, 50));
  }

  @Test
  void smallEqualFileNeedsSource() throws IOException {
    ingestText("monday.dat", "tea\n", SITE_A);
    assertConflict("tuesday.dat", "tea\njam\n", SITE_A);
    ingestText("tuesday.dat", "tea\njam\n", new Settings("a", false, null, "tuesday"));
    ingestText("copy.dat", "tea\njam\n", new Settings("a", false, null, "tuesday"));
    assertBaskets("tea\ntea\njam\n");
  }

  @Test
  void correctedFileReplacesExpiredSource() throws IOException {
    ingestText("x.dat", formatBaskets(0, 900), SPREAD);
    for (String site : client.getSites()) {
      client.readLog(site, 1).forEach(entry -> client.expireBatch(site, entry.batchId()));
    }
    String corrected = formatBaskets(0, 899) + "tea\n";
    ingestText("x.dat", corrected, SPREAD);
    assertBaskets(corrected);
  }

  @Test
  void reorderedAndAppendedReceiptsCountOnce() throws IOException {
    String header = "site,date,receipt,item\n";
    ingestText("x.csv", header + "a,2024-03-01,9,tea\nb,2024-03-01,9,green tea\n", COLUMNS);
    String appended =
        header
            + "b,2024-03-01,9,green tea\na,2024-03-02,1,tea\na,2024-03-01,10,rye\na,2024-03-01,9,tea\n";
    assertConflict("x.csv", appended.replace("green", "black"), COLUMNS);
    assertEquals(2, getBaskets().size());
    ingestText("x.csv", appended, COLUMNS);
    assertConflict("x.csv", appended, SPREAD);
    assertBaskets("tea\ntea\nrye\n[\"green tea\"]\n");
  }

  @Test
  void hashOfStoredBatchIdsIsStable() {
    BasketQueue queue = new BasketQueue();
    queue.addBaskets(
        new BasketBatch(new String[] {"tea", "é"}, new int[] {0, 2, 3}, new int[] {1, 0, 0}));
    assertEquals("942224c9ae100273", HexFormat.of().toHexDigits(queue.computeHash(2)));
  }

  private void ingestText(String name, String text, Settings settings) throws IOException {
    Path file = Files.writeString(directory.resolve(name), text);
    try (RequestPool pool = new RequestPool(4);
        BatchUploader uploader = new BatchUploader(client, pool)) {
      new FileIngester(client, pool, uploader, settings)
          .ingestFile(file, new BasketReader(file, InputSettings.DEFAULT, ScanContext.SEQUENTIAL));
    }
  }

  private void assertConflict(String name, String text, Settings settings) {
    String message =
        assertThrows(BordermineException.class, () -> ingestText(name, text, settings))
            .getMessage();
    assertTrue(String.valueOf(message).contains("--source"), message);
  }

  private void assertBaskets(String expected) {
    assertEquals(expected.lines().sorted().toList(), getBaskets());
  }

  private synchronized List<String> getBaskets() {
    return batches.values().stream().flatMap(List::stream).sorted().toList();
  }

  private static String formatBaskets(int from, int to) {
    return IntStream.range(from, to).mapToObj(item -> item + "\n").collect(Collectors.joining());
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String[] segments = path.split("/", -1);
      List<String> log = Objects.requireNonNull(logs.get(segments[3]));
      List<String> baskets =
          new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().toList();
      boolean insert = exchange.getRequestMethod().equals("PUT");
      String reply;
      if (segments[4].equals("log")) {
        reply =
            String.join(
                "",
                log.subList(
                    Integer.parseInt(exchange.getRequestURI().getQuery().replace("from=", "")) - 1,
                    log.size()));
      } else if (segments[3].equals(failingSite) || (insert && batches.containsKey(path))) {
        exchange.sendResponseHeaders(500, -1);
        return;
      } else {
        int basketCount = Objects.requireNonNullElse(batches.put(path, baskets), baskets).size();
        reply =
            "{\"sequence\":%d,\"type\":\"%s\",\"batchId\":\"%s\",\"basketCount\":%d}\n"
                .formatted(log.size() + 1, insert ? "insert" : "expire", segments[5], basketCount);
        log.add(reply);
      }
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(reply.getBytes(UTF_8));
    }
  }
}
