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

  /**
   * A backlog of this multiple of the checkpoint's size does not wait for that pause. That bounds
   * the time of a restart.
   */
  private static final int MAX_BACKLOG_RATIO = 10;

  /** A new leader needs its cores for the queries that have waited for it. */
  private static final int TAKEOVER_INTERVAL_COUNT = 6;

  private static final int MIN_TAKEOVER_INTERVAL_COUNT = 2;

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

  /** The record that declares the saved sums complete. */
  private SiteVector checkpoint = SiteVector.EMPTY;

  /** The last usage all of whose records were written. A restart may still need it. */
  private Usage writtenUsage;

  private Backlog backlog;
  private long checkpointBytes;
  private boolean hasStaleSums;
  private boolean needsRewrite;
  private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
  private long nextSaveNanos;
  private long earliestSaveNanos;
  private boolean closed;

  /** What a restart would start from, and the replies that it would add. */
  record Restored(StoredCheckpoint checkpoint, Backlog backlog) {}

  /**
   * The part of the log that a restart reads, apart from vectors and forecasts.
   *
   * @param oldestOffset the headers from here on are needed
   * @param replayOffset all records from here on are needed
   */
  record Usage(long oldestOffset, long replayOffset, List<SiteVector> records) {}

  /** {@code restored} is null for a tier of this term. */
  CheckpointWriter(
      EngineContext context,
      VectorStore vectors,
      PersistentTier tier,
      @Nullable Restored restored) {
    this.context = context;
    this.vectors = vectors;
    this.tier = tier;
    sums =
        restored == null ? SiteVector.EMPTY : SiteVector.decode(restored.checkpoint().getParts());
    checkpointOffset =
        restored == null || sums.isEmpty()
            ? Long.MAX_VALUE
            : restored.checkpoint().getManifestOffset();
    replayOffset = checkpointOffset;
    backlog = restored == null || sums.isEmpty() ? Backlog.NONE : restored.backlog();
    writtenUsage = new Usage(restored == null ? Long.MAX_VALUE : 0, replayOffset, List.of());
    long intervalNanos = sums.isEmpty() ? 0 : context.tuning().checkpointInterval().toNanos();
    nextSaveNanos = context.nanoTime() + TAKEOVER_INTERVAL_COUNT * intervalNanos;
    earliestSaveNanos = context.nanoTime() + MIN_TAKEOVER_INTERVAL_COUNT * intervalNanos;
  }

  PersistentTier getTier() {
    return tier;
  }

  /** Returns the usage of the current records, and of those that they are about to replace. */
  Stream<Usage> streamUsages() {
    Usage current = new Usage(getOldestOffset(), replayOffset, streamRecords().toList());
    if (current.records().stream().allMatch(vectors::isWritten)) {
      writtenUsage = current;
    }
    return Stream.of(current, writtenUsage);
  }

  private long getOldestOffset() {
    backlog = backlog.add(vectors.takeBacklog(tier.getId()));
    return Math.min(
        streamRecords().mapToLong(SiteVector::oldestOffset).min().orElseThrow(),
        Math.min(checkpointOffset, backlog.oldestOffset()));
  }

  long countLiveBytes() {
    return streamRecords().mapToLong(SiteVector::countBytes).sum();
  }

  /** Returns the records of the plans, the manifest and the sums. */
  private Stream<SiteVector> streamRecords() {
    return Stream.concat(
        Stream.of(chain, manifest, sums, checkpoint), otherChains.values().stream());
  }

  void saveChanges() {
    TierCounts counts = tier.getCounts();
    if (counts.getPlan().getVersion().isEmpty()) {
      return;
    }
    boolean hasNewStructure = structureRevision != counts.getStructureRevision();
    // A restart may have to subtract a former vector, which the cleaner is about to delete.
    hasStaleSums |= hasNewStructure && !manifest.isEmpty();
    if (hasNewStructure
        || !version.equals(counts.getPlan().getVersion())
        || !tier.describe().equals(description)) {
      saveTier(hasNewStructure);
    }
    if (needsRewrite) {
      saveAgain();
    } else if (tier.isServing() && saving.isDone() && isCheckpointDue()) {
      saving = saveSums();
    }
  }

  private boolean isCheckpointDue() {
    if (context.nanoTime() < earliestSaveNanos) {
      return false;
    }
    backlog = backlog.add(vectors.takeBacklog(tier.getId()));
    boolean isCheap =
        context.nanoTime() >= nextSaveNanos && !tier.getCounts().hasManyDeferredExcesses();
    return sums.isEmpty()
        ? isCheap
        : hasStaleSums
            || backlog.byteCount() >= (isCheap ? 1 : MAX_BACKLOG_RATIO) * checkpointBytes;
  }

  /** Saves everything again after a failed write, as soon as no sums are being saved. */
  void requestRewrite() {
    needsRewrite = true;
    saveAgain();
  }

  /** Saves everything again, so that no earlier record is needed. The sums may follow later. */
  void saveAgain() {
    if (closed || !saving.isDone() || tier.getCounts().getPlan().getVersion().isEmpty()) {
      return;
    }
    needsRewrite = false;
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
    // A record that referred to a lost delta would make the whole tier unreadable.
    if (!vectors.isReadable(chain)) {
      version = PlanVersion.EMPTY;
      chain = SiteVector.EMPTY;
    }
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
    checkpointBytes = countLiveBytes();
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
    return saved == null || !vectors.isReadable(saved)
        ? vectors.savePayload(plan.getChain())
        : saved;
  }

  private CompletableFuture<Void> saveSums() {
    long startNanos = context.nanoTime();
    saveTier(true);
    long manifestOffset = manifest.oldestOffset();
    // The old checkpoint stays usable until the new one is complete.
    checkpointOffset = getOldestOffset();
    replayOffset = Math.min(replayOffset, manifestOffset);
    backlog = Backlog.NONE;
    hasStaleSums = false;
    return tier.getCounts()
        .copySumsInBackground()
        .thenApplyAsync(CountSums::encodeParts, context.runtime().backgroundWorkers())
        .thenAcceptAsync(parts -> saveParts(parts, manifestOffset), context.loop())
        .handleAsync(
            (_, _) -> {
              earliestSaveNanos = startNanos + context.tuning().checkpointInterval().toNanos();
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
    checkpoint =
        vectors.saveHeader(
            VectorStore.createHeader(tier.getId())
                .setCheckpoint(
                    StoredCheckpoint.newBuilder()
                        .setManifestOffset(manifestOffset)
                        .setParts(sums.encode())));
    checkpointOffset = manifestOffset;
    replayOffset = manifestOffset;
    checkpointBytes = countLiveBytes();
  }
}
