package io.bordermine.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The node at which one request last timed out. Until they have elected another leader, its peers
 * still redirect to it, and following them would cost a second timeout.
 */
final class SilentNode {
  private static final Duration AVOIDANCE_PERIOD = Duration.ofSeconds(1);

  private @Nullable String authority;
  private long timeoutNanos;

  void recordTimeout(URI url) {
    authority = url.getAuthority();
    timeoutNanos = System.nanoTime();
  }

  /** Spares a coordinator its own timeout before it reports that node's results as expired. */
  HttpRequest.Builder addHeader(HttpRequest.Builder request) {
    return authority == null ? request : request.header("X-Silent-Node", authority);
  }

  void failIfAvoided(URI url) throws IOException {
    if (url.getAuthority().equals(authority)
        && System.nanoTime() - timeoutNanos < AVOIDANCE_PERIOD.toNanos()) {
      throw new IOException(authority + " does not respond");
    }
  }
}
