package io.bordermine.server;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.Loopback;
import io.bordermine.runtime.security.RevocationList;
import io.bordermine.runtime.security.Token;
import io.bordermine.runtime.transport.ConnectionLimit;
import io.javalin.http.Header;
import java.net.URI;
import java.security.cert.CertificateParsingException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/** Admits a request by its token or, without credentials, by its Host and Origin headers. */
final class RequestGuard {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Duration REVOCATION_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final @Nullable Credentials credentials;
  private final List<String> trustedOrigins;
  private final ConnectionLimit<EndPoint> connections;
  private final Map<EndPoint, Token> activeTokens = new ConcurrentHashMap<>();

  RequestGuard(
      @Nullable Credentials credentials,
      List<URI> trustedOrigins,
      ConnectionLimit<EndPoint> connections) {
    this.connections = connections;
    this.credentials = credentials;
    this.trustedOrigins = trustedOrigins.stream().map(URI::toString).toList();
  }

  /** The handling of an admitted request, whose token is null if it needs none. */
  interface Action {
    void run(@Nullable Token token) throws Exception;

    /** Runs in place of {@link #run} if the valid {@code token} lacks the access. */
    default void onDenied(Token token) {}
  }

  /** Runs {@code action} if {@code request} has {@code access}, and throws otherwise. */
  void runIfAdmitted(
      Request request, Access access, Map<String, String> pathParameters, Action action)
      throws Exception {
    EndPoint socket = request.getConnectionMetaData().getConnection().getEndPoint();
    Token token = null;
    if (credentials == null) {
      checkBrowserHeaders(request, access);
    } else if (access != Access.PUBLIC) {
      token = verifyToken(request, credentials);
      if (!hasPermission(access, token, pathParameters, credentials)) {
        action.onDenied(token);
        throw createDenial(
            "%s requires %s access, but the token is for %s"
                .formatted(
                    request.getHttpURI().getPath(),
                    access.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    describeToken(token)));
      }
      activeTokens.put(socket, token);
    }
    if (access != Access.PUBLIC) {
      connections.beginUse(socket);
    }
    try {
      action.run(token);
    } finally {
      connections.endUse(socket);
      activeTokens.remove(socket);
    }
  }

  /**
   * Periodically aborts the requests whose token is revoked or expired: a watch never ends by
   * itself.
   */
  void abortRevokedRequests(Scheduler scheduler) {
    if (credentials != null) {
      RevocationList revocations = credentials.getRevocations();
      Instant now = Instant.now();
      activeTokens.forEach((socket, token) -> {
        if (revocations.contains(token.serial()) || token.isExpired(now)) {
          socket.close();
        }
      });
      scheduler.schedule(() -> abortRevokedRequests(scheduler), REVOCATION_CHECK_INTERVAL);
    }
  }

  /** Lets the console of one coordinator call the others. */
  void addResponseHeaders(Request request, BiConsumer<String, String> headers) {
    headers.accept(Header.X_CONTENT_TYPE_OPTIONS, "nosniff");
    headers.accept(Header.X_FRAME_OPTIONS, "DENY");
    String origin = request.getHeaders().get(Header.ORIGIN);
    if (origin != null && isTrustedOrigin(origin)) {
      headers.accept(Header.VARY, Header.ORIGIN);
      headers.accept(Header.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
      headers.accept(Header.ACCESS_CONTROL_ALLOW_METHODS, "*");
      headers.accept(Header.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, *");
      headers.accept(Header.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
  }

  private boolean isTrustedOrigin(String origin) {
    return trustedOrigins.contains(origin)
        || trustedOrigins.contains(origin.replace("://localhost:", "://127.0.0.1:"));
  }

  private void checkBrowserHeaders(Request request, Access access) {
    String host = Request.getServerName(request);
    if (!Loopback.isLoopback(host)) {
      throw createDenial("header Host is " + host + ", expected a loopback address");
    }
    String origin = request.getHeaders().get(Header.ORIGIN);
    if (origin != null
        && !origin.equals("http://" + request.getHeaders().get(Header.HOST))
        && !isTrustedOrigin(origin)) {
      throw createDenial("header Origin is " + origin + ", which is outside this cluster");
    }
    // Browsers send no Origin when a page loads a URL as an image, a script or a link.
    String fetchSite =
        Objects.requireNonNullElse(request.getHeaders().get("Sec-Fetch-Site"), "none");
    if (origin == null && access != Access.PUBLIC && fetchSite.endsWith("-site")) {
      throw createDenial("header Sec-Fetch-Site is " + fetchSite + ", expected same-origin");
    }
  }

  private static Token verifyToken(Request request, Credentials credentials) {
    String header = Objects.requireNonNullElse(request.getHeaders().get(Header.AUTHORIZATION), "");
    if (!header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new BordermineException(
          ErrorCode.UNAUTHENTICATED, "expected the header 'Authorization: Bearer TOKEN'");
    }
    Token token =
        credentials
            .verifyToken(header.substring(BEARER_PREFIX.length()).strip())
            .orElseThrow(() ->
                new BordermineException(
                    ErrorCode.UNAUTHENTICATED,
                    "the token is malformed, revoked or from another cluster"));
    Instant now = Instant.now();
    if (token.isExpired(now)) {
      throw new BordermineException(
          ErrorCode.UNAUTHENTICATED,
          "the token expired at %s; the clock of this node shows %s"
              .formatted(token.expiryTime(), now.truncatedTo(ChronoUnit.SECONDS)));
    }
    return token;
  }

  private static boolean hasPermission(
      Access access, Token token, Map<String, String> pathParameters, Credentials credentials)
      throws CertificateParsingException {
    boolean namesSite = token.sites().contains(pathParameters.getOrDefault("site", ""));
    Token.Role role = token.role() == Token.Role.TRUSTED ? Token.Role.ANALYST : token.role();
    boolean permitted =
        switch (access) {
          case PUBLIC -> true;
          case MONITORING ->
              role == Token.Role.MONITORING
                  || role == Token.Role.ANALYST
                  || (role == Token.Role.SITE_ADMINISTRATOR
                      && !Collections.disjoint(token.sites(), credentials.getSites()));
          case ANALYST -> role == Token.Role.ANALYST;
          case ANALYST_OR_CATALOG -> role == Token.Role.ANALYST || role == Token.Role.CATALOG;
          case CATALOG -> role == Token.Role.CATALOG;
          case INGESTION -> role.hasSites() && namesSite;
          case SITE_ADMINISTRATOR -> role == Token.Role.SITE_ADMINISTRATOR && namesSite;
          case ADMINISTRATOR -> false;
        };
    return permitted || role == Token.Role.ADMINISTRATOR;
  }

  private static String describeToken(Token token) {
    return token.role()
        + switch (token.sites().size()) {
          case 0 -> "";
          case 1 -> " at " + token.sites().iterator().next();
          default -> " at a list of " + token.sites().size() + " sites";
        };
  }

  private static BordermineException createDenial(String message) {
    return new BordermineException(ErrorCode.PERMISSION_DENIED, message);
  }
}
