package io.bordermine.coordinator.api.administration;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Access;
import io.bordermine.server.Requests;
import io.bordermine.server.Routes;
import io.javalin.http.Context;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/site-tokens/{site}}, which restricts the request's token to one site. Once
 * the cluster version is known, any coordinator replies, also without a majority.
 */
public record SiteTokenApi(
    @Nullable Credentials credentials,
    Network network,
    SettingsService settings,
    LeaderRouter router) {
  /** Nodes of earlier versions refuse site tokens. */
  private static final int SITE_TOKEN_VERSION = 6;

  public void registerRoutes(Routes routes) {
    routes.post("/v1/site-tokens/{site}", Access.INGESTION, this::handlePost);
  }

  private void handlePost(Context context)
      throws GeneralSecurityException, IOException, InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    String site = Validation.checkIdentifier("site", context.pathParam("site"));
    if (credentials == null) {
      throw new BordermineException(ErrorCode.PRECONDITION_FAILED, "a local cluster has no tokens");
    }
    Token token = Requests.findToken(context).orElseThrow();
    // A site token could otherwise be renewed until it outlives the revocation of its signer.
    if (token.sites().size() == 1) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED, "the token is already for site " + site + " alone");
    }
    if (!permitsSiteTokens()) {
      // The refusal makes a client send its own token, so it must not come from outdated state.
      if (router.redirectToLeader(context)) {
        return;
      }
      ClientConnection.of(context).awaitResult(settings.readSettings());
    }
    if (!permitsSiteTokens()) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED, "site tokens need `bordermine cluster finalize-upgrade`");
    }
    context.json(Map.of("token", credentials.signSiteToken(token.restrictToSite(site))));
  }

  /** The network has the version of the data directory, which a restart knows without a leader. */
  private boolean permitsSiteTokens() {
    return Math.max(network.getClusterVersion(), settings.getClusterVersion())
        >= SITE_TOKEN_VERSION;
  }
}
