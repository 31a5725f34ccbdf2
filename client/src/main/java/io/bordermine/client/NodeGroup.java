package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Nodes that serve the same requests. A failed request is repeated at the next node. */
final class NodeGroup {
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 400;
  private static final Duration IDLE_TIMEOUT_STEP = Duration.ofSeconds(3);

  /** The backoff is the outage so far divided by this, so that it adds little to an election. */
  private static final int BACKOFF_DIVISOR = 10;

  private static final long LOGGED_OUTAGE_MILLIS = 3000;

  /** Unlike an unknown authority, these concern only one node's certificate. */
  private static final Set<CertPathValidatorException.Reason> NODE_CERTIFICATE_REASONS =
      Set.of(BasicReason.REVOKED, BasicReason.EXPIRED, BasicReason.NOT_YET_VALID);

  private final HttpTransport transport;
  private final List<URI> urls;
  private final Duration retryTimeout;
  private final Consumer<BordermineException> failureListener;
  private final Supplier<@Nullable String> tokenSource;
  private final AtomicBoolean failureLogged = new AtomicBoolean();

  /** The node that last accepted a request, which saves the redirect to the leader. */
  private volatile int preferredIndex;

  NodeGroup(
      HttpTransport transport,
      List<URI> urls,
      Duration retryTimeout,
      Consumer<BordermineException> failureListener) {
    this(transport, urls, retryTimeout, failureListener, transport::getOwnToken);
  }

  /** {@code tokenSource} is called for each attempt, which fails with it. */
  NodeGroup(
      HttpTransport transport,
      List<URI> urls,
      Duration retryTimeout,
      Consumer<BordermineException> failureListener,
      Supplier<@Nullable String> tokenSource) {
    this.tokenSource = tokenSource;
    this.transport = transport;
    this.urls = urls.stream().map(url -> url.resolve("/")).toList();
    this.retryTimeout = retryTimeout;
    this.failureListener = failureListener;
  }

  /**
   * Repeats a request until it succeeds, fails permanently, or {@code retryTimeout} has passed
   * since its first failure.
   *
   * @param requestFactory called for each attempt, so that a request can resume
   */
  <T> T sendRequest(
      Supplier<ApiRequest> requestFactory, Duration idleTimeout, ResponseReader<T> reader) {
    return sendRequest(requestFactory, idleTimeout, reader, () -> false);
  }

