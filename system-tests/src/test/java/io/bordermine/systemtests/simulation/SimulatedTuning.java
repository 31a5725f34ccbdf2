package io.bordermine.systemtests.simulation;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.core.Threshold;
import io.bordermine.node.NodeTuning;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.log.LogSettings;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The thresholds of simulated nodes. */
final class SimulatedTuning {
  /** Small segments and little retention, so that short runs reclaim expired batches. */
  private static final LogSettings LOG = new LogSettings(4096, 1024, 16_384);

  private SimulatedTuning() {}

  static NodeTuning createFixed(EngineSettings engine, long borderBytes) {
    return new NodeTuning(engine, LOG, BorderTuning.DEFAULT, borderBytes);
  }

  static EngineTuning createEngineTuning(int largePlanSize, int logSegmentBytes) {
    return createEngineTuning(1L << 30, largePlanSize, 20_000, logSegmentBytes);
  }

  /** Returns a tuning in which 100 baskets are a bulk load. */
  static EngineTuning createSmallBulkTuning() {
    return createEngineTuning(1L << 30, 200_000, 100, 1 << 20);
  }

  static EngineTuning createEngineTuning(
      long memoryBytes, int largePlanSize, int bulkChangeCount, int logSegmentBytes) {
    return createEngineTuning(
        memoryBytes, largePlanSize, bulkChangeCount, logSegmentBytes, Duration.ZERO);
  }

  static EngineTuning createEngineTuning(
      long memoryBytes,
      int largePlanSize,
      int bulkChangeCount,
      int logSegmentBytes,
      Duration minRefreshPause) {
    return new EngineTuning(
        memoryBytes,
        largePlanSize,
        5,
        1000,
        1024,
        32,
        bulkChangeCount,
        12,
        Duration.ofMinutes(2),
        Duration.ofHours(2),
        Duration.ofSeconds(3),
        Duration.ofSeconds(10),
        minRefreshPause,
        logSegmentBytes);
  }

  /** Draws thresholds that a few hundred baskets and a few minutes reach. */
  static NodeTuning drawRandom(RandomGenerator random, int maxResultItemsets) {
    EngineSettings engine = drawEngineSettings(random, maxResultItemsets);
    var log =
        new LogSettings(
            1 << random.nextInt(9, 15), 1 << random.nextInt(7, 13), 1 << random.nextInt(4, 16));
    return new NodeTuning(
        engine,
        // A third of the runs hold expired batches, without a draw that would change the others.
        log.groupBytes() > 1024 ? log.withExpiryHold(Duration.ofDays(1)) : log,
        random.nextInt(4) == 0 ? BorderTuning.DEFAULT : BorderTuning.drawRandom(random),
        random.nextBoolean() ? 1 << 24 : 1L << random.nextInt(8, 20));
  }

  private static EngineSettings drawEngineSettings(RandomGenerator random, int maxResultItemsets) {
    var settings =
        new EngineSettings(
            random.nextBoolean(),
            maxResultItemsets,
            400_000,
            random.nextInt(4) == 0 ? 100 : 100_000,
            random.nextDouble(0.3, 0.9));
    if (random.nextInt(4) == 0) {
      return settings;
    }
    return settings
        .withUsualThreshold(Threshold.parseSupport(random.nextInt(2, 40) + "%"))
        .withTuning(
            new EngineTuning(
                /* memoryBytes= */ 1L << random.nextInt(21, 30),
                /* largePlanSize= */ 1 << random.nextInt(2, 12),
                /* maxTierCount= */ random.nextInt(1, 6),
                /* minObsoleteItemsets= */ 1 << random.nextInt(2, 10),
                /* maxDeltaCount= */ 1 << random.nextInt(4, 10),
                /* maxChunkCount= */ 1 << random.nextInt(1, 6),
                /* bulkChangeCount= */ 1 << random.nextInt(4, 12),
                /* minSiteCount= */ random.nextInt(1, 13),
                /* activePeriod= */ Duration.ofSeconds(1L << random.nextInt(8)),
                /* unusedTierLifetime= */ Duration.ofSeconds(4L << random.nextInt(8)),
                /* minStepTimeout= */ Duration.ofMillis(1L << random.nextInt(13)),
                /* checkpointInterval= */ Duration.ofMillis(250L << random.nextInt(7)),
                /* minRefreshPause= */ EngineTuning.DEFAULT.minRefreshPause(),
                /* logSegmentBytes= */ 1 << random.nextInt(9, 17)));
  }
}
