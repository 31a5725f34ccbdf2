package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.MessageLite;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.protocol.wire.ForecastHeader;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.StoredAdvance;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One leader's access to the reply log. Confined to the event loop, except for reads. */
public final class VectorStore {
  private static final Duration SAVE_FAILURE_PERIOD = Duration.ofMinutes(10);

  /** Longer than the pause between two rounds of a busy cleaner. */
  private static final Duration MAX_CLEANING_PAUSE = Duration.ofSeconds(30);

  private final EngineContext context;
  private final LogReplicator replicator;
  private final ReplyLog log;
  private final LogSpace space;

  /** The offsets of the replacements that are saved, and not yet in use. */
  private final NavigableSet<Long> replacementOffsets = new TreeSet<>();

  private final IdentityHashMap<SiteVector, Integer> readCounts = new IdentityHashMap<>();
  private final Set<String> unflushedSites = new HashSet<>();
  private final Map<Long, Backlog> backlogsByTier = new HashMap<>();
  private final Map<Long, Map<String, StoredForecast>> forecastsByTier = new HashMap<>();
  private CompletableFuture<Void> lastFlush = CompletableFuture.completedFuture(null);
  private final long[] replyCountsByGroup = new long[LogParts.GROUP_COUNT];
  private long refreshBytes;

  private long cleaningEndNanos;
  private boolean closed;

  /**
   * Replies that a restart would add to a tier's checkpoint.
   *
   * @param oldestOffset the least offset of those replies and of the forecasts that they use
   */
  public record Backlog(long byteCount, long oldestOffset) {
    public static final Backlog NONE = new Backlog(0, Long.MAX_VALUE);

    public static Backlog of(SiteVector records) {
      return new Backlog(records.countBytes(), records.oldestOffset());
    }

    public Backlog add(Backlog other) {
      return new Backlog(byteCount + other.byteCount, Math.min(oldestOffset, other.oldestOffset));
    }
  }

  /** Nothing may be saved before {@link LogReplicator#startLeading} has completed. */
  public VectorStore(EngineContext context, LogReplicator replicator) {
    this.context = context;
    this.replicator = replicator;
    this.log = replicator.getLog();
    space = new LogSpace(log, context.tuning().largePlanSize(), replicator::hasLaggingFollower);
    cleaningEndNanos = context.nanoTime();
  }

  /** Saves a site's reply, which leaves out the changes in {@code forecast}. */
  public SiteVector saveReply(
      long tierId, StoredAdvance.Builder advance, Reply reply, SiteVector forecast) {
    unflushedSites.add(advance.getTarget().getSite());
    space.releaseRefresh(tierId, advance.getTarget().getSite());
    reply.getRangesList().forEach(range -> advance.setNode(range.getNode()));
    int group = LogParts.computeGroup(advance.getTarget().getSite());
    SiteVector chunk =
        saveRecord(
            createHeader(tierId).setAdvance(advance.setForecast(forecast.encode())),
            reply,
            LogParts.getVectorPart(group));
    SiteVector replayed = chunk.append(forecast);
    backlogsByTier.merge(tierId, Backlog.of(replayed), Backlog::add);
    replyCountsByGroup[group]++;
    if (advance.getBaseVersion() == advance.getTarget().getPlanVersion()) {
      refreshBytes += replayed.countBytes();
    }
    return chunk;
  }

  public static LogRecord.Builder createHeader(long tierId) {
    return LogRecord.newBuilder().setTierId(tierId);
  }

  /** Saves the plan deltas or the sums of a tier, which only other records refer to. */
  public SiteVector savePayload(MessageLite payload) {
    return saveRecord(LogRecord.newBuilder(), payload, LogParts.TIERS);
  }

  /** Saves a sum of the replies of {@code site}, which only other records refer to. */
  public SiteVector saveReport(Site site, Reply report) {
    return saveRecord(
        LogRecord.newBuilder(),
        report,
        LogParts.getVectorPart(LogParts.computeGroup(site.getName())));
  }

  public SiteVector saveReport(Site site, MergedPrefix merged) {
    SiteVector saved = saveReport(site, merged.sum());
    replicator.recordSum(merged, saved.largestChunk());
    return saved;
  }

  public SiteVector saveHeader(LogRecord.Builder header) {
    return saveRecord(header, Reply.getDefaultInstance(), LogParts.MAIN);
  }

  private SiteVector saveRecord(LogRecord.Builder header, MessageLite payload, int part) {
    return closed
        ? SiteVector.UNKNOWN
        : SiteVector.of(List.of(log.appendRecord(header, payload, part)));
  }

