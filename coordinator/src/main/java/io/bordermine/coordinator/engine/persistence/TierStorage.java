package io.bordermine.coordinator.engine.persistence;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.standby.LoggedContribution;
import io.bordermine.coordinator.engine.standby.ReplayedSums;
import io.bordermine.coordinator.engine.standby.StandbyTier;
import io.bordermine.coordinator.engine.standby.StandbyTiers;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.TierIds;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the tiers over at the start of a term, and then keeps them in the reply log. */
public final class TierStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(TierStorage.class);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

  private final EngineContext context;
  private final SiteDirectory directory;
  private final VectorStore vectors;
  private final Map<Long, CheckpointWriter> writers = new LinkedHashMap<>();
  private final Map<Long, CheckpointWriter.Restored> restoredCheckpoints = new HashMap<>();
  private final VectorRepair repair;
  private final LogCleaner cleaner;
  private long knownFailureCount;
  private long lastRecoveryNanos;
  private boolean restored;
  private boolean started;
  private boolean closed;

  public TierStorage(
      EngineContext context,
      SiteDirectory directory,
      RequestDispatcher dispatcher,
      VectorStore vectors) {
    this.context = context;
    this.directory = directory;
    this.vectors = vectors;
    repair = new VectorRepair(context, dispatcher, vectors);
    LiveValues values = new LiveValues(context, vectors, repair, writers.values());
    cleaner = new LogCleaner(context, vectors, values, writers.values());
    knownFailureCount = vectors.getWriteFailureCount();
    lastRecoveryNanos = context.nanoTime();
  }

  /**
   * Runs {@code onPositions} when the sites have their stored positions, and then passes each tier
   * to {@code receiver} as soon as its sums are current. Both run on the event loop.
   */
  public CompletableFuture<Void> restoreTiers(
      StandbyTiers standby,
      long term,
      Runnable onPositions,
      BiFunction<TierDescription, TierCounts, PersistentTier> receiver) {
    return standby
        .startLeading(term)
        .thenCompose(tiers -> {
          if (!closed) {
            tiers.forEach(tier ->
                tier.getContributions().forEach(logged -> restorePosition(logged.stored())));
            onPositions.run();
          }
          return Futures.collectAll(
              tiers.stream().map(tier -> restoreTier(tier, receiver)).toList());
        })
        .thenRunAsync(() -> restored = true, context.loop());
  }

  private CompletableFuture<Void> restoreTier(
      StandbyTier tier, BiFunction<TierDescription, TierCounts, PersistentTier> receiver) {
    return tier.takeSums()
        .thenAcceptAsync(
            sums -> {
              if (!closed) {
                TierCounts counts = createCounts(tier, sums);
                tier.getForecasts().forEach(vectors::restoreForecast);
                restoredCheckpoints.put(
                    tier.getId(),
                    new CheckpointWriter.Restored(tier.getCheckpoint(), tier.getBacklog()));
                PersistentTier adopted =
                    receiver.apply(TierDescription.decode(tier.getId(), tier.getStored()), counts);
                adopted.getScanRouting().preferredNodes().putAll(tier.getPreferredNodes());
              }
            },
            context.loop())
        .exceptionally(failure -> {
          LOGGER.warn("Cannot restore a tier, so it will be counted again: {}", failure.toString());
          return null;
        });
  }

  /** Steps are taken one at a time, so at most the last one is unfinished. */
  private TierCounts createCounts(StandbyTier tier, ReplayedSums replayed) {
    SharedPlan plan = replayed.getPlan();
    SearchSpace space =
        new SearchSpace(
            Set.copyOf(tier.getStored().getSitesList()),
            plan.getPlan().getScope(),
            tier.getStored().getMaxLength());
    PlanVersion settled = replayed.getVersion(plan.getChain().getBaseVersionsList().getLast());
    TierCounts counts =
        new TierCounts(
            context,
            vectors,
            space,
            plan,
            settled,
            CompletableFuture.completedFuture(replayed.getSums()));
    counts.adoptReports(tier.getAbsentReports());
    for (LoggedContribution logged : tier.getContributions()) {
      if (replayed.includes(logged.stored())) {
        restoreContribution(counts, replayed, logged);
      }
    }
    return counts;
  }

  private void restoreContribution(
      TierCounts counts, ReplayedSums replayed, LoggedContribution logged) {
    StoredContribution stored = logged.stored();
    SiteState state = replayed.decodeState(stored);
    Optional<Site> member = directory.findSite(stored.getSite(), stored.getJoinedVersion());
    VerifiedPosition position = restorePosition(stored);
    Contribution contribution =
        new Contribution(
            state, position, logged.vector(), replayed.findOtherPlan(stored).orElse(null));
    member.ifPresentOrElse(
        site -> counts.putContribution(site, contribution),
        () -> counts.addVector(contribution, -1));
  }

  /** An earlier leader has verified the position. */
  private VerifiedPosition restorePosition(StoredContribution stored) {
    SitePosition position = Positions.decode(stored.getPosition());
    return directory
        .findSite(stored.getSite(), stored.getJoinedVersion())
        .map(site -> site.acceptVerified(position, stored.getConfirmedMillis()))
        .orElseGet(() -> new VerifiedPosition(position, 0));
  }

  /** Logs the changes of {@code tiers}, which must precede the replies that depend on them. */
  public void saveChanges(Collection<? extends PersistentTier> tiers) {
    if (closed) {
      return;
    }
    for (PersistentTier tier : tiers) {
      writers.computeIfAbsent(tier.getId(), _ -> createWriter(tier)).saveChanges();
    }
    // The list of tiers would delete those that are still loading.
    if (restored && !started) {
      started = true;
      saveTierIds();
    }
  }

  private CheckpointWriter createWriter(PersistentTier tier) {
    return new CheckpointWriter(context, vectors, tier, restoredCheckpoints.remove(tier.getId()));
  }

  private void saveTierIds() {
    vectors.saveHeader(
        LogRecord.newBuilder().setLiveTiers(TierIds.newBuilder().addAllIds(writers.keySet())));
    vectors.retainTiers(writers.keySet());
    cleaner.requestInspection();
  }

  public void deleteTier(PersistentTier tier) {
    repair.removeTier(tier);
    CheckpointWriter writer = writers.remove(tier.getId());
    if (writer != null) {
      writer.close();
      if (started) {
        saveTierIds();
      }
    }
  }

  /** Takes constant time, unless a round of cleaning is due or records have been lost. */
  public void runMaintenance(Collection<? extends PersistentTier> tiers) {
    saveChanges(tiers);
    if (!started || closed) {
      return;
    }
    if (knownFailureCount != vectors.getWriteFailureCount()
        && context.hasElapsed(lastRecoveryNanos, FAILURE_BACKOFF)) {
      knownFailureCount = vectors.getWriteFailureCount();
      lastRecoveryNanos = context.nanoTime();
      writers.values().forEach(CheckpointWriter::requestRewrite);
      saveTierIds();
    }
    vectors
        .getSpace()
        .setMaxPlanSize(
            tiers.stream().mapToInt(tier -> tier.getCounts().getSettled().size()).max().orElse(0));
    cleaner.startRoundIfDue();
    repair.fetchLostVectors();
  }

  /** Ends the term. The records stay for the next leader. */
  public void close() {
    closed = true;
    vectors.close();
    cleaner.close();
    writers.clear();
  }
}
