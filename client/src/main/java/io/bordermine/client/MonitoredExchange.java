package io.bordermine.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One HTTP exchange that fails when its server stops responding. A cold query and a paused or
 * partitioned server are both silent, so a health check on a second connection distinguishes them.
 */
final class MonitoredExchange implements AutoCloseable {
  private static final int MAX_SMALL_BODY_BYTES = 1 << 18;
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration UPLOAD_HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration SUCCESSOR_CHECK_INTERVAL = Duration.ofMillis(200);

  /** A leader usually sends its first line within this time, and then a heartbeat every 500 ms. */
  private static final Duration EXPECTED_FIRST_LINE_DELAY = Duration.ofMillis(200);

  private static final Duration EXPECTED_LINE_INTERVAL = Duration.ofMillis(600);
  private static final Duration STREAM_CHECK_INTERVAL = Duration.ofMillis(100);

  private final HttpClient httpClient;
  private final boolean isKnownLeader;
  private final SuccessorCheck successorCheck;
  private final Future<HttpResponse<InputStream>> response;
  private final Thread watchdog;
  private volatile long waitStartNanos = System.nanoTime();
  private volatile boolean waiting = true;
  private volatile boolean timedOut;
  private volatile boolean replaced;

  /** Asks the server's peers whether they have replaced it as their leader. */
  interface SuccessorCheck {
    boolean hasSuccessor() throws InterruptedException;
  }

  /** {@code isKnownLeader} says that the server has accepted this client's last request. */
  MonitoredExchange(
      HttpClient httpClient,
      HttpRequest request,
      Duration idleTimeout,
      boolean isKnownLeader,
      SuccessorCheck successorCheck) {
    this.isKnownLeader = isKnownLeader;
    this.successorCheck = successorCheck;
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
    return timedOut
        ? new HttpTimeoutException(
            replaced ? "the node is silent, and another one leads" : "the node does not respond")
        : failure;
  }

  private void monitorServer(HttpRequest request, Duration idleTimeout) {
    // A health check would only delay a short timeout.
    boolean needsHealthCheck =
        idleTimeout.compareTo(HEALTH_CHECK_INTERVAL.plus(HEALTH_CHECK_TIMEOUT)) > 0;
    try {
      while (!timedOut) {
        Thread.sleep(needsHealthCheck ? HEALTH_CHECK_INTERVAL : STREAM_CHECK_INTERVAL);
        long startNanos = waitStartNanos;
        long idleNanos = System.nanoTime() - startNanos;
        timedOut =
            waiting
                && (idleNanos > idleTimeout.toNanos()
                    || (needsHealthCheck
                        ? idleNanos > HEALTH_CHECK_INTERVAL.toNanos() && !isResponding(request)
                        : isReplaced(idleNanos)))
                && waiting
                && waitStartNanos == startNanos;
      }
      releaseConnection();
    } catch (InterruptedException e) {
      // The exchange has ended.
    }
  }

  /** A client that has been idle since the election would otherwise wait for its whole timeout. */
  private boolean isReplaced(long idleNanos) throws InterruptedException {
    Duration expected = response.isDone() ? EXPECTED_LINE_INTERVAL : EXPECTED_FIRST_LINE_DELAY;
    // A follower that is slow to redirect, as during a first handshake, also has a successor.
    replaced =
        (isKnownLeader || response.isDone())
            && idleNanos > expected.toNanos()
            && successorCheck.hasSuccessor();
    return replaced;
  }

  private boolean isResponding(HttpRequest request) throws InterruptedException {
    // The buffered end of a large upload can saturate a slow link, which delays the health check.
    boolean largeUpload =
        request
            .bodyPublisher()
            .filter(body -> body.contentLength() > MAX_SMALL_BODY_BYTES)
            .isPresent();
    Duration timeout = largeUpload ? UPLOAD_HEALTH_CHECK_TIMEOUT : HEALTH_CHECK_TIMEOUT;
    var check =
        httpClient.sendAsync(
            HttpRequest.newBuilder(request.uri().resolve("/health/ready")).timeout(timeout).build(),
            BodyHandlers.discarding());
    try {
      do {
        try {
          check.get(SUCCESSOR_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
          return true;
        } catch (TimeoutException e) {
          // An election is faster than the timeout that a busy server needs.
        }
      } while (!successorCheck.hasSuccessor());
      return false;
    } catch (ExecutionException e) {
      return false;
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
