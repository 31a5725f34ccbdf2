package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.core.SitePosition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores the tiers at the start of a session, and saves them when they have changed. */
final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
  private static final Duration INTERVAL_AFTER_PLAN_CHANGE = Duration.ofSeconds(1);
  private static final Duration INTERVAL_AFTER_CUT_CHANGE = Duration.ofSeconds(30);

  private final SessionContext context;
  private final ClusterStateStore store;
  private final TierSet tiers;
  private final Prober prober;
  private List<Long> savedVersions = List.of();
  private long savedChanges;
  private long savedNanos;
  private boolean restored;
  private boolean saving;

  Checkpointer(SessionContext context, ClusterStateStore store, TierSet tiers, Prober prober) {
    this.prober = prober;
    this.context = context;
    this.store = store;
    this.tiers = tiers;
    this.savedNanos = context.nanoTime();
  }

  boolean isRestored() {
    return restored;
  }

  void restore() {
    context
        .loop()
        .whenComplete(
            store
                .loadCheckpoint()
                .thenApplyAsync(
                    stored ->
                        stored
                            .map(bytes -> TierCheckpoint.decode(bytes, context.sites()))
                            .orElse(List.of()),
                    context.runtime().workers()),
            this::addTiers,
            failure -> {
              LOGGER.warn("Cannot restore the tiers; they will be counted again", failure);
              addTiers(List.of());
            });
  }

  private void addTiers(List<TierCheckpoint.Entry> entries) {
    for (TierCheckpoint.Entry entry : entries) {
      SitePosition[] cut = entry.counts().getCut();
      tiers.add(
          new Tier(
              context, entry.floor(), entry.counts(), context.sites().listPrimaryNodes(), null));
      // An earlier session verified these positions.
      IntStream.range(0, cut.length).forEach(site -> prober.raiseVerified(site, cut[site]));
    }
    restored = true;
    context.onProgress().run();
  }

  void saveIfDue() {
    List<Long> versions =
        tiers.streamActivePlans().map(plan -> plan.getPlan().getVersion()).toList();
    long changes =
        tiers.getTiers().stream()
            .mapToLong(tier -> Cuts.countChanges(tier.getCounts().getCut()))
            .sum();
    boolean samePlans = versions.equals(savedVersions);
    Duration interval = samePlans ? INTERVAL_AFTER_CUT_CHANGE : INTERVAL_AFTER_PLAN_CHANGE;
    if (saving
        || (samePlans && changes == savedChanges)
        || context.nanoTime() - savedNanos < interval.toNanos()) {
      return;
    }
    saving = true;
    savedVersions = versions;
    savedChanges = changes;
    List<TierCheckpoint.Entry> entries =
        tiers.getTiers().stream()
            .filter(tier -> !tiers.isSuperseded(tier))
            .map(tier -> new TierCheckpoint.Entry(tier.getFloor(), tier.getCounts().copy()))
            .toList();
    context
        .loop()
        .whenComplete(
            CompletableFuture.supplyAsync(
                    () -> TierCheckpoint.encode(entries, context.sites()),
                    context.runtime().backgroundWorkers())
                .thenCompose(store::saveCheckpoint),
            _ -> finishSaving(),
            failure -> {
              LOGGER.warn("Cannot save the tiers: {}", failure.toString());
              savedChanges = -1;
              finishSaving();
            });
  }

  private void finishSaving() {
    saving = false;
    savedNanos = context.nanoTime();
  }
}