  private SiteVector saveForecastRecord(long tierId, ForecastHeader header, Reply changes) {
    return saveRecord(
        createHeader(tierId).setForecast(header),
        changes,
        LogParts.getForecastPart(LogParts.computeGroup(header.getSite())));
  }

  /** Replaces the forecast of {@code site}. */
  public void saveForecast(
      long tierId, Site site, SiteCopy holder, long id, long obsoleteAt, Reply changes) {
    ForecastHeader header =
        ForecastHeader.newBuilder()
            .setSite(site.getName())
            .setJoinedVersion(site.getMember().joinedVersion())
            .setId(id)
            .setObsoleteAt(obsoleteAt)
            .putHolders(holder.getNode(), holder.status().getStateStartMillis())
            .build();
    putForecast(tierId, header, saveForecastRecord(tierId, header, changes));
  }

  /** Records that {@code holder} has computed {@code forecast} too. */
  public void addForecastHolder(StoredForecast forecast, SiteCopy holder) {
    forecast.header =
        forecast.header.toBuilder()
            .putHolders(holder.getNode(), holder.status().getStateStartMillis())
            .build();
    var _ = moveForecast(forecast);
  }

  /** Adopts the forecast in {@code entry}, which an earlier leader has saved. */
  public void restoreForecast(LogEntry entry) {
    putForecast(
        entry.header().getTierId(),
        entry.header().getForecast(),
        SiteVector.of(List.of(entry.chunk())));
  }

  private void putForecast(long tierId, ForecastHeader header, SiteVector changes) {
    forecastsByTier
        .computeIfAbsent(tierId, _ -> new LinkedHashMap<>())
        .put(header.getSite(), new StoredForecast(tierId, header, changes));
  }

  /**
   * Returns the last forecast of {@code site}, which may be obsolete; empty if it is unreadable.
   */
  public Optional<StoredForecast> findForecast(long tierId, Site site) {
    return findLastForecast(tierId, site.getName())
        .filter(forecast ->
            forecast.header.getJoinedVersion() == site.getMember().joinedVersion()
                && isReadable(forecast.changes));
  }

  Optional<StoredForecast> findLastForecast(long tierId, String site) {
    return Optional.ofNullable(forecastsByTier.getOrDefault(tierId, Map.of()).get(site));
  }

  /** Records that the cleaner has begun to merge a group. */
  public void recordCleaning() {
    cleaningEndNanos = context.nanoTime() + MAX_CLEANING_PAUSE.toNanos();
  }

  /**
   * Returns whether {@code vector} keeps the used forecast of {@code site} in a large log, from
   * which the cleaner's current cycle will remove it.
   */
  public boolean awaitsForecastMerge(long tierId, Site site, SiteVector vector) {
    return usesParts()
        && context.nanoTime() < cleaningEndNanos
        && findForecast(tierId, site)
            .filter(forecast -> vector.chunks().containsAll(forecast.changes.chunks()))
            .isPresent();
  }

  /** Copies {@code forecast} to the end of the log, unless it is replaced first. */
  public CompletableFuture<Void> moveForecast(StoredForecast forecast) {
    return loadReply(forecast.changes.chunks().getFirst())
        .thenComposeAsync(
            changes ->
                findLastForecast(forecast.tierId, forecast.header.getSite())
                        .equals(Optional.of(forecast))
                    ? replaceWhenWritten(
                        saveForecastRecord(forecast.tierId, forecast.header, changes),
                        copy -> forecast.changes = copy)
                    : CompletableFuture.completedFuture(null),
            context.loop());
  }

  /**
   * Passes {@code replacement}, which has just been saved, to {@code replacer} once it is written.
   * After a failed write, the value keeps its earlier records.
   */
  public CompletableFuture<Void> replaceWhenWritten(
      SiteVector replacement, Consumer<SiteVector> replacer) {
    replacementOffsets.add(replacement.oldestOffset());
    return log.awaitWrites()
        .thenRunAsync(
            () -> {
              replacementOffsets.remove(replacement.oldestOffset());
              if (isWritten(replacement)) {
                replacer.accept(replacement);
              }
            },
            context.loop());
  }

  /** Returns the replies of a tier since the last call. */
  public Backlog takeBacklog(long tierId) {
    return Optional.ofNullable(backlogsByTier.remove(tierId)).orElse(Backlog.NONE);
  }

  /** Forgets the forecasts of all other tiers. */
  public void retainTiers(Collection<Long> tierIds) {
    forecastsByTier.keySet().retainAll(tierIds);
    backlogsByTier.keySet().retainAll(tierIds);
    space.retainTiers(tierIds);
  }

  public long getUnsavedBytes() {
    return log.getUnwrittenBytes();
  }

  public LogSpace getSpace() {
    return space;
  }

  /** Returns whether merging a group frees its replies before the cycle ends. */
  public boolean usesParts() {
    return log.usesParts();
  }

