package io.bordermine.node;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteFeed;
import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.runtime.EventLoop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Gauges of the engine's status, polled so that a scrape never waits. All are 0 on a follower. */
final class ClusterMetrics {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** A status takes the engine's event loop about a hundredth of this for each site. */
  private static final long POLL_INTERVAL_NANOS_PER_SITE = 2_500_000;

  private final QueryEngine engine;
  private final EventLoop loop;
  private final MeterRegistry registry;
  private final MultiGauge lastInserts;
  private final MultiGauge staleFeeds;
  private volatile @Nullable EngineStatus latest;

  ClusterMetrics(QueryEngine engine, EventLoop loop, MeterRegistry registry) {
    this.engine = engine;
    this.loop = loop;
    this.registry = registry;
    lastInserts = MultiGauge.builder("bordermine.last.insert.timestamp.seconds").register(registry);
    staleFeeds = MultiGauge.builder("bordermine.feed.stale").register(registry);
  }

  void start(CoordinatorStore store) {
    addGauge("bordermine.leader", _ -> 1);
    addGauge("bordermine.state.outdated", _ -> store.isOutdated() ? 1 : 0);
    addGauge("bordermine.active.queries", EngineStatus::activeQueryCount);
    addGauge("bordermine.cut.timestamp.seconds", status -> status.cutTimeMillis() / 1e3);
    addGauge("bordermine.plan.tiers", status -> status.tiers().size());
    addGauge(
        "bordermine.plan.tracked.itemsets",
        status ->
            status.tiers().stream()
                .mapToDouble(EngineStatus.TierStatus::trackedItemsetCount)
                .sum());
    addBaseSetGauge(
        "bordermine.frequent.set.itemsets", EngineStatus.FrequentSetStatus::itemsetCount);
    addBaseSetGauge(
        "bordermine.frequent.set.timestamp.seconds", set -> set.currentAtMillis() / 1e3);
    for (EngineStatus.SiteHealth health : EngineStatus.SiteHealth.values()) {
      addGauge(
          "bordermine.sites",
          status ->
              (double) status.sites().stream().filter(site -> site.health() == health).count(),
          "health",
          health.name().toLowerCase(Locale.ROOT));
    }
    pollStatus();
  }

  private void addBaseSetGauge(
      String name, ToDoubleFunction<EngineStatus.FrequentSetStatus> value) {
    addGauge(
        name,
        status ->
            status.frequentSets().stream()
                .filter(EngineStatus.FrequentSetStatus::base)
                .mapToDouble(value)
                .sum());
  }

  private void addGauge(String name, ToDoubleFunction<EngineStatus> value, String... tags) {
    Gauge.builder(
            name,
            () -> {
              EngineStatus status = latest;
              return status == null ? 0 : value.applyAsDouble(status);
            })
        .tags(tags)
        .register(registry);
  }

  private void pollStatus() {
    loop.whenComplete(engine.getStatus(), this::recordStatus, _ -> recordStatus(null));
  }

  /** Returns 1 for each site whose status has a {@code feedProblem}, and 0 for the others. */
  static List<MultiGauge.Row<?>> listStaleFeeds(List<EngineStatus.SiteStatus> sites, Instant now) {
    Optional<LocalDate> usualDate = SiteFeed.findUsualDate(sites);
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (EngineStatus.SiteStatus site : sites) {
      SiteFeed.of(site)
          .map(feed -> feed.describeProblem(now, usualDate).isEmpty() ? 0 : 1)
          .ifPresent(stale -> rows.add(MultiGauge.Row.of(Tags.of("site", site.site()), stale)));
    }
    return rows;
  }

  private void recordStatus(@Nullable EngineStatus status) {
    latest = status;
    // Prometheus may not reach a site behind NAT.
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    List<EngineStatus.SiteStatus> sites = status == null ? List.of() : status.sites();
    for (EngineStatus.SiteStatus site : sites) {
      SiteFeed.of(site)
          .map(feed -> feed.lastInsertTime().orElse(Instant.EPOCH).toEpochMilli() / 1e3)
          .ifPresent(seconds -> rows.add(MultiGauge.Row.of(Tags.of("site", site.site()), seconds)));
    }
    lastInserts.register(rows, /* overwrite= */ true);
    staleFeeds.register(
        listStaleFeeds(sites, Instant.ofEpochMilli(loop.currentTimeMillis())),
        /* overwrite= */ true);
    long sitesNanos = status == null ? 0 : POLL_INTERVAL_NANOS_PER_SITE * status.sites().size();
    loop.schedule(
        Duration.ofNanos(Math.max(POLL_INTERVAL.toNanos(), sitesNanos)), this::pollStatus);
  }
}
