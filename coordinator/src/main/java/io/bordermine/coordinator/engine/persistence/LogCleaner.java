package io.bordermine.coordinator.engine.persistence;

import static io.bordermine.coordinator.engine.storage.LogParts.GROUP_COUNT;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.persistence.CheckpointWriter.Usage;
import io.bordermine.coordinator.engine.persistence.LiveValues.Value;
import io.bordermine.coordinator.engine.storage.Chunk;
import io.bordermine.coordinator.engine.storage.LogSpace;
import io.bordermine.coordinator.engine.storage.LogUsage;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Bounds the reply log. It cleans the groups of sites in a cycle: it writes each vector of a group
 * again as the sum of its replies, and deletes the files that are then unused. In between it
 * inspects the groups, for lost vectors and very long ones. A round visits only a few groups.
 */
final class LogCleaner {
  /** A round takes no further group after this many values, which bounds its time on the loop. */
  private static final int MAX_ROUND_VALUE_COUNT = 128;

  /** Replies stay until a checkpoint includes them, so one is saved after this many groups. */
  private static final int CHECKPOINT_GROUP_COUNT = GROUP_COUNT / 4;

  /** The heap that a merge holds at its peak. */
  private static final int MERGE_BYTES_PER_ITEMSET = 60;

  private static final Duration BACKOFF = Duration.ofSeconds(10);

  private final EngineContext context;
  private final VectorStore vectors;
  private final Collection<CheckpointWriter> writers;
  private final LiveValues values;
  private final LogSpace space;
  private final CleaningRateLimiter rateLimiter;
  private final List<Group> groups = IntStream.range(0, GROUP_COUNT).mapToObj(Group::new).toList();

  /** The groups in which many values may have become obsolete or been lost. */
  private final Set<Group> changedGroups = new LinkedHashSet<>();

  private int nextGroupIndex;
  private boolean hasCleaned;

  /** The groups cleaned in a log that is too large, since the refreshes had these bytes. */
  private int forcedGroupCount;

  private long forcedRefreshBytes;

  private long knownLossRevision;
  private long nextLossCheckNanos;
  private long nextRewriteNanos;
  private boolean running;
  private boolean closed;

  /** A later value of a site refers only to its earlier values' records, and to new ones. */
  private record Inspection(long endOffset, List<SiteVector> used, long liveBytes) {}

  private static final class Group {
    final int index;
    Inspection inspection = new Inspection(0, List.of(), 0);
    long dueReplyCount;
    boolean isInspected;

    Group(int index) {
      this.index = index;
    }

    double computeGarbageRatio() {
      return inspection.used().stream().mapToLong(SiteVector::countBytes).sum()
          / (inspection.liveBytes() + 1.0);
    }
  }

  private static final class Round {
    final Set<Group> groups = new LinkedHashSet<>();
    final List<Value> rewrites = new ArrayList<>();
    int valueCount;
    boolean deletes;
  }

  LogCleaner(
      EngineContext context,
      VectorStore vectors,
      LiveValues values,
      Collection<CheckpointWriter> writers) {
    this.context = context;
    this.vectors = vectors;
    this.writers = writers;
    this.values = values;
    space = vectors.getSpace();
    rateLimiter = new CleaningRateLimiter(context, vectors);
    nextLossCheckNanos = context.nanoTime();
    nextRewriteNanos = context.nanoTime();
  }

  /** Has all groups inspected, because many values may have become obsolete. */
  void requestInspection() {
    changedGroups.addAll(groups);
    values.retainCurrentTiers();
  }

  void startRoundIfDue() {
    if (vectors.getLossRevision() != knownLossRevision
        && context.nanoTime() >= nextLossCheckNanos) {
      knownLossRevision = vectors.getLossRevision();
      nextLossCheckNanos = context.nanoTime() + BACKOFF.toNanos();
      requestInspection();
    }
    if (!running && !closed) {
      Round round = planRound();
      if (!round.groups.isEmpty()) {
        runRound(round);
      }
    }
    space.setCleanerStalled(context.nanoTime() < nextRewriteNanos);
  }

