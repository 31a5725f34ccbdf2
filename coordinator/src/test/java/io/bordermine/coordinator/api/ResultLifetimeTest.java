package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class ResultLifetimeTest {
  @TempDir private Path directory;

  @Test
  void followerWithoutALeaderDoesNotReportAResultAsExpired() throws Exception {
    var limits = QueryApi.Limits.createDefault();
    try (var leader = new ApiFixture(directory.resolve("leader"), limits)) {
      var router =
          new LeaderRouter(
              "follower", Map.of("leader", leader.getUrl()), Optional::empty, _ -> true);
      try (var follower = new ApiFixture(directory.resolve("follower"), limits, router)) {
        assertEquals(
            503, follower.sendGet(leader.createResult(createAnswer(5, true))).statusCode());
      }
    }
  }

  @Test
  void lastAnswerOfAWaitingQueryDoesNotExpire() throws Exception {
    var limits = new QueryApi.Limits(8, 1L << 28, 1L << 26, Duration.ofSeconds(2), 1);
    try (var api = new ApiFixture(directory, limits)) {
      api.onSubmit = listener -> listener.onAnswer(createAnswer(5, false));
      JsonNode line = api.openStream("/v1/queries", "{'minCount': 1}").next();
      String finished = api.createResult(createAnswer(5, true));
      ApiFixture.waitUntil(() -> {
        // Each download starts the retention time again.
        Thread.sleep(4000);
        return api.sendGet(finished).statusCode() == 410;
      });
      assertEquals(200, api.sendGet("/v1/results/" + line.get("resultId").asString()).statusCode());
    }
  }
}
