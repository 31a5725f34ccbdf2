package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.security.Token;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class OverloadTest {
  private static final int MEMORY_BYTES = 1 << 17;

  @TempDir Path directory;

  private ApiFixture startServer(int maxConcurrentRequests, Duration retention) throws Exception {
    return new ApiFixture(
        directory,
        new QueryApi.Limits(maxConcurrentRequests, MEMORY_BYTES, 32L * MEMORY_BYTES, retention, 5));
  }

  private static void assertOverloaded(HttpResponse<String> response) {
    assertEquals(503, response.statusCode());
    assertTrue(response.body().contains("OVERLOADED"), response.body());
    assertTrue(response.body().endsWith("}\n"), response.body());
    assertTrue(response.headers().firstValue("Retry-After").isPresent());
  }

  private static String formatRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> "{\"items\":[\"i%06d\"],\"count\":%d}\n".formatted(row, rowCount - row))
        .collect(Collectors.joining());
  }

  @Test
  void disconnectCancelsASilentQueryAndFreesItsSlot() throws Exception {
    try (ApiFixture api = startServer(1, Duration.ofMinutes(5))) {
      try (Socket _ = api.openSocket("POST", "/v1/queries", "{'minCount': 1}")) {
        waitUntil(() -> api.listeners.size() == 1);
        assertOverloaded(api.sendQuery());
      }

      waitUntil(api.listeners::isEmpty);
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
      waitUntil(() -> api.sendQuery().statusCode() == 200);
    }
  }

  @Test
  void resultsBeyondTheMemoryBudgetAreSpilledAndReadBack() throws Exception {
    try (ApiFixture api = startServer(8, Duration.ofMinutes(5))) {
      List<String> results = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        results.add(api.createResult(createAnswer(20_000 + index, true)));
      }
      waitUntil(() -> api.getResidentBytes() <= MEMORY_BYTES);

      for (int index = 0; index < 10; index++) {
        assertEquals(formatRows(20_000 + index), api.sendGet(results.get(index)).body());
      }
    }
  }

  @Test
  void refusesQueriesInsteadOfDroppingResultsWhenSpillingFails() throws Exception {
    try (ApiFixture api = startServer(8, Duration.ofMinutes(5))) {
      Files.delete(directory.resolve("results"));
      String result = api.createResult(createAnswer(60_000, true));

      assertOverloaded(api.sendQuery());
      assertEquals(formatRows(60_000), api.sendGet(result).body());
    }
  }

  @Test
  void clientWithTheMostRetainedRowsIsRefusedBeforeAnother() throws Exception {
    try (ApiFixture api = startServerWithoutDisk()) {
      for (int round = 0; api.sendQuery().statusCode() == 200; round++) {
        assertTrue(round < 100);
        api.onSubmit = listener -> listener.onAnswer(createAnswer(10_000, true));
      }
      assertOverloaded(api.sendQuery());

      api.role = Token.Role.ANALYST;
      assertEquals(200, api.sendQuery().statusCode());
    }
  }

  @Test
  void concurrentLargeResultsLeaveTheReserveToAnotherClient() throws Exception {
    int queryCount = 60;
    try (ApiFixture api = startServerWithoutDisk(queryCount);
        var executor = Executors.newCachedThreadPool()) {
      api.onSubmit = _ -> {};
      List<Future<HttpResponse<String>>> responses =
          Stream.generate(() -> executor.submit(api::sendQuery)).limit(queryCount).toList();
      waitUntil(() -> api.listeners.size() == queryCount);
      api.listeners.forEach(listener -> listener.onAnswer(createAnswer(8000, true)));
      int refusalCount = 0;
      for (Future<HttpResponse<String>> response : responses) {
        refusalCount += response.get().body().contains("OVERLOADED") ? 1 : 0;
      }

      api.role = Token.Role.ANALYST;
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
      assertEquals(200, api.sendQuery().statusCode());
      assertTrue(refusalCount > 0 && refusalCount < queryCount, "refusalCount is " + refusalCount);
    }
  }

  @Test
  void clientWithTheLongestRetainedFiltersIsRefusedBeforeAnother() throws Exception {
    try (ApiFixture api = startServerWithoutDisk()) {
      String query =
          "{'minCount': 1, 'exclude': %s}"
              .formatted(IntStream.range(0, 100).mapToObj("'x%d'"::formatted).toList());
      for (int round = 0;
          api.sendRequest("POST", "/v1/queries", query).statusCode() == 200;
          round++) {
        assertTrue(round < 100);
      }
      assertOverloaded(api.sendRequest("POST", "/v1/queries", query));

      api.role = Token.Role.ANALYST;
      assertEquals(200, api.sendRequest("POST", "/v1/queries", query).statusCode());
    }
  }

  /** Each of its two tokens is a client. */
  private ApiFixture startServerWithoutDisk() throws Exception {
    return startServerWithoutDisk(8);
  }

  private ApiFixture startServerWithoutDisk(int maxConcurrentRequests) throws Exception {
    var api =
        ApiFixture.startSecured(
            directory,
            new QueryApi.Limits(
                maxConcurrentRequests, 1 << 20, 64 << 20, Duration.ofMinutes(5), 1));
    Files.delete(directory.resolve("results"));
    api.role = Token.Role.ADMINISTRATOR;
    api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
    return api;
  }

  @Test
  void expiredResultsFreeTheirMemoryAndFiles() throws Exception {
    try (ApiFixture api = startServer(8, Duration.ofSeconds(1))) {
      String result = api.createResult(createAnswer(60_000, true));

      waitUntil(() -> api.getResidentBytes() == 0);

      assertEquals(410, api.sendGet(result).statusCode());
      waitUntil(() -> {
        try (Stream<Path> files = Files.list(directory.resolve("results"))) {
          return files.findAny().isEmpty();
        }
      });
    }
  }

  @Test
  void clientsThatStopReadingDoNotDelayOthers() throws Exception {
    // Only some of the encoded blocks fit in the working memory.
    var limits = new QueryApi.Limits(16, 1L << 30, 16L * MEMORY_BYTES, Duration.ofMinutes(5), 5);
    try (var api = new ApiFixture(directory, limits);
        var executor = Executors.newCachedThreadPool()) {
      String expected = formatRows(300_000);
      String result = api.createResult(createAnswer(300_000, true));
      try (Socket download = api.openSocket("GET", result, "");
          Socket query = api.openSocket("POST", "/v1/queries", "{'minCount': 1, 'limit': 1e9}")) {
        assertEquals('H', download.getInputStream().read());
        assertEquals('H', query.getInputStream().read());
        Callable<Boolean> client =
            () ->
                api.sendQuery().statusCode() == 200 && api.sendGet(result).body().equals(expected);

        for (Future<Boolean> succeeded : executor.invokeAll(Collections.nCopies(4, client))) {
          assertTrue(succeeded.get());
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "POST | /v1/queries | {'minCount': 1, 'limit': 1e9}",
        "POST | /v1/queries | {'minCount': 1, 'limit': 1e9, 'maxLength': 2}",
        "GET | RESULT | ``",
        "GET | RESULT?maxLength=2 | ``"
      })
  void clientsThatStopReadingCauseNoRefusal(String method, String target, String body)
      throws Exception {
    try (ApiFixture api = startServer(1, Duration.ofMinutes(5))) {
      String result = api.createResult(createAnswer(300_000, true));
      try (Socket stalled = api.openSocket(method, target.replace("RESULT", result), body)) {
        assertEquals(
            "HTTP/1.1 200",
            new String(stalled.getInputStream().readNBytes(12), StandardCharsets.UTF_8));
        assertEquals(200, api.sendQuery().statusCode());
        assertEquals(
            "{\"items\":[\"i000007\"],\"count\":299993}\n",
            api.sendGet(result + "?include=i000007").body());
      }
    }
  }

  @Test
  void clientThatFillsTheLimitDoesNotExcludeAnother() throws Exception {
    var limits = new QueryApi.Limits(16, MEMORY_BYTES, MEMORY_BYTES, Duration.ofMinutes(5), 1);
    try (ApiFixture api = ApiFixture.startSecured(directory, limits)) {
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, false));
      List<Iterator<JsonNode>> streams = new ArrayList<>();
      while (streams.size() < 16) {
        streams.add(api.openStream("/v1/queries", "{'minCount': 1}"));
      }
      api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
      assertOverloaded(api.sendQuery());
      api.role = Token.Role.ADMINISTRATOR;
      assertEquals(200, api.sendQuery().statusCode());
      assertTrue(streams.stream().allMatch(Iterator::hasNext));
    }
  }

  @Test
  void corruptSpillFileIsNeverServed() throws Exception {
    try (ApiFixture api = startServer(8, Duration.ofMinutes(5))) {
      String result = api.createResult(createAnswer(60_000, true));
      waitUntil(() -> api.getResidentBytes() < MEMORY_BYTES);
      try (Stream<Path> files = Files.list(directory.resolve("results"))) {
        Path file = files.findAny().orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        bytes[100] ^= 1;
        Files.write(file, bytes);
      }
      assertEquals(410, api.sendGet(result).statusCode());
    }
  }
}