  void close() {
    closed = true;
  }

  private Round planRound() {
    Round round = new Round();
    boolean mayRewrite = context.nanoTime() >= nextRewriteNanos;
    if (mayRewrite && changedGroups.isEmpty()) {
      addCleanedGroups(round);
    }
    for (Group group : groups) {
      if (round.valueCount < MAX_ROUND_VALUE_COUNT
          && !round.groups.contains(group)
          && (changedGroups.contains(group)
              || vectors.getReplyCount(group.index) > group.dueReplyCount)) {
        round.deletes |= changedGroups.remove(group) && changedGroups.isEmpty();
        addGroup(round, group).stream()
            .filter(value ->
                mayRewrite && value.records().chunks().size() > context.tuning().maxChunkCount())
            .map(Value::limitToTail)
            .forEach(round.rewrites::add);
      }
    }
    return round;
  }

  private void addCleanedGroups(Round round) {
    boolean isForced = space.isLogTooLarge();
    if (!isForced || vectors.getRefreshBytes() > forcedRefreshBytes + space.computeRoundBytes()) {
      forcedGroupCount = 0;
      forcedRefreshBytes = vectors.getRefreshBytes();
    }
    if (!isForced && !rateLimiter.isCleaningOwed()) {
      return;
    }
    if (forcedGroupCount >= 2 * GROUP_COUNT) {
      // Reads or failed writes keep the log large, and another cycle would not change that.
      forcedGroupCount = 0;
      nextRewriteNanos = context.nanoTime() + BACKOFF.toNanos();
      return;
    }
    if (!hasCleaned) {
      // An earlier leader was about to reach the group with the longest vectors.
      hasCleaned = true;
      nextGroupIndex =
          Collections.max(groups, Comparator.comparingDouble(Group::computeGarbageRatio)).index;
    }
    long byteCount = 0;
    boolean savesCheckpoints = false;
    while (2 * byteCount < space.computeRoundBytes()
        && round.valueCount < MAX_ROUND_VALUE_COUNT
        && round.groups.size() < GROUP_COUNT) {
      Group group = groups.get(nextGroupIndex);
      round.rewrites.addAll(selectWastefulValues(addGroup(round, group)));
      byteCount += group.inspection.liveBytes();
      nextGroupIndex = (nextGroupIndex + 1) % GROUP_COUNT;
      savesCheckpoints |=
          nextGroupIndex % (vectors.usesParts() ? CHECKPOINT_GROUP_COUNT : GROUP_COUNT) == 0;
    }
    if (savesCheckpoints) {
      byteCount += countTierBytes();
      writers.forEach(CheckpointWriter::saveAgain);
    }
    round.deletes = true;
    vectors.recordCleaning();
    forcedGroupCount += isForced ? round.groups.size() : 0;
    rateLimiter.recordCleaning(Math.max(1, byteCount));
  }

  private List<Value> addGroup(Round round, Group group) {
    List<Value> listed = values.listValues(group.index);
    round.groups.add(group);
    round.valueCount += listed.size();
    group.dueReplyCount =
        vectors.getReplyCount(group.index) + listed.size() + context.tuning().maxChunkCount();
    recordInspection(group, createInspection(group, listed));
    return listed;
  }

  private Inspection createInspection(Group group, List<Value> listed) {
    return new Inspection(
        vectors.getUnreferencedOffset(),
        listed.stream().map(Value::records).toList(),
        listed.stream().mapToLong(Value::byteCount).sum()
            + values.countUsedForecastBytes(group.index));
  }

  private void recordInspection(Group group, Inspection inspection) {
    group.inspection = inspection;
    group.isInspected = true;
    if (!closed && groups.stream().allMatch(other -> other.isInspected)) {
      space.setLiveBytes(
          countTierBytes()
              + groups.stream().mapToLong(other -> other.inspection.liveBytes()).sum());
    }
  }

