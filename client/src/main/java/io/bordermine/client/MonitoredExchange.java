package io.bordermine.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP exchange that fails when its server stops responding. A cold query and a paused or
 * partitioned server are both silent, so a health check on a second connection distinguishes them.
 */
final class MonitoredExchange implements AutoCloseable {
  private static final int MAX_SMALL_BODY_BYTES = 1 << 18;
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration UPLOAD_HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration EXPECTED_HEALTH_CHECK_DELAY = Duration.ofMillis(150);

  /** A leader usually sends its first line within this time, and then a heartbeat every 500 ms. */
  private static final Duration EXPECTED_FIRST_LINE_DELAY = Duration.ofMillis(200);

  private static final Duration EXPECTED_LINE_INTERVAL = Duration.ofMillis(550);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final String NO_RESPONSE = "the node does not respond";

  private final HttpClient httpClient;
  private final boolean isKnownLeader;
  private final Supplier<SuccessorSearch> searchFactory;
  private final Future<HttpResponse<InputStream>> response;
  private final Thread watchdog;
  private volatile long waitStartNanos = System.nanoTime();
  private volatile boolean waiting = true;
  private volatile @Nullable HttpTimeoutException timeout;

  /** {@code isKnownLeader} says that the server has accepted this client's last request. */
  MonitoredExchange(
      HttpClient httpClient,
      HttpRequest request,
      Duration idleTimeout,
      boolean isKnownLeader,
      Supplier<SuccessorSearch> searchFactory) {
    this.isKnownLeader = isKnownLeader;
    this.searchFactory = searchFactory;
    this.httpClient = httpClient;
    response = httpClient.sendAsync(trackUpload(request), BodyHandlers.ofInputStream());
    watchdog = Thread.startVirtualThread(() -> monitorServer(request, idleTimeout));
  }

  /** Returns {@code request} with a body whose progress counts as a response of the server. */
  private HttpRequest trackUpload(HttpRequest request) {
    return request
        .bodyPublisher()
        .filter(body -> body.contentLength() > MAX_SMALL_BODY_BYTES)
        .map(body ->
            HttpRequest.newBuilder(request, (_, _) -> true)
                .method(
                    request.method(),
                    new ObservedBody(body, () -> waitStartNanos = System.nanoTime()))
                .build())
        .orElse(request);
  }

  HttpResponse<InputStream> awaitResponse() throws IOException, InterruptedException {
    try {
      return response.get();
    } catch (ExecutionException | CancellationException e) {
      throw translateFailure(
          e.getCause() instanceof IOException cause ? cause : new IOException(e));
    }
  }

  <T> T readBody(ResponseReader<T> reader) throws IOException, InterruptedException {
    return reader.readBody(
        new FilterInputStream(awaitResponse().body()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            waitStartNanos = System.nanoTime();
            waiting = true;
            try {
              return in.read(buffer, offset, length);
            } catch (IOException e) {
              throw translateFailure(e);
            } finally {
              waiting = false;
            }
          }
        });
  }

  @Override
  public void close() {
    watchdog.interrupt();
    releaseConnection();
  }

  private IOException translateFailure(IOException failure) {
    return Objects.requireNonNullElse(timeout, failure);
  }

  private void monitorServer(HttpRequest request, Duration idleTimeout) {
    try {
      while (timeout == null) {
        Thread.sleep(CHECK_INTERVAL);
        long startNanos = waitStartNanos;
        timeout =
            findTimeout(request, idleTimeout, startNanos)
                .filter(_ -> isWaitingSince(startNanos))
                .orElse(null);
      }
      releaseConnection();
    } catch (InterruptedException e) {
      // The exchange has ended.
    }
  }

  private boolean isWaitingSince(long startNanos) {
    return waiting && waitStartNanos == startNanos;
  }

  /** Follows the wait that has begun at {@code startNanos}, until it ends or has failed. */
  private Optional<HttpTimeoutException> findTimeout(
      HttpRequest request, Duration idleTimeout, long startNanos) throws InterruptedException {
    // A health check would only delay a short timeout.
    boolean needsHealthCheck =
        idleTimeout.compareTo(HEALTH_CHECK_INTERVAL.plus(HEALTH_CHECK_TIMEOUT)) > 0;
    SuccessorSearch search = searchFactory.get();
    long nextHealthCheckNanos = startNanos + HEALTH_CHECK_INTERVAL.toNanos();
    while (isWaitingSince(startNanos)) {
      long idleNanos = System.nanoTime() - startNanos;
      Optional<HttpTimeoutException> failure = Optional.empty();
      if (idleNanos > idleTimeout.toNanos()) {
        failure = Optional.of(new HttpTimeoutException(NO_RESPONSE));
      } else if (needsHealthCheck && System.nanoTime() - nextHealthCheckNanos > 0) {
        failure = checkHealth(request, search);
        nextHealthCheckNanos = System.nanoTime() + HEALTH_CHECK_INTERVAL.toNanos();
      } else if (!needsHealthCheck && idleNanos > getExpectedSilence().toNanos()) {
        failure = search.findSuccessor(CHECK_INTERVAL).map(ReplacedNodeException::new);
      } else {
        Thread.sleep(CHECK_INTERVAL);
      }
      if (failure.isPresent()) {
        return failure;
      }
    }
    return Optional.empty();
  }

  /** Any other node may need a first handshake. */
  private Duration getExpectedSilence() {
    return isKnownLeader && !response.isDone() ? EXPECTED_FIRST_LINE_DELAY : EXPECTED_LINE_INTERVAL;
  }

  private Optional<HttpTimeoutException> checkHealth(HttpRequest request, SuccessorSearch search)
      throws InterruptedException {
    // The buffered end of a large upload can saturate a slow link, which delays the health check.
    boolean largeUpload =
        request
            .bodyPublisher()
            .filter(body -> body.contentLength() > MAX_SMALL_BODY_BYTES)
            .isPresent();
    var check =
        httpClient.sendAsync(
            HttpRequest.newBuilder(request.uri().resolve("/health/ready"))
                .timeout(largeUpload ? UPLOAD_HEALTH_CHECK_TIMEOUT : HEALTH_CHECK_TIMEOUT)
                .build(),
            BodyHandlers.discarding());
    try {
      for (Duration delay = EXPECTED_HEALTH_CHECK_DELAY; ; delay = Duration.ZERO) {
        try {
          check.get(delay.toMillis(), TimeUnit.MILLISECONDS);
          return Optional.empty();
        } catch (TimeoutException e) {
          // An election is faster than the timeout that a busy server needs.
          Optional<URI> successor = search.findSuccessor(CHECK_INTERVAL);
          if (successor.isPresent()) {
            return successor.map(ReplacedNodeException::new);
          }
        }
      }
    } catch (ExecutionException e) {
      return Optional.of(new HttpTimeoutException(NO_RESPONSE));
    } finally {
      check.cancel(true);
    }
  }

  private void releaseConnection() {
    if (!response.isDone()) {
      response.cancel(true);
    }
    if (response.state() == Future.State.SUCCESS) {
      try {
        response.resultNow().body().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
