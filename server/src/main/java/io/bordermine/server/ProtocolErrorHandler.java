package io.bordermine.server;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Replaces the HTML page with which Jetty refuses a request before it reaches a route. */
final class ProtocolErrorHandler implements Request.Handler {
  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    var error = ErrorResponses.createResponse(createError(request, response.getStatus()));
    response.setStatus(error.status());
    error.headers().forEach(response.getHeaders()::put);
    response.write(true, ByteBuffer.wrap(error.body()), callback);
    return true;
  }

  private static BordermineException createError(Request request, int status) {
    return switch (status) {
      case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
          new BordermineException(
              ErrorCode.LIMIT_EXCEEDED,
              "the URL and headers exceed the limit of %d bytes; divide the values of the URL among several requests, or remove headers such as cookies"
                  .formatted(HttpServer.MAX_REQUEST_HEADER_BYTES));
      case HttpStatus.NOT_FOUND_404 ->
          new BordermineException(ErrorCode.NOT_FOUND, "no such endpoint");
      case HttpStatus.SERVICE_UNAVAILABLE_503 ->
          new BordermineException(ErrorCode.UNAVAILABLE, "the server is starting or stopping");
      case HttpStatus.INTERNAL_SERVER_ERROR_500 ->
          new BordermineException(ErrorCode.INTERNAL, "internal error; see the server's log");
      default ->
          new BordermineException(
              ErrorCode.INVALID_ARGUMENT,
              "the HTTP request is malformed: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    };
  }
}
