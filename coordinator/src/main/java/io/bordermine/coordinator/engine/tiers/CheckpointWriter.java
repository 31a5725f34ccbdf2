package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.StoredSums;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Saves each tier's plan when it changes, and its sums now and then. The replies since the last
 * sums are already stored, as parts of the vectors, so a restore replays them.
 */
final class CheckpointWriter {
  /** Saving sums takes at most this fraction of the time of one core. */
  private static final int PAUSE_RATIO = 10;

  private final EngineContext context;
  private final VectorStore vectors;
  private final Map<Tier, SavedTier> savedTiers = new HashMap<>();
  private long lastDeletionNanos;

  private static final class SavedTier {
    Tier.@Nullable Description description;
    PlanVersion version = PlanVersion.EMPTY;
    long revision = -1;
    long structureRevision = -1;
    long nextSaveNanos;
    boolean saving;

    /** The replies after this sequence are not in the saved sums. */
    long sequence;

    /** The entries that the saved sums refer to, and those of a save in progress. */
    Set<String> keys = new HashSet<>();
  }

  CheckpointWriter(EngineContext context, VectorStore vectors) {
    this.context = context;
    this.vectors = vectors;
    lastDeletionNanos = context.nanoTime();
  }

  void saveChanges(Collection<Tier> tiers) {
    for (Tier tier : tiers) {
      TierCounts counts = tier.getCounts();
      if (counts.getPlan().getVersion().isEmpty()) {
        continue;
      }
      SavedTier saved = savedTiers.computeIfAbsent(tier, _ -> new SavedTier());
      if (!tier.describe().equals(saved.description)
          || !saved.version.equals(counts.getPlan().getVersion())) {
        saved.description = tier.describe();
        saved.version = counts.getPlan().getVersion();
        var _ =
            vectors.saveEntry(
                StoredForms.getPlanKey(tier.getId()),
                StoredForms.encodePlan(saved.description, counts.getSpace(), counts.getPlan())
                    .toByteArray());
      }
      boolean isDue =
          saved.structureRevision != counts.getStructureRevision()
              || (tier.isServing()
                  && saved.revision != counts.getRevision()
                  && context.nanoTime() >= saved.nextSaveNanos);
      if (isDue && !saved.saving) {
        saveSums(tier, saved);
      }
    }
  }

  private void saveSums(Tier tier, SavedTier saved) {
    TierCounts counts = tier.getCounts();
    long startNanos = context.nanoTime();
    StoredSums.Builder stored =
        encodeContributions(counts).setLastSequence(vectors.getLastSequence());
    Set<String> keys = new HashSet<>(listVectorKeys(tier));
    saved.saving = true;
    saved.revision = counts.getRevision();
    saved.structureRevision = counts.getStructureRevision();
    saved.keys.addAll(keys);
    var _ =
        counts
            .copySums()
            .thenApplyAsync(CountSums::encodeParts, context.runtime().backgroundWorkers())
            .thenComposeAsync(
                parts -> {
                  if (!savedTiers.containsKey(tier)) {
                    throw new CancellationException();
                  }
                  parts.forEach(part -> stored.addAllPartKeys(vectors.saveCounts(part).keys()));
                  keys.addAll(stored.getPartKeysList());
                  saved.keys.addAll(keys);
                  return vectors.saveEntry(
                      StoredForms.getSumsKey(tier.getId()), stored.build().toByteArray());
                },
                context.loop())
            .whenCompleteAsync(
                (_, failure) -> {
                  saved.saving = false;
                  saved.nextSaveNanos =
                      context.nanoTime()
                          + Math.max(
                              context.tuning().checkpointInterval().toNanos(),
                              PAUSE_RATIO * (context.nanoTime() - startNanos));
                  if (failure == null) {
                    saved.keys = keys;
                    saved.sequence = stored.getLastSequence();
                  } else {
                    saved.revision = -1;
                    saved.description = null;
                  }
                },
                context.loop());
  }

  private static StoredSums.Builder encodeContributions(TierCounts counts) {
    StoredSums.Builder stored =
        StoredSums.newBuilder().setFormatVersion(VectorStore.FORMAT_VERSION);
    Set<SharedPlan> otherChains = new LinkedHashSet<>();
    counts
        .getContributions()
        .forEach((site, contribution) -> {
          StoredContribution.Builder encoded =
              StoredForms.encodeState(site, contribution.state(), contribution.position())
                  .addAllVectorKeys(contribution.vector().keys());
          if (contribution.otherChain() != null) {
            otherChains.add(contribution.otherChain());
            encoded.setOtherChain(contribution.otherChain().getVersion().id());
          }
          stored.addContributions(encoded);
        });
    otherChains.forEach(plan -> stored.addOtherChains(plan.getChain()));
    return stored;
  }

  private static List<String> listVectorKeys(Tier tier) {
    return tier.getCounts().getContributions().values().stream()
        .flatMap(contribution -> contribution.vector().keys().stream())
        .toList();
  }

  void deleteTier(Tier tier) {
    savedTiers.remove(tier);
    vectors.deleteEntry(StoredForms.getPlanKey(tier.getId()));
  }

  void deleteUnusedEntriesIfDue(Collection<Tier> tiers) {
    if (!context.hasElapsed(lastDeletionNanos, context.tuning().checkpointInterval())) {
      return;
    }
    lastDeletionNanos = context.nanoTime();
    Set<String> usedKeys = new HashSet<>();
    tiers.forEach(tier -> usedKeys.addAll(listVectorKeys(tier)));
    savedTiers.forEach((tier, saved) -> {
      usedKeys.addAll(
          List.of(StoredForms.getPlanKey(tier.getId()), StoredForms.getSumsKey(tier.getId())));
      usedKeys.addAll(saved.keys);
      usedKeys.addAll(tier.forecasts.listKeys());
      usedKeys.addAll(vectors.listReplyKeys(tier.getId(), saved.sequence));
    });
    vectors.deleteUnusedEntries(usedKeys);
  }

  void close() {
    savedTiers.clear();
  }
}
