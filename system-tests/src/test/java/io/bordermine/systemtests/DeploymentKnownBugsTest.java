package io.bordermine.systemtests;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Expected to fail: the known issues that need a deployment with tokens. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class DeploymentKnownBugsTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site north 127.0.0.1 127.0.0.1
      site south 127.0.0.1 127.0.0.1
      site closed 127.0.0.1 127.0.0.1
      """;

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final Path directory;

  @SuppressWarnings("UnusedVariable")
  @AutoClose
  private final ClusterFixture cluster;

  @AutoClose private final BordermineClient administrator;

  DeploymentKnownBugsTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    administrator = SecurityTest.createAdministratorClient(directory);
  }

  private Commands.Result runCommand(String arguments) throws Exception {
    return Commands.runWithAdministratorToken(directory, arguments);
  }

  private void insertBaskets(String site, LocalDate date, int count) {
    administrator.insertBatch(
        site, "of-" + date, date, RequestBody.ofText("tea\n".repeat(count).getBytes(UTF_8)));
  }

  private static boolean isDenied(Runnable request) {
    try {
      request.run();
      return false;
    } catch (BordermineException e) {
      assertEquals(ErrorCode.PERMISSION_DENIED, e.getCode(), e::toString);
      return true;
    }
  }

  @Test
  void raisedMinDisclosedCountHidesASavedScope() throws Exception {
    LocalDate date = today.minusDays(3);
    insertBaskets("north", date, 50);
    insertBaskets("south", date, 50);
    insertBaskets("south", date.plusDays(1), 6);
    Map<String, ?> query =
        Map.of("minCount", 20, "allowLag", "none", "scope", Map.of("toDate", date.toString()));
    administrator.saveResult("day", administrator.runQuery(query, _ -> {}).resultId(), false);
    runCommand("cluster|settings|--min-disclosed-count=20").assertSuccess();
    try (var analyst = SecurityTest.createClient(directory, "analyst")) {
      assertTrue(isDenied(() -> analyst.runQuery(query, _ -> {})));
      boolean denied = isDenied(() -> analyst.getSavedResults().getEntry("day"));
      expectFailure("S701", () -> assertTrue(denied, "the saved result is readable"));
    }
  }

  @Test
  void retirementRevokesTheCredentialsOfTheSite() throws Exception {
    Path revocations = directory.resolve("credentials/revoked.pem");
    String earlierList = Files.readString(revocations);
    runCommand("cluster|retire-site|closed").assertSuccess();
    String laterList = Files.readString(revocations);
    expectFailure("S709", () -> assertFalse(earlierList.equals(laterList), "nothing is revoked"));
  }
}
