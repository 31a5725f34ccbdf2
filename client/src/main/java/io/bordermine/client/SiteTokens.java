package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the token to send to a site. A site's machine could reuse it, so a token that is also
 * valid elsewhere is first exchanged at a coordinator. Thread-safe. See
 * journal/decisions/site-tokens.md.
 */
final class SiteTokens {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FALLBACK_DURATION = Duration.ofMinutes(1);
  private static final String ADVICE = "; or use the site's ingestion or site-administrator token";

  private final @Nullable String ownToken;

  /**
   * Empty unless {@link #ownToken} is one that {@code cluster init} or {@code issue-token} wrote.
   */
  private final String role;

  private final List<String> sites;
  private final List<URI> coordinatorUrls;
  private final NodeGroup coordinators;
  private final Map<String, SiteToken> tokensBySite = new ConcurrentHashMap<>();

  /** Until then no exchange is attempted, and sites get {@link #ownToken}. */
  private volatile long fallbackEndNanos = System.nanoTime();

  private record SiteToken(String text, int signerIndex) {}

  /** No coordinator has replied, and the request may be repeated. */
  static final class UnavailableException extends BordermineException {
    UnavailableException(String message) {
      super(ErrorCode.UNAVAILABLE, message);
    }
  }

  SiteTokens(ClientSettings settings, HttpTransport transport) {
    ownToken = settings.token();
    String[] fields = String.valueOf(ownToken).split("\\.", -1);
    boolean hasClaims = fields.length >= 5 && fields[0].equals("bm1");
    role = hasClaims ? fields[1] : "";
    sites = hasClaims ? List.of(fields[2].split("\\+", -1)) : List.of();
    coordinatorUrls = settings.queryUrls();
    coordinators = new NodeGroup(transport, coordinatorUrls, Duration.ZERO, _ -> {});
  }

  @Nullable String selectToken(String site, List<URI> nodeUrls) {
    // A cluster without TLS ignores tokens.
    if (role.isEmpty()
        || sites.equals(List.of(site))
        || nodeUrls.stream().noneMatch(url -> "https".equals(url.getScheme()))) {
      return ownToken;
    }
    if (!isAdministrator() && !sites.contains(site)) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "site %s requires a token that names it, or an administrator token, but the token is for %s%s"
              .formatted(site, role, sites.contains("") ? "" : " at other sites"));
    }
    SiteToken token = tokensBySite.get(site);
    if (token != null) {
      return token.text;
    }
    if (knowsCoordinators(nodeUrls)) {
      return System.nanoTime() - fallbackEndNanos < 0 ? ownToken : exchangeToken(site);
    }
    if (isAdministrator()) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "site %s gets no administrator token, which its machines could reuse; pass --cluster (queryUrls), so that a coordinator exchanges it%s"
              .formatted(site, ADVICE));
    }
    return ownToken;
  }

  /**
   * Forgets a refused token of {@code site}, whose signer may have been revoked. Returns whether
   * {@link #selectToken} may now return another one.
   */
  boolean discardToken(String site) {
    SiteToken refused = tokensBySite.remove(site);
    if (refused != null) {
      coordinators.avoidNode(refused.signerIndex);
    }
    return isAdministrator() || sites.size() > 1;
  }

  private boolean isAdministrator() {
    return role.equals("administrator");
  }

  /** {@code --url} names a site's nodes in place of the coordinators. */
  private boolean knowsCoordinators(List<URI> nodeUrls) {
    return !coordinatorUrls.isEmpty()
        && coordinatorUrls.stream()
            .map(URI::getAuthority)
            .noneMatch(nodeUrls.stream().map(URI::getAuthority).toList()::contains);
  }

  private @Nullable String exchangeToken(String site) {
    var request =
        new ApiRequest("POST", "/v1/site-tokens/" + ApiRequest.encodeComponent(site), null);
    try {
      String token =
          coordinators.sendRequest(
              () -> request,
              IDLE_TIMEOUT,
              body -> Json.MAPPER.readTree(body.readAllBytes()).path("token").asString());
      tokensBySite.put(site, new SiteToken(token, coordinators.getPreferredIndex()));
      return token;
    } catch (BordermineException e) {
      boolean isUnsupported =
          e.getCode() == ErrorCode.NOT_FOUND || e.getCode() == ErrorCode.PRECONDITION_FAILED;
      if (!isUnsupported && e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      // Sites take their loaders' writes while no coordinator runs.
      if (!isUnsupported && isAdministrator()) {
        throw new UnavailableException(
            "no coordinator has exchanged the administrator token for one of site %s (%s); start one%s"
                .formatted(site, e.getMessage(), ADVICE));
      }
      fallbackEndNanos = System.nanoTime() + FALLBACK_DURATION.toNanos();
      return ownToken;
    }
  }
}
