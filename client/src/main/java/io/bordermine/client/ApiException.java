package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** An error that a server sent, as a response or as the last line of a stream. */
final class ApiException extends BordermineException {
  private final Duration retryAfter;

  private ApiException(
      JsonNode error, ErrorCode defaultCode, String defaultMessage, Duration retryAfter) {
    super(
        Arrays.stream(ErrorCode.values())
            .filter(code -> code.name().equals(error.path("code").asString("")))
            .findFirst()
            .orElse(defaultCode),
        error.path("message").asString(defaultMessage),
        error.path("sites").valueStream().map(JsonNode::asString).toList());
    this.retryAfter = retryAfter;
  }

  static ApiException fromStreamLine(JsonNode line) {
    return new ApiException(
        line.path("error"), ErrorCode.INTERNAL, "the stream ended with an error", Duration.ZERO);
  }

  static ApiException fromResponse(int httpStatus, byte[] body, Duration retryAfter) {
    JsonNode error;
    try {
      error = Json.MAPPER.readTree(body).path("error");
    } catch (JacksonException e) {
      // Proxies send their own error pages.
      error = Json.MAPPER.missingNode();
    }
    ErrorCode defaultCode =
        httpStatus >= 502 && httpStatus <= 504 ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL;
    return new ApiException(error, defaultCode, "HTTP status " + httpStatus, retryAfter);
  }

  /** Returns whether the node does not run the site, which other nodes may still do. */
  boolean isMissingCopy() {
    return getCode() == ErrorCode.NOT_FOUND
        && String.valueOf(getMessage()).startsWith("this node holds no copy of site ");
  }

  boolean isTransient() {
    return switch (getCode()) {
      case UNAVAILABLE, REPLICA_UNAVAILABLE, OVERLOADED -> true;
      default -> false;
    };
  }

  Duration getRetryAfter() {
    return retryAfter;
  }
}
