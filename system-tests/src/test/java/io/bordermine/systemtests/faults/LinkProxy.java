package io.bordermine.systemtests.faults;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Relays and records the TCP connections between processes. A blocked direction holds its bytes and
 * its close, and delivers them after healing, also if their sender has died. A connection is read
 * until its initiator closes it, so a capture includes the bytes that no receiver accepted.
 */
final class LinkProxy implements AutoCloseable {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
  private final Queue<Capture> captures = new ConcurrentLinkedQueue<>();

  record Direction(String sender, String receiver) {
    Direction reverse() {
      return new Direction(receiver, sender);
    }
  }

  /** The bytes of one direction of one connection. */
  record Capture(Direction direction, ByteArrayOutputStream bytes) {}

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  /** Returns the port at which the sender reaches the receiver's {@code targetPort}. */
  int openLink(Direction direction, int targetPort) throws IOException {
    var listener = new ServerSocket(0, 50, HOST);
    listeners.add(listener);
    startTask(() -> {
      while (true) {
        Socket source = listener.accept();
        startTask(() -> relayConnection(direction, source, targetPort));
      }
    });
    return listener.getLocalPort();
  }

  void blockDirections(List<Direction> directions) {
    blockedDirections.addAll(directions);
  }

  void healDirections(List<Direction> directions) {
    directions.forEach(blockedDirections::remove);
  }

  List<Capture> getCaptures() {
    return List.copyOf(captures);
  }

  @Override
  public void close() throws IOException {
    blockedDirections.clear();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void relayConnection(Direction direction, Socket source, int targetPort)
      throws IOException, InterruptedException {
    try (source;
        var target = new Socket()) {
      runTask(() -> target.connect(new InetSocketAddress(HOST, targetPort)));
      startTask(() -> copyBytes(direction.reverse(), target, source));
      copyBytes(direction, source, target);
    }
  }

  private void copyBytes(Direction direction, Socket from, Socket to)
      throws IOException, InterruptedException {
    var capture = new Capture(direction, new ByteArrayOutputStream());
    captures.add(capture);
    byte[] buffer = new byte[1 << 14];
    try {
      runTask(() -> to.setTcpNoDelay(true));
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        byte[] bytes = Arrays.copyOf(buffer, length);
        capture.bytes().writeBytes(bytes);
        waitUntilHealed(direction);
        runTask(() -> to.getOutputStream().write(bytes));
      }
    } finally {
      waitUntilHealed(direction);
      to.shutdownOutput();
    }
  }

  private void waitUntilHealed(Direction direction) throws InterruptedException {
    while (blockedDirections.contains(direction)) {
      Thread.sleep(10);
    }
  }

  private static void startTask(SocketTask task) {
    Thread.startVirtualThread(() -> runTask(task));
  }

  private static void runTask(SocketTask task) {
    try {
      task.run();
    } catch (IOException | InterruptedException _) {
      // The reader of a failed socket ends the stream to the other process.
    }
  }
}
