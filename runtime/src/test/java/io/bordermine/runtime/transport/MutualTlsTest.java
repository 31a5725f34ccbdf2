package io.bordermine.runtime.transport;

import static io.bordermine.runtime.transport.TransportFixture.assertContains;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.CertificateDates;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.transport.TransportFixture.Endpoint;
import java.io.OutputStream;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MutualTlsTest {
  @AutoClose private final TransportFixture fixture = new TransportFixture();
  private final Path directory;
  private final CertificateAuthority authority;
  private final Credentials coordinator;
  private final Credentials site;
  private final TcpNetwork siteNetwork;
  private final Address address;

  MutualTlsTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    authority = CertificateAuthority.create(directory.resolve("authority"), "test");
    coordinator = issueCredentials(authority, "coordinator", "coordinator");
    site = issueCredentials(authority, "site", "site", "site-000");
    siteNetwork = fixture.createNetwork(site);
    address = fixture.startListening(fixture.createNetwork(coordinator));
  }

  @Test
  void identifiesBothPeersByCertificate() throws Exception {
    Endpoint client = fixture.openConnection(siteNetwork, address);
    Connection accepted = fixture.takeAccepted().connection();
    accepted.sendBulk(new byte[1 << 20]);
    assertEquals(1 << 20, client.takeMessage().length);
    assertTrue(client.connection().getPeer().hasRole("coordinator"));
    assertFalse(client.connection().getPeer().hostsSite("site-000"));
    assertTrue(accepted.getPeer().hostsSite("site-000"));
    assertFalse(accepted.getPeer().hostsSite("site-001"));
    assertFalse(accepted.getPeer().hasRole("coordinator"));
  }

  /** O350. With two records, a chunk was complete only when the next one had arrived. */
  @Test
  void fullChunkTakesOneRecord() throws Exception {
    var withoutKeepalives =
        new TcpNetwork(TransportFixture.CLUSTER_ID, site, 1, Duration.ofHours(1));
    Connection client =
        fixture.openConnection(fixture.addNetwork(withoutKeepalives), address).connection();
    Endpoint server = fixture.takeAccepted();
    long[] overheadBytes = new long[3];
    int[] lengths = {1, 1, FrameType.MAX_PAYLOAD_BYTES};
    for (int index = 0; index < lengths.length; index++) {
      long startBytes = client.getSentBytes();
      client.sendBulk(new byte[lengths[index]]);
      server.takeMessage();
      overheadBytes[index] = client.getSentBytes() - startBytes - lengths[index];
    }
    assertEquals(overheadBytes[1], overheadBytes[2]);
  }

  @Test
  void refusesPlaintextOtherAuthorityAndOtherHostName() throws Exception {
    var otherAuthority = CertificateAuthority.create(directory.resolve("other"), "test");
    Credentials foreign = issueCredentials(otherAuthority, "foreign", "site", "site-000");
    fixture.openConnection(fixture.createNetwork(foreign), address).takeCloseReason();
    // This client trusts the server, so only the server's check can refuse the connection.
    authority.copyPublicFiles(directory.resolve("foreign"));
    var trusting = new Credentials(directory.resolve("foreign"), "foreign");
    fixture.openConnection(fixture.createNetwork(trusting), address).takeCloseReason();
    fixture.openConnection(fixture.createNetwork(null), address).takeCloseReason();
    var otherName = new Address("localhost", address.port(), address.service());
    assertContains("localhost", fixture.openConnection(siteNetwork, otherName).takeCloseReason());
    assertEquals(0, fixture.accepted.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {-3650, 3650})
  void processWhoseClockContradictsItsCertificateIsRefusedAndNamed(int offsetDays)
      throws Exception {
    TcpNetwork server = fixture.createNetwork(coordinator);
    Address target = fixture.startListening(server);
    fixture.openConnection(siteNetwork, target);
    fixture.takeAccepted();
    assertEquals(Optional.empty(), site.findClockProblem());
    assertEquals(Optional.empty(), server.getClockHints().findDescription("site"));

    CertificateDates.shiftValidity(
        directory.resolve("authority"),
        directory.resolve("site"),
        "site",
        Duration.ofDays(offsetDays));
    site.reloadFiles();
    fixture.openConnection(siteNetwork, target).takeCloseReason();
    assertEquals(0, fixture.accepted.size());
    assertContains("the clock shows", site.findClockProblem().orElseThrow());
    assertContains("clock", server.getClockHints().findDescription("site").orElseThrow());
  }

  @Test
  void closesAnOpenConnectionWhenItsCertificateExpires() throws Exception {
    Instant end = site.getCertificate().getNotAfter().toInstant();
    CertificateDates.shiftValidity(
        directory.resolve("authority"),
        directory.resolve("site"),
        "site",
        Duration.between(end, Instant.now().plusSeconds(15)));
    site.reloadFiles();
    fixture.openConnection(siteNetwork, address);
    assertContains("expired", fixture.takeAccepted().takeCloseReason());

    fixture.openConnection(siteNetwork, address).takeCloseReason();
    assertEquals(0, fixture.accepted.size());
  }

  @Test
  void closesRevokedPeerAndAcceptsItsRenewedCertificate() throws Exception {
    Endpoint client = fixture.openConnection(siteNetwork, address);
    fixture.takeAccepted();
    revokeAtCoordinator(List.of(site.getCertificate().getSerialNumber()));
    assertContains("revoked", client.takeCloseReason());
    fixture.openConnection(siteNetwork, address).takeCloseReason();
    assertEquals(0, fixture.accepted.size());

    issueCredentials(authority, "site", "site", "site-000");
    site.reloadFiles();
    fixture.openConnection(siteNetwork, address).connection().send(new byte[2]);
    assertEquals(2, fixture.takeAccepted().takeMessage().length);
  }

  @Test
  @Timeout(60)
  void forwardsRevocationsToPeerWhichStoresThem() throws Exception {
    fixture.openConnection(siteNetwork, address);
    revokeAtCoordinator(LongStream.rangeClosed(1, 2000).mapToObj(BigInteger::valueOf).toList());
    while (site.getRevocations().size() == 0) {
      Thread.sleep(20);
    }
    site.reloadFiles();
    assertEquals(2000, new Credentials(directory.resolve("site"), "site").getRevocations().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revokedPeerReceivesTheListAndDeliversNoMessage(boolean connected) throws Exception {
    Endpoint client = connected ? fixture.openConnection(siteNetwork, address) : null;
    if (connected) {
      fixture.takeAccepted();
    }
    List<BigInteger> serials = new ArrayList<>(List.of(site.getCertificate().getSerialNumber()));
    LongStream.range(1, 2000).mapToObj(BigInteger::valueOf).forEach(serials::add);
    revokeAtCoordinator(serials);
    if (client == null) {
      client = fixture.openConnection(siteNetwork, address);
      client.connection().send(new byte[1]);
    }
    client.takeCloseReason();
    assertEquals(2000, site.getRevocations().size());
    assertEquals(0, fixture.accepted.size());
  }

  @Test
  void listOfARestoredAuthorityUndoesNoRevocation() throws Exception {
    Path file = directory.resolve("authority").resolve(Credentials.REVOCATIONS_FILE);
    byte[] backup = Files.readAllBytes(file);
    authority.revokeSerials(List.of(BigInteger.ONE));
    site.offerRevocations(Files.readAllBytes(file));
    Files.write(file, backup);
    revokeAtCoordinator(List.of(BigInteger.TWO));
    fixture.openConnection(siteNetwork, address);
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (coordinator.getRevocations().size() + site.getRevocations().size() < 4) {
      assertTrue(System.nanoTime() - deadline < 0, "the lists were not exchanged");
      Thread.sleep(20);
    }

    revokeAtCoordinator(List.of(BigInteger.TEN));
    assertEquals(
        Set.of(BigInteger.ONE, BigInteger.TWO, BigInteger.TEN),
        new Credentials(directory.resolve("coordinator"), "coordinator")
            .getRevocations()
            .serials());
  }

  @Test
  void partlyCopiedKeyFileDelaysNoRevocation() throws Exception {
    Files.writeString(Credentials.getKeyFile(directory.resolve("coordinator"), "coordinator"), "");
    assertThrows(Exception.class, () -> revokeAtCoordinator(List.of(BigInteger.TEN)));
    assertTrue(coordinator.getRevocations().contains(BigInteger.TEN));
  }

  private void revokeAtCoordinator(List<BigInteger> serials) throws Exception {
    authority.revokeSerials(serials);
    authority.copyPublicFiles(directory.resolve("coordinator"));
    coordinator.reloadFiles();
  }

  private Credentials issueCredentials(
      CertificateAuthority issuer, String id, String role, String... sites) throws Exception {
    issuer.issueCertificate(
        directory.resolve(id), id, "127.0.0.1", new NodeIdentity(role, Set.of(sites)));
    return new Credentials(directory.resolve(id), id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-state", "coordinator-replies"})
  @Timeout(60)
  void priorityHandshakeDoesNotWaitForOthers(String service) throws Exception {
    TcpNetwork server = fixture.createNetwork(coordinator);
    int port = fixture.startListening(server).port();
    var release = new CompletableFuture<Boolean>();
    try {
      for (TcpNetwork network : List.of(server, siteNetwork)) {
        for (int count = 0; count < 8; count++) {
          network.getHandshakeThreads().getExecutor(false).execute(release::join);
        }
      }
      var peer = new Address(address.host(), port, service);
      // The reason arrives only after a complete handshake.
      assertContains("no listener", fixture.openConnection(siteNetwork, peer).takeCloseReason());
    } finally {
      release.complete(true);
    }
  }

  @Test
  @Timeout(120)
  void refusesHandshakesBeyondTheQueueAndCompletesTheOthers() throws Exception {
    TcpNetwork server = createLimitedNetwork(16);
    Address limited = fixture.startListening(server);
    ThreadPoolExecutor executor = server.getHandshakeThreads().getExecutor(false);
    var release = new CompletableFuture<Boolean>();
    try {
      executor.execute(release::join);
      for (int count = 1; count <= 8; count++) {
        fixture.openConnection(siteNetwork, limited);
        while (executor.getQueue().size() < count) {
          Thread.sleep(10);
        }
      }
      assertClosedWithoutTimeout(fixture.openConnection(siteNetwork, limited));
      assertEquals(8, executor.getQueue().size());
    } finally {
      release.complete(true);
    }
    for (int count = 0; count < 8; count++) {
      fixture.takeAccepted();
    }
  }

  @Test
  @Timeout(120)
  void evictsSilentPeersButNoIdentifiedOne() throws Exception {
    Address limited = fixture.startListening(createLimitedNetwork(2));
    Endpoint identified = fixture.openConnection(siteNetwork, limited);
    Connection accepted = fixture.takeAccepted().connection();
    try (var oldest = new Socket(InetAddress.ofLiteral(limited.host()), limited.port());
        var _ = new Socket(InetAddress.ofLiteral(limited.host()), limited.port())) {
      fixture.openConnection(siteNetwork, limited);
      fixture.takeAccepted();
      oldest.setSoTimeout(30_000);
      // The bytes are a TLS alert.
      oldest.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    accepted.send(new byte[3]);
    assertEquals(3, identified.takeMessage().length);
  }

  private TcpNetwork createLimitedNetwork(int maxHandshakeCount) {
    return fixture.addNetwork(
        new TcpNetwork(
            TransportFixture.CLUSTER_ID, coordinator, 1, Duration.ofMinutes(1), maxHandshakeCount));
  }

  private static void assertClosedWithoutTimeout(Endpoint endpoint) throws InterruptedException {
    String reason = endpoint.takeCloseReason();
    assertFalse(reason.contains("silent"), reason);
  }
}
