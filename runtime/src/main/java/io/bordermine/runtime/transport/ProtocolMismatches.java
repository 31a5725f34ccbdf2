package io.bordermine.runtime.transport;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The hosts whose nodes were recently refused for their protocol version. Thread-safe. */
public final class ProtocolMismatches {
  /** Occurs in each description, so that a client can recognize the cause. */
  public static final String SUMMARY = "nodes of another release are refused";

  /** Several times the longest delay before a node connects again. */
  private static final Duration RETENTION = Duration.ofSeconds(20);

  private final SequencedMap<String, Long> refusalNanosByHost = new LinkedHashMap<>();
  private String lastReason = "";

  ProtocolMismatches() {}

  /** Returns whether {@code host} had not been refused recently. */
  synchronized boolean recordRefusal(String host, String reason) {
    removeExpiredHosts();
    lastReason = reason;
    return refusalNanosByHost.putLast(host, System.nanoTime()) == null;
  }

  public synchronized Optional<String> findDescription() {
    removeExpiredHosts();
    return Optional.ofNullable(refusalNanosByHost.lastEntry())
        .map(last ->
            "%s on %d hosts, such as %s: %s"
                .formatted(SUMMARY, refusalNanosByHost.size(), last.getKey(), lastReason));
  }

  private void removeExpiredHosts() {
    while (!refusalNanosByHost.isEmpty()
        && System.nanoTime() - refusalNanosByHost.firstEntry().getValue() > RETENTION.toNanos()) {
      refusalNanosByHost.pollFirstEntry();
    }
  }
}
