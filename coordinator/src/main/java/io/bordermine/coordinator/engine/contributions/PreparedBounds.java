package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.counts.AbsentBounds;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteState;
import java.util.Set;

/** Bounds that a follower has computed. They hold for as long as {@code inputs} are the same. */
public record PreparedBounds(Inputs inputs, AbsentBounds bounds) {
  /** The bounded plan version, and all sites that lack it. */
  public record Inputs(PlanVersion version, Set<SiteKey> sites) {}

  /** Identifies a site's report. A borrowed one is not in the tier's sums. */
  public record SiteKey(String site, SiteState state, boolean borrowed) {}
}