  private long countTierBytes() {
    return writers.stream().mapToLong(CheckpointWriter::countLiveBytes).sum();
  }

  /** Returns the values that have several records, or keep a mostly obsolete file. */
  private List<Value> selectWastefulValues(List<Value> listed) {
    Predicate<Value> isMerged = value -> value.records().chunks().size() == 1;
    Predicate<Chunk> isCompact =
        vectors.findCompactChunks(
            listed.stream()
                .filter(isMerged)
                .map(value -> value.records().largestChunk())
                .distinct()
                .toList());
    return listed.stream()
        .filter(value -> !isMerged.test(value) || !isCompact.test(value.records().largestChunk()))
        .toList();
  }

  private void runRound(Round round) {
    running = true;
    long failureCount = vectors.getWriteFailureCount();
    round.rewrites.sort(Comparator.comparingLong(Value::byteCount).reversed());
    var _ =
        Futures.runForEach(
                round.rewrites,
                selectConcurrency(),
                value ->
                    vectors
                        .awaitFollowers()
                        .thenCompose(_ -> value.rewriter().get())
                        .handleAsync((_, _) -> true, context.loop()))
            .thenComposeAsync(_ -> deleteUnusedFiles(round, failureCount), context.loop())
            .whenCompleteAsync(
                (_, _) -> {
                  running = false;
                  startRoundIfDue();
                },
                context.loop());
  }

  /**
   * A leader that has to merge by itself spares its cores until space is short. A merge at a
   * follower also waits for the link and the disk, so it keeps a core busy for only half of its
   * time.
   */
  private int selectConcurrency() {
    int laneCount = Math.ceilDiv(context.runtime().parallelism(), 3);
    int followerCount = vectors.countResponsiveFollowers();
    if (!space.isLogTooLarge()) {
      return Math.max(1, laneCount * followerCount);
    }
    long fittingCount =
        context.tuning().memoryBytes()
            / 2
            / (MERGE_BYTES_PER_ITEMSET * (space.getMaxPlanSize() + 1L));
    return Math.max(laneCount, followerCount * Math.clamp(fittingCount, laneCount, 2 * laneCount));
  }

  private CompletableFuture<Void> deleteUnusedFiles(Round round, long failureCount) {
    if (closed || (!round.deletes && round.rewrites.isEmpty())) {
      return CompletableFuture.completedFuture(null);
    }
    LogUsage previous = describeUsage();
    List<Inspection> previousInspections = groups.stream().map(group -> group.inspection).toList();
    if (!round.rewrites.isEmpty()) {
      round.groups.forEach(group ->
          recordInspection(group, createInspection(group, values.listValues(group.index))));
    }
    LogUsage current = describeUsage();
    return vectors
        .flushRecords()
        .thenComposeAsync(
            _ -> {
              if (vectors.getWriteFailureCount() == failureCount) {
                return vectors.deleteUnusedFiles(current);
              }
              // The records that replace the earlier values may be missing.
              nextRewriteNanos = context.nanoTime() + BACKOFF.toNanos();
              round.groups.forEach(
                  group -> recordInspection(group, previousInspections.get(group.index)));
              return vectors.deleteUnusedFiles(previous);
            },
            context.loop());
  }

  private long findLeastOffset(List<Usage> usages, ToLongFunction<Usage> getter) {
    return usages.stream().mapToLong(getter).reduce(vectors.getUnreferencedOffset(), Math::min);
  }

  private LogUsage describeUsage() {
    List<Usage> usages = writers.stream().flatMap(CheckpointWriter::streamUsages).toList();
    return new LogUsage(
        findLeastOffset(usages, Usage::oldestOffset),
        findLeastOffset(usages, Usage::replayOffset),
        groups.stream().map(group -> group.inspection.endOffset()).toList(),
        Stream.concat(
                usages.stream().flatMap(usage -> usage.records().stream()),
                groups.stream().flatMap(group -> group.inspection.used().stream()))
            .toList());
  }
}
