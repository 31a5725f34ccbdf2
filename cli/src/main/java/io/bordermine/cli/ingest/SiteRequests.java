package io.bordermine.cli.ingest;

import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the requests of many sites with bounded parallelism. A request that is being retried does
 * not count against the bound, so a site that is down delays no other.
 */
final class SiteRequests implements AutoCloseable {
  static final int DEFAULT_PARALLELISM = 16;

  private static final int MAX_REPORTED_FAILURES = 5;

  private final BordermineClient client;
  private final BordermineClient singleAttemptClient;
  private final int parallelism;
  private final Semaphore permits;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  SiteRequests(BordermineClient client, int parallelism) {
    this.client = client;
    this.parallelism = parallelism;
    singleAttemptClient = client.withRetryTimeout(Duration.ZERO);
    permits = new Semaphore(parallelism, true);
  }

  /** Asks each site once, and returns the replies that arrive within {@code timeout}. */
  <T> Map<String, T> collectReplies(
      Collection<String> sites, Duration timeout, BiFunction<BordermineClient, String, T> request) {
    Map<String, T> replies = new ConcurrentHashMap<>();
    startTasks(sites, site -> replies.put(site, request.apply(singleAttemptClient, site)))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return new TreeMap<>(replies);
  }

  /** Returns the reply of each site, with retries, or throws. */
  <T> Map<String, T> requireReplies(
      Collection<String> sites, BiFunction<BordermineClient, String, T> request) {
    Map<String, T> replies = new ConcurrentHashMap<>();
    runRequests(
        sites, site -> List.of(siteClient -> replies.put(site, request.apply(siteClient, site))));
    return new TreeMap<>(replies);
  }

  /**
   * Runs the idempotent requests that {@code planner} returns for each site, and then throws their
   * failures. A site's other requests continue after a conflict or a refused date.
   */
  void runRequests(
      Collection<String> sites, Function<String, List<Consumer<BordermineClient>>> planner) {
    Queue<BordermineException> failures = new ConcurrentLinkedQueue<>();
    CompletableFuture.allOf(
            startPhases(sites, site -> List.of(planner.apply(site)), failures)
                .values()
                .toArray(CompletableFuture<?>[]::new))
        .join();
    if (!failures.isEmpty()) {
      throw summarizeFailures(failures);
    }
  }

  /**
   * Like {@link #runRequests}, but returns the task of each site, which adds its errors to {@code
   * failures}. Each list of a site's requests starts when the previous one has ended.
   */
  Map<String, CompletableFuture<?>> startPhases(
      Collection<String> sites,
      Function<String, List<List<Consumer<BordermineClient>>>> planner,
      Queue<BordermineException> failures) {
    int workersPerSite = Math.ceilDiv(parallelism, Math.max(1, sites.size()));
    Consumer<String> task =
        site -> {
          List<Queue<Consumer<BordermineClient>>> phases = new ArrayList<>();
          recordFailure(
              site,
              phases,
              failures,
              () ->
                  planner
                      .apply(site)
                      .forEach(phase -> phases.add(new ConcurrentLinkedQueue<>(phase))));
          for (Queue<Consumer<BordermineClient>> phase : phases) {
            startTasks(
                    Collections.nCopies(workersPerSite, site),
                    _ -> drainRequests(site, phase, phases, failures))
                .join();
          }
        };
    Map<String, CompletableFuture<?>> tasks = new TreeMap<>();
    sites.forEach(site -> tasks.put(site, startTasks(List.of(site), task)));
    return tasks;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void drainRequests(
      String site,
      Queue<Consumer<BordermineClient>> requests,
      List<? extends Queue<?>> phases,
      Queue<BordermineException> failures) {
    Stream.generate(requests::poll)
        .takeWhile(Objects::nonNull)
        .forEach(request -> recordFailure(site, phases, failures, () -> sendRequest(request)));
  }

  private void sendRequest(Consumer<BordermineClient> request) {
    permits.acquireUninterruptibly();
    try {
      request.accept(singleAttemptClient);
      return;
    } catch (BordermineException e) {
      if (e.getCode().getHttpStatus() != ErrorCode.UNAVAILABLE.getHttpStatus()) {
        throw e;
      }
    } finally {
      permits.release();
    }
    request.accept(client);
  }

  private void recordFailure(
      String site,
      List<? extends Queue<?>> remainingRequests,
      Queue<BordermineException> failures,
      Runnable task) {
    try {
      task.run();
    } catch (BordermineException e) {
      failures.add(new BordermineException(e.getCode(), "site " + site + ": " + e.getMessage()));
      if (e.getCode() != ErrorCode.BATCH_CONFLICT && e.getCode() != ErrorCode.OUTSIDE_WINDOW) {
        remainingRequests.forEach(Queue::clear);
      }
    }
  }

  /** Joins {@code failures}, which is not empty, under the code of the first. */
  static BordermineException summarizeFailures(Queue<BordermineException> failures) {
    List<String> messages =
        failures.stream()
            .map(failure -> String.valueOf(failure.getMessage()))
            .distinct()
            .sorted()
            .toList();
    String message =
        messages.stream().limit(MAX_REPORTED_FAILURES).collect(Collectors.joining("\n  "));
    if (messages.size() > MAX_REPORTED_FAILURES) {
      message += "\n  and %d more".formatted(messages.size() - MAX_REPORTED_FAILURES);
    }
    return new BordermineException(failures.element().getCode(), message);
  }

  private CompletableFuture<?> startTasks(Collection<String> sites, Consumer<String> task) {
    return CompletableFuture.allOf(
        sites.stream()
            .map(site -> CompletableFuture.runAsync(() -> task.accept(site), threads))
            .toArray(CompletableFuture<?>[]::new));
  }
}
