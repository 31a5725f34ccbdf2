package io.bordermine.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Converts exceptions to the JSON error format of the public API. */
public final class ErrorResponses {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErrorResponses.class);

  private ErrorResponses() {}

  /** Returns the value of the {@code error} field, for a response or a line of a stream. */
  public static Map<String, Object> toErrorObject(BordermineException error) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("code", error.getCode().name());
    fields.put("message", String.valueOf(error.getMessage()));
    if (!error.getSites().isEmpty()) {
      fields.put("sites", error.getSites());
    }
    return fields;
  }

  /** Returns the user-visible cause of {@code failure}, or logs it and returns {@code INTERNAL}. */
  public static BordermineException toPublicError(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof BordermineException error) {
        return error;
      }
      if (cause instanceof HttpResponseException response && response.getStatus() < 500) {
        ErrorCode code =
            switch (response.getStatus()) {
              case 404 -> ErrorCode.NOT_FOUND;
              case 413 -> ErrorCode.LIMIT_EXCEEDED;
              default -> ErrorCode.INVALID_ARGUMENT;
            };
        return new BordermineException(code, String.valueOf(response.getMessage()));
      }
    }
    LOGGER.error("request failed", failure);
    return new BordermineException(ErrorCode.INTERNAL, "internal error; see the server's log");
  }

  static void writeResponse(Exception failure, Context context) {
    if (context.res().isCommitted()) {
      // A normal end of the body would make a truncated result look complete. After
      // ServletChannel.abort, Javalin would treat the request as asynchronous and throw.
      LOGGER.debug("aborting a committed response", failure);
      Requests.getEndPoint(context).close(failure);
      return;
    }
    ErrorResponse response = createResponse(failure);
    context.res().reset();
    response.headers.forEach(context::header);
    context.status(response.status).result(response.body);
  }

  record ErrorResponse(int status, Map<String, String> headers, byte[] body) {}

  static ErrorResponse createResponse(Throwable failure) {
    BordermineException error = toPublicError(failure);
    int status = error.getCode().getHttpStatus();
    Map<String, String> headers = new LinkedHashMap<>();
    headers.put(Header.CONTENT_TYPE, "application/json");
    if (status == 503) {
      headers.put("Retry-After", "1");
    } else if (status == 401) {
      headers.put(Header.WWW_AUTHENTICATE, "Bearer");
    }
    // A client that reads a stream by lines would miss its refusal without the line break.
    String body = JsonMapper.shared().writeValueAsString(Map.of("error", toErrorObject(error)));
    return new ErrorResponse(status, headers, (body + "\n").getBytes(UTF_8));
  }
}
