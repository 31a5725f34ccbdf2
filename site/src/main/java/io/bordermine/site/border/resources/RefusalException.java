package io.bordermine.site.border.resources;

import io.bordermine.protocol.wire.RefusalReason;

/** An expected failure of a request. Its message leaves the site, so it names no item. */
public final class RefusalException extends RuntimeException {
  private final RefusalReason reason;

  public RefusalException(RefusalReason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public static RefusalException forReclaimedSequence(long sequence) {
    return new RefusalException(
        RefusalReason.HISTORY_RECLAIMED,
        "the batch of sequence %d has been reclaimed".formatted(sequence));
  }

  public RefusalReason getReason() {
    return reason;
  }
}
