package io.bordermine.systemtests;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.client.BordermineClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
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

  @Test
  void retirementRevokesTheCredentialsOfTheSite() throws Exception {
    Path revocations = directory.resolve("credentials/revoked.pem");
    String earlierList = Files.readString(revocations);
    runCommand("cluster|retire-site|closed").assertSuccess();
    String laterList = Files.readString(revocations);
    expectFailure("S709", () -> assertFalse(earlierList.equals(laterList), "nothing is revoked"));
  }
}
