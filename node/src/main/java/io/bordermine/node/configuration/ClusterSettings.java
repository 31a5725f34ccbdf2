package io.bordermine.node.configuration;

import io.bordermine.coordinator.engine.EngineSettings;
import io.bordermine.core.Validation;
import org.jspecify.annotations.Nullable;

/**
 * The settings that are equal on every host.
 *
 * @param windowDays the length of the automatic window; without it only clients expire batches
 * @param countAhead whether idle coordinators lower the floor
 * @param alpha overrides the sum of the quotas, as a fraction of the floor count
 */
public record ClusterSettings(
    @Nullable Integer windowDays,
    boolean countAhead,
    int maxResultItemsets,
    @Nullable Double alpha) {
  public static final ClusterSettings DEFAULT =
      new ClusterSettings(null, true, EngineSettings.DEFAULT_MAX_RESULT_ITEMSETS, null);

  public ClusterSettings {
    Validation.checkRange("maxResultItemsets", maxResultItemsets, 1, 100_000_000);
    Validation.checkArgument(
        alpha == null || (alpha > 0 && alpha < 0.95),
        "alpha is " + alpha + ", expected above 0 and below 0.95");
    if (windowDays != null) {
      Validation.checkRange("windowDays", windowDays, 1, 36_500);
    }
  }
}
