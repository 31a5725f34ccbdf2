package io.bordermine.systemtests;

import static io.bordermine.systemtests.ClusterFixture.waitUntil;
import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.node.process.JvmOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The primary of a site with TLS and without a spare restarts with a wrong clock. */
@Timeout(600)
@Tag("slow")
final class CertificateClockTest {
  private static final String SITE = "north";
  private static final String PRIMARY = SITE + "-primary";
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site north 127.0.0.1 127.0.0.1
      """;

  @TempDir Path directory;

  @Test
  void writesContinueWithAClockOutsideTheValidityOfTheCertificates() throws Exception {
    try (var cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
        var client = SecurityTest.createAdministratorClient(directory)) {
      // The certificates tolerate this offset, so the restart alone stops no write.
      restartPrimary(cluster, Duration.ofHours(-36));
      cluster.startProcesses();
      DisclosureTest.insertBaskets(client, SITE, 0, 1);

      restartPrimary(cluster, Duration.ofDays(-3650));
      waitUntil("status names the certificate", () -> hasCertificateWarning(client));
      expectFailure(
          "O18", () -> assertDoesNotThrow(() -> DisclosureTest.insertBaskets(client, SITE, 0, 2)));
    }
  }

  private void restartPrimary(ClusterFixture cluster, Duration clockOffset) throws Exception {
    cluster.killProcess(PRIMARY);
    Path optionsFile = JvmOptions.getFile(directory.resolve("hosts", "127.0.0.1"), PRIMARY);
    String options = Files.readString(optionsFile);
    String agentOption = ClockOffsetAgent.createJvmOption(directory, clockOffset);
    Files.writeString(optionsFile, options + "\n\"" + agentOption + "\"\n");
    cluster.launchProcess(PRIMARY);
    Files.writeString(optionsFile, options);
  }

  private static boolean hasCertificateWarning(BordermineClient client) {
    return client
        .callCoordinator(ApiRequest.createGet("/v1/status"))
        .path("warnings")
        .toString()
        .contains("certificate");
  }
}
