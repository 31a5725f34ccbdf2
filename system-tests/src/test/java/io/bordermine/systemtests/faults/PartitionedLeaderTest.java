package io.bordermine.systemtests.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.faults.LinkProxy.Direction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader that loses its links to the other nodes, and still serves HTTP. */
@Timeout(300)
final class PartitionedLeaderTest {
  @Test
  void resultOutlivesTheLeadershipOfItsCoordinator(@TempDir Path directory) throws Exception {
    try (var cluster = new ProxiedCluster(directory, "--sites=1", "--coordinators=3");
        BordermineClient client = cluster.fixture.createClient()) {
      HttpApi api = cluster.api;
      client.insertBatch(
          "site-000", "first", null, RequestBody.ofText("tea\n".getBytes(StandardCharsets.UTF_8)));
      String resultId = client.runQuery(Map.of("minCount", 1), _ -> {}).resultId();
      String owner = resultId.substring(0, resultId.lastIndexOf('_'));
      String path = "/v1/results/" + resultId;
      HttpApi.Reply expected = api.sendGet(owner, path);
      assertEquals(200, expected.status());

      for (String peer : api.listProcesses()) {
        cluster.proxy.blockDirections(
            List.of(new Direction(owner, peer), new Direction(peer, owner)));
      }
      List<String> coordinators = api.listProcesses("coordinator");
      ClusterFixture.waitUntil(
          "another coordinator leads",
          () -> {
            assertEquals(expected, api.sendGet(owner, path));
            return !client
                .callCoordinator(ApiRequest.createGet("/v1/status", Map.of()))
                .path("coordinator")
                .asString()
                .equals(owner);
          });
      // The peers' polls of the owner time out after 2 s.
      for (int second = 0; second < 6; second++) {
        Thread.sleep(1000);
        for (String coordinator : coordinators) {
          ClusterFixture.waitUntil(
              coordinator + " redirects to the result",
              () -> {
                HttpApi.Reply reply = api.sendGet(coordinator, path);
                if (reply.status() != 503) {
                  assertEquals(expected, reply, coordinator);
                }
                return reply.status() == 200;
              });
        }
      }
    }
  }
}
