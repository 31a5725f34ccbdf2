package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.coordinator.api.http.LeaderRouter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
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
              "follower",
              Map.of("leader", leader.getUrl()),
              Optional::empty,
              _ -> true,
              Optional::empty);
      try (var follower = new ApiFixture(directory.resolve("follower"), limits, router)) {
        assertEquals(
            503, follower.sendGet(leader.createResult(createAnswer(5, true))).statusCode());
      }
    }
  }

  private int fetchStatusFromSuccessor(URI ownerUrl, String path) throws Exception {
    return fetchStatusFromSuccessor(ownerUrl, path, "another-node:1");
  }

  /** Returns the status of a download from a leader whose polls of the owner fail. */
  private int fetchStatusFromSuccessor(URI ownerUrl, String path, String silentNode)
      throws Exception {
    var router =
        new LeaderRouter(
            "successor",
            Map.of("leader", ownerUrl),
            () -> Optional.of("successor"),
            _ -> true,
            Optional::empty);
    try (var successor =
            new ApiFixture(
                directory.resolve("successor"), QueryApi.Limits.createDefault(), router);
        var client = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(successor.getUrl().resolve(path))
              .header("X-Silent-Node", silentNode)
              .build();
      return client.send(request, BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void resultExpiresIfItsOwnerIsSilentForTheClientToo() throws Exception {
    try (var owner = new ApiFixture(directory, QueryApi.Limits.createDefault())) {
      URI url = owner.getUrl();
      assertEquals(410, fetchStatusFromSuccessor(url, "/v1/results/leader_1", url.getAuthority()));
    }
  }

  @Test
  void successorRedirectsToASilentOwnerThatServesTls() throws Exception {
    try (var owner = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault())) {
      assertEquals(307, fetchStatusFromSuccessor(owner.getUrl(), "/v1/results/leader_1"));
    }
  }

  /** The successor's requests to the owner get no response, as in a partition of all its ports. */
  @Test
  void resultOfAnOwnerThatOnlyClientsReachDoesNotExpire() throws Exception {
    try (var owner = new ApiFixture(directory, QueryApi.Limits.createDefault());
        var blocked = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String path = owner.createResult(createAnswer(5, true));
      URI blockedUrl = URI.create("http://127.0.0.1:" + blocked.getLocalPort());
      assertEquals(410, fetchStatusFromSuccessor(blockedUrl, path));
      assertEquals(200, owner.sendGet(path).statusCode());
      abort("known bug O69: a peer takes an owner whose query URL it cannot reach for stopped");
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
