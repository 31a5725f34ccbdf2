package io.bordermine.coordinator.engine.contributions;

import io.bordermine.protocol.wire.Request;

/** The class in which the sites schedule a tier's scans. */
public enum Priority {
  /** A query waits for a tier of the default scope that is in service. */
  WARM,
  /** A query waits for a new or a scoped tier. */
  COLD,
  BACKGROUND;

  public Request.Builder createRequest() {
    return Request.newBuilder().setBackground(this == BACKGROUND).setCold(this == COLD);
  }
}
