package io.bordermine.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteDirective;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ClusterMetricsTest {
  private static final Instant NOW = Instant.parse("2026-03-02T12:00:00Z");

  @Test
  void feedOfOldDatesIsStale() {
    var registry = new SimpleMeterRegistry();
    List<EngineStatus.SiteStatus> sites =
        List.of(
            createSite("late", 97),
            createSite("near", 98),
            createSite("a", 100),
            createSite("b", 100));
    MultiGauge gauge = MultiGauge.builder("stale").register(registry);
    gauge.register(ClusterMetrics.listStaleFeeds(sites, NOW));
    assertEquals(
        List.of(1.0, 0.0, 0.0, 0.0),
        sites.stream()
            .map(site -> registry.get("stale").tag("site", site.site()).gauge().value())
            .toList());
  }

  private static EngineStatus.SiteStatus createSite(String name, int lastEpochDay) {
    CopyStatus report =
        CopyStatus.newBuilder()
            .setCommitted(Positions.encode(SitePosition.ORIGIN))
            .setLastInsertMillis(NOW.toEpochMilli())
            .setLastBatchDay(lastEpochDay)
            .build();
    return new EngineStatus.SiteStatus(
        name,
        EngineStatus.SiteHealth.HEALTHY,
        SitePosition.ORIGIN,
        0,
        "",
        SiteDirective.getDefaultInstance(),
        true,
        List.of(new EngineStatus.NodeStatus(report, true, true, false, 0)));
  }
}
