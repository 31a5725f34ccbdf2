package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static io.bordermine.coordinator.api.ApiFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.runtime.MemoryAccount;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The answers that their requests have not taken yet. */
@Timeout(120)
class AnswerMemoryTest {
  /** The snapshot of such an answer exceeds the budget of pending answers. */
  private static final int LARGE_ROW_COUNT = 100_000;

  private static final String COMPARISON = "{'minCount': 1, 'scope': {'sites': ['site-000']}}";

  @AutoClose private final ApiFixture api;

  AnswerMemoryTest(@TempDir Path directory) throws Exception {
    api =
        new ApiFixture(
            directory,
            new QueryApi.Limits(16, 1L << 30, 1 << 20, Duration.ofMinutes(5), 1),
            64 << 20);
  }

  @Test
  void stalledStreamsRetainOneSnapshotAndStillGetAnExactAnswer() throws Exception {
    // The line of this answer exceeds the buffers of a socket.
    Answer approximate = createAnswer(300_000, false);
    api.onSubmit = listener -> listener.onAnswer(approximate);
    List<Socket> sockets = new ArrayList<>();
    List<WeakReference<CountSnapshot>> snapshots = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      sockets.add(api.openSocket("POST", "/v1/queries", "{'minCount': 1, 'limit': 1e9}"));
      assertEquals('H', sockets.getLast().getInputStream().read());
      snapshots.add(sendExactAnswer());
    }
    waitUntil(() -> {
      System.gc();
      return snapshots.stream().filter(snapshot -> !snapshot.refersTo(null)).count() <= 1;
    });

    api.onSubmit = listener -> listener.onAnswer(createAnswer(1, true));
    for (Socket socket : sockets) {
      try (var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
        String lastLine =
            reader
                .lines()
                .filter(line -> line.matches("\\{\"status\":\"(exact|error)\".*"))
                .findFirst()
                .orElseThrow();
        assertTrue(lastLine.startsWith("{\"status\":\"exact\""), lastLine);
      }
    }
  }

  private WeakReference<CountSnapshot> sendExactAnswer() {
    Answer exact = createAnswer(LARGE_ROW_COUNT, true);
    api.listeners.getLast().onAnswer(exact);
    return new WeakReference<>(exact.listing().snapshot());
  }

  @Test
  void answersOfOneComparisonDoNotDisplaceEachOther() throws Exception {
    api.onSubmit = listener -> listener.onAnswer(createAnswer(LARGE_ROW_COUNT, true));
    assertComparisonIsExact();
  }

  @Test
  void comparisonRepeatsAScopeThatWasRefusedBesideTheOther() throws Exception {
    api.onSubmit =
        listener -> {
          if (List.of(2, 3).contains(api.queries.size())) {
            listener.onError(new BordermineException(ErrorCode.OVERLOADED, "a tier is in use"));
          } else {
            listener.onAnswer(createAnswer(1, true));
          }
        };
    assertComparisonIsExact();
    assertEquals(4, api.queries.size());
  }

  @Test
  void comparisonRepeatsAScopeThatWasDroppedWhileTheOtherWaited() throws Exception {
    var baseline = new CompletableFuture<QueryEngine.Listener>();
    api.onSubmit =
        listener -> {
          if (api.queries.size() == 2) {
            baseline.complete(listener);
          } else {
            listener.onAnswer(createAnswer(LARGE_ROW_COUNT, true));
          }
        };
    var comparison =
        new FutureTask<>(() -> {
          assertComparisonIsExact();
          return true;
        });
    Thread.ofVirtual().start(comparison);
    QueryEngine.Listener baseListener = baseline.get();
    // The answers of a second comparison displace that of the first one's scope.
    assertComparisonIsExact();
    baseListener.onAnswer(createAnswer(LARGE_ROW_COUNT, true));
    assertTrue(comparison.get());
    assertEquals(5, api.queries.size());
  }

  @Test
  void rowsOfAnExactScopeAreNotChargedForTheBoundsOfItsBaseline() throws Exception {
    api.onSubmit =
        listener ->
            listener.onAnswer(
                api.queries.size() == 1
                    ? createAnswer(2 * LARGE_ROW_COUNT, true)
                    : createAnswer(createAnswer(1, false).listing(), 1_000_000, true));
    // No row matches, so the engine of the fixture need not count any.
    String body = "{'minCount': 1, 'minLength': 2, 'scope': {'sites': ['site-000']}}";
    JsonNode line = parseLines(api.sendRequest("POST", "/v1/comparisons", body)).getLast();
    assertEquals("approximate", line.path("status").asString(), line::toString);
  }

  @Test
  void comparisonThatExceedsTheHeapIsTooLarge() throws Exception {
    api.onSubmit = listener -> listener.onAnswer(createAnswer(3 * LARGE_ROW_COUNT, true));
    JsonNode line = parseLines(api.sendRequest("POST", "/v1/comparisons", COMPARISON)).getLast();
    assertEquals("RESULT_TOO_LARGE", line.at("/error/code").asString(), line::toString);
  }

  @Test
  void valuesThatExceedTheHeapAreTooLarge() throws Exception {
    String path = api.createResult(createAnswer(LARGE_ROW_COUNT, true));
    var response = api.sendGet(path + "?format=csv&values=true");
    assertTrue(response.body().contains("RESULT_TOO_LARGE"), response::body);
  }

  @Test
  void tableAboveItsBudgetWaitsForTheAccount() throws Exception {
    api.onSubmit = listener -> listener.onAnswer(createAnswer(LARGE_ROW_COUNT, true));
    MemoryAccount account = api.getMemoryAccount();
    MemoryAccount.Budget tiers = account.createBudget(0);
    tiers.setUsedBytes(account.getCapacityBytes() - (8 << 20));
    JsonNode line = parseLines(api.sendRequest("POST", "/v1/comparisons", COMPARISON)).getLast();
    assertEquals("OVERLOADED", line.at("/error/code").asString(), line::toString);
    tiers.setUsedBytes(0);
    assertComparisonIsExact();
  }

  private void assertComparisonIsExact() throws Exception {
    JsonNode line = parseLines(api.sendRequest("POST", "/v1/comparisons", COMPARISON)).getLast();
    assertEquals("exact", line.path("status").asString(), line::toString);
  }
}
