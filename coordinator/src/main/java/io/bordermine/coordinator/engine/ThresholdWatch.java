package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** Repeats an exact query whenever a site has committed since its last answer. */
final class ThresholdWatch implements QueryEngine.Listener, Cancellable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final MiningEngine engine;
  private final EventLoop loop;
  private final QueryEngine.Query query;
  private final QueryEngine.Listener listener;
  private Cancellable nextStep = () -> {};

  ThresholdWatch(
      MiningEngine engine, EventLoop loop, Threshold threshold, QueryEngine.Listener listener) {
    this.engine = engine;
    this.loop = loop;
    this.query =
        new QueryEngine.Query(
            threshold, QueryEngine.AllowLag.SLOW, ChronoUnit.FOREVER.getDuration(), true);
    this.listener = listener;
  }

  void submitQuery() {
    nextStep = engine.submitQuery(query, this);
  }

  @Override
  public void onAnswer(Answer answer) {
    listener.onAnswer(answer);
    scheduleCheck(answer.cut());
  }

  private void scheduleCheck(Cut cut) {
    nextStep =
        loop.schedule(
            CHECK_INTERVAL,
            () -> {
              if (engine.isCurrent(cut)) {
                scheduleCheck(cut);
              } else {
                submitQuery();
              }
            });
  }

  @Override
  public void onError(BordermineException error) {
    listener.onError(error);
  }

  @Override
  public void cancel() {
    loop.execute(() -> nextStep.cancel());
  }
}
