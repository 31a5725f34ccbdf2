package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.monitor.FrequentSet;
import io.bordermine.coordinator.engine.monitor.FrequentSetMonitor;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.Threshold;
import io.bordermine.core.result.ItemsetListing;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A series of answers, one whenever the frequent set may have changed. Each comes from drift
 * summaries if they prove the set, and otherwise from a query.
 */
public final class ThresholdWatch {
  private final QueryEngine.Query query;
  private final Demand demand;
  private final QueryEngine.Listener listener;
  private @Nullable ClientRequest runningRequest;
  private @Nullable CompletableFuture<FrequentSet> answeredSet;
  private List<String> answeredWithout = List.of();
  private boolean followsConvergedAnswer;
  private boolean sendingProvenSet;
  private boolean awaitingSites;
  private boolean cancelled;

  public ThresholdWatch(
      Threshold threshold,
      QueryEngine.AllowLag allowLag,
      QueryEngine.Scope scope,
      QueryEngine.Listener listener) {
    this.query =
        new QueryEngine.Query(
            threshold,
            allowLag,
            ChronoUnit.FOREVER.getDuration(),
            true,
            true,
            scope,
            QueryEngine.Restriction.NONE);
    this.demand = QueryExecution.createDemand(query);
    this.listener = listener;
  }

  public Demand getDemand() {
    return demand;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Returns the next query's request, if none is running and the last answer may be outdated. */
  public Optional<ClientRequest> startRequestIfDue(QuerySources sources) {
    if (runningRequest != null
        || cancelled
        || sendingProvenSet
        || (answeredSet != null && !isOutdated(answeredSet, sources))) {
      return Optional.empty();
    }
    Optional<FrequentSetMonitor.ProvenSet> proven =
        sources
            .monitor()
            .findProvenSet(demand)
            .filter(_ ->
                answeredSet != null && answeredWithout.isEmpty() && listener.acceptsProvenSets());
    if (proven.isPresent() && trySendProvenSet(sources, proven.get())) {
      return Optional.empty();
    }
    runningRequest =
        new ClientRequest(
            sources.context().nanoTime(),
            query.timeout(),
            this::fail,
            _ -> {},
            (current, request) -> new WatchExecution(current, request, query, this));
    return Optional.of(runningRequest);
  }

  /** Returns false if a newer cut has been published meanwhile. */
  private boolean trySendProvenSet(QuerySources sources, FrequentSetMonitor.ProvenSet proven) {
    AnswerBasis basis =
        AnswerBasis.select(
            proven.snapshot(),
            sources.directory().selectSites(demand.space().sites()),
            sources.publisher().getPublished(),
            demand.threshold(),
            sources.tiers().getAbsentItemBounds());
    if (!sources.publisher().isCertain() || !basis.cut().equals(proven.set().cut())) {
      return false;
    }
    Answer answer =
        basis.createAnswer(
            sources.directory().getMembership(),
            Lag.ofInterimAnswer(List.of()),
            demand.space(),
            new ItemsetListing(proven.snapshot().getCounts(), basis.minCount(), new int[0], false),
            basis.minCount() - 1,
            /* converged= */ false,
            /* unmasked= */ false,
            Set.of());
    sendingProvenSet = true;
    // Until the tier has counted the published cut, a site that fails would block exact answers.
    sources.tiers().findServingTiers(demand).stream()
        .findFirst()
        .ifPresent(sources.tiers()::requestRefresh);
    sources
        .context()
        .continueWith(
            sources.publisher().publish(basis.cut(), basis.cutTimeMillis()),
            _ -> {
              sendingProvenSet = false;
              if (!cancelled && answeredSet != null) {
                answeredSet = CompletableFuture.completedFuture(proven.set());
                listener.onAnswer(answer);
              }
            },
            _ -> sendingProvenSet = false);
    return true;
  }

  private boolean isOutdated(CompletableFuture<FrequentSet> set, QuerySources sources) {
    return set.isDone()
        && (sources.monitor().mayHaveChanged(demand, set.resultNow())
            || ((listener.needsCountChanges() || followsConvergedAnswer)
                && hasLaterCommit(set.resultNow().cut(), sources))
            || !answeredWithout.equals(
                SiteDirectory.listNames(
                    sources.directory().selectSites(demand.space().sites()), Site::isUnreachable)));
  }

  private boolean hasLaterCommit(Cut cut, QuerySources sources) {
    return Execution.hasLaterCommit(sources.directory().selectSites(demand.space().sites()), cut);
  }

  /** Makes the next answer due, as after a change of the members. */
  public void forgetAnswer() {
    answeredSet = null;
  }

  void recordSet(CompletableFuture<FrequentSet> set) {
    answeredSet = set;
  }

  /** No sites only end a reported wait, so they do not clear the sites of the last answer. */
  void reportAwaitedSites(AwaitedSites sites) {
    boolean isAwaiting = !sites.equals(AwaitedSites.NONE);
    if (awaitingSites || isAwaiting) {
      listener.onAwaitedSites(sites);
    }
    awaitingSites = isAwaiting;
  }

  void deliverAnswer(Answer answer) {
    reportAwaitedSites(AwaitedSites.NONE);
    runningRequest = null;
    answeredWithout = answer.unreachableSites();
    // A converged listing depends on estimates and lower bounds, which no monitored set reflects.
    followsConvergedAnswer =
        answer.converged() && query.allowLag() == QueryEngine.AllowLag.UNREACHABLE;
    if (followsConvergedAnswer && !answeredWithout.containsAll(answer.laggingSites())) {
      // No event tells when a late site has caught up, so the next query waits for it.
      forgetAnswer();
    }
    listener.onAnswer(answer);
  }

  public void fail(BordermineException error) {
    if (!cancelled) {
      cancel();
      listener.onError(error);
    }
  }

  public void cancel() {
    cancelled = true;
    if (runningRequest != null) {
      runningRequest.finish();
    }
  }
}
