package io.bordermine.coordinator.state.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.runtime.Release;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialSettingsTest {
  @ParameterizedTest
  @CsvSource({"30, 90, 90", "90, 30, 90", "0, 90, 0", "90, 0, 0"})
  void outdatedConfigurationsNeitherExpireNorDiscloseMore(
      int leaderDays, int siteDays, int expectedDays) {
    var report =
        CopyStatus.newBuilder()
            .setInitialSettings(createSettings(siteDays, "Europe/Berlin", 8))
            .setMaxVersion(Release.CURRENT.version() - 1)
            .build();
    assertEquals(
        createSettings(expectedDays, "Europe/Berlin", 8)
            .setVersion(1)
            .setClusterVersion(Release.CURRENT.version() - 1)
            .build(),
        InitialSettings.mergeConfigurations(
            createSettings(leaderDays, "UTC", 2).build(), List.of(), List.of(report, report)));
  }

  @ParameterizedTest
  @CsvSource({"-1, -1, -1", "-1, 0, 0", "0, 0, 0"})
  void restoredSitesFinalizeNoUpgrade(int firstOffset, int secondOffset, int expectedOffset) {
    int version = Release.CURRENT.version();
    SharedSettings configured = createSettings(0, "UTC", 5).build();
    // A node without a backup states no version.
    List<CopyStatus> reports =
        Stream.of(0, version + firstOffset, version + secondOffset)
            .map(backupVersion ->
                CopyStatus.newBuilder()
                    .setMaxVersion(version)
                    .setInitialSettings(configured.toBuilder().setClusterVersion(backupVersion))
                    .build())
            .toList();
    assertEquals(
        version + expectedOffset,
        InitialSettings.mergeConfigurations(configured, List.of(), reports).getClusterVersion());
  }

  private static SharedSettings.Builder createSettings(
      int windowDays, String timeZone, int minDisclosedCount) {
    return SharedSettings.newBuilder()
        .setWindowDays(windowDays)
        .setTimeZone(timeZone)
        .setMinDisclosedCount(minDisclosedCount);
  }
}
