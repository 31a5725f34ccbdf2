package io.bordermine.coordinator.api.http;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Redirects requests to the coordinator that can serve them.
 *
 * @param urlsById the base URL of each coordinator, without a trailing slash
 * @param leaderId returns the leading coordinator, if one is known, without blocking
 * @param isSilent tests whether the last poll of a peer has failed or is overdue, without blocking
 * @param problem returns why this coordinator has not caught up, without blocking
 */
public record LeaderRouter(
    String localId,
    Map<String, URI> urlsById,
    Supplier<Optional<String>> leaderId,
    Predicate<String> isSilent,
    Supplier<Optional<String>> problem) {
  private static final int CONNECT_TIMEOUT_MILLIS = 500;
  private static final int RESPONSE_TIMEOUT_MILLIS = 1000;

  /** The host and port at which the client's previous attempt has timed out. */
  private static final String SILENT_NODE_HEADER = "X-Silent-Node";

  /** Creates a router that knows of no silent peer. */
  public LeaderRouter(
      String localId, Map<String, URI> urlsById, Supplier<Optional<String>> leaderId) {
    this(localId, urlsById, leaderId, _ -> false, Optional::empty);
  }

  /** Returns a handler that runs {@code handler} on the leader, and redirects there elsewhere. */
  public Handler requireLeader(Handler handler) {
    return context -> {
      if (!redirectToLeader(context)) {
        handler.handle(context);
      }
    };
  }

  /** Returns false, and does not redirect, if this coordinator leads. */
  public boolean redirectToLeader(Context context) {
    Optional<String> leader = leaderId.get();
    if (leader.equals(Optional.of(localId))) {
      return false;
    }
    URI leaderUrl =
        leader
            .map(urlsById::get)
            .orElseThrow(() ->
                new BordermineException(
                    ErrorCode.UNAVAILABLE,
                    localId
                        + " knows of no leading coordinator"
                        + problem.get().map(reason -> "; " + reason).orElse("")));
    Requests.redirectRequest(context, leaderUrl.toString());
    return true;
  }

  /** Returns false, and does not redirect, if {@code id} is local, unknown or has stopped. */
  public boolean redirectToCoordinator(Context context, String id) {
    URI url = urlsById.get(id);
    if (url == null || id.equals(localId)) {
      return false;
    }
    Optional<String> leader = leaderId.get();
    boolean leading = leader.equals(Optional.of(id));
    // A peer that is cut off from the other coordinators may still serve its results.
    if ((!leading && isSilent.test(id))
        ? (leader.isEmpty()
            || url.getAuthority().equals(context.header(SILENT_NODE_HEADER))
            || !isResponding(url))
        : isStopped(url, leading)) {
      if (leader.isEmpty()) {
        // This coordinator may be the one that is cut off.
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            localId + " reaches neither " + id + " nor a leading coordinator");
      }
      return false;
    }
    Requests.redirectRequest(context, url.toString());
    return true;
  }

  /**
   * Waits for a byte, because the kernel of a frozen process still accepts connections. A TLS
   * server responds to the plaintext request with an alert.
   */
  private static boolean isResponding(URI url) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), CONNECT_TIMEOUT_MILLIS);
      socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
      socket
          .getOutputStream()
          .write("HEAD /health/ready HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isStopped(URI url, boolean leading) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), CONNECT_TIMEOUT_MILLIS);
      return false;
    } catch (IOException e) {
      // After a timeout the client may still reach a leader. A former one has probably lost power.
      return !leading || e instanceof ConnectException;
    }
  }
}
