package io.bordermine.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClientTls;
import io.bordermine.core.BordermineException;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.process.NodeBackup;
import io.bordermine.node.process.SiblingDirectories;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.security.Token;
import io.bordermine.site.log.LogBackup;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class ClusterInitTest {
  private static final String HOST_LIST = "coordinator hq.invalid\nsite a a1.invalid a2.invalid\n";

  @TempDir Path directory;

  @Test
  void bundleHoldsOnlyItsOwnKey() throws Exception {
    runInit(HOST_LIST + "site b b1.invalid 2001:db8::2 b3.invalid");
    Path bundle = directory.resolve("hosts/a1.invalid");
    try (var files = Files.walk(bundle)) {
      assertEquals(
          List.of(
              "bordermine@.service",
              "cluster.json",
              "credentials/a-primary.pem",
              "credentials/ca.pem",
              "credentials/revoked.pem",
              "jvm/a-primary.options"),
          files
              .filter(Files::isRegularFile)
              .map(file -> bundle.relativize(file).toString())
              .sorted()
              .toList());
    }
    for (String secret :
        List.of(
            "authority/ca-key.pem",
            "tokens/analyst.token",
            "hosts/a1.invalid/credentials/a-primary.pem")) {
      assertEquals(
          PosixFilePermissions.fromString("rw-------"),
          Files.getPosixFilePermissions(directory.resolve(secret)));
    }
    assertFalse(Files.readString(bundle.resolve("cluster.json")).contains("b1.invalid"));
    var certificate =
        Credentials.readCertificate(
            directory.resolve("hosts/2001:db8::2/credentials/b-replica.pem"));
    assertTrue(
        certificate.getSubjectAlternativeNames().contains(List.of(7, "2001:db8:0:0:0:0:0:2")));
  }

  @ParameterizedTest
  @CsvSource({"hq.invalid, true", "a1.invalid, false", "127.0.0.2, false"})
  void onlyACoordinatorWithItsOwnMachineGetsAFixedHeap(String host, boolean expected)
      throws Exception {
    runInit(HOST_LIST.replace("hq.invalid", host));
    Path options = directory.resolve("hosts", host, "jvm/coordinator-0.options");
    assertEquals(expected, Files.readAllLines(options).contains("-XX:+AlwaysPreTouch"));
  }

  @ParameterizedTest
  @CsvSource({"a1.invalid, true", "a2.invalid, false"})
  void onlyAPackedSiteProcessGetsAFixedHeap(String host, boolean expected) throws Exception {
    runInit(HOST_LIST + "site b a1.invalid b2.invalid", "--pack");
    try (var files = Files.list(directory.resolve("hosts", host, "jvm"))) {
      assertEquals(
          expected,
          Files.readAllLines(files.findFirst().orElseThrow()).contains("-XX:+AlwaysPreTouch"));
    }
  }

  @Test
  void addsSiteAndKeepsExistingProcessesAndTokens() throws Exception {
    ClusterConfiguration first = runInit(HOST_LIST, "--pack", "--window-days=90");
    String token = Files.readString(directory.resolve("tokens/ingestion-a.token"));
    var running =
        new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "sites-a1_invalid");

    ClusterConfiguration second = runInit("site b hq.invalid a1.invalid\n" + HOST_LIST, "--pack");
    assertTrue(second.processes().containsAll(first.processes()));
    assertEquals(first, second.withTopology(first.processes(), first.sites()));
    assertEquals(token, Files.readString(directory.resolve("tokens/ingestion-a.token")));
    String newToken = Files.readString(directory.resolve("tokens/ingestion-b.token")).strip();
    assertEquals(Set.of("b"), running.verifyToken(newToken).orElseThrow().sites());
    running.reloadFiles();
    assertEquals(Set.of("a", "b"), NodeIdentity.fromCertificate(running.getCertificate()).sites());
  }

  @Test
  void removesProcessesOfRemovedSiteFromBundle() throws Exception {
    Path options = directory.resolve("hosts/a1.invalid/jvm/b-primary.options");
    runInit(HOST_LIST + "site b a1.invalid a2.invalid");
    assertTrue(Files.exists(options));
    runInit(HOST_LIST);
    assertFalse(Files.exists(options));
  }

  @Test
  void readsHostListAsSpreadsheetsSaveIt() throws Exception {
    assertEquals(
        runInit(HOST_LIST),
        runInit(
            "\uFEFFCoordinator;HQ.invalid;;\r\n;;;\r\n\"site\",a,\ta1.invalid,a2.invalid # note"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          site b b1.invalid                 | line 3: expected
          site a b1.invalid b2.invalid      | line 3: site a is repeated
          site ../b b1.invalid b2.invalid   | line 3: site id is
          site b b1.invalid:7400 b2.invalid | line 3: host is
          site b b1.invalid B1.invalid      | host b1.invalid is repeated
          coordinator other.invalid         | expected 1 or 3
          """)
  void namesProblemOfHostList(String line, String expectedMessagePart) {
    assertRefused(expectedMessagePart, () -> runInit(HOST_LIST + line));
    assertFalse(Files.exists(directory.resolve("authority")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "countAhead"            | "windowdays": 9, "countAhead"    | settings.windowdays: unknown setting
          "countAhead"            | "windowDays": 0, "countAhead"    | windowDays is 0
          "countAhead"            | "windowDays": 1.5, "countAhead"  | settings.windowDays
          "countAhead"            | "windowDays": "9", "countAhead"  | settings.windowDays
          "countAhead"            | "countAhead": true, "countAhead" | countAhead
          "role" : "coordinator", | ''                               | processes[0].role: missing setting
          "coordinator",          | "leader",                        | processes[0].role
          7401                    | 70000                            | nodePort of coordinator-0 is 70000
          7401                    | 7400                             | hq.invalid:7400 is repeated
          "replica" : "a-replica" | "replica": "a-primary"           | a-primary is repeated
          "replica" : "a-replica" | "replica": "absent"              | site a names absent
          "formatVersion" : 1     | "formatVersion": 2               | formatVersion is 2
          '"caFile".*|s(?=://)'   | ''                               | hq.invalid is not a loopback address
          """)
  void namesInvalidSetting(String pattern, String replacement, String expectedMessagePart)
      throws Exception {
    runInit(HOST_LIST);
    Path file = directory.resolve("cluster.json");
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
    assertRefused(expectedMessagePart, () -> ClusterConfiguration.readFile(file));
  }

  private ClusterConfiguration runInit(String hostList, String... options) throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts.txt"), hostList);
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--hosts=" + hosts, "--deployment-dir=" + directory));
    CommandLine.populateCommand(new InitCommand(), arguments.toArray(String[]::new)).call();
    return ClusterConfiguration.readFile(directory.resolve("cluster.json"));
  }

  private static void assertRefused(String expectedMessagePart, Executable action) {
    String message = assertThrows(BordermineException.class, action).toString();
    assertTrue(message.contains(expectedMessagePart), message);
  }

  @Test
  void hostsKeepTheirProcessesInAnyOrder() throws Exception {
    ClusterConfiguration first =
        runInit("coordinator a.invalid b.invalid c.invalid\nsite s x.invalid y.invalid z.invalid");
    assertEquals(
        first,
        runInit("coordinator c.invalid a.invalid b.invalid\nsite s z.invalid y.invalid x.invalid"));

    ClusterConfiguration moved =
        runInit("coordinator b.invalid c.invalid d.invalid\nsite s y.invalid z.invalid w.invalid");
    assertEquals(first.sites(), moved.sites());
    assertEquals(
        List.of("coordinator-0 d.invalid", "s-primary w.invalid"),
        moved.processes().stream()
            .filter(process -> !first.processes().contains(process))
            .map(process -> process.id() + " " + process.getHost())
            .toList());
  }

  @Test
  void removalOfAHostRenamesNoOtherProcess() throws Exception {
    ClusterConfiguration first =
        runInit(
            "coordinator a.invalid b.invalid c.invalid\naggregator a.invalid b.invalid\n"
                + "site s x.invalid y.invalid z.invalid");
    String remaining = "coordinator b.invalid\naggregator b.invalid\nsite s y.invalid z.invalid";
    assertTrue(first.processes().containsAll(runInit(remaining).processes()));
    assertTrue(first.processes().containsAll(runInit(remaining, "--pack").processes()));
  }

  @Test
  void renamedHostsKeepTheIdsAtTheirIndexes() throws Exception {
    runInit("coordinator a b c\nsite s x y z");
    ClusterConfiguration moved = runInit("coordinator b c d\nsite s y z w");
    assertEquals(
        moved.processes().stream().map(process -> process.id() + process.getHost() + "2").toList(),
        runInit("coordinator b2 c2 d2\nsite s y2 z2 w2").processes().stream()
            .map(process -> process.id() + process.getHost())
            .toList());
  }

  @ParameterizedTest
  @CsvSource({"b, y z", "b typo1 typo2, y typo1 typo2"})
  void returningHostsGetTheirFormerProcesses(String coordinators, String siteHosts)
      throws Exception {
    runInit("coordinator a b c\nsite s x y z");
    ClusterConfiguration moved = runInit("coordinator b c d\nsite s y z w");
    runInit("coordinator " + coordinators + "\nsite s " + siteHosts);
    assertEquals(
        Set.copyOf(moved.processes()),
        Set.copyOf(runInit("coordinator b d c\nsite s y w z", "--data-dir=/other").processes()));
  }

  @ParameterizedTest
  @CsvSource({
    "coordinator-0, coordinator-1, coordinator-1, true",
    "s-primary, s-replica, s, true",
    "coordinator-0, s-replica, s, false",
    "s-primary, t-replica, t, false",
    "s-primary, s-primary.old, s, false",
    "coordinator-0, coordinator-0-20270109, coordinator-0, false",
    "coordinator-0, coordinator-1.old, coordinator-1, true",
    "u-spare, u-spare-2, u, true",
    "sites-a, sites-a.old, p, false",
    "sites-a, sites-a-old, p, true"
  })
  void processDoesNotStartEmptyBesideTheDirectoryOfAnotherId(
      String processId, String siblingId, String owner, boolean refused) throws Exception {
    String hostList = "coordinator a b c\nsite s a b\nsite u b c a";
    runInit(hostList, "--data-dir=data");
    String clusterId = runInit(hostList + "\nsite p a b", "--data-dir=data", "--pack").clusterId();
    Path file = directory.resolve("hosts/a/cluster.json");
    Path sibling = Files.createDirectories(file.resolveSibling("data/" + siblingId));
    Files.writeString(
        sibling.resolve("identity.json"),
        "{\"formatVersion\": 1, \"clusterId\": \"%s\", \"owners\": [\"%s\"]}"
            .formatted(clusterId, owner));
    if (refused) {
      assertRefused(sibling + " holds", () -> SiblingDirectories.checkEmptyStart(file, processId));
      Files.createDirectory(sibling.resolveSibling(processId));
    }
    SiblingDirectories.checkEmptyStart(file, processId);
  }

  @ParameterizedTest
  @CsvSource({"--base-port=7400", "--data-dir=/data/ssd", "--data-dir=/data/./ssd"})
  void renamedHostsKeepTheirDirectories(String option) throws Exception {
    runInit("coordinator a b c\nsite s x y", "--data-dir=/data/ssd");
    ClusterConfiguration renamed = runInit("coordinator a2 b2 c2\nsite s x2 y2", option);
    assertEquals(5, renamed.processes().size());
    for (var process : renamed.processes()) {
      assertEquals("/data/ssd/" + process.id(), process.dataDirectory());
      assertEquals("/data/ssd/" + process.id() + ".pid", process.pidFile());
    }
  }

  @Test
  void renamedPackedHostKeepsItsDirectory() throws Exception {
    runInit("coordinator a\nsite s x y", "--data-dir=/ssd", "--pack");
    assertEquals(
        "/ssd/sites-x",
        runInit("coordinator a\nsite s x2 y").getProcess("sites-x2").dataDirectory());
  }

  @ParameterizedTest
  @CsvSource({"/ssd", "/disk"})
  void returningHostNeedsTheDataDirectoryIfItsProcessHasChangedIt(String selected)
      throws Exception {
    runInit("coordinator a\nsite s x y", "--data-dir=/disk");
    runInit("coordinator a2\nsite s x y");
    Path file = directory.resolve("cluster.json");
    Files.writeString(file, Files.readString(file).replace("/disk/coord", "/ssd/coord"));
    assertRefused("pass --select-data-dir", () -> runInit("coordinator a\nsite s x y"));
    assertRefused(
        "pass --select-data-dir",
        () -> runInit("coordinator a\nsite s x y", "--data-dir=" + selected));
    var process =
        runInit("coordinator a\nsite s x y", "--data-dir=/disk", "--select-data-dir=" + selected)
            .getProcess("coordinator-0");
    assertEquals(selected + "/coordinator-0", process.dataDirectory());
    assertEquals(selected + "/coordinator-0.pid", process.pidFile());
    assertEquals(7400, process.url().getPort());
  }

  /** A member is a machine id and a data directory, so neither may change. */
  @Test
  void packedSiteKeepsItsMembersIfBothHostsAreRenamed() throws Exception {
    List<String> expected = listSiteDirectories(runInit("coordinator a\nsite s x y", "--pack"));
    for (String hosts : List.of("x2 y2", "x3 y3", "x2 y2", "x y")) {
      assertEquals(expected, listSiteDirectories(runInit("coordinator a\nsite s " + hosts)));
    }
  }

  private static List<String> listSiteDirectories(ClusterConfiguration cluster) {
    return cluster.sites().getFirst().getProcessIds().stream()
        .map(id -> cluster.getProcess(id).dataDirectory())
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"/other", "/"})
  void newHostOfAProcessIsRefusedWithAConflictingDataDirectory(String other) throws Exception {
    ClusterConfiguration first = runInit("coordinator a\nsite s x y", "--data-dir=/ssd");
    assertRefused(
        "/ssd/coordinator-0 is not directly in --data-dir " + other,
        () -> runInit("coordinator a2\nsite s x y", "--data-dir=" + other));
    assertEquals(first, ClusterConfiguration.readFile(directory.resolve("cluster.json")));
  }

  @Test
  void hostThatWasRemovedByMistakeGetsItsFormerProcess() throws Exception {
    ClusterConfiguration first = runInit("coordinator a\nsite s x y z");
    runInit("coordinator a\nsite s x y");
    assertTrue(first.processes().containsAll(runInit("coordinator a\nsite s z y").processes()));
  }

  @ParameterizedTest
  @CsvSource({
    "--base-port=7400, s-primary, s-replica, s-spare",
    "--pack, sites-x, sites-y, sites-z"
  })
  void nodeThatMovesToTheHostOfARemovedSpareIsFoundUnderItsFormerId(
      String option, String movedId, String otherId, String expectedId) throws Exception {
    runInit("coordinator a\nsite s x y z", option);
    runInit("coordinator a\nsite s x y");
    runInit("coordinator a\nsite s z y");
    try (var topology = new TopologyFile(directory.resolve("cluster.json"))) {
      assertFalse(topology.hasNode("s", movedId));
      assertEquals(Optional.of(expectedId), topology.findSuccessor("s", List.of(movedId, otherId)));
    }
  }

  @Test
  void packedHostsKeepTheirRolesInAnyOrder() throws Exception {
    assertEquals(
        runInit(HOST_LIST, "--pack"),
        runInit("coordinator hq.invalid\nsite a a2.invalid a1.invalid"));
  }

  @Test
  void siteThatIsAddedAgainGetsItsFormerProcesses() throws Exception {
    ClusterConfiguration first = runInit(HOST_LIST + "site b a1.invalid b2.invalid");
    runInit(HOST_LIST);
    runInit(HOST_LIST + "site c a1.invalid b2.invalid");
    assertEquals(
        first, runInit(HOST_LIST + "site b b2.invalid a1.invalid", "--pack", "--data-dir=/other"));
  }

  @Test
  void onlyASiteThatIsAddedAgainGetsNewCredentialsForRevokedOnes() throws Exception {
    String hostList = HOST_LIST + "site b b1.invalid b2.invalid";
    runInit(hostList);
    runInit(HOST_LIST);
    CommandLine.populateCommand(
            new CredentialCommands.Revoke(),
            "--deployment-dir=" + directory,
            "a-primary",
            "ingestion-a",
            "b-primary",
            "ingestion-b")
        .call();
    runInit(hostList);
    var node = new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "a-primary");
    for (String site : List.of("a", "b")) {
      var certificate =
          Credentials.readCertificate(
              directory.resolve(
                  "hosts/%1$s1.invalid/credentials/%1$s-primary.pem".formatted(site)));
      String token = Files.readString(directory.resolve("tokens/ingestion-" + site + ".token"));
      assertEquals(site.equals("a"), node.getRevocations().contains(certificate.getSerialNumber()));
      assertEquals(site.equals("a"), node.verifyToken(token.strip()).isEmpty());
    }
  }

  @Test
  void formerHostCannotRunAMovedNodeWithTheNewClusterFile() throws Exception {
    runInit(HOST_LIST);
    runInit(HOST_LIST.replace("a1.invalid", "a3.invalid"));
    Path file = directory.resolve("hosts/a1.invalid/cluster.json");
    Files.copy(directory.resolve("cluster.json"), file, StandardCopyOption.REPLACE_EXISTING);
    // A backup loads the credentials in the same way as the node.
    var backup = new NodeBackup(file, "a-primary", "a");
    assertRefused(
        "is for another host",
        () ->
            backup.copyLog(
                directory.resolve("source"),
                directory.resolve("target"),
                Set.of(LogBackup.Defect.UNCONFIRMED_LOG)));
  }

  @Test
  void keepNewestRevokesAGivenSerialNumber() throws Exception {
    runInit(HOST_LIST);
    var node = new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "a-primary");
    var serial = node.getCertificate().getSerialNumber();
    CommandLine.populateCommand(
            new CredentialCommands.Revoke(),
            "--deployment-dir=" + directory,
            "--keep-newest",
            serial.toString(16))
        .call();
    node.reloadFiles();
    assertTrue(node.getRevocations().contains(serial));
  }

  @ParameterizedTest
  @CsvSource({"site new x2 y", "site t y z x2"})
  void renamedPackedHostKeepsItsDirectoryWhicheverLineNamesItFirst(String firstLine)
      throws Exception {
    runInit("coordinator a\nsite t y z\nsite s x y", "--pack", "--data-dir=/ssd");
    var cluster = runInit("coordinator a\n" + firstLine + "\nsite s x2 y", "--pack");
    assertEquals("/ssd/sites-x", cluster.getProcess("sites-x2").dataDirectory());
  }

  @Test
  void renamedPackedHostIgnoresTheDirectoryOfAHostThatStays() throws Exception {
    runInit("coordinator a\nsite s y w", "--pack", "--data-dir=/ssd");
    runInit("coordinator a\nsite t x z\nsite u x z\nsite s y w", "--pack", "--data-dir=/disk");
    var cluster = runInit("coordinator a\nsite t y2 z\nsite u x z\nsite s y2 w");
    assertEquals("/ssd/sites-y", cluster.getProcess("sites-y2").dataDirectory());
  }

  @Test
  void revocationListStaysReadableForTheClientsOfOtherUsers() throws Exception {
    runInit(HOST_LIST);
    Path file = directory.resolve("hosts/a1.invalid/credentials/revoked.pem");
    String emptyList = Files.readString(file);
    runCredentialCommand(new CredentialCommands.Revoke(), "analyst");
    assertTrue(Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ));
    var node = new Credentials(file.resolveSibling(""), "a-primary");
    Files.writeString(file, emptyList);
    node.reloadFiles();
    assertTrue(Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1.5})
  void truncatedRevocationListIsRefusedUntilItsNodeHasRepairedIt(double listCount)
      throws Exception {
    runInit(HOST_LIST);
    runCredentialCommand(new CredentialCommands.Revoke(), "analyst");
    Path file = directory.resolve("hosts/a1.invalid/credentials/revoked.pem");
    var node = new Credentials(file.resolveSibling(""), "a-primary");
    int length = (int) (listCount * Files.size(file));
    Files.writeString(file, Files.readString(file).repeat(2).substring(0, length));
    assertRefused("revoked.pem", () -> ClientTls.createContext(file.resolveSibling("ca.pem")));
    var failure =
        assertThrows(
            GeneralSecurityException.class,
            () -> new Credentials(file.resolveSibling(""), "a-primary"));
    assertTrue(failure.toString().contains("revoked.pem"), failure::toString);

    for (int reloadCount = 0; reloadCount < 15; reloadCount++) {
      assertThrows(GeneralSecurityException.class, node::reloadFiles);
      assertEquals(length, Files.size(file), "a copy may still be in progress");
    }
    node.reloadFiles();
    assertEquals(1, new Credentials(file.resolveSibling(""), "a-primary").getRevocations().size());
  }

  @Test
  void restoredAuthorityKeepsTheRevocationsOfANodesList() throws Exception {
    runInit(HOST_LIST);
    Path authorityFile = directory.resolve("authority/revoked.pem");
    Path nodeFile = directory.resolve("hosts/a1.invalid/credentials/revoked.pem");
    String backup = Files.readString(authorityFile);
    runCredentialCommand(new CredentialCommands.Revoke(), "analyst");
    var node = new Credentials(nodeFile.resolveSibling(""), "a-primary");
    Files.writeString(authorityFile, backup);
    runCredentialCommand(new CredentialCommands.Revoke(), "monitoring");
    node.reloadFiles();

    Files.copy(nodeFile, authorityFile, StandardCopyOption.REPLACE_EXISTING);
    runCredentialCommand(new CredentialCommands.Revoke(), "a-replica");
    try (var input = Files.newInputStream(directory.resolve("credentials/revoked.pem"))) {
      var list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(input);
      assertEquals(3, list.getRevokedCertificates().size());
    }
  }

  @Test
  void newAuthorityKeepsTheSettingsAndTheIdsOfRemovedSites(@TempDir Path parent) throws Exception {
    runInit(HOST_LIST + "site b x y z", "--window-days=30", "--pack");
    ClusterConfiguration expected = runInit(HOST_LIST + "site b y z", "--window-days=90");
    runInit(HOST_LIST);
    Path oldDirectory = Files.move(directory, parent.resolve("old"));
    Files.createDirectory(directory);

    runInit(HOST_LIST);
    Files.move(directory.resolve("hosts"), parent.resolve("deleted"));
    for (String name : List.of("cluster.json", "former-sites.json", "host-history.json")) {
      Files.copy(
          oldDirectory.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
    runInit(HOST_LIST);
    assertEquals(expected, runInit(HOST_LIST + "site b y z"));
    Path credentials = directory.resolve("hosts/a1.invalid/credentials");
    assertTrue(Files.exists(Credentials.getKeyFile(credentials, "sites-a1_invalid")));
    assertFalse(Files.exists(Credentials.getKeyFile(credentials, "a-primary")));
  }

  @Test
  void authorityWithoutAClusterFileIsRefusedWithItsRemedy() throws Exception {
    Files.createDirectory(directory.resolve("authority"));
    assertRefused("was interrupted, delete it", () -> runInit(HOST_LIST));
  }

  @Test
  void restoredAuthorityRevokesALaterToken() throws Exception {
    runInit(HOST_LIST);
    Path issuedFile = directory.resolve("authority/issued.tsv");
    String backup = Files.readString(issuedFile);
    runCredentialCommand(new CredentialCommands.IssueToken(), "alice", "--role=ANALYST");
    Files.writeString(issuedFile, backup);
    String token = Files.readString(directory.resolve("tokens/alice.token")).strip();
    var node = new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "a-primary");
    String serial = node.verifyToken(token).orElseThrow().serial().toString(16);
    assertRefused(
        "--unlisted", () -> runCredentialCommand(new CredentialCommands.Revoke(), serial));
    assertRefused(
        "alice",
        () -> runCredentialCommand(new CredentialCommands.Revoke(), "--unlisted", "alice"));
    runCredentialCommand(new CredentialCommands.Revoke(), "--unlisted", serial);
    node.reloadFiles();
    assertTrue(node.verifyToken(token).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"45s, PT45S", "30m, PT30M", "12h, PT12H", "90d, P90D"})
  void tokenHasTheGivenSitesAndLifetime(String lifetime, Duration expectedLifetime)
      throws Exception {
    runInit(HOST_LIST + "site b b1 b2\nsite c c1 c2\nsite d d1 d2");
    Instant start = Instant.now();
    runCredentialCommand(
        new CredentialCommands.IssueToken(),
        "loader",
        "--role=INGESTION",
        "--site=d,a",
        "--site=c",
        "--site=a",
        "--expires-in=" + lifetime);
    String text = Files.readString(directory.resolve("tokens/loader.token")).strip();
    var node = new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "a-primary");
    Token token = node.verifyToken(text).orElseThrow();
    assertEquals(Set.of("a", "c", "d"), token.sites());
    assertFalse(token.isExpired(start.plus(expectedLifetime)));
    assertTrue(token.isExpired(Instant.now().plus(expectedLifetime).plusSeconds(1)));

    String expiryField = "." + Objects.requireNonNull(token.expiryTime()).getEpochSecond() + ".";
    for (String edited :
        List.of(
            text.replace(expiryField, "."),
            text.replace(expiryField, ".9999999999."),
            text.replace(".a+c+d.", ".a+b+c+d."))) {
      assertEquals(Optional.empty(), node.verifyToken(edited));
    }
  }

  /** Earlier releases issue and accept only this form. */
  @Test
  void tokenOfOneSiteWithoutExpiryKeepsItsFormat() throws Exception {
    runInit(HOST_LIST);
    String text = Files.readString(directory.resolve("tokens/ingestion-a.token")).strip();
    assertTrue(text.matches("bm1\\.ingestion\\.a\\.[0-9a-f]+\\.[\\w-]+"));
    var node = new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "a-primary");
    assertFalse(node.verifyToken(text).orElseThrow().isExpired(Instant.MAX));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --role=INGESTION | --expires-in=1d  | needs --site
          --role=CATALOG   | --site=a         | the other roles take none
          --role=INGESTION | --site=a,typo    | --site is 'typo'
          --role=ANALYST   | --expires-in=90  | --expires-in is '90'
          --role=ANALYST   | --expires-in=0d  | --expires-in is '0d'
          --role=ANALYST   | --expires-in=-1d | --expires-in is '-1d'
          --role=ANALYST   | --expires-in=3M  | --expires-in is '3M'
          """)
  void invalidTokenOptionIssuesNothing(String role, String option, String expectedMessagePart)
      throws Exception {
    runInit(HOST_LIST);
    assertRefused(
        expectedMessagePart,
        () -> runCredentialCommand(new CredentialCommands.IssueToken(), "loader", role, option));
    assertFalse(Files.readString(directory.resolve("authority/issued.tsv")).contains("loader"));
  }

  /** Within one JVM, a second lock of a file fails instead of waiting. */
  @Test
  void credentialCommandLocksTheDeployment() throws Exception {
    runInit(HOST_LIST);
    try (var _ = ConfigurationLock.acquireLock(directory)) {
      assertThrows(
          OverlappingFileLockException.class,
          () -> runCredentialCommand(new CredentialCommands.RenewCertificate(), "a-primary"));
    }
  }

  @Test
  void clientSkipsACoordinatorWithARevokedCertificate() throws Exception {
    runInit("coordinator 127.0.0.1 127.0.0.1 127.0.0.1\nsite s x y");
    runCredentialCommand(new CredentialCommands.Revoke(), "coordinator-0");
    List<HttpsServer> servers = new ArrayList<>();
    try {
      for (String id : List.of("coordinator-0", "coordinator-1")) {
        servers.add(startIdServer(id));
      }
      List<URI> urls =
          servers.stream()
              .map(server -> URI.create("https://127.0.0.1:" + server.getAddress().getPort()))
              .toList();
      assertEquals("coordinator-1", requestServerId(urls));
      assertRefused("is revoked", () -> requestServerId(urls.subList(0, 1)));
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  @Test
  void knownBugRunningClientSkipsACoordinatorThatIsRevokedLater() throws Exception {
    runInit("coordinator 127.0.0.1\nsite s x y");
    HttpsServer server = startIdServer("coordinator-0");
    List<URI> urls = List.of(URI.create("https://127.0.0.1:" + server.getAddress().getPort()));
    Path caFile = directory.resolve("credentials/ca.pem");
    try (var client =
        new BordermineClient(new ClientSettings(urls, Map.of(), "secret", caFile, Duration.ZERO))) {
      runCredentialCommand(new CredentialCommands.Revoke(), "coordinator-0");
      assertRefused("is revoked", () -> requestServerId(urls));
      assertDoesNotThrow(
          () -> client.callCoordinator(ApiRequest.createGet("/v1/status"), InputStream::read),
          "S1201 no longer shows");
    } finally {
      server.stop(0);
    }
    abort("known bug S1201: a client keeps the revocation list of its start");
  }

  private HttpsServer startIdServer(String processId) throws Exception {
    var credentials = new Credentials(directory.resolve("hosts/127.0.0.1/credentials"), processId);
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(credentials.getSslContext()));
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, processId.length());
          exchange.getResponseBody().write(processId.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    return server;
  }

  private String requestServerId(List<URI> urls) {
    Path caFile = directory.resolve("credentials/ca.pem");
    try (var client =
        new BordermineClient(new ClientSettings(urls, Map.of(), "secret", caFile, Duration.ZERO))) {
      return client.callCoordinator(
          ApiRequest.createGet("/v1/status"),
          body -> new String(body.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private void runCredentialCommand(CredentialCommands command, String... options)
      throws Exception {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--deployment-dir=" + directory);
    CommandLine.populateCommand(command, arguments.toArray(String[]::new)).call();
  }

  @Test
  void processThatReturnsToAHostHasTheNewestCertificate() throws Exception {
    runInit(HOST_LIST);
    runInit(HOST_LIST.replace("a1.invalid", "a3.invalid"));
    runInit(HOST_LIST);
    CommandLine.populateCommand(
            new CredentialCommands.Revoke(),
            "--deployment-dir=" + directory,
            "--keep-newest",
            "a-primary")
        .call();
    var node = new Credentials(directory.resolve("hosts/a1.invalid/credentials"), "a-primary");
    assertFalse(node.getRevocations().contains(node.getCertificate().getSerialNumber()));
    assertEquals(2, node.getRevocations().size());
  }
}
