package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.Cancellable;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A series of exact queries, which {@link FrequentSetMonitor} starts when the frequent set has
 * changed. Confined to the event loop.
 */
final class ThresholdWatch {
  private final MiningEngine engine;
  private final Set<ThresholdWatch> liveWatches;
  private final QueryEngine.Query query;
  private final QueryEngine.Listener listener;
  private @Nullable Cancellable runningQuery;

  ThresholdWatch(
      MiningEngine engine,
      Set<ThresholdWatch> liveWatches,
      Threshold threshold,
      QueryEngine.Listener listener) {
    this.engine = engine;
    this.liveWatches = liveWatches;
    this.query =
        new QueryEngine.Query(
            threshold, QueryEngine.AllowLag.SLOW, ChronoUnit.FOREVER.getDuration(), true);
    this.listener = listener;
  }

  Threshold getThreshold() {
    return query.threshold();
  }

  void start() {
    liveWatches.add(this);
    requestAnswer();
  }

  /** Starts a query unless one is running. */
  void requestAnswer() {
    if (runningQuery == null) {
      runningQuery =
          engine.submit(
              query.timeout(),
              this::fail,
              (session, request) -> new WatchExecution(session, request, query, this));
    }
  }

  void deliverAnswer(Answer answer) {
    runningQuery = null;
    listener.onAnswer(answer);
  }

  void fail(BordermineException error) {
    cancel();
    listener.onError(error);
  }

  void cancel() {
    liveWatches.remove(this);
    if (runningQuery != null) {
      runningQuery.cancel();
    }
  }
}