  /** Starts {@code retryTimeout} again after each failed attempt for which {@code wasHealthy}. */
  <T> T sendRequest(
      Supplier<ApiRequest> requestFactory,
      Duration idleTimeout,
      ResponseReader<T> reader,
      BooleanSupplier wasHealthy) {
    int urlIndex = preferredIndex;
    long deadlineNanos = 0;
    BordermineException[] failures = new BordermineException[urls.size()];
    long backoffMillis = MIN_BACKOFF_MILLIS;
    int timeoutCount = 0;
    Set<URI> urlsWithoutCopy = new HashSet<>();
    SilentNode silentNode = new SilentNode();
    Duration extraIdleTime = Duration.ZERO;
    try {
      for (int attempt = 0; ; attempt++) {
        URI url = urls.get(urlIndex);
        urlIndex = (urlIndex + 1) % urls.size();
        BordermineException failure;
        long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
        try {
          return transport.sendRequest(
              url,
              tokenSource.get(),
              requestFactory.get(),
              idleTimeout.plus(extraIdleTime),
              silentNode,
              this::preferNode,
              reader);
        } catch (ApiException e) {
          if (e.isMissingCopy()) {
            urlsWithoutCopy.add(url);
          }
          if (e.isMissingCopy() ? urlsWithoutCopy.containsAll(urls) : !e.isTransient()) {
            // The request that follows RESULT_EXPIRED must not wait for the lost node again.
            preferNode(url);
            throw e;
          }
          failure =
              e.isMissingCopy()
                  ? new BordermineException(ErrorCode.UNAVAILABLE, url + ": " + e.getMessage())
                  : e;
          // Retry-After has whole seconds: too coarse for an election or a reconnecting replica.
          if (e.getCode() == ErrorCode.OVERLOADED) {
            delayMillis += e.getRetryAfter().toMillis();
          }
        } catch (SiteTokens.UnavailableException e) {
          failure = e;
        } catch (IOException e) {
          failure = describeFailure(url, e);
          if (e instanceof ReplacedNodeException replaced && urls.contains(replaced.successor)) {
            urlIndex = urls.indexOf(replaced.successor);
            delayMillis = 0;
          }
          // If no node replies in time, the timeout is too short for this link or machine.
          if (e instanceof HttpTimeoutException && ++timeoutCount % urls.size() == 0) {
            extraIdleTime = extraIdleTime.plus(IDLE_TIMEOUT_STEP);
          }
          if (failure.getCode() != ErrorCode.UNAVAILABLE) {
            throw failure;
          }
        }
        failureListener.accept(failure);
        failures[attempt % urls.size()] = failure;
        if (attempt == 0 || wasHealthy.getAsBoolean()) {
          deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        }
        long remainingMillis = Math.max(0, (deadlineNanos - System.nanoTime()) / 1_000_000);
        if (remainingMillis == 0 && attempt + 1 >= urls.size()) {
          throw selectReportedFailure(failures);
        }
        long outageMillis = retryTimeout.toMillis() - remainingMillis;
        if (outageMillis >= LOGGED_OUTAGE_MILLIS) {
          logFailureOnce(failure);
        }
        Thread.sleep(Math.min(delayMillis, remainingMillis));
        backoffMillis =
            Math.clamp(outageMillis / BACKOFF_DIVISOR, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BordermineException(ErrorCode.UNAVAILABLE, "the request was interrupted");
    }
  }

  /** A primary's {@code REPLICA_UNAVAILABLE} is more specific than a refused connection. */
  private static BordermineException selectReportedFailure(BordermineException[] failures) {
    return Arrays.stream(failures)
        .filter(error -> error.getCode() != ErrorCode.UNAVAILABLE)
        .findFirst()
        .orElse(failures[0]);
  }

  private void logFailureOnce(BordermineException failure) {
    if (!failureLogged.getAndSet(true)) {
      LazyLogger.INSTANCE.warn(
          "{}; retrying for up to {} s", failure.getMessage(), retryTimeout.toSeconds());
    }
  }

  int getPreferredIndex() {
    return preferredIndex;
  }

  /**
   * Starts later requests at the next node, unless they have already left that of {@code index}.
   */
  void avoidNode(int index) {
    if (preferredIndex == index) {
      preferredIndex = (index + 1) % urls.size();
    }
  }

  private void preferNode(URI url) {
    int index = urls.indexOf(url);
    if (index >= 0) {
      preferredIndex = index;
    }
  }

  static BordermineException describeFailure(URI url, IOException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause.getCause() instanceof CertPathValidatorException invalid
          && NODE_CERTIFICATE_REASONS.contains(invalid.getReason())) {
        // The other nodes may be valid.
        return new BordermineException(
            ErrorCode.UNAVAILABLE, "cannot use %s: %s".formatted(url, invalid.getMessage()));
      }
      if (cause instanceof CertificateException) {
        return new BordermineException(
            ErrorCode.UNAUTHENTICATED,
            "the certificate of %s is not trusted (%s); pass the cluster's CA with --ca-file"
                .formatted(url, cause.getMessage()));
      }
    }
    return new BordermineException(
        ErrorCode.UNAVAILABLE,
        failure instanceof ConnectException
            ? "cannot connect to " + url
            : "the request to " + url + " failed: " + failure.getMessage());
  }

  /** Initializes logging on the first warning, not in every command, and on one thread only. */
  private static final class LazyLogger {
    static final Logger INSTANCE = LoggerFactory.getLogger(NodeGroup.class);
  }
}
