package io.bordermine.site.border;

import io.bordermine.protocol.wire.RefusalReason;

/** An expected failure of a request. Its message leaves the site, so it names no item. */
final class RefusalException extends RuntimeException {
  private final RefusalReason reason;

  RefusalException(RefusalReason reason, String message) {
    super(message);
    this.reason = reason;
  }

  static RefusalException forReclaimedSequence(long sequence) {
    return new RefusalException(
        RefusalReason.HISTORY_RECLAIMED,
        "the batch of sequence %d has been reclaimed".formatted(sequence));
  }

  RefusalReason getReason() {
    return reason;
  }
}
