package io.bordermine.coordinator.engine.persistence;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.StoredForms;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.engine.storage.VectorStore.Backlog;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.StoredCheckpoint;
import io.bordermine.protocol.wire.StoredManifest;
import io.bordermine.protocol.wire.StoredTier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Logs all that one tier has besides the sites' replies: its plan's deltas, its manifest after each
 * change that is not a reply, and now and then its sums, which only shorten a restart.
 */
final class CheckpointWriter {
  /** Saving sums takes at most the inverse of this fraction of the time of one core. */
  private static final int PAUSE_RATIO = 50;

  /** A new leader needs its cores for the queries that have waited for it. */
  private static final int TAKEOVER_INTERVAL_COUNT = 6;

  private final EngineContext context;
  private final VectorStore vectors;
  private final PersistentTier tier;
  private @Nullable TierDescription description;
  private PlanVersion version = PlanVersion.EMPTY;
  private SiteVector chain = SiteVector.EMPTY;
  private Map<SharedPlan, SiteVector> otherChains = Map.of();
  private SiteVector manifest = SiteVector.EMPTY;
  private SiteVector sums;
  private long structureRevision = -1;

  /** The least offset that the saved sums need besides their backlog. */
  private long checkpointOffset;

  /** The offset from which replies are added to the saved sums, or to those being saved. */
  private long replayOffset;

  private Backlog backlog = Backlog.NONE;
  private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
  private long nextSaveNanos;
  private boolean closed;

  CheckpointWriter(
      EngineContext context, VectorStore vectors, PersistentTier tier, StoredCheckpoint restored) {
    this.context = context;
    this.vectors = vectors;
    this.tier = tier;
    sums = SiteVector.decode(restored.getParts());
    checkpointOffset = sums.isEmpty() ? Long.MAX_VALUE : restored.getManifestOffset();
    replayOffset = checkpointOffset;
    nextSaveNanos =
        context.nanoTime()
            + (sums.isEmpty()
                ? 0
                : TAKEOVER_INTERVAL_COUNT * context.tuning().checkpointInterval().toNanos());
  }

  PersistentTier getTier() {
    return tier;
  }

  /** Returns the least offset that a restart would read, apart from vectors and forecasts. */
  long getOldestOffset() {
    backlog = backlog.add(vectors.takeBacklog(tier.getId()));
    return Math.min(
        streamRecords().mapToLong(SiteVector::oldestOffset).min().orElseThrow(),
        Math.min(checkpointOffset, backlog.oldestOffset()));
  }

  long getReplayOffset() {
    return replayOffset;
  }

  long countLiveBytes() {
    return streamRecords().mapToLong(SiteVector::countBytes).sum();
  }

  /** Returns the records of the plans, the manifest and the sums. */
  Stream<SiteVector> streamRecords() {
    return Stream.concat(Stream.of(chain, manifest, sums), otherChains.values().stream());
  }

  void saveChanges() {
    TierCounts counts = tier.getCounts();
    if (counts.getPlan().getVersion().isEmpty()) {
      return;
    }
    boolean hasNewStructure = structureRevision != counts.getStructureRevision();
    if (hasNewStructure
        || !version.equals(counts.getPlan().getVersion())
        || !tier.describe().equals(description)) {
      saveTier(hasNewStructure);
    }
    if (tier.isServing()
        && saving.isDone()
        && !counts.hasManyDeferredExcesses()
        && context.nanoTime() >= nextSaveNanos) {
      backlog = backlog.add(vectors.takeBacklog(tier.getId()));
      if (sums.isEmpty() || backlog.byteCount() >= countLiveBytes()) {
        saving = saveSums();
      }
    }
  }

  /** Saves everything again, so that no earlier record is needed. The sums may follow later. */
  void saveAgain() {
    if (closed || !saving.isDone() || tier.getCounts().getPlan().getVersion().isEmpty()) {
      return;
    }
    version = PlanVersion.EMPTY;
    chain = SiteVector.EMPTY;
    otherChains = Map.of();
    saving = saveSums();
  }

  /** A later manifest would bring the deleted tier back. */
  void close() {
    closed = true;
  }

  private void saveTier(boolean withManifest) {
    TierCounts counts = tier.getCounts();
    if (!version.equals(counts.getPlan().getVersion())) {
      chain = chain.append(vectors.savePayload(counts.getPlan().getChainAfter(version)));
      version = counts.getPlan().getVersion();
    }
    description = tier.describe();
    StoredTier.Builder stored = description.encode(counts.getSpace()).setChain(chain.encode());
    if (withManifest) {
      structureRevision = counts.getStructureRevision();
      stored.setManifest(encodeManifest());
    }
    SiteVector saved = vectors.saveHeader(VectorStore.createHeader(tier.getId()).setTier(stored));
    manifest = withManifest ? saved : manifest;
  }

  private StoredManifest.Builder encodeManifest() {
    StoredManifest.Builder stored = StoredManifest.newBuilder();
    Map<SharedPlan, SiteVector> usedChains = new LinkedHashMap<>();
    tier.getCounts()
        .getContributions()
        .forEach((site, contribution) -> {
          stored.addContributions(StoredForms.encodeContribution(site, contribution));
          if (contribution.otherChain() != null) {
            usedChains.computeIfAbsent(contribution.otherChain(), this::saveOtherChain);
          }
        });
    otherChains = usedChains;
    usedChains.values().forEach(other -> stored.addOtherChains(other.encode()));
    return stored;
  }

  private SiteVector saveOtherChain(SharedPlan plan) {
    SiteVector saved = otherChains.get(plan);
    return saved == null ? vectors.savePayload(plan.getChain()) : saved;
  }

  private CompletableFuture<Void> saveSums() {
    long startNanos = context.nanoTime();
    saveTier(true);
    long manifestOffset = manifest.oldestOffset();
    // The old checkpoint stays usable until the new one is complete.
    checkpointOffset = getOldestOffset();
    replayOffset = Math.min(replayOffset, manifestOffset);
    backlog = Backlog.NONE;
    return tier.getCounts()
        .copySumsInBackground()
        .thenApplyAsync(CountSums::encodeParts, context.runtime().backgroundWorkers())
        .thenAcceptAsync(parts -> saveParts(parts, manifestOffset), context.loop())
        .handleAsync(
            (_, _) -> {
              nextSaveNanos =
                  context.nanoTime()
                      + Math.max(
                          context.tuning().checkpointInterval().toNanos(),
                          PAUSE_RATIO * (context.nanoTime() - startNanos));
              return null;
            },
            context.loop());
  }

  private void saveParts(List<Reply> parts, long manifestOffset) {
    sums = parts.stream().map(vectors::savePayload).reduce(SiteVector.EMPTY, SiteVector::append);
    vectors.saveHeader(
        VectorStore.createHeader(tier.getId())
            .setCheckpoint(
                StoredCheckpoint.newBuilder()
                    .setManifestOffset(manifestOffset)
                    .setParts(sums.encode())));
    checkpointOffset = manifestOffset;
    replayOffset = manifestOffset;
  }
}
