package io.bordermine.cli.cluster;

import io.bordermine.core.SettingLimits;
import io.bordermine.node.configuration.ClusterSettings;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for the settings that the coordinators store. */
final class StoredSettingsOptions {
  @Option(
      names = "--window-days",
      paramLabel = "D",
      description =
          "Expire batches after D days. With 0, as at first, only clients expire batches.")
  private @Nullable Integer windowDays;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Where a day of the window begins, such as Europe/Berlin. At first UTC.")
  private @Nullable String timeZone;

  @Option(
      names = "--min-disclosed-count",
      paramLabel = "N",
      description = "Mask lower counts for analyst tokens. At first 5.")
  private @Nullable Integer minDisclosedCount;

  ClusterSettings applyTo(ClusterSettings current) {
    Integer days = windowDays == null ? current.windowDays() : windowDays;
    return new ClusterSettings(
        Objects.equals(days, 0) ? null : days,
        timeZone == null ? current.timeZone() : timeZone,
        current.countAhead(),
        current.maxResultItemsets(),
        current.alpha(),
        minDisclosedCount == null ? current.minDisclosedCount() : minDisclosedCount,
        current.usualSupport());
  }

  /** Returns the given options as the fields of the settings API. */
  Map<String, Object> toFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    Optional.ofNullable(windowDays).ifPresent(days -> fields.put("windowDays", days));
    Optional.ofNullable(timeZone)
        .ifPresent(zone -> fields.put("timeZone", SettingLimits.normalizeTimeZone(zone)));
    Optional.ofNullable(minDisclosedCount)
        .ifPresent(count -> fields.put("minDisclosedCount", count));
    return fields;
  }
}
