package io.bordermine.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.runtime.security.Token;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A request of a {@linkplain Routes#addDirect direct route}, and its reply of one JSON value. */
public final class JsonExchange {
  private final Request request;
  private final Response response;
  private final Map<String, String> pathParameters;
  private final InputStream body;
  private byte[] reply = {};
  private @Nullable Token token;

  /** Serves a request on its own thread, so it may block. */
  public interface Handler {
    void handleRequest(JsonExchange exchange) throws Exception;
  }

  JsonExchange(Request request, Response response, Map<String, String> pathParameters) {
    this.request = request;
    this.response = response;
    this.pathParameters = pathParameters;
    body = Content.Source.asInputStream(request);
  }

  void setToken(@Nullable Token token) {
    this.token = token;
  }

  /** Returns whether the admitted request needs no token, or has one of an administrator. */
  public boolean isAdministrator() {
    return token == null
        || token.role() == Token.Role.ADMINISTRATOR
        || token.role() == Token.Role.SITE_ADMINISTRATOR;
  }

  public String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name));
  }

  public Map<String, List<String>> getQueryParameters() {
    return Requests.parseQuery(request.getHttpURI().getQuery());
  }

  /** Returns an empty string for an absent header. */
  public String getHeader(String name) {
    return requireNonNullElse(request.getHeaders().get(name), "");
  }

  /** Returns -1 if the length is unknown. */
  public long getContentLength() {
    return request.getLength();
  }

  public InputStream getBody() {
    return body;
  }

  public void setReply(Object value) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    reply = JsonMapper.shared().writeValueAsBytes(value);
  }

  /** Makes the reply the public form of {@code failure}. */
  public void setError(Throwable failure) {
    var error = ErrorResponses.createResponse(failure);
    response.setStatus(error.status());
    error.headers().forEach(response.getHeaders()::put);
    reply = error.body();
  }

  /** Makes the client repeat the request at {@code baseUrl}, which has no trailing slash. */
  public void setRedirect(String baseUrl) {
    response.setStatus(HttpStatus.TEMPORARY_REDIRECT_307);
    response.getHeaders().put(HttpHeader.LOCATION, baseUrl + request.getHttpURI().getPathQuery());
  }

  /** Sends the reply, unless it has been sent. The body can still be read. */
  public void sendReply() throws IOException {
    if (!response.isCommitted()) {
      response.getHeaders().put(HttpHeader.CONTENT_LENGTH, reply.length);
      Content.Sink.write(response, true, ByteBuffer.wrap(reply));
    }
  }
}
