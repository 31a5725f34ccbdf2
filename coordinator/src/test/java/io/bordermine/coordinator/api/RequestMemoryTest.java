package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.security.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The heap that requests hold outside the budgets of results. */
@Timeout(300)
class RequestMemoryTest {
  /** That of a heap of 512 MiB. */
  private static final long WORKING_MEMORY_BYTES = 128 << 20;

  @TempDir Path directory;

  private static QueryApi.Limits createLimits(int maxConcurrentRequests) {
    return new QueryApi.Limits(
        maxConcurrentRequests,
        WORKING_MEMORY_BYTES,
        WORKING_MEMORY_BYTES,
        Duration.ofMinutes(5),
        1);
  }

  private static String formatCodes(int firstCode, int codeCount) {
    return IntStream.range(firstCode, firstCode + codeCount)
        .mapToObj("'%x'"::formatted)
        .toList()
        .toString();
  }

  private static String formatQuery(int codeCount) {
    return "{'minCount': 1, 'exclude': %s}".formatted(formatCodes(0, codeCount));
  }

  private static long measureLiveHeapBytes() throws InterruptedException {
    // The value of a weak key is released only after the collection that finds the key unreachable.
    for (int round = 0; round < 5; round++) {
      Thread.sleep(100);
      System.gc();
    }
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void assertOverloaded(HttpResponse<String> response) {
    assertEquals(503, response.statusCode(), response.body());
    assertTrue(response.body().contains("bytes for running requests"), response.body());
  }

  @Test
  void waitingQueriesWithLongFiltersAreRefusedOnlyWhileOthersHoldTheMemory() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      String query = formatQuery(100_000);
      try (Socket _ = api.openSocket("POST", "/v1/queries", query)) {
        waitUntil(() -> api.listeners.size() == 1);
        try (Socket _ = api.openSocket("POST", "/v1/queries", query)) {
          waitUntil(() -> api.listeners.size() == 2);
          api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
          assertOverloaded(api.sendRequest("POST", "/v1/queries", query));
          assertEquals(200, api.sendQuery().statusCode());
        }
      }
      waitUntil(() -> api.sendRequest("POST", "/v1/queries", query).statusCode() == 200);
    }
  }

  @Test
  void largeWatchesOfOneClientDoNotRefuseAnother() throws Exception {
    try (var api = ApiFixture.startSecured(directory, createLimits(256))) {
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
      for (int index = 0; index < 2; index++) {
        openWatch(api, 100_000);
      }
      api.role = Token.Role.ADMINISTRATOR;
      HttpResponse<String> response = api.sendRequest("POST", "/v1/queries", formatQuery(15_000));
      assertEquals(200, response.statusCode(), response.body());
      assertEquals("snapshot", openWatch(api, 15_000).path("status").asString());
    }
  }

  private static JsonNode openWatch(ApiFixture api, int codeCount) throws Exception {
    return api.openStream("/v1/watch", formatQuery(codeCount)).next();
  }

  @Test
  void watchesOfOneClientHoldAtMostHalfOfTheMemory() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
      // Each filter is charged 2.2 MB of the client's 16.8 MB.
      for (int index = 0; index < 7; index++) {
        assertEquals("snapshot", openWatch(api, 40_000).path("status").asString());
      }
      assertEquals("OVERLOADED", openWatch(api, 40_000).at("/error/code").asString());
      assertEquals("snapshot", openWatch(api, 10).path("status").asString());
    }
  }

  @Test
  void fortyAnalystsWithOrdinaryFiltersAreNotRefused() throws Exception {
    try (var api = ApiFixture.startSecured(directory, createLimits(256))) {
      api.role = Token.Role.ANALYST;
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, false));
      List<Iterator<JsonNode>> streams = new ArrayList<>();
      while (streams.size() < 2 * 40) {
        streams.add(api.openStream("/v1/queries", formatQuery(1000)));
        assertEquals("approximate", streams.getLast().next().path("status").asString());
      }
    }
  }

  @Test
  void cachedPageOrdersAreChargedForTheirFilters() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      String result = api.createResult(createAnswer(3, true));
      long initialBytes = measureLiveHeapBytes();
      // The filters take 150 MB together.
      for (int index = 0; index < 60; index++) {
        String body = "{'limit': 50, 'exclude': %s}".formatted(formatCodes(index, 50_000));
        assertEquals(200, api.sendRequest("POST", result, body).statusCode());
      }
      long growthBytes = measureLiveHeapBytes() - initialBytes;
      assertTrue(growthBytes < WORKING_MEMORY_BYTES / 2, "growthBytes is " + growthBytes);
    }
  }

  @Test
  void stalledCatalogDownloadHoldsASlotAndLosesItToAnotherClient() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(1))) {
      String name = "n".repeat(4000);
      List<String> items =
          IntStream.range(0, 4000)
              .mapToObj(code -> "{'code': '%d', 'name': '%s'}".formatted(code, name))
              .toList();
      assertEquals(
          200, api.sendRequest("PUT", "/v1/catalog", "{'items': " + items + "}").statusCode());
      try (Socket stalled = api.openSocket("GET", "/v1/catalog", "")) {
        assertEquals("HTTP/1.1 200", new String(stalled.getInputStream().readNBytes(12), UTF_8));

        HttpResponse<String> complete = api.sendGet("/v1/catalog");
        assertEquals(items.size(), ApiFixture.parseLines(complete).getFirst().path("items").size());
        assertTrue(countRemainingBytes(stalled) < (long) items.size() * name.length());
      }
    }
  }

  private static long countRemainingBytes(Socket socket) throws IOException {
    return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
  }

  @Test
  void countRequestIsChargedForEachItemsetAtEachSite() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256));
        var executor = Executors.newCachedThreadPool()) {
      var release = new CompletableFuture<Boolean>();
      var waitingCount = new AtomicInteger();
      api.onCount =
          _ -> {
            waitingCount.incrementAndGet();
            release.join();
            throw new BordermineException(ErrorCode.TIMEOUT, "released");
          };
      String body =
          "{'itemsets': %s, 'scope': {'sites': %s}}"
              .formatted(Collections.nCopies(1000, "['a']"), formatCodes(0, 600));
      try {
        for (int count = 1; count <= 6; count++) {
          var _ = executor.submit(() -> api.sendRequest("POST", "/v1/counts", body));
          int expectedCount = count;
          waitUntil(() -> waitingCount.get() == expectedCount);
        }
        assertOverloaded(api.sendRequest("POST", "/v1/counts", body));
      } finally {
        release.complete(true);
      }
    }
  }

  @Test
  void loadedSavedResultsMakeRoomForEachOther() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      String resultId = api.createResult(createAnswer(50_000, true)).replace("/v1/results/", "");
      long initialBytes = measureLiveHeapBytes();
      // The item names take 150 MB together.
      for (int index = 0; index < 60; index++) {
        String page =
            "/v1/results/%s?limit=1&order=asc"
                .formatted(saveResult(api, "copy-" + index, resultId, "null"));
        assertEquals("{\"items\":[\"i049999\"],\"count\":1}\n", api.sendGet(page).body());
      }
      long growthBytes = measureLiveHeapBytes() - initialBytes;
      assertTrue(growthBytes < WORKING_MEMORY_BYTES / 2, "growthBytes is " + growthBytes);
    }
  }

  /** The download is larger than the socket buffers, so it keeps its result leased. */
  private static Socket stallDownload(ApiFixture api, String resultId) throws Exception {
    Socket socket = api.openSocket("GET", "/v1/results/" + resultId + "?names=true", "");
    assertEquals('H', socket.getInputStream().read());
    return socket;
  }

  @Test
  void downloadThatFillsTheCacheDoesNotBlockAnotherSavedResult() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      // The item names of each result count as 19 MB of the cache's 34 MB.
      String resultId = api.createResult(createAnswer(300_000, true)).replace("/v1/results/", "");
      String first = saveResult(api, "first", resultId, "null");
      String second = saveResult(api, "second", resultId, "null");
      try (Socket _ = stallDownload(api, first)) {
        HttpResponse<String> page = api.sendGet("/v1/results/" + second + "?limit=1");
        assertEquals("{\"items\":[\"i000000\"],\"count\":300000}\n", page.body());
      }
    }
  }

  @Test
  void loadedSavedResultKeepsItsMatchesInsteadOfItsCatalog() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      List<String> items =
          IntStream.range(0, 60_000)
              .mapToObj(code -> "{'code': 'i%06d', 'category': 'c%d'}".formatted(code, code % 2))
              .toList();
      assertEquals(
          200, api.sendRequest("PUT", "/v1/catalog", "{'items': " + items + "}").statusCode());
      api.onSubmit = listener -> listener.onAnswer(createAnswer(3, true));
      String query = "{'minCount': 1, 'excludeCategory': 'c0'}";
      String resultId =
          ApiFixture.parseLines(api.sendRequest("POST", "/v1/queries", query))
              .getLast()
              .path("resultId")
              .asString();
      List<String> pages = new ArrayList<>();
      for (String name : List.of("first", "second")) {
        pages.add("/v1/results/" + saveResult(api, name, resultId, "null") + "?order=asc");
      }
      for (String page : pages) {
        assertEquals("{\"items\":[\"i000001\"],\"count\":2}\n", api.sendGet(page).body());
      }
      // Two catalogs would count as 48 MB, and displace each other.
      long initialBytes = api.attachmentReadBytes.get();
      assertEquals(200, api.sendGet(pages.getFirst()).statusCode());
      long readBytes = api.attachmentReadBytes.get() - initialBytes;
      assertTrue(readBytes < 100_000, "readBytes is " + readBytes);
    }
  }

  @Test
  void listingHoldsOneDescriptionAtATime() throws Exception {
    try (var api = new ApiFixture(directory, createLimits(256))) {
      String resultId = api.createResult(createAnswer(3, true)).replace("/v1/results/", "");
      // Each view has 1 MB, and a few KB once it is compressed.
      String view =
          "{'exclude': %s}"
              .formatted(Collections.nCopies(1000, "'%s'".formatted("x".repeat(1000))));
      int resultCount = 100;
      for (int index = 0; index < resultCount; index++) {
        saveResult(api, "view-" + index, resultId, view);
      }
      long initialBytes = measureLiveHeapBytes();
      try (InputStream listing = api.openDownload("/v1/saved-results", "identity").body()) {
        long growthBytes = measureLiveHeapBytes() - initialBytes;
        assertTrue(growthBytes < WORKING_MEMORY_BYTES / 4, "growthBytes is " + growthBytes);
        assertEquals(
            resultCount, JsonMapper.shared().readTree(listing).path("savedResults").size());
      }
    }
  }

  /** Returns the id of the saved result. */
  private static String saveResult(ApiFixture api, String name, String resultId, String view)
      throws Exception {
    HttpResponse<String> response =
        api.sendRequest(
            "PUT",
            "/v1/saved-results/" + name,
            "{'resultId': '%s', 'view': %s}".formatted(resultId, view));
    assertEquals(200, response.statusCode());
    return ApiFixture.parseLines(response).getFirst().path("resultId").asString();
  }
}
