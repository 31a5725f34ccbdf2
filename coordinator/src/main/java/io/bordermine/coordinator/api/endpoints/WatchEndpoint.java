package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.RequestMemory;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.disclosure.Permit;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.coordinator.api.http.JsonLineStream;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.api.http.StageTimer;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetDifference;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code POST /v1/watch}. A resume token is the fingerprint of the client's set, so any
 * coordinator can tell that the set is unchanged. It also identifies the stored copy of that set.
 */
public record WatchEndpoint(ApiServices services) {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  /** A name in a scope's list and set. */
  private static final long BYTES_PER_SITE = 128;

  private record ParsedBody(ResolvedScope scope, WatchRequest request) {}

  /** The tree of the body is unreachable once this returns. */
  private ParsedBody parseBody(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = services.readAuditedBody(context);
    ResolvedScope scope = services.scopes().readScope(context, parameters, "scope");
    return new ParsedBody(scope, WatchRequest.readParameters(parameters, scope.catalog()));
  }

  public void handleWatch(Context context)
      throws IOException, InterruptedException, ExecutionException {
    ResolvedScope scope;
    WatchRequest request;
    {
      // The first scope must not keep its catalog on the heap after that has been replaced.
      ParsedBody body = parseBody(context);
      scope = body.scope();
      request = body.request();
    }
    int siteCount = Objects.requireNonNullElse(scope.request().sites(), List.of()).size();
    RequestMemory.of(context)
        .retainForWatch(
            ResultView.estimateByteCount(request.filter()) + BYTES_PER_SITE * siteCount);
    services
        .results()
        .checkCapacity(
            ClientConnection.of(context).getClientId(),
            scope.createView(request.filter(), ResultView.NO_TOP_K));
    JsonLineStream stream = new JsonLineStream(context, HEARTBEAT_INTERVAL, null);
    try (var subscription = new Subscription(context, request, stream)) {
      while (true) {
        Permit permit =
            services
                .disclosure()
                .checkRequest(
                    context,
                    request.threshold(),
                    scope.engineScope(),
                    QueryParameters.DEFAULT_TIMEOUT,
                    stream::keepAlive);
        subscription.streamChanges(scope, permit);
        scope = services.scopes().resolveScope(ClientConnection.of(context), scope.request());
        request.filter().checkNames(scope.catalog());
      }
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
    private long lastUnlistedBound;
    private boolean needsExactAnswer;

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

    /**
     * Returns when the catalog or the site group of {@code scope} changes, or the next line needs
     * the exact counts with which each watch of the engine starts.
     */
    void streamChanges(ResolvedScope scope, Permit permit) {
      needsExactAnswer = false;
      // Whether an itemset is closed depends on the counts, not only on the set.
      AnswerQueue answers =
          new AnswerQueue(services.pendingAnswers(), request.filter().kind() != ItemsetKind.CLOSED);
      Cancellable watch =
          services
              .engine()
              .watchThreshold(
                  request.threshold(), request.allowLag(), scope.engineScope(), answers);
      BooleanSupplier isOutdated = () -> services.scopes().isOutdated(scope);
      try (answers) {
        while (!needsExactAnswer && !isOutdated.getAsBoolean()) {
          try (var session = services.workspace().openSession(connection)) {
            prepareOutput(answers.awaitAnswer(stream, isOutdated), scope, permit, session).run();
          }
        }
      } catch (AnswerQueue.DroppedAnswerException e) {
        needsExactAnswer = true;
      } finally {
        watch.cancel();
      }
    }

    /** Returns the writes for {@code answer}. They may block, so they do not refer to it. */
    private Runnable prepareOutput(
        @Nullable Answer received,
        ResolvedScope scope,
        Permit permit,
        ResultWorkspace.Session session) {
      if (received == null) {
        return () -> {};
      }
      Answer answer = withholdSites(received, scope, permit);
      List<String> unreachableSites = answer.unreachableSites();
      // An answer that is neither exact nor converged is a proven set.
      boolean exact = answer.isExact() || !answer.converged();
      if (!exact && request.allowLag() != QueryEngine.AllowLag.UNREACHABLE) {
        return () -> stream.reportAwaitedSites(AwaitedSites.ofUnreachable(unreachableSites));
      }
      Comparison comparison = compareAnswer(answer, scope, session);
      ItemsetDifference difference = comparison.difference();
      // Below minCount the bound only says that the set is complete.
      long unlistedBound =
          exact || answer.unlistedUpperBound() < answer.minCount()
              ? 0
              : answer.unlistedUpperBound();
      if (difference == null
          && unreachableSites.equals(lastUnreachableSites)
          && exact == lastExact
          && unlistedBound == lastUnlistedBound) {
        return () -> stream.reportAwaitedSites(AwaitedSites.NONE);
      }
      if (exact && difference != null && difference.added().bounds() != null) {
        ItemsetTable added = difference.added();
        needsExactAnswer =
            !Arrays.equals(added.getIntervals().lower(), added.getIntervals().upper());
        if (needsExactAnswer) {
          return () -> {};
        }
        difference =
            new ItemsetDifference(
                new ItemsetTable(
                    added.itemNames(), added.offsets(), added.items(), added.counts(), null),
                difference.removed());
      }
      if (lastUnreachableSites != null) {
        permit.renew();
      }
      List<String> uncheckedSites = permit.listUncheckedSites(answer);
      if (!uncheckedSites.isEmpty()) {
        // The engine answers again when an unreachable site returns, but not when another catches
        // up.
        needsExactAnswer = !unreachableSites.containsAll(uncheckedSites);
        List<String> awaitedSites =
            uncheckedSites.stream()
                .filter(
                    site -> unreachableSites.contains(site) || answer.laggingSites().contains(site))
                .toList();
        return () -> stream.reportAwaitedSites(AwaitedSites.ofUnreachable(awaitedSites));
      }
      Map<String, Object> line =
          JsonLineStream.createLine(
              difference != null && clientSet == null ? "snapshot" : "change");
      ResultStore.Lease currentSet =
          services
              .results()
              .addItemsets(
                  getSetId(comparison.fingerprint()), comparison.current(), session.getOwner());
      close();
      clientSet = currentSet;
      resumeToken = comparison.fingerprint();
      lastUnreachableSites = unreachableSites;
      lastExact = exact;
      lastUnlistedBound = unlistedBound;

      line.put("resumeToken", resumeToken);
      line.putAll(ReplyFields.describeAnswer(answer, scope));
      line.putAll(permit.describeUntagged(answer));
      line.putAll(scope.describeMixedValues(request.filter()));
      if (lastExact) {
        line.remove("converged");
      } else {
        line.put("unlistedUpperBound", disclosure.maskUpperBound(answer.unlistedUpperBound()));
      }
      session.reserveReply(
          difference == null
              ? 0
              : difference.added().getRowCount() + difference.removed().getRowCount(),
          lastExact);
      ItemCatalog nameCatalog = request.includeNames() ? scope.catalog() : null;
      Map<String, Iterable<ResultColumns>> tables =
          difference == null
              ? Map.of("added", List.of(), "removed", List.of())
              : Map.of(
                  "added",
                  List.of(
                      ResultColumns.ofItemsets(
                          difference.added(), answer.basketCount(), nameCatalog)),
                  "removed",
                  List.of(ResultColumns.ofItems(difference.removed(), nameCatalog)));
      return () -> {
        stream.reportAwaitedSites(AwaitedSites.NONE);
        stream.writeLine(line, tables);
      };
    }

    private Answer withholdSites(Answer answer, ResolvedScope scope, Permit permit) {
      if (answer.partialSites().isEmpty()
          || request.allowLag() != QueryEngine.AllowLag.UNREACHABLE) {
        return answer;
      }
      if (lastUnreachableSites != null) {
        permit.renew();
      }
      var query =
          new QueryEngine.Query(
              request.threshold(),
              request.allowLag(),
              ChronoUnit.FOREVER.getDuration(),
              /* exactOnly= */ true,
              /* stopWhenConverged= */ true,
              scope.engineScope(),
              QueryEngine.Restriction.NONE);
      return services.createFilter(permit, stream, new StageTimer()).withholdSites(query, answer);
    }

    private Comparison compareAnswer(
        Answer answer, ResolvedScope scope, ResultWorkspace.Session session) {
      ResultRows previous = clientSet == null ? null : clientSet.getResult().rows();
      try (var lease =
          services
              .results()
              .addAnswer(
                  null,
                  "{}",
                  answer,
                  scope.engineScope(),
                  scope.createView(request.filter(), ResultView.NO_TOP_K),
                  session.getOwner())) {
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
