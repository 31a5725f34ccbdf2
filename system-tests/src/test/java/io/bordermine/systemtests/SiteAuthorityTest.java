package io.bordermine.systemtests;

import static io.bordermine.systemtests.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientTls;
import io.bordermine.client.ExpiryReply;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.security.Credentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site's machine receives from clients, and what a site's own token permits. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class SiteAuthorityTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site north 127.0.0.1 127.0.0.1
      site south 127.0.0.1 127.0.0.1
      """;

  private final Path directory;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final HttpClient http;

  SiteAuthorityTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    var context = ClientTls.createContext(directory.resolve("credentials/ca.pem"));
    http = HttpClient.newBuilder().sslContext(context).build();
    runCredentialCommand("issue-token", "loader", "--role=ingestion", "--site=north,south");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "administrator|retained|reinsert",
        "administrator|retained|purge|--all-dates",
        "administrator|erase|--site=north|--receipt=1",
        "loader|expire|--all-dates|--source=absent"
      })
  void siteReceivesATokenThatIsValidNowhereElse(String command) throws Exception {
    Set<String> tokens = recordTokensOfNorth(command);
    assertFalse(tokens.isEmpty());
    for (String token : tokens) {
      assertEquals(200, sendRequest("north-primary", "GET", "/v1/sites/north/log", token));
      assertEquals(403, sendRequest("south-primary", "GET", "/v1/sites/south/log", token));
      assertEquals(403, sendRequest("south-primary", "GET", "/metrics", token));
      for (String path : List.of("/v1/status", "/metrics")) {
        assertEquals(403, sendRequest(COORDINATOR, "GET", path, token));
      }
      for (String site : List.of("north", "south")) {
        assertEquals(403, sendRequest(COORDINATOR, "POST", "/v1/site-tokens/" + site, token));
      }
      assertEquals(
          command.startsWith("loader"),
          sendRequest("north-primary", "POST", "/v1/sites/north/clock/confirm", token) == 403);
    }
  }

  @Test
  void siteReceivesNoTokenOfAnotherSiteOrOfAnAnalyst() throws Exception {
    assertEquals(Set.of(), recordTokensOfNorth("ingestion-south|retained|list"));
    assertEquals(Set.of(), recordTokensOfNorth("analyst|retained|list"));
  }

  @Test
  void siteRefusesATrustedTokenThatAnotherClientSends() throws Exception {
    runCredentialCommand("issue-token", "auditor", "--role=trusted");
    String token = Files.readString(directory.resolve("tokens/auditor.token")).strip();
    assertEquals(403, sendRequest("north-primary", "PUT", "/v1/sites/north/batches/denied", token));
  }

  @Test
  void administratorTokenIsNotSentToTheUrlOfASite() throws Exception {
    Commands.runBordermine(
            "retained",
            "reinsert",
            "--site=north",
            "--url=" + cluster.getUrl("north-primary"),
            "--ca-file=" + directory.resolve("credentials/ca.pem"),
            "--token-file=" + directory.resolve("tokens/administrator.token"))
        .assertFailure(1, "pass --cluster");
  }

  @Test
  void tokenOfOneSiteSufficesForItsRetainedBatches() throws Exception {
    runCredentialCommand("issue-token", "manager", "--role=site-administrator", "--site=north");
    runCommand(directory, "manager|retained|reinsert|--site=north").assertSuccess();
    runCommand(directory, "manager|retained|reinsert|--site=south")
        .assertFailure(1, "PERMISSION_DENIED");
    runCommand(directory, "administrator|retained|reinsert").assertSuccess();
  }

  @Test
  void siteTokenEndsWithItsOriginal() throws Exception {
    runCredentialCommand("issue-token", "visitor", "--role=administrator");
    String token = recordTokensOfNorth("visitor|retained|list").iterator().next();
    runCredentialCommand("revoke", "visitor");
    waitUntil(
        "the site refuses the token",
        () -> sendRequest("north-primary", "GET", "/v1/sites/north/log", token) == 401);
  }

  @Test
  void clientReplacesASiteTokenWhoseSignerIsRevoked() throws Exception {
    String token = recordTokensOfNorth("administrator|retained|list").iterator().next();
    try (var client = SecurityTest.createAdministratorClient(directory)) {
      var expected = client.getRetainedBatches("north").listDates(Map.of());
      runCredentialCommand("renew-certificate", COORDINATOR);
      waitUntil(
          "the key is loaded", () -> cluster.readLog(COORDINATOR).contains("loaded certificate"));
      runCredentialCommand("revoke", "--keep-newest", COORDINATOR);
      for (String node : List.of("north-primary", "north-replica")) {
        waitUntil(
            node + " refuses the token",
            () -> sendRequest(node, "GET", "/v1/sites/north/log", token) == 401);
      }
      assertEquals(expected, client.getRetainedBatches("north").listDates(Map.of()));
    }
  }

  @Test
  void ingestionTokenPurgesNoRetainedBatch() throws Exception {
    LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(100);
    Map<String, ?> range = Map.of("fromDate", date, "toDate", date);
    try (var till = SecurityTest.createClient(directory, "ingestion-south");
        var administrator = SecurityTest.createAdministratorClient(directory)) {
      till.insertBatch("south", "old", date, RequestBody.ofText("tea\n".getBytes(UTF_8)));
      runCommand(directory, "administrator|cluster|settings|--window-days=30").assertSuccess();
      waitUntil("the batch is retained", () -> countRetainedDates(till) == 1);
      ExpiryReply reply = till.getLoader("south").expirePartitions(range);
      assertEquals(List.of(0, 1), List.of(reply.purgedBatchCount(), reply.keptBatchCount()));
      assertEquals("kept", till.expireBatch("south", "old", Map.of("force", true)).retained());

      runCommand(directory, "administrator|cluster|settings|--window-days=200").assertSuccess();
      waitUntil(
          "the batch is inside the window",
          () -> till.getRetainedBatches("south").listDates(range).getFirst().insideWindow());
      assertDenied(() -> till.getLoader("south").expirePartitions(range));
      assertDenied(() -> till.expireBatch("south", "old", Map.of()));
      assertEquals(1, countRetainedDates(till));

      assertEquals(1, administrator.getLoader("south").expirePartitions(range).purgedBatchCount());
      assertEquals(0, countRetainedDates(till));
    }
  }

  private static int countRetainedDates(BordermineClient client) {
    return client.getRetainedBatches("south").listDates(Map.of()).size();
  }

  private static void assertDenied(Runnable request) {
    var denial = assertThrows(BordermineException.class, request::run);
    assertEquals(ErrorCode.PERMISSION_DENIED, denial.getCode());
    assertTrue(denial.toString().contains("retained reinsert"), denial::toString);
  }

  /** Runs {@code command} with a server that has north's certificate in place of its nodes. */
  private Set<String> recordTokensOfNorth(String command) throws Exception {
    Set<String> tokens = ConcurrentHashMap.newKeySet();
    var credentials =
        new Credentials(cluster.getClusterFile().resolveSibling("credentials"), "north-primary");
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(credentials.getSslContext()));
    server.createContext(
        "/",
        exchange -> {
          exchange
              .getRequestHeaders()
              .getOrDefault("Authorization", List.of())
              .forEach(header -> tokens.add(header.substring("Bearer ".length())));
          exchange.sendResponseHeaders(500, -1);
          exchange.close();
        });
    server.start();
    try {
      String text = Files.readString(directory.resolve("cluster.json"));
      for (String node : List.of("north-primary", "north-replica")) {
        text =
            text.replace(
                cluster.getUrl(node).getAuthority() + '"',
                "127.0.0.1:" + server.getAddress().getPort() + '"');
      }
      var _ = runCommand(Files.writeString(directory.resolve("recorded.json"), text), command);
    } finally {
      server.stop(0);
    }
    return tokens;
  }

  /** {@code command} has the name of a token, and then the arguments, separated by {@code |}. */
  private Commands.Result runCommand(Path clusterPath, String command) throws Exception {
    List<String> parts = List.of(command.split("\\|", -1));
    Path tokenFile = directory.resolve("tokens", parts.getFirst() + ".token");
    return Commands.runBordermine(
        Stream.concat(
                parts.stream().skip(1),
                Stream.of("--cluster=" + clusterPath, "--token-file=" + tokenFile))
            .toArray());
  }

  private void runCredentialCommand(String... arguments) throws Exception {
    Commands.runBordermine(
            Stream.of(
                    List.of("cluster"),
                    List.of(arguments),
                    List.of("--deployment-dir=" + directory))
                .flatMap(List::stream)
                .toArray())
        .assertSuccess();
  }

  private int sendRequest(String processId, String method, String path, String token)
      throws Exception {
    var request =
        HttpRequest.newBuilder(cluster.getUrl(processId).resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + token);
    return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
