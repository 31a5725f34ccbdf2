package io.bordermine.coordinator.state.leadership;

import io.bordermine.protocol.FirstSettings;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.runtime.Release;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the first stored settings from the hosts' configurations. */
final class InitialSettings {
  private InitialSettings() {}

  /**
   * Returns the values that expire and disclose the least, the most common zone and the cluster
   * version.
   */
  static SharedSettings mergeConfigurations(
      SharedSettings local, List<SharedSettings> peers, List<CopyStatus> reports) {
    List<SharedSettings> all =
        Stream.concat(
                Stream.concat(Stream.of(local), peers.stream()),
                reports.stream()
                    .filter(CopyStatus::hasInitialSettings)
                    .map(CopyStatus::getInitialSettings))
            .toList();
    Map<String, Long> countsByZone =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    SharedSettings::getTimeZone, LinkedHashMap::new, Collectors.counting()));
    SharedSettings first =
        local.toBuilder()
            .setVersion(FirstSettings.VERSION)
            .setClusterVersion(selectClusterVersion(reports))
            .setTimeZone(
                Collections.max(countsByZone.entrySet(), Map.Entry.comparingByValue()).getKey())
            .build();
    return all.stream().reduce(first, FirstSettings::includeConfiguration);
  }

  /** A new cluster starts at the highest common version, and a restored one at its backups'. */
  private static int selectClusterVersion(List<CopyStatus> reports) {
    int restoredVersion =
        reports.stream()
            .mapToInt(report -> report.getInitialSettings().getClusterVersion())
            .filter(version -> version > 0)
            .max()
            .orElse(Release.CURRENT.version());
    return reports.stream()
        .mapToInt(CopyStatus::getMaxVersion)
        .reduce(
            Math.clamp(restoredVersion, Release.MIN_VERSION, Release.CURRENT.version()), Math::min);
  }

  /** Returns {@code stored} with the configurations of the sites that have reported too late. */
  static SharedSettings includeLateSites(SharedSettings stored, List<CopyStatus> reports) {
    return reports.stream()
        .filter(CopyStatus::getInitialSettingsInUse)
        .map(CopyStatus::getInitialSettings)
        .reduce(stored, FirstSettings::includeConfiguration);
  }
}