  public long computeSegmentBytes() {
    return log.computeSegmentBytes();
  }

  /** Returns the least offset of a record that a value does not refer to yet, but may later. */
  public long getUnreferencedOffset() {
    return replacementOffsets.isEmpty() ? log.getEndOffset() : replacementOffsets.first();
  }

  public long getReplyCount(int group) {
    return replyCountsByGroup[group];
  }

  /** Returns the bytes of all replies that changed a vector without making it longer. */
  public long getRefreshBytes() {
    return refreshBytes;
  }

  public long getWriteFailureCount() {
    return log.getWriteFailureCount();
  }

  /** Returns a number that changes when a record turns out to be unreadable. */
  public long getLossRevision() {
    return log.getWriteFailureCount() + log.getCorruptRecordCount();
  }

  public boolean hasFailedRecently() {
    return log.hasFailedWithin(SAVE_FAILURE_PERIOD);
  }

  /** Completes when the followers have the replies of {@code sites}, or have had their time. */
  public CompletableFuture<Void> flushSites(List<String> sites) {
    if (sites.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (sites.stream().anyMatch(unflushedSites::contains)) {
      unflushedSites.clear();
      lastFlush = flushRecords();
    }
    return lastFlush;
  }

  /**
   * Completes when the disk has all records, and the followers have them or have had their time.
   */
  public CompletableFuture<Void> flushRecords() {
    return replicator.flushRecords();
  }

  /** Keeps the records of {@code vector} until {@code read} ends, however long that is queued. */
  public void retainUntil(SiteVector vector, CompletableFuture<?> read) {
    readCounts.merge(vector, 1, Integer::sum);
    var _ =
        read.whenCompleteAsync(
            (_, _) ->
                readCounts.computeIfPresent(vector, (_, count) -> count > 1 ? count - 1 : null),
            context.loop());
  }

  /** Deletes the files that neither {@code usage} nor a read needs. */
  public CompletableFuture<Void> deleteUnusedFiles(LogUsage usage) {
    return closed
        ? CompletableFuture.completedFuture(null)
        : log.deleteUnusedFiles(
            new LogUsage(
                usage.headerOffset(),
                Math.min(usage.payloadOffset(), replicator.getDeletionLimit()),
                usage.groupOffsets(),
                Stream.concat(usage.vectors().stream(), readCounts.keySet().stream()).toList()));
  }

  /**
   * Returns a test of whether one of {@code chunks} is in a file that they fill to three quarters.
   * Moving it would free little. They must be all that stays in their parts.
   */
  public Predicate<Chunk> findCompactChunks(List<Chunk> chunks) {
    Segments segments = log.files.getSegments();
    Map<PartId, Long> usedBytes = new HashMap<>();
    for (Chunk chunk : chunks) {
      segments
          .findContaining(chunk)
          .ifPresent(segment ->
              usedBytes.merge(
                  new PartId(segment.getStart(), chunk.part()), chunk.countBytes(), Long::sum));
    }
    return chunk ->
        chunk.part() != LogParts.MAIN
            && segments
                .findContaining(chunk)
                .filter(segment ->
                    4 * usedBytes.getOrDefault(new PartId(segment.getStart(), chunk.part()), 0L)
                        >= 3 * Segments.getSize(segment, chunk.part()))
                .isPresent();
  }

  public boolean isReadable(SiteVector vector) {
    return log.isReadable(vector);
  }

  /** Returns whether {@code vector} is readable, and no failed write can change that. */
  public boolean isWritten(SiteVector vector) {
    return log.isWritten(vector);
  }

  /** Fails if the record is absent or corrupt. Any thread may call it. */
  public CompletableFuture<Reply> loadReply(Chunk chunk) {
    return log.readPayload(chunk, Reply.parser(), Runnable::run);
  }

  /** Returns the sum of the replies of {@code vector}. Any thread may call it. */
  public CompletableFuture<CountChanges> readVector(SiteVector vector, Executor executor) {
    return log.readVector(vector, executor);
  }

  /** Adds up {@code vector}, or the start of it that a follower has copied. */
  public CompletableFuture<MergedPrefix> mergePrefix(SiteVector vector) {
    return replicator.mergePrefix(vector);
  }

  public int countResponsiveFollowers() {
    return replicator.listResponsiveFollowers().size();
  }

  /**
   * Completes when no follower lags, so that rewritten values do not delay the replies, or when the
   * disk is short.
   */
  public CompletableFuture<Void> awaitFollowers() {
    return replicator.awaitFollowers(space::isPauseNear);
  }

  /** Ends the term. Later records are dropped. */
  public void close() {
    closed = true;
    space.setLiveBytes(0);
  }
}
