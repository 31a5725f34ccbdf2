package io.bordermine.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.PKIXReason;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Whom the files of a deployment make nodes and browsers trust. */
final class DeploymentAccessTest {
  private static final String OPEN_SITES = "coordinator hq.test\nsite a a1 a2\n";
  private static final String HOST_LIST = OPEN_SITES + "site b b1 b2\n";

  @TempDir Path directory;

  @Test
  void siteThatLeavesTheHostListLosesItsCertificatesAndItsToken() throws Exception {
    runInit(HOST_LIST);
    Set<BigInteger> expected =
        Set.of(readSerial("b1", "b-primary"), readSerial("b2", "b-replica"), readTokenSerial("b"));
    runInit(OPEN_SITES);
    assertEquals(expected, loadCoordinator().getRevocations().serials());
  }

  @Test
  void formerHostOfANodeLosesEveryCertificate() throws Exception {
    runInit(HOST_LIST);
    BigInteger first = readSerial("a1", "a-primary");
    runCommand(new CredentialCommands.RenewCertificate(), "a-primary");
    BigInteger renewed = readSerial("a1", "a-primary");
    runInit(HOST_LIST.replace("a1", "a3"));
    assertEquals(Set.of(first, renewed), loadCoordinator().getRevocations().serials());
  }

  @Test
  void addedAndReorderedHostsRevokeNothing() throws Exception {
    runInit(OPEN_SITES);
    runInit(HOST_LIST.replace("a1 a2", "a2 a3 a1"));
    assertEquals(Set.of(), loadCoordinator().getRevocations().serials());
  }

  @Test
  void correctedHostListUndoesOnlyTheAutomaticRevocations() throws Exception {
    runInit(HOST_LIST);
    BigInteger stolen = readSerial("b2", "b-replica");
    runInit(OPEN_SITES);
    runCommand(new CredentialCommands.Revoke(), "b-replica");
    runInit(HOST_LIST);
    assertEquals(Set.of(stolen), loadCoordinator().getRevocations().serials());
  }

  @Test
  void siteThatReturnsHasCredentialsThatTheNodesStillAccept() throws Exception {
    runInit(HOST_LIST);
    BigInteger former = readSerial("b1", "b-primary");
    runInit(OPEN_SITES);
    Credentials coordinator = loadCoordinator();
    runInit(HOST_LIST);
    coordinator.reloadFiles();
    assertTrue(coordinator.getRevocations().contains(former));
    assertFalse(coordinator.getRevocations().contains(readSerial("b1", "b-primary")));
    assertFalse(coordinator.getRevocations().contains(readTokenSerial("b")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq.test", "10.0.0.1", "2001:db8::1"})
  void browserAuthorityIsValidOnlyForTheHostsOfTheCoordinators(String host) throws Exception {
    runInit(HOST_LIST.replace("hq.test", host));
    validateForBrowser(readCertificate(host, "coordinator-0"));
    for (String otherHost : List.of("bank.test", "10.0.0.2", "2001:db8::2", "a1")) {
      new CertificateAuthority(directory.resolve("authority"))
          .issueCertificate(
              getCredentialsDirectory("other"),
              "other",
              otherHost,
              new NodeIdentity("site", Set.of()));
      X509Certificate other = readCertificate("other", "other");
      var failure = assertThrows(CertPathValidatorException.class, () -> validateForBrowser(other));
      assertEquals(PKIXReason.INVALID_NAME, failure.getReason(), otherHost);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void nodeStartsWithItsLastListAfterATruncatedCopy(int length) throws Exception {
    runInit(HOST_LIST);
    Credentials running = loadCoordinator();
    runCommand(new CredentialCommands.Revoke(), "ingestion-a");
    running.reloadFiles();
    Path file = getCredentialsDirectory("hq.test").resolve("revoked.pem");
    Files.writeString(file, Files.readString(file).substring(0, length));
    assertEquals(Set.of(readTokenSerial("a")), loadCoordinator().getRevocations().serials());
  }

  /** Unlike browsers, the JDK ignores the constraints of an anchor, so the file is in the path. */
  private void validateForBrowser(X509Certificate server) throws Exception {
    X509Certificate anchor = Credentials.readCertificate(directory.resolve("credentials/ca.pem"));
    X509Certificate constrained =
        Credentials.readCertificate(directory.resolve("credentials/browser-ca.pem"));
    var parameters = new PKIXParameters(Set.of(new TrustAnchor(anchor, null)));
    parameters.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(
            CertificateFactory.getInstance("X.509").generateCertPath(List.of(server, constrained)),
            parameters);
  }

  private void runInit(String hostList) throws Exception {
    runCommand(
        new InitCommand(),
        "--hosts=" + Files.writeString(directory.resolve("hosts.txt"), hostList));
  }

  private void runCommand(Callable<Integer> command, String argument) throws Exception {
    CommandLine.populateCommand(command, "--deployment-dir=" + directory, argument).call();
  }

  private Path getCredentialsDirectory(String host) {
    return directory.resolve("hosts", host, "credentials");
  }

  private Credentials loadCoordinator() throws Exception {
    return new Credentials(getCredentialsDirectory("hq.test"), "coordinator-0");
  }

  private X509Certificate readCertificate(String host, String processId) throws Exception {
    return Credentials.readCertificate(
        Credentials.getKeyFile(getCredentialsDirectory(host), processId));
  }

  private BigInteger readSerial(String host, String processId) throws Exception {
    return readCertificate(host, processId).getSerialNumber();
  }

  private BigInteger readTokenSerial(String site) throws Exception {
    String text = Files.readString(directory.resolve("tokens/ingestion-" + site + ".token"));
    return new CertificateAuthority(directory.resolve("authority"))
        .verifyToken(text.strip())
        .orElseThrow()
        .serial();
  }
}
