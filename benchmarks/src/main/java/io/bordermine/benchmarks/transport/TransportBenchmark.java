package io.bordermine.benchmarks.transport;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.runtime.transport.TcpNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/**
 * Measures transfers over emulated links, a broadcast and many connections, with both ends in this
 * process. An optional argument names an empty directory for credentials, and turns on TLS.
 */
public final class TransportBenchmark implements Connection.Handler {
  private static final byte[] SMALL_MESSAGE = new byte[50];
  private static final byte[] LARGE_MESSAGE = new byte[3_000_000];
  private static final byte[] SMALL_TIER_REPLY = new byte[30_000];
  private static final byte[] ENDLESS_MESSAGE = new byte[200_000_000];
  private static final int CONNECT_BATCH_SIZE = 200;

  private final ThreadEventLoop loop = new ThreadEventLoop("benchmark");
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private final List<Connection> children = new ArrayList<>();
  private final Semaphore smallArrivals = new Semaphore(0);
  private final Semaphore largeArrivals = new Semaphore(0);
  private final TcpNetwork client;
  private final Address address;
  private volatile long largeArrivalNanos;

  private TransportBenchmark(TcpNetwork server, TcpNetwork client) throws IOException {
    this.client = client;
    address = new Address("127.0.0.1", server.bind("127.0.0.1", 0), "benchmark");
    server.listen(
        address.service(),
        loop,
        connection -> {
          accepted.add(connection);
          return this;
        });
  }

  public static void main(String[] arguments) throws Exception {
    Credentials credentials =
        arguments.length > 0 ? createCredentials(Path.of(arguments[0]), "127.0.0.1") : null;
    try (var server = new TcpNetwork("benchmark", credentials, 2);
        var client = new TcpNetwork("benchmark", credentials, 2)) {
      new TransportBenchmark(server, client).measureAll();
    }
  }

  static Credentials createCredentials(Path directory, String host)
      throws IOException, GeneralSecurityException {
    CertificateAuthority.create(directory.resolve("authority"), "benchmark")
        .issueCertificate(directory, "node", host, new NodeIdentity("site", Set.of()));
    return new Credentials(directory, "node");
  }

  @Override
  public void onMessage(byte[] message) {
    if (message.length == SMALL_MESSAGE.length) {
      smallArrivals.release();
    } else {
      largeArrivalNanos = System.nanoTime();
      largeArrivals.release();
    }
  }

  @Override
  public void onClose(String reason) {}

  private void measureAll() throws InterruptedException {
    for (var link : List.of(new LinkLimit(120, 2), new LinkLimit(60, 10), new LinkLimit(30, 50))) {
      measureLink(link, "send", Connection::send);
      measureLink(link, "sendBulk", Connection::sendBulk);
      for (int connectionCount : new int[] {1, 2, 8}) {
        measureSharedLink(link, connectionCount);
      }
    }
    measureStep("open 600 connections", () -> openConnections(600));
    for (int run = 0; run < 3; run++) {
      measureStep(
          "3 MB to 600",
          () -> {
            children.forEach(child -> child.sendBulk(LARGE_MESSAGE));
            largeArrivals.acquire(children.size());
          });
    }
    measureStep("open 8400 more", () -> openConnections(9000));
    for (int run = 0; run < 3; run++) {
      measureStep(
          "50 bytes to 9000",
          () -> {
            children.forEach(child -> child.send(SMALL_MESSAGE));
            smallArrivals.acquire(children.size());
          });
    }
  }

  private void measureLink(LinkLimit link, String methodName, BiConsumer<Connection, byte[]> method)
      throws InterruptedException {
    Network limited = client.withLinkLimit(link, _ -> true);
    limited.connect(address, loop, this);
    Connection connection = accepted.take();
    long startNanos = System.nanoTime();
    method.accept(connection, LARGE_MESSAGE);
    long maxDelayNanos = 0;
    while (!largeArrivals.tryAcquire()) {
      long sentNanos = System.nanoTime();
      connection.send(SMALL_MESSAGE);
      smallArrivals.acquire();
      maxDelayNanos = Math.max(maxDelayNanos, System.nanoTime() - sentNanos);
    }
    System.out.printf(
        "%s, %s: 3 MB in %.0f ms; slowest small message %.0f ms%n",
        link, methodName, (largeArrivalNanos - startNanos) / 1e6, maxDelayNanos / 1e6);
  }

  /** Times a probe and a small tier's reply while each connection of a link sends a long reply. */
  private void measureSharedLink(LinkLimit link, int connectionCount) throws InterruptedException {
    Network limited = client.withLinkLimit(link, _ -> true);
    List<Connection> senders = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      senders.add(limited.connect(address, loop, this));
      accepted.take();
      senders.getLast().sendBulk(ENDLESS_MESSAGE);
      Thread.sleep(500);
    }
    long maxProbeNanos = 0;
    long maxReplyNanos = 0;
    for (int run = 0; run < 8; run++) {
      Connection sender = senders.get(run % connectionCount);
      long startNanos = System.nanoTime();
      sender.send(SMALL_MESSAGE);
      smallArrivals.acquire();
      long probedNanos = System.nanoTime();
      sender.sendBulk(SMALL_TIER_REPLY, 0);
      largeArrivals.acquire();
      maxProbeNanos = Math.max(maxProbeNanos, probedNanos - startNanos);
      maxReplyNanos = Math.max(maxReplyNanos, System.nanoTime() - probedNanos);
    }
    senders.forEach(Connection::close);
    System.out.printf(
        "%s, %d busy connections: slowest small message %.0f ms; slowest 30 KB %.0f ms%n",
        link, connectionCount, maxProbeNanos / 1e6, maxReplyNanos / 1e6);
  }

  private void openConnections(int totalCount) throws InterruptedException {
    while (children.size() < totalCount) {
      for (int index = 0; index < CONNECT_BATCH_SIZE; index++) {
        client.connect(address, loop, this);
      }
      for (int index = 0; index < CONNECT_BATCH_SIZE; index++) {
        children.add(accepted.take());
      }
    }
  }

  private void measureStep(String name, Step step) throws InterruptedException {
    Duration startCpu = getCpuTime();
    long startBytes = sumSentBytes();
    long startNanos = System.nanoTime();
    step.run();
    System.out.printf(
        "%s: %.0f ms; %d ms of CPU; %d bytes sent%n",
        name,
        (System.nanoTime() - startNanos) / 1e6,
        getCpuTime().minus(startCpu).toMillis(),
        sumSentBytes() - startBytes);
  }

  private long sumSentBytes() {
    return children.stream().mapToLong(Connection::getSentBytes).sum();
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private interface Step {
    void run() throws InterruptedException;
  }
}
