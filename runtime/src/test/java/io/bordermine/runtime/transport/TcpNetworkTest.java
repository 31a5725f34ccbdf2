package io.bordermine.runtime.transport;

import static io.bordermine.runtime.transport.TransportFixture.CLUSTER_ID;
import static io.bordermine.runtime.transport.TransportFixture.FAST_TICK;
import static io.bordermine.runtime.transport.TransportFixture.assertContains;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Release;
import io.bordermine.runtime.transport.TransportFixture.Endpoint;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TcpNetworkTest {
  @AutoClose private final TransportFixture fixture = new TransportFixture();
  private final TcpNetwork network = fixture.createNetwork(null);
  private final Address address;
  private final Random random = new Random(1);

  TcpNetworkTest() throws IOException {
    address = fixture.startListening(fixture.createNetwork(null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessagesOfEverySizeInOrder(boolean bulk) throws Exception {
    int chunk = FrameType.MAX_PAYLOAD_BYTES;
    List<byte[]> messages =
        IntStream.of(0, 1, chunk - 1, chunk, chunk + 1, 2 * chunk, 130 << 20, 0, 7)
            .mapToObj(this::createBytes)
            .toList();
    Endpoint client = fixture.openConnection(network, address);
    messages.forEach(bulk ? client.connection()::sendBulk : client.connection()::send);
    Endpoint server = fixture.takeAccepted();
    for (byte[] expected : messages) {
      assertArrayEquals(expected, server.takeMessage());
    }
    double payloadBytes = messages.stream().mapToInt(message -> message.length).sum();
    assertEquals(1.0005, client.connection().getSentBytes() / payloadBytes, 0.0005);
  }

  @Test
  void deliversEarlierMessagesBeforeClosingBothSides() throws Exception {
    Endpoint client = fixture.openConnection(network, address);
    Endpoint server = fixture.takeAccepted();
    server.connection().send(new byte[] {7});
    server.connection().close();
    assertArrayEquals(new byte[] {7}, client.takeMessage());
    assertEquals("peer: closed", client.takeCloseReason());
    assertEquals("closed", server.takeCloseReason());
  }

  @Test
  void smallMessageOvertakesBulkOnSlowLink() throws Exception {
    Endpoint client =
        fixture.openConnection(network.withLinkLimit(new LinkLimit(120, 2), _ -> true), address);
    Endpoint server = fixture.takeAccepted();
    server.connection().sendBulk(new byte[30 << 20]);
    Thread.sleep(500);
    server.connection().send(new byte[1]);
    assertEquals(1, client.takeMessage().length);
    server.connection().sendBulk(new byte[50_000], Connection.DEFAULT_PRIORITY - 1);
    assertEquals(50_000, client.takeMessage().length);
    assertTrue(server.connection().getSentBytes() < 3 << 20);
  }

  @Test
  void promotedMessageOvertakesInTransit() throws Exception {
    Endpoint client =
        fixture.openConnection(network.withLinkLimit(new LinkLimit(20, 10), _ -> true), address);
    Endpoint server = fixture.takeAccepted();
    byte[] expected = createBytes(1 << 20);
    client.connection().sendBulk(new byte[100 << 20], 100, 1);
    client.connection().sendBulk(expected, 200, 2);
    assertTrue(server.events().progress().tryAcquire(60, TimeUnit.SECONDS));
    assertTrue(client.connection().promoteBulk(2, 99));
    assertArrayEquals(expected, server.takeMessage());
    assertFalse(client.connection().promoteBulk(2, 99));
  }

  @Test
  void cancellationDropsOnlyTheMessagesWithItsTag() throws Exception {
    Endpoint client =
        fixture.openConnection(network.withLinkLimit(new LinkLimit(20, 10), _ -> true), address);
    Endpoint server = fixture.takeAccepted();
    Connection sender = client.connection();
    List<byte[]> expected = List.of(createBytes(40_000), createBytes(50_000), createBytes(60_000));
    byte[] large = new byte[20 << 20];
    sender.sendBulk(large, 3, 1);
    sender.sendBulk(expected.get(0), 3, 2);
    IntStream.range(0, 20).forEach(_ -> sender.sendBulk(large, 5, 1));
    sender.sendBulk(expected.get(1), 5);
    assertTrue(server.events().progress().tryAcquire(2, 60, TimeUnit.SECONDS));
    sender.cancelBulk(1);
    assertArrayEquals(expected.get(0), server.takeMessage());
    assertArrayEquals(expected.get(1), server.takeMessage());
    // The queue would overflow if it still counted the cancelled messages.
    sender.sendBulk(expected.get(2), 5, 1);
    IntStream.range(0, 20).forEach(_ -> sender.sendBulk(large, 5, 1));
    assertArrayEquals(expected.get(2), server.takeMessage());
  }

  @Test
  void cancellationKeepsAnotherMessageInTransit() throws Exception {
    Endpoint client =
        fixture.openConnection(network.withLinkLimit(new LinkLimit(20, 10), _ -> true), address);
    Endpoint server = fixture.takeAccepted();
    byte[] expected = createBytes(1 << 20);
    client.connection().sendBulk(expected, 3, 2);
    client.connection().sendBulk(new byte[1], 3, 1);
    assertTrue(server.events().progress().tryAcquire(60, TimeUnit.SECONDS));
    client.connection().cancelBulk(1);
    assertArrayEquals(expected, server.takeMessage());
  }

  @Test
  void bothSidesSeeTheProgressOfABulkMessage() throws Exception {
    Endpoint client =
        fixture.openConnection(network.withLinkLimit(new LinkLimit(120, 2), _ -> true), address);
    Endpoint server = fixture.takeAccepted();
    client.connection().sendBulk(new byte[30 << 20]);
    assertTrue(client.events().progress().tryAcquire(3, 60, TimeUnit.SECONDS));
    assertTrue(server.events().progress().tryAcquire(3, 60, TimeUnit.SECONDS));
    assertTrue(server.events().messages().isEmpty());
  }

  @Test
  void refusesUnknownServiceAndOtherCluster() throws Exception {
    var unknown = new Address(address.host(), address.port(), "other");
    assertContains(
        "no listener for service other",
        fixture.openConnection(network, unknown).takeCloseReason());
    TcpNetwork foreign = fixture.addNetwork(new TcpNetwork("foreign", null, 1));
    assertContains("clusterId is", fixture.openConnection(foreign, address).takeCloseReason());
    assertEquals(0, fixture.accepted.size());
  }

  @Test
  void closesAConnectionWhoseSocketCannotBeOpened() throws Exception {
    var events = new TransportFixture.Events();
    Connection connection =
        network.connectOverLink(
            address,
            fixture.loop,
            events,
            null,
            () -> {
              throw new ChannelException(
                  "Failed to open a socket.", new IOException("Too many open files"));
            });
    connection.send(new byte[1]);
    connection.close();
    assertContains("Too many open files", new Endpoint(connection, events).takeCloseReason());
    assertEquals(0, connection.getSentBytes());
  }

  @Test
  void refusesOtherProtocolVersion() throws Exception {
    try (var socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
      socket.getOutputStream().write(createFrame(FrameType.HELLO, new byte[] {0, 1}));
      assertContains(
          "protocol version is 1 (release 0.1.0), expected 5 to 6; follow the upgrade order",
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  @Test
  void usesTheHighestCommonProtocolVersion() throws Exception {
    int version = Release.CURRENT.version();
    Hello later = createHello(version, version + 2);
    assertEquals(version, later.selectVersion(Release.MIN_VERSION));
    try (var socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
      byte[] withLaterField = ByteBufUtil.getBytes(later.encode().writeLong(1));
      socket.getOutputStream().write(createFrame(FrameType.HELLO, withLaterField));
      socket.getOutputStream().write(createFrame(FrameType.MESSAGE, new byte[3]));
      assertEquals(3, fixture.takeAccepted().takeMessage().length);
    }
  }

  @Test
  void higherClusterVersionEndsAnOpenConnectionBeforeItsNextMessage() throws Exception {
    TcpNetwork sender = fixture.createNetwork(null);
    var connecting = fixture.openConnection(sender, address);
    connecting.connection().send(new byte[1]);
    var accepted = fixture.takeAccepted();
    accepted.takeMessage();
    // The sender has then read the peer's hello, which it would otherwise refuse.
    accepted.connection().send(new byte[1]);
    connecting.takeMessage();
    sender.setClusterVersion(Release.CURRENT.version() + 1);
    connecting.connection().send(new byte[2]);
    assertContains("cluster version", accepted.takeCloseReason());
    assertEquals(0, accepted.events().messages().size());
  }

  private static Hello createHello(int minVersion, int maxVersion) {
    return new Hello(
        CLUSTER_ID,
        "service",
        0,
        minVersion,
        new Release("0." + maxVersion + ".0", maxVersion),
        "");
  }

  @Test
  void refusesDisjointRangeOfProtocolVersions() throws Exception {
    byte[] hello = ByteBufUtil.getBytes(createHello(90, 92).encode());
    try (var socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
      socket.getOutputStream().write(createFrame(FrameType.HELLO, hello));
      assertContains(
          "protocol version is 90 to 92 (release 0.92.0), expected 5",
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  @Test
  void remembersTheHostsOfAnotherRelease() throws Exception {
    TcpNetwork server = fixture.createNetwork(null);
    Address target = fixture.startListening(server);
    assertEquals(Optional.empty(), server.getProtocolMismatches().findDescription());
    try (var socket = new Socket(InetAddress.ofLiteral(target.host()), target.port())) {
      socket.getOutputStream().write(createFrame(FrameType.HELLO, new byte[] {0, 2}));
      socket.getInputStream().readAllBytes();
    }
    assertContains(
        "on 1 hosts, such as 127.0.0.1: protocol version is 2 (release 0.2.0)",
        server.getProtocolMismatches().findDescription().orElseThrow());
  }

  @Test
  void describesAFailureWithItsCause() {
    var failure =
        new IOException("Unexpected exception", new IllegalStateException("plaintext alert"));
    assertContains("plaintext alert", TcpConnection.describeFailure(failure));
  }

  @Test
  void reportsStoppedPeerAsClose() throws Exception {
    TcpNetwork stopped = fixture.createNetwork(null);
    Address stoppedAddress = fixture.startListening(stopped);
    stopped.close();
    assertContains(
        "cannot connect", fixture.openConnection(network, stoppedAddress).takeCloseReason());
  }

  @Test
  void closesSilentPeerButNotIdlePeer() throws Exception {
    TcpNetwork fast = fixture.addNetwork(new TcpNetwork(CLUSTER_ID, null, 1, FAST_TICK));
    Endpoint idle = fixture.openConnection(fast, fixture.startListening(fast));
    Endpoint idleServer = fixture.takeAccepted();
    Thread.sleep(FAST_TICK.multipliedBy(2));
    try (var silent = new ServerSocket(0, 1, InetAddress.ofLiteral(address.host()))) {
      var silentAddress = new Address(address.host(), silent.getLocalPort(), "service");
      assertContains("silent", fixture.openConnection(fast, silentAddress).takeCloseReason());
    }
    idle.connection().send(new byte[3]);
    assertEquals(3, idleServer.takeMessage().length);
  }

  @Test
  void closesWhenSendQueueOrMessageExceedsLimit() throws Exception {
    Endpoint slow =
        fixture.openConnection(network.withLinkLimit(new LinkLimit(100, 1), _ -> true), address);
    byte[] message = new byte[1 << 20];
    IntStream.range(0, 600).forEach(_ -> slow.connection().sendBulk(message));
    assertContains("send queue", slow.takeCloseReason());

    Endpoint client = fixture.openConnection(network, address);
    client.connection().send(new byte[TcpNetwork.MAX_MESSAGE_BYTES + 1]);
    assertContains("exceeds the limit", client.takeCloseReason());
  }

  @Test
  void keepsServingAfterRandomFrames() throws Exception {
    byte[] hello =
        ByteBufUtil.getBytes(createHello(Release.MIN_VERSION, Release.CURRENT.version()).encode());
    for (int iteration = 0; iteration < 200; iteration++) {
      var frames = new ByteArrayOutputStream();
      for (int index = 0; index < 8; index++) {
        int header = random.nextInt(8) | (random.nextInt(8) == 0 ? FrameType.CONTINUED_FLAG : 0);
        frames.write(createFrame(header, createBytes(random.nextInt(9))));
      }
      frames.write(createBytes(16));
      Endpoint server;
      try (var socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
        socket.getOutputStream().write(createFrame(FrameType.HELLO, hello));
        server = fixture.takeAccepted();
        frames.writeTo(socket.getOutputStream());
      }
      server.takeCloseReason();
    }
    fixture.openConnection(network, address).connection().send(new byte[5]);
    assertEquals(5, fixture.takeAccepted().takeMessage().length);
  }

  @Test
  void refusesPublicAddressWithoutCredentials() {
    assertThrows(BordermineException.class, () -> network.bind("0.0.0.0", 0));
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] createFrame(int header, byte[] payload) {
    return ByteBuffer.allocate(FrameType.HEADER_BYTES + payload.length)
        .put((byte) header)
        .putShort((short) payload.length)
        .put(payload)
        .array();
  }
}
