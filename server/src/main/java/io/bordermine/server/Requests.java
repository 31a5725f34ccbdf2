package io.bordermine.server;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.runtime.security.Token;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** Operations on a request that Javalin does not provide. */
public final class Requests {
  static final String TOKEN_ATTRIBUTE = "bordermine.token";

  private Requests() {}

  /** Returns the request's verified token, which is absent in a cluster without credentials. */
  public static Optional<Token> findToken(Context context) {
    return Optional.ofNullable(context.attribute(TOKEN_ATTRIBUTE));
  }

  /**
   * Returns the URL's parameters. Do not use Javalin's {@code queryParam} methods: they decode with
   * the charset of the body, and drop each value that fails.
   */
  public static Map<String, List<String>> getQueryParameters(Context context) {
    return parseQuery(context.queryString());
  }

  static Map<String, List<String>> parseQuery(@Nullable String queryString) {
    String query = Objects.requireNonNullElse(queryString, "");
    Map<String, List<String>> parameters = new LinkedHashMap<>();
    // Jetty has already replaced unescaped bytes that are not UTF-8.
    if (query.contains("\uFFFD")) {
      throw createEncodingError("query string", query);
    }
    try {
      UrlEncoded.decodeUtf8To(
          query,
          0,
          query.length(),
          (name, value) -> parameters.computeIfAbsent(name, _ -> new ArrayList<>()).add(value));
    } catch (IllegalArgumentException e) {
      throw createEncodingError("query string", query);
    }
    parameters.remove("", List.of(""));
    return parameters;
  }

  static BordermineException createEncodingError(String urlPart, String text) {
    return Validation.createError(
        "the %s '%.200s' is not percent-encoded UTF-8; write %% as %%25".formatted(urlPart, text));
  }

  /** Fails if the URL has a parameter. */
  public static void rejectQueryParameters(Context context) {
    Validation.checkArgument(
        getQueryParameters(context).isEmpty(),
        "%s takes no URL parameters, but has '%.200s'"
            .formatted(context.path(), context.queryString()));
  }

  /** Starts a response whose content has no end marker, so that only HTTP can show a truncation. */
  public static OutputStream openDownload(Context context, String contentType) throws IOException {
    Validation.checkArgument(
        !HttpVersion.HTTP_1_0.is(context.protocol()),
        "a download requires HTTP/1.1, because a truncated HTTP/1.0 response looks complete");
    return context.contentType(contentType).res().getOutputStream();
  }

  /** Returns the socket on which the request arrived. */
  public static EndPoint getEndPoint(Context context) {
    return getJettyRequest(context).getServletChannel().getEndPoint();
  }

  static ServletContextRequest getJettyRequest(Context context) {
    return ServletContextRequest.getServletContextRequest(context.req());
  }

  /** Makes the client repeat the request at {@code baseUrl}, which has no trailing slash. */
  public static void redirectRequest(Context context, String baseUrl) {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    context.redirect(baseUrl + context.path() + query, HttpStatus.TEMPORARY_REDIRECT);
  }
}
