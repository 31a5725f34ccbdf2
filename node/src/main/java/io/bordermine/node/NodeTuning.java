package io.bordermine.node;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.log.LogSettings;
import java.util.Objects;

/**
 * The memory budgets and the size and time thresholds of one process. A real process derives them
 * from its heap, and the simulation draws them from its seed.
 *
 * @param borderBytes the budget for counts, which the site nodes of the process share equally
 */
public record NodeTuning(
    EngineSettings engine, LogSettings log, BorderTuning border, long borderBytes) {
  /** The rest of the heap is for plans, scans and batches in transit. */
  private static final double BORDER_HEAP_FRACTION = 0.25;

  /** Other uses do not grow with the heap, so counts get twice their fraction above this size. */
  private static final long LARGE_HEAP_BYTES = 2L << 30;

  public static NodeTuning createForHeap(ClusterSettings settings, long heapBytes) {
    long weightedBytes = heapBytes + Math.max(0, heapBytes - LARGE_HEAP_BYTES);
    return new NodeTuning(
        EngineSettings.create(
                settings.countAhead(),
                settings.maxResultItemsets(),
                Objects.requireNonNullElse(settings.alpha(), EngineSettings.DEFAULT_ALPHA))
            .withUsualThreshold(settings.getUsualThreshold())
            .withTuning(EngineTuning.createForHeap(heapBytes)),
        LogSettings.DEFAULT,
        BorderTuning.DEFAULT,
        (long) (weightedBytes * BORDER_HEAP_FRACTION));
  }
}
