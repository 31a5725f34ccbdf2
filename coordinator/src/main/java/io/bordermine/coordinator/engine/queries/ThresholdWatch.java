package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.monitor.FrequentSet;
import io.bordermine.coordinator.engine.monitor.FrequentSetMonitor;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A series of queries, each of which starts when the frequent set may have changed. */
public final class ThresholdWatch {
  private final QueryEngine.Query query;
  private final Demand demand;
  private final QueryEngine.Listener listener;
  private @Nullable ClientRequest runningRequest;
  private @Nullable CompletableFuture<FrequentSet> answeredSet;
  private List<String> answeredWithout = List.of();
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
  public Optional<ClientRequest> startRequestIfDue(
      QuerySources sources, FrequentSetMonitor monitor) {
    if (runningRequest != null
        || cancelled
        || (answeredSet != null && !isOutdated(answeredSet, sources, monitor))) {
      return Optional.empty();
    }
    runningRequest =
        new ClientRequest(
            sources.context().nanoTime(),
            query.timeout(),
            this::fail,
            (current, request) -> new WatchExecution(current, request, query, this));
    return Optional.of(runningRequest);
  }

  private boolean isOutdated(
      CompletableFuture<FrequentSet> set, QuerySources sources, FrequentSetMonitor monitor) {
    return set.isDone()
        && (monitor.mayHaveChanged(demand, set.resultNow())
            || !answeredWithout.equals(
                SiteDirectory.listNames(
                    sources.directory().selectSites(demand.space().sites()), Site::isUnreachable)));
  }

  /** Makes the next answer due, as after a change of the members. */
  public void forgetAnswer() {
    answeredSet = null;
  }

  void recordSet(CompletableFuture<FrequentSet> set) {
    answeredSet = set;
  }

  void deliverAnswer(Answer answer) {
    runningRequest = null;
    answeredWithout = answer.unreachableSites();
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
