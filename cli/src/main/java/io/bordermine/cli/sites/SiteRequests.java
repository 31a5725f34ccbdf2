package io.bordermine.cli.sites;

import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends the requests of many sites with bounded parallelism and memory. A request that is being
 * retried has another bound, so a site that is down delays no other. Thread-safe.
 */
public final class SiteRequests {
  public static final int DEFAULT_PARALLELISM = 16;

  /** A site that is silent or fails for this long is unreachable. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** A body has up to 8 MiB, and first attempts and retries may each take an eighth of the heap. */
  private static final long HEAP_BYTES_PER_REQUEST = 64L << 20;

  private final BordermineClient client;
  private final BordermineClient singleAttemptClient;
  private final Duration retryTimeout;
  private final Semaphore permits;
  private final Semaphore retryPermits;
  private final int workersPerSite;
  private final boolean probing;

  public SiteRequests(BordermineClient client, Duration retryTimeout, int parallelism) {
    this(client, retryTimeout, parallelism, Runtime.getRuntime().maxMemory());
  }

  SiteRequests(BordermineClient client, Duration retryTimeout, int parallelism, long heapBytes) {
    this(
        client,
        retryTimeout,
        createPermits(heapBytes, parallelism),
        createPermits(heapBytes, Integer.MAX_VALUE),
        parallelism,
        false);
  }

  private static Semaphore createPermits(long heapBytes, int maxCount) {
    return new Semaphore(Math.clamp(heapBytes / HEAP_BYTES_PER_REQUEST, 1, maxCount), true);
  }

  private SiteRequests(
      BordermineClient client,
      Duration retryTimeout,
      Semaphore permits,
      Semaphore retryPermits,
      int workersPerSite,
      boolean probing) {
    this.client = client.withRetryTimeout(retryTimeout);
    this.retryTimeout = retryTimeout;
    this.permits = permits;
    this.retryPermits = retryPermits;
    this.workersPerSite = workersPerSite;
    this.probing = probing;
    singleAttemptClient = client.withRetryTimeout(Duration.ZERO);
  }

  /** Returns a view whose requests fail as soon as their site is unreachable. */
  public SiteRequests withProbeTimeout() {
    Duration timeout = Collections.min(List.of(retryTimeout, PROBE_TIMEOUT));
    return new SiteRequests(client, timeout, permits, retryPermits, workersPerSite, true);
  }

  /** Returns a view that divides the parallelism among {@code siteCount} sites. */
  public SiteRequests withSiteCount(int siteCount) {
    int workerCount = Math.ceilDiv(workersPerSite, Math.max(1, siteCount));
    return new SiteRequests(client, retryTimeout, permits, retryPermits, workerCount, probing);
  }

  /** Starts a request with a small body and reply, which needs no permit. */
  public <T> CompletableFuture<T> startRequest(Function<BordermineClient, T> request) {
    CompletableFuture<T> reply = startTask(() -> request.apply(client));
    return probing ? reply.orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS) : reply;
  }

  /** Returns the reply of {@link #startRequest}. */
  public <T> T sendRequest(Function<BordermineClient, T> request) {
    return joinTask(startRequest(request));
  }

  /** Sends one request for each of a site's {@code elements}. The first failure ends it. */
  public <T> void sendRequests(Collection<T> elements, BiConsumer<BordermineClient, T> request) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(elements);
    Supplier<Boolean> worker =
        () -> {
          try {
            Stream.generate(remaining::poll)
                .takeWhile(Objects::nonNull)
                .forEach(element -> sendWithPermit(sender -> request.accept(sender, element)));
            return true;
          } finally {
            remaining.clear();
          }
        };
    joinTask(
        CompletableFuture.allOf(
            Stream.generate(() -> startTask(worker))
                .limit(Math.min(workersPerSite, elements.size()))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private void sendWithPermit(Consumer<BordermineClient> request) {
    permits.acquireUninterruptibly();
    try {
      request.accept(singleAttemptClient);
      return;
    } catch (BordermineException e) {
      if (!isUnavailable(e)) {
        throw e;
      }
    } finally {
      permits.release();
    }
    retryPermits.acquireUninterruptibly();
    try {
      request.accept(client);
    } finally {
      retryPermits.release();
    }
  }

  /** Runs {@code task} for all {@code sites} concurrently, and returns their failures. */
  public static SortedMap<String, BordermineException> runAtSites(
      Collection<String> sites, Consumer<String> task) {
    Map<String, CompletableFuture<?>> tasks = new TreeMap<>();
    for (String site : sites) {
      tasks.put(
          site, CompletableFuture.runAsync(() -> task.accept(site), Thread::startVirtualThread));
    }
    SortedMap<String, BordermineException> failures = new TreeMap<>();
    tasks.forEach((site, started) -> {
      try {
        joinTask(started);
      } catch (BordermineException e) {
        failures.put(site, e);
      }
    });
    return failures;
  }

  /** Returns whether {@code failure} leaves the outcome of a write unknown. */
  public static boolean isUnavailable(BordermineException failure) {
    return failure.getCode().getHttpStatus() == ErrorCode.UNAVAILABLE.getHttpStatus();
  }

  /** Returns the result of {@code task}, or throws its failure. */
  public static <T> T joinTask(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      throw switch (e.getCause()) {
        case BordermineException failure -> failure;
        case TimeoutException _ ->
            new BordermineException(
                ErrorCode.UNAVAILABLE, "no reply in %d s".formatted(PROBE_TIMEOUT.toSeconds()));
        case null, default -> e;
      };
    }
  }

  private static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }
}
