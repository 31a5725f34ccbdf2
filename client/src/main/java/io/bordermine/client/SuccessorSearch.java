package io.bordermine.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Asks the peers of a silent coordinator who leads. All are asked, so that the connection to the
 * successor is open when it is elected. Confined to one thread.
 */
final class SuccessorSearch {
  private final HttpClient httpClient;
  private final String silentAuthority;
  private final List<HttpRequest> checks;
  private final Map<URI, CompletableFuture<?>> lastChecks = new HashMap<>();
  private final BlockingQueue<URI> successors = new LinkedBlockingQueue<>();

  /** Only the leader replies to its request in {@code checks} with 200. The others redirect. */
  SuccessorSearch(HttpClient httpClient, String silentAuthority, List<HttpRequest> checks) {
    this.httpClient = httpClient;
    this.silentAuthority = silentAuthority;
    this.checks = checks;
  }

  /** Asks each peer that has replied to its last check, and waits up to {@code timeout}. */
  Optional<URI> findSuccessor(Duration timeout) throws InterruptedException {
    for (HttpRequest check : checks) {
      CompletableFuture<?> last = lastChecks.get(check.uri());
      if ((last == null || last.isDone()) && successors.isEmpty()) {
        lastChecks.put(
            check.uri(),
            httpClient
                .sendAsync(check, HttpResponse.BodyHandlers.discarding())
                .thenAccept(this::recordLeader));
      }
    }
    return Optional.ofNullable(successors.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  private void recordLeader(HttpResponse<Void> response) {
    Optional<URI> leader =
        response.statusCode() == 200
            ? Optional.of(response.uri())
            : response.headers().firstValue("Location").map(response.uri()::resolve);
    leader
        .filter(url -> !silentAuthority.equals(url.getAuthority()))
        .ifPresent(url -> successors.add(url.resolve("/")));
  }
}
