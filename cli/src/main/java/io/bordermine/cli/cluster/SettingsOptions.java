package io.bordermine.cli.cluster;

import static io.bordermine.coordinator.engine.context.EngineSettings.DEFAULT_MAX_RESULT_ITEMSETS;

import io.bordermine.node.configuration.ClusterSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options for {@link ClusterSettings}. An absent option keeps the current value. */
final class SettingsOptions {
  @Mixin private StoredSettingsOptions storedOptions;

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
      names = "--usual-support",
      paramLabel = "SUPPORT",
      description = "The threshold of most queries, which is answered fastest. Default: 0.05%%.")
  private @Nullable String usualSupport;

  StoredSettingsOptions getStoredOptions() {
    return storedOptions;
  }

  ClusterSettings applyTo(ClusterSettings current) {
    return storedOptions.applyTo(
        new ClusterSettings(
            current.windowDays(),
            current.timeZone(),
            current.countAhead() && !noCountAhead,
            maxResultItemsets == null ? current.maxResultItemsets() : maxResultItemsets,
            alpha == null ? current.alpha() : alpha,
            current.minDisclosedCount(),
            usualSupport == null ? current.usualSupport() : usualSupport));
  }
}
