package io.bordermine.core;

/** The error codes of the public API, with their HTTP status and command-line exit status. */
public enum ErrorCode {
  INVALID_ARGUMENT(400, 2),
  UNAUTHENTICATED(401, 1),
  PERMISSION_DENIED(403, 1),
  NOT_FOUND(404, 2),
  BATCH_CONFLICT(409, 2),
  RESULT_EXPIRED(410, 1),
  PRECONDITION_FAILED(412, 1),
  /** A site has refused a write that could undo a later one. */
  STALE_FENCE(412, 1),
  LIMIT_EXCEEDED(413, 2),
  OUTSIDE_WINDOW(422, 2),
  RESULT_TOO_LARGE(422, 3),
  INTERNAL(500, 1),
  REPLICA_UNAVAILABLE(503, 1),
  SITE_UNREACHABLE(503, 3),
  /** The node is starting, is catching up, or is not the leading coordinator. */
  UNAVAILABLE(503, 1),
  OVERLOADED(503, 3),
  TIMEOUT(504, 3);

  private final int httpStatus;
  private final int exitStatus;

  ErrorCode(int httpStatus, int exitStatus) {
    this.httpStatus = httpStatus;
    this.exitStatus = exitStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public int getExitStatus() {
    return exitStatus;
  }
}
