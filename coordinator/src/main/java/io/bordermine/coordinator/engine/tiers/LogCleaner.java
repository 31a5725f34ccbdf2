package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.engine.storage.VectorStore.Overload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the reply log. In each round it writes the oldest live values again at the end, a vector
 * as the sum of its replies, and then deletes the segments that are no longer used. A round visits
 * every vector, and starts only after as many replies or a share of the log's bytes.
 */
final class LogCleaner {
  /**
   * The bytes written again for each byte of a refresh. The log levels at 1 + 1 / this times its
   * live bytes. A threshold instead of this pace would merge all vectors at once.
   */
  private static final int REWRITE_RATIO = 3;

  /**
   * Above this multiple of the live bytes, as after a tier's eviction, rounds follow each other.
   */
  private static final double MAX_SIZE_RATIO = 1.4;

  /** Above this multiple, or with less free space than live bytes, merges run in parallel. */
  private static final double URGENT_SIZE_RATIO = 2;

  private static final long MIN_SEGMENT_COUNT = 4;

  /** A round writes about this fraction of the live bytes, which are stored twice until it ends. */
  private static final int ROUNDS_PER_CYCLE = 32;

  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

  private final EngineContext context;
  private final VectorStore vectors;
  private final VectorRepair repair;
  private final Collection<CheckpointWriter> writers;
  private long liveBytes;
  private long paidRefreshBytes;
  private long dueReplyCount;
  private long dueEndOffset;
  private long knownLossRevision;
  private long nextRoundNanos;
  private boolean hasDeleted;
  private boolean running;
  private boolean closed;

  /**
   * A value in the log, and the task that writes it again.
   *
   * @param offset where most of its bytes are
   */
  private record LiveValue(
      SiteVector records, long offset, long byteCount, Supplier<CompletableFuture<?>> rewriter) {}

  /** The log needs everything from {@code replayOffset} on, and before it only {@code vectors}. */
  private record Usage(long replayOffset, List<SiteVector> vectors) {}

  LogCleaner(
      EngineContext context,
      VectorStore vectors,
      VectorRepair repair,
      Collection<CheckpointWriter> writers) {
    this.context = context;
    this.vectors = vectors;
    this.repair = repair;
    this.writers = writers;
    nextRoundNanos = context.nanoTime();
  }

  /** Makes a round due, because many values may have become obsolete. */
  void requestRound() {
    hasDeleted = false;
    dueEndOffset = 0;
  }

  void startRoundIfDue() {
    if (running) {
      vectors.setCleanerOverload(computeOverload());
    } else if (!closed
        && context.nanoTime() >= nextRoundNanos
        && (vectors.getEndOffset() >= dueEndOffset
            || vectors.getReplyCount() >= dueReplyCount
            || vectors.getLossRevision() != knownLossRevision)) {
      startRound();
    }
  }

  void close() {
    closed = true;
  }

  /** Paused refreshes delay queries, so they are the last resort before a full disk. */
  private Overload computeOverload() {
    if (vectors.hasFailedRecently()
        || !exceedsRatio(MAX_SIZE_RATIO)
        || vectors.getFreeBytes() > liveBytes / 2) {
      return Overload.NONE;
    }
    return vectors.getFreeBytes() > liveBytes / 5 ? Overload.MODERATE : Overload.SEVERE;
  }

  private boolean exceedsRatio(double sizeRatio) {
    return vectors.getLogBytes()
        > sizeRatio * liveBytes + MIN_SEGMENT_COUNT * vectors.computeSegmentBytes();
  }

  /** One merge at a time on each follower leaves most of the network to answers. */
  private int selectConcurrency() {
    boolean isUrgent = exceedsRatio(URGENT_SIZE_RATIO) || vectors.getFreeBytes() < liveBytes;
    return vectors.countMergingCoordinators()
        * (isUrgent ? Math.max(1, context.runtime().parallelism() / 2) : 1);
  }

  private long computeOwedBytes() {
    return REWRITE_RATIO * (vectors.getRefreshBytes() - paidRefreshBytes);
  }

  private void startRound() {
    running = true;
    knownLossRevision = vectors.getLossRevision();
    long failureCount = vectors.getWriteFailureCount();
    List<LiveValue> values = listLiveValues();
    liveBytes = values.stream().mapToLong(LiveValue::byteCount).sum();
    long roundBytes = Math.max(vectors.computeSegmentBytes(), liveBytes / ROUNDS_PER_CYCLE);
    dueEndOffset = vectors.getEndOffset() + roundBytes;
    dueReplyCount = vectors.getReplyCount() + values.size() + context.tuning().maxChunkCount();
    Usage usage = describeUsage(values);
    var _ =
        Futures.runForEach(
                selectValues(values, roundBytes),
                selectConcurrency(),
                value ->
                    vectors
                        .awaitFollowers()
                        .thenCompose(_ -> value.rewriter().get())
                        .handleAsync((_, _) -> true, context.loop()))
            .thenComposeAsync(_ -> deleteSegments(usage, failureCount), context.loop())
            .whenCompleteAsync(
                (_, _) -> {
                  running = false;
                  vectors.setCleanerOverload(Overload.NONE);
                  startRoundIfDue();
                },
                context.loop());
  }

