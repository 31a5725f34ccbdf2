package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.ItemTrend;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import java.time.Duration;
import java.util.function.Consumer;

/** Computes the statistics of a tier every one or two seconds while its counts change. */
final class StatisticsSampler {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A large tier's statistics take tens of milliseconds. The interval is this multiple of that. */
  private static final int PAUSE_RATIO = 30;

  /** A sample stops the additions, for 0.3 s while a new leader's code is not compiled. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(2);

  private final EngineContext context;
  private final TierCounts counts;
  private long sampledRevision = -1;
  private long nextSampleNanos;

  StatisticsSampler(EngineContext context, TierCounts counts, boolean isRestored) {
    this.context = context;
    this.counts = counts;
    boolean isLarge = counts.getPlan().getVersion().size() > context.tuning().largePlanSize();
    nextSampleNanos = context.nanoTime() + (isRestored && isLarge ? TAKEOVER_DELAY.toNanos() : 0);
  }

  boolean isDue() {
    return sampledRevision != counts.getRevision() && context.nanoTime() >= nextSampleNanos;
  }

  /** Computes the statistics on a worker, and passes them to {@code receiver} on the event loop. */
  void takeSample(
      double support, CutChanges widening, ItemTrend trend, Consumer<TierStatistics> receiver) {
    sampledRevision = counts.getRevision();
    nextSampleNanos = Long.MAX_VALUE;
    long startNanos = context.nanoTime();
    context.continueWith(
        counts.inspect(
            /* flushes= */ false,
            (sums, snapshot) ->
                TierStatistics.compute(
                    sums,
                    snapshot,
                    support,
                    widening,
                    trend.addSample(sums, snapshot, context.nanoTime()))),
        computed -> {
          receiver.accept(computed);
          nextSampleNanos =
              startNanos
                  + Math.clamp(
                      PAUSE_RATIO * (context.nanoTime() - startNanos),
                      INTERVAL.toNanos(),
                      2 * INTERVAL.toNanos());
        },
        _ -> {});
  }
}
