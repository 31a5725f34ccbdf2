package io.bordermine.coordinator.api;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetDifference;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/watch}. A resume token is the fingerprint of the client's set, so any
 * coordinator can tell that the set is unchanged. It is also the id under which that set is stored.
 */
record WatchEndpoint(
    QueryEngine engine,
    ResultStore results,
    DisclosurePolicy disclosurePolicy,
    Supplier<ItemCatalog> catalog) {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  void handleWatch(Context context) throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context);
    var threshold = QueryParameters.readThreshold(parameters);
    ItemCatalog currentCatalog = catalog.get();
    ResultView view =
        new ResultView(
            QueryParameters.readFilter(parameters, currentCatalog),
            currentCatalog,
            ResultView.NO_TOP_K,
            disclosurePolicy.getDisclosure(context));
    boolean includeNames = parameters.getBoolean("names");
    String resumeToken = parameters.findText("resumeToken").orElse("");
    parameters.rejectUnknownNames();
    if (threshold.isEmpty()) {
      throw Validation.createError("one of minSupport and minCount is required");
    }
    if (!resumeToken.matches("([0-9a-f]{32})?")) {
      throw Validation.createError(
          "resumeToken must be copied from a watch line, but is '" + resumeToken + "'");
    }
    results.checkCapacity();
    JsonLineStream stream = new JsonLineStream(context);
    try (var subscription = new Subscription(stream, view, includeNames, resumeToken)) {
      disclosurePolicy.checkRequest(context, threshold.get(), QueryParameters.DEFAULT_TIMEOUT);
      subscription.streamChanges(threshold.get(), new ClientConnection(context));
    } catch (RuntimeException e) {
      stream.writeError(ErrorResponses.toPublicError(e));
    }
  }

  private final class Subscription implements AutoCloseable {
    private final JsonLineStream stream;
    private final ResultView view;
    private final @Nullable ItemCatalog nameCatalog;
    private String resumeToken;

    /** The set that the client holds, if it is known. */
    private ResultStore.@Nullable Lease clientSet;

    private boolean answered;
    private long lastLineNanos = System.nanoTime();

    Subscription(JsonLineStream stream, ResultView view, boolean includeNames, String resumeToken) {
      this.stream = stream;
      this.view = view;
      this.nameCatalog = includeNames ? view.catalog() : null;
      this.resumeToken = resumeToken;
      clientSet = results.findResult(getSetId(resumeToken));
    }

    /** An analyst never resumes from the set of an administrator. */
    private String getSetId(String token) {
      return token + "_" + view.disclosure().minDisclosedCount();
    }

    void streamChanges(Threshold threshold, ClientConnection connection) {
      AnswerQueue answers = new AnswerQueue();
      Cancellable watch =
          engine.watchThreshold(
              threshold, QueryEngine.AllowLag.SLOW, QueryEngine.Scope.ALL, answers);
      try {
        while (true) {
          Answer answer = answers.pollAnswer(connection);
          if (answer != null && answer.isExact()) {
            writeChange(answer);
          }
          if (System.nanoTime() - lastLineNanos > HEARTBEAT_INTERVAL.toNanos()) {
            writeLine(ReplyFields.createLine("heartbeat"), Map.of());
          }
        }
      } finally {
        watch.cancel();
      }
    }

    private void writeChange(Answer answer) {
      view.disclosure().checkThreshold(answer.minCount(), answer.cut().getBasketCount());
      FrequentItemsets itemsets = ResultStore.toItemsets(answer);
      ItemsetSelection matches = view.selectMatches(itemsets);
      ItemsetTable current = matches.toTable();
      String fingerprint = ItemsetDifference.computeFingerprint(current);
      boolean unchanged = fingerprint.equals(resumeToken);
      if (unchanged && answered) {
        return;
      }
      ItemsetSelection previous = unchanged ? matches : null;
      if (previous == null && clientSet != null) {
        previous = clientSet.loadSelection();
      }
      ItemsetDifference difference =
          ItemsetDifference.compareTables(
              (previous == null ? matches.getPage(0, 0) : previous).toTable(), current);
      ResultStore.Lease currentSet = results.addResult(getSetId(fingerprint), itemsets, view);
      close();
      clientSet = currentSet;
      resumeToken = fingerprint;
      answered = true;

      Map<String, Object> line = ReplyFields.createLine(previous == null ? "snapshot" : "change");
      line.put("resumeToken", resumeToken);
      line.putAll(ReplyFields.describeAnswer(answer));
      writeLine(
          line,
          Map.of(
              "added",
              ResultColumns.ofItemsets(difference.added(), itemsets.getBasketCount(), nameCatalog),
              "removed",
              ResultColumns.ofItems(difference.removed(), nameCatalog)));
    }

    private void writeLine(Map<String, Object> fields, Map<String, ResultColumns> tables) {
      stream.writeLine(fields, tables);
      lastLineNanos = System.nanoTime();
    }

    @Override
    public void close() {
      if (clientSet != null) {
        clientSet.close();
      }
    }
  }
}
