package io.bordermine.coordinator.state.leadership;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.runtime.Release;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the first stored settings from the hosts' configurations. Up to release 0.4.0 those were
 * the only source, and any of them may be outdated.
 */
final class InitialSettings {
  private InitialSettings() {}

  /**
   * Returns the values that expire and disclose the least, the most common zone and the lowest
   * version.
   */
  static SharedSettings mergeConfigurations(SharedSettings local, List<CopyStatus> reports) {
    List<SharedSettings> all =
        Stream.concat(
                Stream.of(local),
                reports.stream()
                    .filter(CopyStatus::hasInitialSettings)
                    .map(CopyStatus::getInitialSettings))
            .toList();
    IntSummaryStatistics days =
        all.stream().mapToInt(SharedSettings::getWindowDays).summaryStatistics();
    Map<String, Long> countsByZone =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    SharedSettings::getTimeZone, LinkedHashMap::new, Collectors.counting()));
    return SharedSettings.newBuilder()
        .setVersion(1)
        .setClusterVersion(
            reports.stream()
                .mapToInt(CopyStatus::getMaxVersion)
                .reduce(Release.CURRENT.version(), Math::min))
        .setWindowDays(days.getMin() == 0 ? 0 : days.getMax())
        .setTimeZone(
            Collections.max(countsByZone.entrySet(), Map.Entry.comparingByValue()).getKey())
        .setMinDisclosedCount(
            all.stream().mapToInt(SharedSettings::getMinDisclosedCount).max().orElseThrow())
        .build();
  }
}
