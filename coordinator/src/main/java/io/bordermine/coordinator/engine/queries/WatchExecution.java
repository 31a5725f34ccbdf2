package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.monitor.FrequentSet;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One query of a watch. It refreshes only the tier that it needs. */
final class WatchExecution extends QueryExecution {
  private final ThresholdWatch watch;
  private final boolean followsConvergedAnswers;

  WatchExecution(
      QuerySources sources, ClientRequest request, QueryEngine.Query query, ThresholdWatch watch) {
    super(sources, request, query, watch::deliverAnswer);
    this.watch = watch;
    followsConvergedAnswers = query.allowLag() == QueryEngine.AllowLag.UNREACHABLE;
  }

  @Override
  public boolean isInteractive() {
    return false;
  }

  /** The answer would end this query, and the next one would have to reach a later cut. */
  @Override
  boolean sendsConvergedAnswer(Lag lag) {
    return followsConvergedAnswers || !lag.unreachableSites().isEmpty();
  }

  /** In the other stages, a converged answer names the unreachable sites. */
  @Override
  void onStageReported(Progress.Stage stage, List<Site> awaited) {
    watch.reportAwaitedSites(
        stage == Progress.Stage.CONFIRMING || isAwaitingBasketCount()
            ? AwaitedSites.ofUnreachable(SiteDirectory.listNames(awaited, Site::isUnreachable))
            : new AwaitedSites(List.of(), listConvergedLateSites()));
  }

  @Override
  void onFinalSnapshot(TierSnapshot snapshot) {
    watch.recordSet(
        CompletableFuture.supplyAsync(
            () -> FrequentSet.select(snapshot, watch.getDemand().threshold()),
            context.runtime().workers()));
  }
}
