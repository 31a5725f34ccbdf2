package io.bordermine.cli.cluster;

import static io.bordermine.coordinator.engine.context.EngineSettings.DEFAULT_MAX_RESULT_ITEMSETS;

import io.bordermine.node.configuration.ClusterSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for {@link ClusterSettings}. An absent option keeps the current value. */
final class SettingsOptions {
  @Option(
      names = "--window-days",
      paramLabel = "D",
      description = "Expire batches after D days. Default: only clients expire batches.")
  private @Nullable Integer windowDays;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Where a day of the window begins, such as Europe/Berlin. Default: UTC.")
  private @Nullable String timeZone;

  @Option(names = "--no-count-ahead", description = "Do not lower the floor in idle time.")
  private boolean noCountAhead;

  @Option(
      names = "--max-result-itemsets",
      paramLabel = "N",
      description = "Refuse larger results. Default: " + DEFAULT_MAX_RESULT_ITEMSETS + ".")
  private @Nullable Integer maxResultItemsets;

  @Option(
      names = "--alpha",
      paramLabel = "X",
      description = "The sum of the sites' quotas, as a fraction of the floor count.")
  private @Nullable Double alpha;

  @Option(
      names = "--min-disclosed-count",
      paramLabel = "N",
      description = "Mask lower counts for analyst tokens. Default: 5.")
  private @Nullable Integer minDisclosedCount;

  @Option(
      names = "--usual-support",
      paramLabel = "SUPPORT",
      description = "The threshold of most queries, which is answered fastest. Default: 0.05%%.")
  private @Nullable String usualSupport;

  ClusterSettings applyTo(ClusterSettings current) {
    return new ClusterSettings(
        windowDays == null ? current.windowDays() : windowDays,
        timeZone == null ? current.timeZone() : timeZone,
        current.countAhead() && !noCountAhead,
        maxResultItemsets == null ? current.maxResultItemsets() : maxResultItemsets,
        alpha == null ? current.alpha() : alpha,
        minDisclosedCount == null ? current.minDisclosedCount() : minDisclosedCount,
        usualSupport == null ? current.usualSupport() : usualSupport);
  }
}
