package io.bordermine.cli.cluster;

import io.bordermine.core.Validation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Finds unused ports for the processes of a local cluster. */
public final class LoopbackPorts {
  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports, from {@code minPort} on. */
  public static int findFreeRange(int minPort, int portCount) {
    int firstPort = minPort;
    for (int port = minPort; port - firstPort < portCount; port++) {
      if (!isFree(port)) {
        firstPort = port + 1;
      }
    }
    return firstPort;
  }

  private static boolean isFree(int port) {
    Validation.checkRange("the next free port", port, 1, 65535);
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
