package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.RequestMemory;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.disclosure.AuditLog;
import io.bordermine.coordinator.api.disclosure.Permit;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.RestrictedSearch;
import io.bordermine.core.analysis.SearchRestriction;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.core.analysis.TopKSearch;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.bordermine.server.LatencyTimers;
import io.javalin.http.Context;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/queries}. */
public final class QueryEndpoint {

  /** Few itemsets are this frequent in retail data, and dense data rarely exceeds the limit. */
  private static final double INITIAL_TOP_K_SUPPORT = 0.1;

  /** Rows of a warm tier are cheap, and the filters may reject most of them. */
  private static final long TOP_K_SPARE_RATIO = 2;

  private static final int MIN_TOP_K_ROWS = 2000;

  private final ApiServices services;
  private final String coordinatorId;
  private final MeterRegistry metrics;
  private final Timer firstAnswerTimer;
  private final Timer exactAnswerTimer;
  private final Map<Progress.Stage, Timer> stageTimers = new EnumMap<>(Progress.Stage.class);

  public QueryEndpoint(ApiServices services, String coordinatorId, MeterRegistry metrics) {
    this.services = services;
    this.coordinatorId = coordinatorId;
    this.metrics = metrics;
    firstAnswerTimer = createTimer("bordermine.query.first.answer", metrics);
    exactAnswerTimer = createTimer("bordermine.query.exact.answer", metrics);
    for (Progress.Stage stage : Progress.Stage.values()) {
      stageTimers.put(
          stage, createTimer("bordermine.query.stage", metrics, "stage", stage.getLabel()));
    }
  }

  private static Timer createTimer(String name, MeterRegistry metrics, String... tags) {
    return LatencyTimers.createBuilder(
            name, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000, 15_000, 30_000, 120_000)
        .tags(tags)
        .register(metrics);
  }

