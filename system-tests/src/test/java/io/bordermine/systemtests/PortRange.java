package io.bordermine.systemtests;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive free loopback ports below the ephemeral range. A socket on the port before them keeps
 * concurrent tests away, also while a node is down.
 */
public record PortRange(ServerSocket reservation) implements AutoCloseable {
  private static final int FIRST_PORT = 24_000;
  private static final int RANGE_SIZE = 100;
  private static final int RANGE_COUNT = 80;

  public static PortRange reservePorts() throws IOException {
    int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
    for (int attempt = 1; ; attempt++) {
      int port = FIRST_PORT + (firstIndex + attempt) % RANGE_COUNT * RANGE_SIZE;
      try {
        return reserveRange(port);
      } catch (IOException inUse) {
        if (attempt == RANGE_COUNT) {
          throw inUse;
        }
      }
    }
  }

  public int getBasePort() {
    return reservation.getLocalPort() + 1;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  public static PortRange reserveRange(int port) throws IOException {
    ServerSocket reservation = bindPort(port);
    try {
      for (int offset = 1; offset < RANGE_SIZE; offset++) {
        bindPort(port + offset).close();
      }
      return new PortRange(reservation);
    } catch (IOException inUse) {
      reservation.close();
      throw inUse;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"));
  }
}
