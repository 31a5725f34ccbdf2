package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.TreeDownload;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.replay.ResultSpool.Chunk;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One analyst, with an HTTP client of its own so that downloads share no selector thread. */
final class Analyst implements AutoCloseable {
  private static final long MAX_REFUSAL_NANOS = Duration.ofSeconds(3).toNanos();

  /** The coordinator keeps a result for 60 seconds. */
  private static final long MAX_DOWNLOAD_DELAY_NANOS = Duration.ofSeconds(45).toNanos();

  private final Scenario scenario;
  private final boolean usesTrees;
  private final BordermineClient client;
  private final ResultSpool spool;
  private final Supplier<String> phaseName;
  private volatile boolean repeated;

  /** What is kept of a query for the check. */
  enum Retention {
    /** Only the fields of each answer, without itemsets. */
    HEADERS,
    RESULTS,
    /** Whole results, of a query that is not part of the analysts' mix. */
    PROBE
  }

  /** The answer at which a query ends. */
  enum Goal {
    /** Without the unreachable sites. */
    CONVERGED,
    EXACT,
    /** Exact without a lagging site, and with the default timeout. */
    CURRENT
  }

  Analyst(
      Scenario scenario,
      boolean usesTrees,
      ClientSettings settings,
      ResultSpool spool,
      Supplier<String> phaseName) {
    this.scenario = scenario;
    this.usesTrees = usesTrees;
    this.spool = spool;
    this.phaseName = phaseName;
    this.client = new BordermineClient(settings).withFailureListener(this::handleFailure);
  }

  private void handleFailure(BordermineException failure) {
    if (failure.getCode() == ErrorCode.OVERLOADED && scenario.workload().hasTargets()) {
      throw failure;
    }
    repeated = true;
  }

  /**
   * Times a query up to the last byte of its whole final result. The results of earlier answers are
   * downloaded after the timed part, unless they would expire before it ends.
   */
  QuerySample runQuery(Request request, boolean cold, Goal goal, Retention retention) {
    boolean outage = goal == Goal.CONVERGED;
    String allowLag = goal == Goal.CURRENT ? "none" : scenario.allowLag();
    int timeoutSeconds =
        goal == Goal.CURRENT
            ? Scenario.DEFAULT_QUERY_TIMEOUT_SECONDS
            : scenario.queryTimeoutSeconds();
    Map<String, Object> fields = request.toFields();
    fields.put("allowLag", allowLag);
    fields.put("timeoutMs", timeoutSeconds * 1000L);
    if (outage) {
      fields.put("stopWhenConverged", true);
    }
    if (scenario.workload().hasTargets()) {
      fields.put("heartbeats", true);
    }
    AnswerRecorder recorder =
        new AnswerRecorder(retention != Retention.HEADERS, usesTrees && !request.hasFilters());
    String phase = phaseName.get();
    repeated = false;
    long sentNanos = System.nanoTime();
    List<List<Chunk>> body = null;
    String error = null;
    try (var _ = recorder.download) {
      body =
          client.runQueryAndDownload(
              fields,
              line -> recorder.addAnswer(line, line.isExact() || (outage && line.converged())),
              line -> recorder.downloadResult(line, recorder.download));
    } catch (BordermineException e) {
      boolean expected =
          request.label().equals(Request.MISTYPED) && e.getCode() == ErrorCode.RESULT_TOO_LARGE;
      if (!expected) {
        error = e.getCode() + ": " + e.getMessage();
      } else if (System.nanoTime() - sentNanos > MAX_REFUSAL_NANOS) {
        error = e.getCode() + ": a mistyped threshold was refused after more than 3 s";
      }
    }
    long completedNanos = System.nanoTime();
    return new QuerySample(
        phase,
        request,
        allowLag,
        cold,
        retention == Retention.PROBE,
        repeated,
        sentNanos,
        completedNanos,
        recorder.collectAnswers(body),
        error);
  }

  @Override
  public void close() {
    client.close();
  }

  /** The answers of one query. */
  private final class AnswerRecorder {
    final TreeDownload<List<List<Chunk>>> download;
    private final boolean retain;
    private final boolean prefersTree;
    private final List<CompletableFuture<ReceivedAnswer>> answers = new ArrayList<>();
    private final CountDownLatch completed = new CountDownLatch(1);
    private boolean streamEnded;

    AnswerRecorder(boolean retain, boolean prefersTree) {
      this.retain = retain;
      this.prefersTree = prefersTree;
      download = new TreeDownload<>(client, this::readBody);
    }

    /** Returns the bodies of {@code base}, if there is one, followed by this one. */
    private List<List<Chunk>> readBody(InputStream body, @Nullable List<List<Chunk>> base)
        throws IOException {
      List<Chunk> chunks = retain ? spool.readBody(body) : spool.discardBody(body);
      return base == null
          ? List.of(chunks)
          : Stream.concat(base.stream(), Stream.of(chunks)).toList();
    }

    void addAnswer(QueryAnswer line, boolean last) {
      ReceivedAnswer answer =
          new ReceivedAnswer(System.nanoTime(), retain ? line : removeItemsets(line), null);
      if (prefersTree) {
        download.acceptAnswer(line);
      }
      if (streamEnded) {
        repeated = true;
      }
      streamEnded = last;
      answers.add(
          retain && !last
              ? CompletableFuture.supplyAsync(
                  () -> downloadEarlierAnswer(answer), Thread::startVirtualThread)
              : CompletableFuture.completedFuture(answer));
    }

    private static QueryAnswer removeItemsets(QueryAnswer line) {
      return new QueryAnswer(
          line.status(),
          line.resultId(),
          line.cut(),
          line.basketCount(),
          line.minCount(),
          line.itemsetCount(),
          line.unlistedUpperBound(),
          line.laggingSites(),
          line.unreachableSites(),
          List.of(),
          line.converged(),
          line.catalogVersion(),
          line.stageMillis(),
          line.basketCountBounds(),
          line.mixedValues(),
          line.untaggedBasketCount(),
          line.untaggedBasketCountBounds(),
          line.sitesWithoutBaskets(),
          line.unvaluedBasketCount());
    }

    List<List<Chunk>> downloadResult(QueryAnswer line, TreeDownload<List<List<Chunk>>> tree) {
      return Optional.of(line.resultId())
          .filter(_ -> prefersTree)
          .flatMap(tree::findTree)
          .orElseGet(() ->
              client.downloadResult(
                  line.resultId(), Map.of("format", "ndjson"), body -> readBody(body, null)));
    }

    private ReceivedAnswer downloadEarlierAnswer(ReceivedAnswer answer) {
      Tasks.waitUntil(answer.receivedNanos() + MAX_DOWNLOAD_DELAY_NANOS, completed);
      // One download at a time, like an analyst.
      synchronized (this) {
        try {
          return attachResult(
              answer, downloadResult(answer.line(), new TreeDownload<>(client, this::readBody)));
        } catch (BordermineException e) {
          // The report counts this answer as partially checked.
          return answer;
        }
      }
    }

    private ReceivedAnswer attachResult(ReceivedAnswer answer, List<List<Chunk>> body) {
      return new ReceivedAnswer(
          answer.receivedNanos(), answer.line(), spool.storeResult(answer.line().resultId(), body));
    }

    List<ReceivedAnswer> collectAnswers(@Nullable List<List<Chunk>> lastBody) {
      completed.countDown();
      List<ReceivedAnswer> collected =
          new ArrayList<>(answers.stream().map(CompletableFuture::join).toList());
      if (retain && lastBody != null) {
        collected.add(attachResult(collected.removeLast(), lastBody));
      }
      return collected;
    }
  }
}
