package io.bordermine.systemtests;

import static io.bordermine.systemtests.ClusterFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.MessageLite;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClientTls;
import io.bordermine.client.ClusterFile;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.Token;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.site.replication.wire.ReplicationRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
final class SecurityTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String SITE_PROCESS = "site-000-primary";
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1 127.0.0.1 127.0.0.1
      site site-000 127.0.0.1 127.0.0.1
      site site-001 127.0.0.1 127.0.0.1
      """;
  private static final List<String> RESTRICTED_TOKENS =
      List.of("monitoring", "analyst", "catalog", "ingestion-site-000", "ingestion-site-001");

  private final Path directory;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final HttpClient http;

  SecurityTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    var context = ClientTls.createContext(directory.resolve("credentials/ca.pem"));
    http = HttpClient.newBuilder().sslContext(context).build();
    runCredentialCommand("issue-token", List.of("catalog", "--role=catalog"));
  }

  @Test
  void everyEndpointRefusesMissingInvalidAndInsufficientTokens() throws Exception {
    List<String> invalidTokens =
        List.of(
            "",
            "bm1....",
            readToken("analyst").replace("analyst", "administrator"),
            CertificateAuthority.create(directory.resolve("other"), "other")
                .issueToken("other", Token.Role.ADMINISTRATOR));
    for (String process : List.of(COORDINATOR, SITE_PROCESS)) {
      String index = sendRequest(process, "GET", "/v1/endpoints", readToken("monitoring")).body();
      JsonNode endpoints = JsonMapper.shared().readTree(index);
      assertTrue(endpoints.size() >= 6, index);
      for (JsonNode endpoint : endpoints) {
        String method = endpoint.get("method").asString();
        String path = endpoint.get("path").asString().replaceAll("[{<]\\w+[}>]", "site-000");
        if (method.equals("GET") && !path.startsWith("/v1/") && !path.equals("/metrics")) {
          continue; // Readiness and static files.
        }
        for (String token : invalidTokens) {
          assertEquals(401, sendRequest(process, method, path, token).statusCode(), path);
        }
        for (String name : RESTRICTED_TOKENS) {
          int status = sendRequest(process, method, path, readToken(name)).statusCode();
          assertEquals(
              listPermittedTokens(process, method, path).contains(name),
              status != 403 && status != 401,
              method + " " + path + " with token " + name + " returned " + status);
        }
      }
    }
  }

  @Test
  void replacesAndRevokesCredentialsWithoutRestart() throws Exception {
    String oldToken = readToken("analyst");
    List<String> processIds = cluster.openCluster().listLocalProcessIds();
    try (BordermineClient client = createAdministratorClient(directory)) {
      // The analyst's watch needs at least 5 baskets.
      LocalClusterTest.insertAndQuery(client, 1);
      LocalClusterTest.insertAndQuery(client, 2);
      runCredentialCommand("issue-token", List.of("analyst", "--role=analyst"));
      runCredentialCommand("renew-certificate", processIds);
      for (String id : processIds) {
        Path credentials = cluster.getClusterFile().resolveSibling("credentials");
        var renewed = Credentials.readCertificate(Credentials.getKeyFile(credentials, id));
        String serial = renewed.getSerialNumber().toString(16);
        waitUntil(id + " has loaded " + serial, () -> cluster.readLog(id).contains(serial));
        assertEquals(200, sendRequest(id, "GET", "/metrics", oldToken).statusCode());
      }
      HttpResponse<InputStream> watch = openWatch(findLeader(client), oldToken);
      runCredentialCommand(
          "revoke",
          Stream.concat(Stream.of("--keep-newest", "analyst"), processIds.stream()).toList());
      assertTimeoutPreemptively(
          Duration.ofSeconds(60),
          () -> assertThrows(IOException.class, watch.body()::readAllBytes));
      for (String id : processIds) {
        waitUntil(
            id + " refuses the revoked token",
            () -> sendRequest(id, "GET", "/metrics", oldToken).statusCode() == 401);
        assertEquals(200, sendRequest(id, "GET", "/metrics", readToken("analyst")).statusCode());
      }
      // Connections with a revoked certificate close within two seconds.
      Thread.sleep(2500);
      LocalClusterTest.insertAndQuery(client, 3);
    }
    for (String id : processIds) {
      var process = cluster.openCluster().findProcess(id).orElseThrow();
      String visibleText = cluster.readLog(id) + process.info().commandLine().orElseThrow();
      assertFalse(visibleText.contains("bm1.") || visibleText.contains("PRIVATE KEY"), id);
    }
  }

  @Test
  void tokenOfOneSiteLoadsNoPartOfAFileWithTwo() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("two-stores.csv"),
            "store,date,receipt,item\nsite-000,2099-03-01,1,tea\nsite-001,2099-03-01,1,jam\n");
    Commands.runBordermine(
            "ingest",
            file,
            "--cluster=" + directory.resolve("cluster.json"),
            "--token-file=" + directory.resolve("tokens/ingestion-site-000.token"))
        .assertFailure(1, "PERMISSION_DENIED: site site-001");
    try (BordermineClient client = createAdministratorClient(directory)) {
      assertEquals(List.of(), client.listBatches("site-000", Map.of("fromDate", "2099-03-01")));
    }
  }

  @Test
  void loaderOfTwoSitesAndOfTheCatalogNeedsNoAdministratorToken() throws Exception {
    runCredentialCommand(
        "issue-token",
        List.of(
            "loader",
            "--role=ingestion",
            "--site=site-000",
            "--site=site-001",
            "--expires-in=90d"));
    Path sales =
        Files.writeString(
            directory.resolve("sales.csv"),
            "store,date,receipt,item\nsite-000,2020-03-01,1,tea\nsite-001,2020-03-01,1,jam\n");
    String clusterOption = "--cluster=" + directory.resolve("cluster.json");
    Commands.runBordermine(
            "ingest",
            sales,
            "--dry-run",
            clusterOption,
            "--token-file=" + directory.resolve("tokens/loader.token"))
        .assertSuccess();
    String token = readToken("loader");
    for (String site : List.of("site-000", "site-001", "site-002")) {
      String process = site.equals("site-001") ? "site-001-primary" : SITE_PROCESS;
      int status = sendRequest(process, "GET", "/v1/sites/" + site + "/log", token).statusCode();
      assertEquals(site.equals("site-002"), status == 403, site + " returned " + status);
    }

    Path catalog = Files.writeString(directory.resolve("catalog.csv"), "code,name\ntea,Tea\n");
    String tokenOption = "--token-file=" + directory.resolve("tokens/catalog.token");
    Commands.runBordermine("catalog", catalog, clusterOption, tokenOption).assertSuccess();
    String stored = Commands.runBordermine("catalog", clusterOption, tokenOption).assertSuccess();
    assertTrue(stored.contains("Tea"), stored);
  }

  @Test
  void expiredTokenIsRefusedAndItsWatchEnds() throws Exception {
    String leader;
    try (BordermineClient client = createAdministratorClient(directory)) {
      leader = findLeader(client);
    }
    // The command's start-up time would vary the remaining lifetime.
    Instant expiryTime = Instant.now().plusSeconds(10).truncatedTo(ChronoUnit.SECONDS);
    String token =
        new CertificateAuthority(directory.resolve("authority"))
            .issueToken("visitor", Token.Role.ADMINISTRATOR, Set.of(), expiryTime);
    assertEquals(200, sendRequest(SITE_PROCESS, "GET", "/metrics", token).statusCode());
    HttpResponse<InputStream> watch = openWatch(leader, token);
    assertTimeoutPreemptively(
        Duration.ofSeconds(60), () -> assertThrows(IOException.class, watch.body()::readAllBytes));
    assertFalse(Instant.now().isBefore(expiryTime));
    for (String process : List.of(leader, SITE_PROCESS)) {
      HttpResponse<String> response = sendRequest(process, "GET", "/metrics", token);
      assertEquals(401, response.statusCode());
      assertTrue(response.body().contains("expired at " + expiryTime), response.body());
    }
  }

  @Test
  void everyNodeServiceRefusesCertificateOfAnotherSite() throws Exception {
    String otherSite = "site-001-primary";
    String replica = "site-000-replica";
    var request = ReplicationRequest.newBuilder();
    request.getExchangeBuilder().setNumber(1);
    String service = "replication/site-000";
    assertEquals("reply", callService(SITE_PROCESS, replica, service, request.build()));
    assertEquals("peer: closed", callService(otherSite, replica, service, request.build()));

    var report = UpstreamMessage.newBuilder();
    assertEquals(
        "peer: closed", callService(otherSite, COORDINATOR, "coordinator-state", report.build()));
    report.getHeartbeatBuilder().addCopiesBuilder().setSite("site-000");
    assertEquals(
        "peer: closed", callService(otherSite, COORDINATOR, Uplink.SERVICE, report.build()));
    assertTrue(cluster.readLog(COORDINATOR).contains("does not name site site-000"));
  }

  /** Sends {@code message} with the certificate of {@code sourceId}; returns the first event. */
  private String callService(String sourceId, String targetId, String service, MessageLite message)
      throws Exception {
    var configuration = cluster.openCluster().getConfiguration();
    var credentials =
        new Credentials(cluster.getClusterFile().resolveSibling("credentials"), sourceId);
    var firstEvent = new CompletableFuture<String>();
    var handler =
        new Connection.Handler() {
          @Override
          public void onMessage(byte[] reply) {
            firstEvent.complete("reply");
          }

          @Override
          public void onClose(String reason) {
            firstEvent.complete(reason);
          }
        };
    try (var loop = new ThreadEventLoop("test");
        var network = new TcpNetwork(configuration.clusterId(), credentials, 1)) {
      var address =
          new Address("127.0.0.1", configuration.getProcess(targetId).nodePort(), service);
      network.connect(address, loop, handler).send(message.toByteArray());
      return firstEvent.get(60, TimeUnit.SECONDS);
    }
  }

  private HttpResponse<InputStream> openWatch(String processId, String token) throws Exception {
    var request =
        HttpRequest.newBuilder(cluster.getUrl(processId).resolve("/v1/watch"))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"minCount\": 5}"));
    var watch = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    assertEquals(200, watch.statusCode());
    return watch;
  }

  private static String findLeader(BordermineClient client) {
    return client
        .callCoordinator(ApiRequest.createGet("/v1/status", Map.of()))
        .path("coordinator")
        .asString();
  }

  /** The access policy, stated independently of the routes. */
  private static Set<String> listPermittedTokens(String process, String method, String path) {
    if (Set.of("/metrics", "/v1/endpoints").contains(path)) {
      return Set.of("monitoring", "analyst");
    }
    if (path.equals("/v1/catalog")) {
      return method.equals("GET") ? Set.of("analyst", "catalog") : Set.of("catalog");
    }
    if (process.equals(SITE_PROCESS)) {
      return path.matches(
                  "/v1/sites/site-000/(batches(/.*)?|log|loads/check|fence|day-rule|partitions|adoptions|erasures)")
              || (method.equals("GET") && path.equals("/v1/sites/site-000/retained"))
          ? Set.of("ingestion-site-000")
          : Set.of();
    }
    return (method.equals("GET") && !path.startsWith("/v1/backup"))
            || path.matches(
                "/v1/(queries|watch|counts|trends|comparisons|substitutes|(saved-)?results/.*)")
        ? Set.of("analyst")
        : Set.of();
  }

  static BordermineClient createAdministratorClient(Path deployment) throws IOException {
    return createClient(deployment, "administrator");
  }

  static BordermineClient createClient(Path deployment, String tokenName) throws IOException {
    return createClient(
        deployment, tokenName, Duration.ofSeconds(ClientSettings.DEFAULT_RETRY_SECONDS));
  }

  static BordermineClient createClient(Path deployment, String tokenName, Duration retryTimeout)
      throws IOException {
    var settings =
        ClientSettings.fromClusterFile(ClusterFile.read(deployment.resolve("cluster.json")));
    return new BordermineClient(
        new ClientSettings(
            settings.queryUrls(),
            settings.siteUrls(),
            Files.readString(deployment.resolve("tokens/" + tokenName + ".token")).strip(),
            settings.caFile(),
            retryTimeout));
  }

  private void runCredentialCommand(String name, List<String> arguments) throws Exception {
    var command = Stream.of("cluster", name, "--deployment-dir=" + directory);
    String output =
        Commands.runBordermine(Stream.concat(command, arguments.stream()).toArray())
            .assertSuccess();
    output.lines().forEach(line -> assertTrue(Files.exists(Path.of(line)), line));
  }

  private String readToken(String name) throws IOException {
    return Files.readString(directory.resolve("tokens", name + ".token")).strip();
  }

  private HttpResponse<String> sendRequest(
      String processId, String method, String path, String token) throws Exception {
    var request =
        HttpRequest.newBuilder(cluster.getUrl(processId).resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