  public void handleQuery(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context);
    try (var auditLine = services.audit().startRecording(context, parameters.getFields())) {
      var request =
          QueryRequest.readParameters(
              parameters, services.scopes().readScope(context, parameters, "scope"));
      if (request.values()) {
        services.disclosure().checkValues(context);
      }
      // Other queries wait for the sites, and send heartbeats, before they are submitted.
      if (request.threshold().isEmpty() || parameters.getFields().has("scope")) {
        auditLine.close();
      }
      runExecution(new Execution(context, request, auditLine));
    }
  }

  private void runExecution(Execution execution) {
    try (var _ = execution.stream;
        var _ = execution.auditLine) {
      services
          .results()
          .checkCapacity(execution.connection.getClientId(), execution.request.view());
      execution.runQuery();
    } catch (RuntimeException e) {
      BordermineException error = ErrorResponses.toPublicError(e);
      boolean cancelled = e instanceof ClientConnection.DisconnectedException;
      String code = cancelled ? "CANCELLED" : error.getCode().name();
      metrics.counter("bordermine.query.errors", "code", code).increment();
      execution.stream.writeError(error);
    } finally {
      execution.replaceSentResult(null);
      execution
          .stages
          .getStageNanos()
          .forEach((stage, nanos) ->
              requireNonNull(stageTimers.get(stage)).record(Duration.ofNanos(nanos)));
    }
  }

  /** An answer without its snapshot, whose arrays a slow client would keep on the heap. */
  private record StoredAnswer(
      String resultId,
      Map<String, Object> fields,
      long minCount,
      long basketCount,
      long expiredBasketCount,
      boolean converged,
      boolean last) {}

  /** One query. */
  private final class Execution implements RestrictedSearch.Searcher<StoredAnswer> {
    private final long startNanos = System.nanoTime();
    private final StageTimer stages = new StageTimer();
    private final Context context;
    private final AuditLog.PendingLine auditLine;
    private final ClientConnection connection;
    private final JsonLineStream stream;
    private final QueryRequest request;

    private final Disclosure disclosure;
    private @Nullable Permit permit;
    private @Nullable Cancellable lastQuery;
    private boolean answered;
    private SearchRestriction restriction;

    /** Whether its bounds could be wider than those that a refused search has sent, or wrong. */
    private boolean omitsInterimAnswers;

    /** Whether a step of a topK search was refused by counts that a slow site has outdated. */
    private boolean hasEarlyRefusal;

    private boolean awaitsSlowSites;

    /** The result of the last line, which the client may need if the query fails much later. */
    private ResultStore.@Nullable Lease sentResult;

    Execution(Context context, QueryRequest request, AuditLog.PendingLine auditLine) {
      this.auditLine = auditLine;
      this.context = context;
      this.request = request;
      restriction = SearchRestriction.ofFilter(request.view().filter());
      connection = ClientConnection.of(context);
      stream = JsonLineStream.openForAnswer(context, request.heartbeats(), stages);
      disclosure = services.disclosure().getDisclosure(context);
    }

    void replaceSentResult(ResultStore.@Nullable Lease lease) {
      if (sentResult != null) {
        sentResult.close();
      }
      sentResult = lease;
    }

    void runQuery() {
      Threshold threshold = request.threshold().orElse(null);
      permit =
          services
              .disclosure()
              .checkRequest(
                  context,
                  threshold,
                  request.scope().engineScope(),
                  request.timeout(),
                  stream::keepAlive);
      writeAnswer(runSearch(threshold));
    }

    /** A topK search mostly succeeds above a refused threshold, so only its repeat waits. */
    private StoredAnswer runSearch(@Nullable Threshold threshold) {
      ResultView view = request.view();
      var search = new RestrictedSearch(view.filter(), view.catalog(), view.topK());
      try {
        return search.runSearch(threshold, this);
      } catch (BordermineException e) {
        if (e.getCode() != ErrorCode.RESULT_TOO_LARGE || !hasEarlyRefusal) {
          throw e;
        }
        awaitsSlowSites = true;
        return search.runSearch(threshold, this);
      }
    }

    @Override
    public StoredAnswer searchItemsets(@Nullable Threshold threshold, SearchRestriction next) {
      // The bounds of a shorter search do not hold for the longer itemsets.
      boolean isShortened =
          next.maxLength() < SearchRestriction.ofFilter(request.view().filter()).maxLength();
      omitsInterimAnswers = answered || isShortened;
      restriction = next;
      StoredAnswer last =
          threshold == null
              ? searchTopK()
              : awaitLastAnswer(threshold, answer -> isShortened && answer.converged());
      // The handle retains the content of an approximate answer, and the last write may block.
      lastQuery = null;
      return last;
    }

    @Override
    public boolean testMatches(StoredAnswer answer, Predicate<ItemsetSelection> test) {
      return analyzeMatches(answer, test::test);
    }

    private StoredAnswer searchTopK() {
      int topK = request.view().topK();
      long lowestMinCount = disclosure.minDisclosedCount();
      // While a site is unreachable, the search goes on from each converged answer.
      Predicate<StoredAnswer> needsLowerThreshold =
          answer ->
              answer.converged()
                  && answer.minCount() > lowestMinCount
                  && countMatches(answer) < topK;
      AtomicReference<StoredAnswer> lastAnswer = new AtomicReference<>();
      TopKSearch.findMinCount(
          topK,
          estimateTopSupport(topK),
          lowestMinCount,
          threshold -> {
            StoredAnswer answer =
                awaitLastAnswer(
                    requireNonNull(permit).raiseThreshold(threshold), needsLowerThreshold);
            if (answer.minCount() < lowestMinCount) {
              answer = awaitLastAnswer(new Threshold.MinCount(lowestMinCount), needsLowerThreshold);
            }
            lastAnswer.set(answer);
            return new TopKSearch.Attempt(
                answer.minCount(), countMatches(answer), answer.expiredBasketCount());
          });
      return requireNonNull(lastAnswer.get());
    }

    private int countMatches(StoredAnswer answer) {
      return analyzeMatches(answer, ItemsetSelection::getRowCount);
    }

    private <T> T analyzeMatches(StoredAnswer answer, Function<ItemsetSelection, T> analysis) {
      try (var lease = services.leaseNewResult(answer.resultId());
          var session = services.workspace().openSession(connection)) {
        return session.analyzeResult(lease.getResult(), 0, analysis);
      }
    }

    /** Each threshold that is too high costs a round trip to every site, or another build. */
    private double estimateTopSupport(int topK) {
      int maxRows = Math.clamp(TOP_K_SPARE_RATIO * topK, MIN_TOP_K_ROWS, Integer.MAX_VALUE);
      Optional<Double> support =
          estimateSupport(QueryEngine.Restriction.of(restriction), topK, maxRows);
      if (support.isPresent()) {
        return support.get();
      }
      var partners = new QueryEngine.Restriction(List.of(), restriction.maxLength());
      return estimateSupport(partners, topK, topK).orElse(INITIAL_TOP_K_SUPPORT)
          * Math.min(1, fetchIncludedSupport());
    }

    private Optional<Double> estimateSupport(
        QueryEngine.Restriction searched, int minRows, int maxRows) {
      // The answer's minCount would show the counts of a tier, which no permit has checked.
      if (!disclosure.equals(Disclosure.UNRESTRICTED)) {
        return Optional.empty();
      }
      return connection.awaitEngine(
          services
              .engine()
              .estimateSupport(
                  request.scope().engineScope(),
                  searched,
                  new QueryEngine.RowTarget(minRows, maxRows, disclosure.minDisclosedCount())),
          stream::keepAlive);
    }

    /** Returns the support of the included items, which no match exceeds. It is above 0. */
    private double fetchIncludedSupport() {
      List<String> include = request.view().filter().include().stream().distinct().toList();
      if (include.isEmpty()) {
        return 1;
      }
      var countRequest =
          new QueryEngine.CountRequest(
              List.of(include),
              QueryEngine.AllowLag.UNREACHABLE,
              request.timeout(),
              request.scope().engineScope(),
              null);
      Collection<QueryEngine.SiteCounts> sites =
          requireNonNull(permit)
              .hideUncheckedSites(
                  connection.awaitEngine(
                      services.engine().countItemsets(countRequest, stages::recordProgress),
                      stream::keepAlive))
              .countsBySite()
              .values();
      // The search must not depend on a masked count.
      return (double)
              Math.max(
                  disclosure.minDisclosedCount(),
                  sites.stream().mapToLong(site -> site.lower()[0]).sum())
          / Math.max(1, sites.stream().mapToLong(QueryEngine.SiteCounts::basketCount).sum());
    }

    /** Streams the answers before the one that ends the query or satisfies {@code endsEarly}. */
    StoredAnswer awaitLastAnswer(Threshold threshold, Predicate<StoredAnswer> endsEarly) {
      for (boolean isRepeat = false; ; isRepeat = true) {
        try {
          return streamAnswers(threshold, endsEarly, isRepeat);
        } catch (AnswerQueue.DroppedAnswerException e) {
          // The client reads again, and gets the answer of a later cut.
        } catch (BordermineException e) {
          hasEarlyRefusal |= e.getCode() == ErrorCode.RESULT_TOO_LARGE && !e.getSites().isEmpty();
          throw e;
        }
      }
    }

    /** A repeat writes only converged answers, so that its slow client does not block it again. */
    private StoredAnswer streamAnswers(
        Threshold threshold, Predicate<StoredAnswer> endsEarly, boolean isRepeat) {
      QueryEngine.Query query =
          request.toEngineQuery(
              threshold,
              restriction,
              QueryParameters.computeRemainingTime(request.timeout(), startNanos),
              disclosure,
              request.threshold().isEmpty() && !awaitsSlowSites);
      AnswerQueue answers = new AnswerQueue(services.pendingAnswers(), stages);
      Cancellable running =
          lastQuery == null
              ? services.engine().submitQuery(query, answers)
              : services.engine().continueQuery(lastQuery, query, answers);
      lastQuery = running;
      try (answers) {
        // The write overlaps the probe.
        auditLine.close();
        while (true) {
          StoredAnswer answer = storeAnswer(query, awaitCheckedAnswer(query, answers));
          if (answer.last() || endsEarly.test(answer)) {
            return answer;
          }
          // An older cut may have too few baskets for a support that the last cut permits.
          if (!omitsInterimAnswers
              && (!isRepeat || answer.converged())
              && disclosure.permitsThreshold(answer.minCount(), answer.basketCount())) {
            writeAnswer(answer);
          }
        }
      } finally {
        running.cancel();
      }
    }

    /** Skips the interim answers that the token may not see yet. */
    private Answer awaitCheckedAnswer(QueryEngine.Query query, AnswerQueue answers) {
      while (true) {
        Answer answer = answers.awaitAnswer(stream);
        services.scopes().checkNoRepeatedChange(request.scope());
        Permit checked = requireNonNull(permit);
        // A late site arrives sooner than the answer without its pool.
        if (query.endsWith(answer)
            || (answer.converged() && !answer.unreachableSites().isEmpty())) {
          answer = services.createFilter(checked, stream, stages).withholdSites(query, answer);
        } else if (!checked.selectWithheldSites(answer).isEmpty()) {
          continue;
        }
        if (query.endsWith(answer)) {
          checked.checkAnswer(answer);
          return answer;
        }
        if (checked.listUncheckedSites(answer).isEmpty()) {
          return answer;
        }
      }
    }

    private StoredAnswer storeAnswer(QueryEngine.Query query, Answer answer) {
      String resultId = ResultEndpoints.createResultId(coordinatorId);
      Map<String, Object> fields = ReplyFields.describeAnswer(answer, request.scope());
      fields.putAll(requireNonNull(permit).describeUntagged(answer));
      fields.putAll(request.scope().describeMixedValues(request.view().filter()));
      String description =
          ResultDescription.encodeFields(answer.isExact(), request.selection(), fields);
      try (var session = services.workspace().openSession(connection)) {
        session.admitAnswer(answer.listing(), stream::keepAlive);
        try (var lease =
            services
                .results()
                .addAnswer(
                    resultId,
                    description,
                    answer,
                    request.scope().engineScope(),
                    request.view(),
                    restriction.excludedItems().isEmpty() ? answer.restriction().maxLength() : 0,
                    session.getOwner())) {
          requireNonNull(permit).retainCut(lease, answer);
          lease.setBaskets(request.scope().engineScope(), answer.toAnsweredCut());
        }
      }
      return new StoredAnswer(
          resultId,
          fields,
          answer.minCount(),
          answer.basketCount(),
          answer.cut().positions().values().stream().mapToLong(SitePosition::expiredBaskets).sum(),
          answer.converged(),
          query.endsWith(answer));
    }

    void writeAnswer(StoredAnswer answer) {
      try (var lease = services.leaseNewResult(answer.resultId());
          var session = services.workspace().openSession(connection)) {
        Result result = lease.getResult().applyDisclosure(disclosure);
        boolean exact = result.rows().exact();
        ResultWorkspace.Page page = session.readPage(result, request.inlinePage());
        Map<String, Object> line = JsonLineStream.createLine(exact ? "exact" : "approximate");
        line.put("resultId", answer.resultId());
        line.putAll(answer.fields());
        line.putAll(ResultDescription.describeSize(result, page));
        var tables = Map.of("itemsets", request.inlinePage().toColumns(page, result.basketCount()));
        if (answer.last()) {
          stream.writeLastLine(
              line,
              request.values()
                  ? Map.of("itemsets", List.of(readValues(lease, session, line)))
                  : tables);
        } else {
          stream.writeInterimLine(line, tables);
        }
        if (!answered) {
          firstAnswerTimer.record(getElapsedTime());
        }
        if (exact) {
          exactAnswerTimer.record(getElapsedTime());
        }
        answered = true;
        replaceSentResult(services.leaseNewResult(answer.resultId()));
      }
    }

    /**
     * Adds the fields that describe the values to {@code line}. An exact answer needs every site,
     * unless {@code allowLag} permits unreachable ones.
     */
    private ResultColumns readValues(
        ResultStore.Lease lease, ResultWorkspace.Session session, Map<String, Object> line) {
      var source =
          new SiteMeasures(
              services,
              context,
              lease,
              requireNonNull(lease.findBaskets()),
              request.timeout(),
              stream::keepAlive);
      MeasureRequest.ValuedPage page =
          new MeasureRequest(
                  new ExtraMeasures(true, false, null, SortOrder.DESC),
                  source,
                  RequestMemory.of(context))
              .readPage(session, lease.getResult(), request.inlinePage());
      List<String> uncountedSites = page.values().uncountedSites();
      if (lease.getResult().rows().exact()
          && request.allowLag() != QueryEngine.AllowLag.UNREACHABLE) {
        MeasureRequest.checkComplete(uncountedSites);
      }
      line.putAll(MeasureRequest.describeMeasures(page.values(), uncountedSites));
      return page.columns();
    }

    private Duration getElapsedTime() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }
}
