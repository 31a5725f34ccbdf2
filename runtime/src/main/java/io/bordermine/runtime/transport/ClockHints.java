package io.bordermine.runtime.transport;

import io.bordermine.runtime.security.Credentials;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The processes whose certificates are not valid by their own clocks. No handshake of theirs
 * succeeds, so they say so by ALPN. That is unauthenticated, and only for display. Thread-safe.
 */
public final class ClockHints {
  private static final String PROTOCOL_PREFIX = "bordermine-clock/";
  private static final int MAX_PROTOCOL_LENGTH = 255;
  private static final int CAPACITY = 4096;

  /** Several times the longest delay before a node connects again. */
  private static final Duration RETENTION = Duration.ofSeconds(10);

  private final SequencedMap<String, Long> hintNanosByProcess = new LinkedHashMap<>();

  ClockHints() {}

  /** Returns the application protocol that a client with {@code credentials} adds to its offer. */
  static Optional<String> createProtocol(Credentials credentials) {
    return credentials
        .findClockProblem()
        .map(_ -> PROTOCOL_PREFIX + credentials.getProcessId())
        .filter(protocol -> protocol.length() <= MAX_PROTOCOL_LENGTH);
  }

  synchronized void recordProtocols(List<String> protocols) {
    for (String protocol : protocols) {
      if (protocol.startsWith(PROTOCOL_PREFIX)) {
        hintNanosByProcess.putLast(protocol.substring(PROTOCOL_PREFIX.length()), System.nanoTime());
        if (hintNanosByProcess.size() > CAPACITY) {
          hintNanosByProcess.pollFirstEntry();
        }
      }
    }
  }

  /** Returns a fixed description if {@code processId} has recently sent the hint. */
  public synchronized Optional<String> findDescription(String processId) {
    return Optional.ofNullable(hintNanosByProcess.get(processId))
        .filter(nanos -> System.nanoTime() - nanos < RETENTION.toNanos())
        .map(_ -> "its certificate is not valid by its own clock; " + Credentials.CLOCK_REMEDY);
  }
}
