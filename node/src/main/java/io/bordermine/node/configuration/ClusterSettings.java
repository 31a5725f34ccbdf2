package io.bordermine.node.configuration;

import io.bordermine.coordinator.api.QueryApi;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.SettingLimits;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.SharedSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The settings that are equal on every host. The coordinators store those of {@link
 * #toSharedSettings}, and then ignore these.
 *
 * @param windowDays the first length of the automatic window; without it only clients expire
 *     batches
 * @param timeZone the first zone of the automatic window's days and of undated batches; UTC if
 *     absent
 * @param countAhead whether idle coordinators lower the floor
 * @param alpha overrides the sum of the quotas, as a fraction of the floor count
 * @param minDisclosedCount the first value of the lowest count that an analyst token is shown
 * @param usualSupport overrides the threshold of most queries, such as {@code 0.05%}
 */
public record ClusterSettings(
    @Nullable Integer windowDays,
    @Nullable String timeZone,
    boolean countAhead,
    int maxResultItemsets,
    @Nullable Double alpha,
    @Nullable Integer minDisclosedCount,
    @Nullable String usualSupport) {
  public static final ClusterSettings DEFAULT =
      new ClusterSettings(
          null, null, true, EngineSettings.DEFAULT_MAX_RESULT_ITEMSETS, null, null, null);

  public ClusterSettings {
    Validation.checkRange("maxResultItemsets", maxResultItemsets, 1, 100_000_000);
    Validation.checkArgument(
        alpha == null || (alpha > 0 && alpha < 0.95),
        "alpha is " + alpha + ", expected above 0 and below 0.95");
    normalizeTimeZone(timeZone);
    parseUsualSupport(usualSupport);
    if (minDisclosedCount != null) {
      Validation.checkRange(
          "minDisclosedCount", minDisclosedCount, 1, SettingLimits.MAX_MIN_DISCLOSED_COUNT);
    }
    if (windowDays != null) {
      Validation.checkRange("windowDays", windowDays, 1, SettingLimits.MAX_WINDOW_DAYS);
    }
  }

  public ClusterSettings(
      @Nullable Integer windowDays,
      @Nullable String timeZone,
      boolean countAhead,
      int maxResultItemsets,
      @Nullable Double alpha) {
    this(windowDays, timeZone, countAhead, maxResultItemsets, alpha, null, null);
  }

  public SharedSettings toSharedSettings() {
    return SharedSettings.newBuilder()
        .setWindowDays(Objects.requireNonNullElse(windowDays, 0))
        .setTimeZone(normalizeTimeZone(timeZone))
        .setMinDisclosedCount(
            Objects.requireNonNullElse(
                minDisclosedCount, QueryApi.Limits.DEFAULT_MIN_DISCLOSED_COUNT))
        .build();
  }

  public Threshold getUsualThreshold() {
    return parseUsualSupport(usualSupport);
  }

  private static Threshold parseUsualSupport(@Nullable String text) {
    try {
      return Threshold.parseSupport(text == null ? EngineSettings.DEFAULT_USUAL_SUPPORT : text);
    } catch (BordermineException e) {
      throw Validation.createError(
          "usualSupport is " + text + ", expected a support such as 0.05% or 0.0005");
    }
  }

  private static String normalizeTimeZone(@Nullable String name) {
    return SettingLimits.normalizeTimeZone(Objects.requireNonNullElse(name, "UTC"));
  }
}
