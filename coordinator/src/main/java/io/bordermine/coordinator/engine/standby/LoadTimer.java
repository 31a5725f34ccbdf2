package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.runtime.EventLoop;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the consecutive stages in which a tier is loaded, for the log. */
final class LoadTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadTimer.class);

  private final EventLoop clock;
  private final StringJoiner stages = new StringJoiner(", ");
  private long startNanos;

  LoadTimer(EventLoop clock) {
    this.clock = clock;
    startNanos = clock.nanoTime();
  }

  /** Ends a stage that has read {@code records}, and starts the next. */
  LoadTimer endStage(String name, Stream<SiteVector> records) {
    long endNanos = clock.nanoTime();
    stages.add(
        "%s %d ms (%d kB)"
            .formatted(
                name,
                (endNanos - startNanos) / 1_000_000,
                records.mapToLong(SiteVector::countBytes).sum() / 1000));
    startNanos = endNanos;
    return this;
  }

  void logStages(ReplayedSums sums) {
    LOGGER.info("Loaded a tier of {} itemsets: {}", sums.getPlan().getPlan().size(), stages);
  }
}
