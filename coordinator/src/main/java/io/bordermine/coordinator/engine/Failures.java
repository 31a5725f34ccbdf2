package io.bordermine.coordinator.engine;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the failure of a computation into the error that a client receives. */
final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  static BordermineException toPublicError(Throwable failure) {
    if (failure instanceof BordermineException error) {
      return error;
    }
    LOGGER.error("A computation of the mining engine failed", failure);
    return new BordermineException(
        ErrorCode.INTERNAL, "the mining engine failed; see the coordinator's log");
  }

  static BordermineException createNotLeadingError() {
    return new BordermineException(
        ErrorCode.UNAVAILABLE, "this coordinator does not lead; repeat the request");
  }
}
