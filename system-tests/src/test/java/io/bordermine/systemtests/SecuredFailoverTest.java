package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Disclosure, the audit log and the coordinators' backup hold through their faults. */
@Timeout(600)
@SuppressWarnings("NullAway.Init")
@Tag("slow")
final class SecuredFailoverTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1 127.0.0.1 127.0.0.1
      site large 127.0.0.1 127.0.0.1
      site small 127.0.0.1 127.0.0.1
      """;
  private static final List<String> COORDINATORS =
      List.of("coordinator-0", "coordinator-1", "coordinator-2");
  private static final LocalDate DAY = LocalDate.of(2026, 3, 2);

  /** Divides the period of site small, whose last day in it has one basket. */
  private static final Map<String, ?> FORBIDDEN_SCOPE = Map.of("toDate", DAY.toString());

  private final Path directory;
  @AutoClose private ClusterFixture cluster;
  @AutoClose private BordermineClient administrator;
  @AutoClose private BordermineClient analyst;

  SecuredFailoverTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Test
  void analystLearnsNoMoreAndLosesNothing() throws Exception {
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    administrator = SecurityTest.createAdministratorClient(directory);
    analyst = SecurityTest.createClient(directory, "analyst");
    Map<String, Path> oldDisks = new HashMap<>();
    for (String coordinator : COORDINATORS) {
      oldDisks.put(coordinator, cluster.snapshotRunningDisk(coordinator));
    }
    for (int offset = -1; offset <= 1; offset++) {
      DisclosureTest.insertBaskets(administrator, "large", offset, 20);
      DisclosureTest.insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
    }
    String resultId = administrator.runQuery(createQuery(FORBIDDEN_SCOPE), _ -> {}).resultId();
    administrator.saveResult("by administrator", resultId, false);
    analyst.saveResult(
        "by analyst", analyst.runQuery(createQuery(Map.of()), _ -> {}).resultId(), false);
    administrator.getSiteGroups().putEntry("north", Map.of("sites", List.of("large")));
    List<String> expected = readDocuments();

    checkDisclosureAfterFailover();
    for (String coordinator : COORDINATORS) {
      cluster.killProcess(coordinator);
      cluster.restoreDisk(coordinator, requireNonNull(oldDisks.get(coordinator)));
      cluster.startProcesses();
    }
    Path backup = backUpAtAPausedLeader();
    restoreAfterLossOfAllDisks(backup);

    assertEquals(expected, readDocuments());
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () -> analyst.getSavedResults().deleteEntry("by administrator"));
    analyst.getSavedResults().deleteEntry("by analyst");
  }

  @Test
  void leaderThatCannotWriteItsAuditLogIsNotReady() throws Exception {
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST.replaceAll("site small.*\n", ""));
    analyst = SecurityTest.createClient(directory, "analyst", Duration.ofSeconds(60));
    administrator = SecurityTest.createAdministratorClient(directory);
    String leader = findLeader();
    Files.deleteIfExists(getAuditFile(leader));
    Files.createDirectory(getAuditFile(leader));

    analyst.runQuery(createQuery(Map.of()), _ -> {});
    assertNotEquals(leader, findLeader());
    assertFalse(cluster.isReady(leader));

    Files.delete(getAuditFile(leader));
    ClusterFixture.waitUntil("the former leader is ready", () -> cluster.isReady(leader));
  }

  /** The successor has the vector of the absent site, but has never received its dates. */
  private void checkDisclosureAfterFailover() throws Exception {
    Executable query = () -> analyst.runQuery(createQuery(FORBIDDEN_SCOPE), _ -> {});
    assertRefused(ErrorCode.PERMISSION_DENIED, query);
    cluster.killProcess("small-primary");
    cluster.killProcess("small-replica");
    assertEquals(61, administrator.runQuery(createQuery(FORBIDDEN_SCOPE), _ -> {}).basketCount());
    for (String coordinator : COORDINATORS) {
      // As after a power loss or a full disk.
      Files.writeString(
          getAuditFile(coordinator), "{", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
    cluster.killProcess(findLeader());
    assertEquals(61, administrator.runQuery(createQuery(FORBIDDEN_SCOPE), _ -> {}).basketCount());

    assertRefused(ErrorCode.SITE_UNREACHABLE, query);
    var counts =
        Map.of(
            "itemsets",
            List.of(List.of("jam")),
            "scope",
            FORBIDDEN_SCOPE,
            "allowLag",
            "unreachable");
    assertEquals(
        "{\"large\":40,\"small\":{\"lowerBound\":0,\"upperBound\":41}}",
        analyst
            .callCoordinator(new ApiRequest("POST", "/v1/counts", RequestBody.ofJson(counts)))
            .at("/itemsets/0/siteCounts")
            .toString());
    var uncountedScope = Map.of("fromDate", DAY.toString());
    assertEquals(40, analyst.runQuery(createQuery(uncountedScope), _ -> {}).basketCount());

    List<String> lines = new ArrayList<>(Files.readAllLines(getAuditFile(findLeader())));
    assertEquals("{", lines.removeFirst());
    assertEquals(
        List.of("/v1/queries", "/v1/counts"),
        lines.stream()
            .map(JsonMapper.shared()::readTree)
            .filter(line -> line.path("role").asString().equals("analyst"))
            .map(line -> line.path("path").asString())
            .distinct()
            .toList());
    cluster.startProcesses();
    assertRefused(ErrorCode.PERMISSION_DENIED, query);
  }

  private Path backUpAtAPausedLeader() throws Exception {
    Path backup = directory.resolve("backup");
    String leader = findLeader();
    cluster.pauseProcess(leader);
    String output = runAsAdministrator("backup", "--id=" + leader, backup).assertSuccess();
    assertTrue(output.contains("1 site groups and 2 saved results"), output);
    return backup;
  }

  /** The restore needs only one site, and its result survives the loss of the leader's disk. */
  private void restoreAfterLossOfAllDisks(Path backup) throws Exception {
    for (String node :
        List.of("large-primary", "large-replica", "small-primary", "small-replica")) {
      cluster.killProcess(node);
    }
    for (String coordinator : COORDINATORS) {
      cluster.killProcess(coordinator);
      cluster.wipeDisk(coordinator);
    }
    for (String coordinator : COORDINATORS) {
      cluster.launchProcess(coordinator);
    }

    runAsAdministrator("cluster", "confirm-cut").assertFailure(3, "--former-disks-deleted");
    runAsAdministrator("cluster", "confirm-cut", "--former-disks-deleted").assertSuccess();
    cluster.startProcesses("large-primary", "large-replica");
    runAsAdministrator("restore", "--id=coordinator-0", backup).assertSuccess();
    String leader = findLeader();
    cluster.killProcess(leader);
    cluster.wipeDisk(leader);
  }

  private List<String> readDocuments() {
    String savedId = analyst.getSavedResults().getEntry("by analyst").path("resultId").asString();
    return Stream.of("site-groups", "saved-results", "results/" + savedId)
        .map(path ->
            analyst.callCoordinator(
                ApiRequest.createGet("/v1/" + path),
                body -> new String(body.readAllBytes(), UTF_8)))
        .toList();
  }

  private static Map<String, ?> createQuery(Map<String, ?> scope) {
    return Map.of(
        "minCount", 5, "scope", scope, "allowLag", "unreachable", "stopWhenConverged", true);
  }

  private static void assertRefused(ErrorCode expected, Executable request) {
    BordermineException error = assertThrows(BordermineException.class, request);
    assertEquals(expected, error.getCode(), error.getMessage());
  }

  private Path getAuditFile(String coordinator) {
    return cluster.getDataDirectory(coordinator).resolve("audit.log");
  }

  private String findLeader() {
    return administrator
        .callCoordinator(ApiRequest.createGet("/v1/status"))
        .path("coordinator")
        .asString();
  }

  private Commands.Result runAsAdministrator(Object... arguments) throws Exception {
    List<Object> command = new ArrayList<>(List.of(arguments));
    command.add("--cluster=" + directory.resolve("cluster.json"));
    command.add("--token-file=" + directory.resolve("tokens", "administrator.token"));
    return Commands.runBordermine(command.toArray());
  }
}
