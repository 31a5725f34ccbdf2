package io.bordermine.coordinator.api;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetDifference;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/watch}. A resume token is the fingerprint of the client's set, so any
 * coordinator can tell that the set is unchanged. It also identifies the stored copy of that set.
 */
record WatchEndpoint(ApiServices services) {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  void handleWatch(Context context) throws IOException, InterruptedException, ExecutionException {
    var request =
        WatchRequest.readParameters(RequestParameters.readBody(context), services.catalog().get());
    services.results().checkCapacity(request.view());
    JsonLineStream stream = new JsonLineStream(context, HEARTBEAT_INTERVAL);
    try (var subscription = new Subscription(context, request, stream)) {
      services
          .disclosure()
          .checkRequest(context, request.threshold(), QueryParameters.DEFAULT_TIMEOUT, stream);
      subscription.streamChanges();
    } catch (RuntimeException e) {
      stream.writeError(ErrorResponses.toPublicError(e));
    }
  }

  /** Matching itemsets, and how they differ from the client's; null if they do not. */
  private record Comparison(
      ItemsetTable current, String fingerprint, @Nullable ItemsetDifference difference) {}

  private final class Subscription implements AutoCloseable {
    private final WatchRequest request;
    private final JsonLineStream stream;
    private final ClientConnection connection;
    private final Disclosure disclosure;
    private String resumeToken;

    /** The set that the client holds, if it is known. */
    private ResultStore.@Nullable Lease clientSet;

    /** Null before the first line. */
    private @Nullable List<String> lastUnreachableSites;

    private boolean lastExact;

    Subscription(Context context, WatchRequest request, JsonLineStream stream) {
      this.request = request;
      this.stream = stream;
      connection = ClientConnection.of(context);
      disclosure = services.disclosure().getDisclosure(context);
      resumeToken = request.resumeToken();
      clientSet = services.results().findResult(getSetId(resumeToken));
    }

    /** An analyst never resumes from the set of an administrator. */
    private String getSetId(String token) {
      return token + "/" + disclosure.minDisclosedCount();
    }

    void streamChanges() {
      AnswerQueue answers = new AnswerQueue();
      Cancellable watch =
          services
              .engine()
              .watchThreshold(
                  request.threshold(), request.allowLag(), QueryEngine.Scope.ALL, answers);
      try {
        while (true) {
          try (var session = services.workspace().openSession(connection)) {
            prepareOutput(answers.awaitAnswer(stream), session).run();
          }
        }
      } finally {
        watch.cancel();
      }
    }

    /** Returns the writes for {@code answer}. They may block, so they do not refer to it. */
    private Runnable prepareOutput(Answer answer, ResultWorkspace.Session session) {
      List<String> unreachableSites = answer.unreachableSites();
      if (!answer.isExact() && request.allowLag() != QueryEngine.AllowLag.UNREACHABLE) {
        return () -> stream.reportAwaitedSites(unreachableSites);
      }
      Comparison comparison = compareAnswer(answer, session);
      ItemsetDifference difference = comparison.difference();
      if (difference == null
          && unreachableSites.equals(lastUnreachableSites)
          && answer.isExact() == lastExact) {
        return () -> stream.reportAwaitedSites(List.of());
      }
      Map<String, Object> line =
          ReplyFields.createLine(difference != null && clientSet == null ? "snapshot" : "change");
      ResultStore.Lease currentSet =
          services
              .results()
              .addItemsets(
                  getSetId(comparison.fingerprint()), comparison.current(), session.getExecutor());
      close();
      clientSet = currentSet;
      resumeToken = comparison.fingerprint();
      lastUnreachableSites = unreachableSites;
      lastExact = answer.isExact();

      line.put("resumeToken", resumeToken);
      line.putAll(ReplyFields.describeAnswer(answer));
      if (!lastExact) {
        line.put("unlistedUpperBound", disclosure.maskUpperBound(answer.unlistedUpperBound()));
      }
      session.reserveReply(
          difference == null
              ? 0
              : difference.added().getRowCount() + difference.removed().getRowCount(),
          lastExact);
      Map<String, Iterable<ResultColumns>> tables =
          difference == null
              ? Map.of("added", List.of(), "removed", List.of())
              : Map.of(
                  "added",
                  List.of(
                      ResultColumns.ofItemsets(
                          difference.added(), answer.basketCount(), request.nameCatalog())),
                  "removed",
                  List.of(ResultColumns.ofItems(difference.removed(), request.nameCatalog())));
      return () -> {
        stream.reportAwaitedSites(List.of());
        stream.writeLine(line, tables);
      };
    }

    private Comparison compareAnswer(Answer answer, ResultWorkspace.Session session) {
      ResultRows previous = clientSet == null ? null : clientSet.getResult().rows();
      try (var lease =
          services
              .results()
              .addAnswer(
                  null, answer, QueryEngine.Scope.ALL, request.view(), session.getExecutor())) {
        return session.analyzeResult(
            lease.getResult().applyDisclosure(disclosure),
            previous == null ? 0 : previous.getRowCount(),
            matches -> {
              ItemsetTable current = matches.toTable();
              String fingerprint = ItemsetDifference.computeFingerprint(current);
              if (fingerprint.equals(resumeToken)) {
                return new Comparison(current, fingerprint, null);
              }
              ItemsetTable before =
                  previous == null ? matches.getPage(0, 0).toTable() : previous.readTable();
              return new Comparison(
                  current, fingerprint, ItemsetDifference.compareTables(before, current));
            });
      }
    }

    @Override
    public void close() {
      if (clientSet != null) {
        clientSet.close();
      }
    }
  }
}
