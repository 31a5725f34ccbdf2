package io.bordermine.coordinator.engine.growth;

import io.bordermine.coordinator.engine.counts.TierSnapshot;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The round trips that a step may save. If a site refuses such a step, its tier is discarded.
 *
 * @param template returns the snapshot from which the plan of a new quota is predicted
 * @param samples whether the sites' samples predict that plan if there is no template
 * @param skipsPreparation whether the sites take a small step at once, which delays their refreshes
 * @param expectsFit whether they take a large one at once too, so that the first replies are added
 *     while other sites still count
 */
public record StepStrategy(
    Supplier<Optional<CompletableFuture<TierSnapshot>>> template,
    boolean samples,
    boolean skipsPreparation,
    boolean expectsFit) {
  public static final StepStrategy CAUTIOUS =
      new StepStrategy(Optional::empty, false, false, false);
}
