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

/**
 * One HTTP exchange that fails when its server stops responding. A cold query and a paused or
 * partitioned server are both silent, so a health check on a second connection distinguishes them.
 */
final class MonitoredExchange implements AutoCloseable {
  private static final int MAX_MONITORED_BODY_BYTES = 1 << 18;
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient httpClient;
  private final Future<HttpResponse<InputStream>> response;
  private final Thread watchdog;
  private volatile long waitStartNanos = System.nanoTime();
  private volatile boolean waiting = true;
  private volatile boolean timedOut;

  MonitoredExchange(HttpClient httpClient, HttpRequest request, Duration idleTimeout) {
    this.httpClient = httpClient;
    response = httpClient.sendAsync(request, BodyHandlers.ofInputStream());
    watchdog = Thread.startVirtualThread(() -> monitorServer(request, idleTimeout));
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
    return timedOut ? new HttpTimeoutException("the node does not respond") : failure;
  }

  private void monitorServer(HttpRequest request, Duration idleTimeout) {
    // A health check would only delay a short timeout.
    boolean needsHealthCheck =
        idleTimeout.compareTo(HEALTH_CHECK_INTERVAL.plus(HEALTH_CHECK_TIMEOUT)) > 0;
    try {
      while (!timedOut) {
        Thread.sleep(needsHealthCheck ? HEALTH_CHECK_INTERVAL : idleTimeout.dividedBy(10));
        long startNanos = waitStartNanos;
        long idleNanos = System.nanoTime() - startNanos;
        timedOut =
            waiting
                && idleNanos > HEALTH_CHECK_INTERVAL.toNanos() / 2
                && (idleNanos > idleTimeout.toNanos()
                    || (needsHealthCheck && !isResponding(request)))
                && waiting
                && waitStartNanos == startNanos;
      }
      releaseConnection();
    } catch (InterruptedException e) {
      // The exchange has ended.
    }
  }

  private boolean isResponding(HttpRequest request) throws InterruptedException {
    // A large upload can saturate a slow link, which would fail the health check.
    if (request
        .bodyPublisher()
        .filter(body -> body.contentLength() > MAX_MONITORED_BODY_BYTES)
        .isPresent()) {
      return true;
    }
    try {
      httpClient.send(
          HttpRequest.newBuilder(request.uri().resolve("/health/ready"))
              .timeout(HEALTH_CHECK_TIMEOUT)
              .build(),
          BodyHandlers.discarding());
      return true;
    } catch (IOException e) {
      return false;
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
