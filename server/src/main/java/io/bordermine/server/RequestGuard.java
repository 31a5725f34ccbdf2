package io.bordermine.server;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.Loopback;
import io.bordermine.runtime.security.RevocationList;
import io.bordermine.runtime.security.Token;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/** Admits a request by its token or, without credentials, by its Host and Origin headers. */
final class RequestGuard {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Duration REVOCATION_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final @Nullable Credentials credentials;
  private final List<String> trustedOrigins;
  private final Map<EndPoint, Token> activeTokens = new ConcurrentHashMap<>();

  RequestGuard(@Nullable Credentials credentials, List<URI> trustedOrigins) {
    this.credentials = credentials;
    this.trustedOrigins = trustedOrigins.stream().map(URI::toString).toList();
  }

  /** Runs the handler of {@code route} if the request has the access that it requires. */
  void handleRequest(Context context, Routes.Route route) throws Exception {
    EndPoint socket = Requests.getEndPoint(context);
    if (credentials == null) {
      checkBrowserHeaders(context, route.access());
    } else if (route.access() != Access.PUBLIC) {
      Token token = verifyToken(context, credentials);
      checkPermission(context, route.access(), token);
      activeTokens.put(socket, token);
      context.attribute(Requests.TOKEN_ATTRIBUTE, token);
    }
    try {
      addResponseHeaders(context);
      route.handler().handle(context);
    } finally {
      activeTokens.remove(socket);
    }
  }

  /** Periodically aborts the requests whose token was revoked: a watch never ends by itself. */
  void abortRevokedRequests(Scheduler scheduler) {
    if (credentials != null) {
      RevocationList revocations = credentials.getRevocations();
      activeTokens.forEach((socket, token) -> {
        if (revocations.contains(token.serial())) {
          socket.close();
        }
      });
      scheduler.schedule(() -> abortRevokedRequests(scheduler), REVOCATION_CHECK_INTERVAL);
    }
  }

  /** Lets the console of one coordinator call the others. */
  void addResponseHeaders(Context context) {
    context.header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff").header(Header.X_FRAME_OPTIONS, "DENY");
    String origin = context.header(Header.ORIGIN);
    if (origin != null && isTrustedOrigin(origin)) {
      context
          .header(Header.VARY, Header.ORIGIN)
          .header(Header.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
          .header(Header.ACCESS_CONTROL_ALLOW_METHODS, "*")
          .header(Header.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, *")
          .header(Header.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
  }

  private boolean isTrustedOrigin(String origin) {
    return trustedOrigins.contains(origin)
        || trustedOrigins.contains(origin.replace("://localhost:", "://127.0.0.1:"));
  }

  private void checkBrowserHeaders(Context context, Access access) {
    String host = context.req().getServerName();
    if (!Loopback.isLoopback(host)) {
      throw createDenial("header Host is " + host + ", expected a loopback address");
    }
    String origin = context.header(Header.ORIGIN);
    if (origin != null && !origin.equals("http://" + context.host()) && !isTrustedOrigin(origin)) {
      throw createDenial("header Origin is " + origin + ", which is outside this cluster");
    }
    // Browsers send no Origin when a page loads a URL as an image, a script or a link.
    String fetchSite = Objects.requireNonNullElse(context.header("Sec-Fetch-Site"), "none");
    if (origin == null && access != Access.PUBLIC && fetchSite.endsWith("-site")) {
      throw createDenial("header Sec-Fetch-Site is " + fetchSite + ", expected same-origin");
    }
  }

  private static Token verifyToken(Context context, Credentials credentials) {
    String header = Objects.requireNonNullElse(context.header(Header.AUTHORIZATION), "");
    if (!header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new BordermineException(
          ErrorCode.UNAUTHENTICATED, "expected the header 'Authorization: Bearer TOKEN'");
    }
    return credentials
        .verifyToken(header.substring(BEARER_PREFIX.length()).strip())
        .orElseThrow(() ->
            new BordermineException(
                ErrorCode.UNAUTHENTICATED,
                "the token is malformed, revoked or from another cluster"));
  }

  private static void checkPermission(Context context, Access access, Token token) {
    Token.Role role = token.role();
    boolean permitted =
        switch (access) {
          case PUBLIC -> true;
          case MONITORING -> role == Token.Role.MONITORING || role == Token.Role.ANALYST;
          case ANALYST -> role == Token.Role.ANALYST;
          case INGESTION ->
              role == Token.Role.INGESTION && token.site().equals(context.pathParam("site"));
          case ADMINISTRATOR -> false;
        };
    if (!permitted && role != Token.Role.ADMINISTRATOR) {
      throw createDenial(
          "%s requires %s access, but the token is for %s"
              .formatted(
                  context.path(),
                  access.name().toLowerCase(Locale.ROOT),
                  token.site().isEmpty() ? role : role + " at " + token.site()));
    }
  }

  private static BordermineException createDenial(String message) {
    return new BordermineException(ErrorCode.PERMISSION_DENIED, message);
  }
}
