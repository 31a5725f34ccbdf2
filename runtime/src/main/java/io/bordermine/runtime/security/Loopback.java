package io.bordermine.runtime.security;

import io.bordermine.core.Validation;
import java.net.InetAddress;

/** The hosts that a process without credentials may serve. */
public final class Loopback {
  private Loopback() {}

  /** Never resolves {@code host}: a foreign name can resolve to a loopback address. */
  public static boolean isLoopback(String host) {
    try {
      return host.equalsIgnoreCase("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException notLiteral) {
      return false;
    }
  }

  public static void requireLoopback(String host) {
    if (!isLoopback(host)) {
      throw Validation.createError(
          "host %s is not a loopback address, so it requires credentials; run `cluster init`"
              .formatted(host));
    }
  }
}