  private List<LiveValue> selectValues(List<LiveValue> values, long roundBytes) {
    long logBytes = vectors.getLogBytes();
    if (logBytes <= liveBytes + MIN_SEGMENT_COUNT * vectors.computeSegmentBytes() / 2) {
      paidRefreshBytes = vectors.getRefreshBytes();
    }
    long owedBytes = computeOwedBytes();
    boolean isTooLarge = hasDeleted && exceedsRatio(MAX_SIZE_RATIO);
    long budget = isTooLarge ? 2 * roundBytes : Math.min(owedBytes, 2 * roundBytes);
    values.sort(Comparator.comparingLong(LiveValue::offset));
    List<LiveValue> selected = new ArrayList<>();
    long selectedBytes = 0;
    for (LiveValue value : values) {
      if (selectedBytes < budget
          || value.records().chunks().size() > context.tuning().maxChunkCount()) {
        selected.add(value);
        selectedBytes += value.byteCount();
      }
    }
    // More than all live bytes are never owed, and merging long vectors earns no credit.
    owedBytes = Math.clamp(owedBytes - selectedBytes, -roundBytes, liveBytes - selectedBytes);
    paidRefreshBytes = vectors.getRefreshBytes() - owedBytes / REWRITE_RATIO;
    if (exceedsRatio(MAX_SIZE_RATIO) || owedBytes >= roundBytes) {
      dueEndOffset = 0;
    }
    return selected;
  }

  private CompletableFuture<Void> deleteSegments(Usage previous, long failureCount) {
    Usage current = describeUsage(listLiveValues());
    boolean isStuck = hasDeleted && dueEndOffset == 0 && current.equals(previous);
    hasDeleted = true;
    return vectors
        .flushRecords()
        .thenComposeAsync(
            _ -> {
              boolean hasFailed = vectors.getWriteFailureCount() > failureCount;
              if (hasFailed || isStuck) {
                nextRoundNanos = context.nanoTime() + FAILURE_BACKOFF.toNanos();
              }
              Usage usage = hasFailed ? previous : current;
              return vectors.deleteUnusedSegments(usage.replayOffset(), usage.vectors());
            },
            context.loop());
  }

  private Usage describeUsage(List<LiveValue> values) {
    return new Usage(
        writers.stream()
            .mapToLong(CheckpointWriter::getOldestOffset)
            .reduce(vectors.getEndOffset(), Math::min),
        values.stream().map(LiveValue::records).toList());
  }

  private List<LiveValue> listLiveValues() {
    List<LiveValue> values = new ArrayList<>();
    for (CheckpointWriter writer : writers) {
      Tier tier = writer.getTier();
      values.add(
          new LiveValue(
              SiteVector.EMPTY,
              writer.getOldestOffset(),
              writer.countLiveBytes(),
              writer::saveAgain));
      tier.getCounts()
          .getContributions()
          .forEach((site, contribution) -> {
            if (!vectors.isReadable(contribution.vector())) {
              repair.addLostVector(tier, site);
            } else if (!contribution.vector().isEmpty()) {
              values.add(
                  describeVector(tier, contribution.vector(), () -> mergeVector(tier, site)));
            }
            vectors
                .findForecast(tier.getId(), site)
                .filter(forecast -> !forecast.isObsoleteAt(contribution.state().position()))
                .ifPresent(forecast ->
                    values.add(
                        describeVector(
                            tier, forecast.getChanges(), () -> vectors.moveForecast(forecast))));
          });
    }
    return values;
  }

  /** The replies of a tier in construction have no counts in common, so they merge to their sum. */
  private static LiveValue describeVector(
      Tier tier, SiteVector vector, Supplier<CompletableFuture<?>> rewriter) {
    return new LiveValue(
        vector,
        vector.largestChunk().offset(),
        tier.isServing() ? vector.largestChunk().length() : vector.countBytes(),
        rewriter);
  }

  private CompletableFuture<Void> mergeVector(Tier tier, Site site) {
    Contribution contribution = tier.getCounts().getContributions().get(site);
    if (contribution == null
        || contribution.vector().isEmpty()
        || writers.stream().noneMatch(writer -> writer.getTier().equals(tier))) {
      return CompletableFuture.completedFuture(null);
    }
    return vectors
        .mergePrefix(contribution.vector())
        .thenComposeAsync(
            merged -> repair.replaceVector(tier, site, merged.prefix(), merged.sum()),
            context.loop());
  }
}
