package io.bordermine.coordinator.api;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Redirects requests to the coordinator that can serve them.
 *
 * @param urlsById the base URL of each coordinator, without a trailing slash
 * @param leaderId returns the leading coordinator, if one is known, without blocking
 */
public record LeaderRouter(
    String localId, Map<String, URI> urlsById, Supplier<Optional<String>> leaderId) {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** Returns a handler that runs {@code handler} on the leader, and redirects there elsewhere. */
  public Handler requireLeader(Handler handler) {
    return context -> {
      if (!redirectToLeader(context)) {
        handler.handle(context);
      }
    };
  }

  /** Returns false, and does not redirect, if this coordinator leads. */
  boolean redirectToLeader(Context context) {
    Optional<String> leader = leaderId.get();
    if (leader.equals(Optional.of(localId))) {
      return false;
    }
    redirectRequest(
        context,
        leader
            .map(urlsById::get)
            .orElseThrow(() ->
                new BordermineException(
                    ErrorCode.UNAVAILABLE, localId + " knows of no leading coordinator")));
    return true;
  }

  /** Returns false, and does not redirect, if {@code id} is local, unknown or has stopped. */
  boolean redirectToCoordinator(Context context, String id) {
    URI url = urlsById.get(id);
    if (url == null || id.equals(localId) || isStopped(url)) {
      return false;
    }
    redirectRequest(context, url);
    return true;
  }

  private static boolean isStopped(URI url) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), CONNECT_TIMEOUT_MILLIS);
      return false;
    } catch (IOException e) {
      // After a timeout the client may still reach it.
      return e instanceof ConnectException;
    }
  }

  private static void redirectRequest(Context context, URI baseUrl) {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    context.redirect(baseUrl + context.path() + query, HttpStatus.TEMPORARY_REDIRECT);
  }
}
