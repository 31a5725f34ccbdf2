package io.bordermine.site.ingestion;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.health.DiskMonitor;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.partitions.Content;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.Fence;
import io.bordermine.site.partitions.FenceHistory;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.Load;
import io.bordermine.site.partitions.LoadAction;
import io.bordermine.site.partitions.PartitionExpiry;
import io.bordermine.site.partitions.RetentionPlan;
import io.bordermine.site.partitions.WriteConditions;
import io.bordermine.site.partitions.WritePlanner;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.replication.WriteRequest;
import io.bordermine.site.window.AutomaticWindow;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The write side of one site copy: its replicated log and its window. Methods are thread-safe and
 * do not block. Futures complete on the site's event loop.
 */
public final class IngestionService {
  private static final int MAX_EXPIRY_RESULT_COUNT = 16;

  private final EventLoop loop;
  private final SiteSettings settings;
  private final ReplicatedLog log;
  private final AutomaticWindow window;
  private final ErasureRequests erasures;
  private final NodeRuntime runtime;
  private final IngestionMetrics metrics;
  private final SequencedMap<PartitionExpiry, PartitionExpiry.Result> expiryResults =
      new LinkedHashMap<>();

  /** Null until the first fence is issued. */
  private volatile @Nullable FenceHistory fenceHistory;

  public IngestionService(NodeRuntime runtime, SiteSettings settings, MeterRegistry registry) {
    this.settings = settings;
    loop = runtime.loop();
    var disk = new DiskMonitor(runtime, false);
    this.runtime = disk.getRuntime();
    log = new ReplicatedLog(disk, settings);
    erasures = new ErasureRequests(settings.getSite(), log);
    window = new AutomaticWindow(this.runtime, settings, log);
    metrics = new IngestionMetrics(registry, settings.getSite(), log, window);
  }

  public void start() {
    loop.execute(() -> {
      log.addListener(this::observeEpoch);
      window.start();
      log.start();
    });
  }

  /** Stops the copy. The future completes when its files are closed. */
  public CompletableFuture<Void> close() {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    loop.execute(() -> {
      window.close();
      log.close(() -> closed.complete(null));
    });
    return closed;
  }

  /** Returns the runtime for all other work on the copy's disk, whose failures then count too. */
  public NodeRuntime getRuntime() {
    return runtime;
  }

  public String getSite() {
    return settings.getSite();
  }

  public ZoneId getTimeZone() {
    return log.getWindow().timeZone();
  }

  public ReplicatedLog getLog() {
    return log;
  }

  public ErasureRequests getErasures() {
    return erasures;
  }

  /** Returns the base URL of the site's primary, or "" if that is this node or is not yet known. */
  public String getRedirectUrl() {
    return log.isPrimary() ? "" : log.getPrimaryUrl();
  }

  /** Returns a fence that follows every acknowledged write, unless this primary is replaced. */
  public CompletableFuture<Fence> issueFence(long loadId) {
    FenceHistory history = fenceHistory;
    if (history != null && log.isPrimary() && log.isReplicating()) {
      // The write queue would delay it behind the uploads of its load.
      return CompletableFuture.completedFuture(history.issueFence(log.getIndex(), loadId));
    }
    return runCommand(WritePlanner::getFenceHistory)
        .thenApply(current -> {
          fenceHistory = current;
          observeEpoch();
          return current.issueFence(log.getIndex(), loadId);
        });
  }

  private void observeEpoch() {
    FenceHistory history = fenceHistory;
    if (history != null) {
      history.observeEpoch(log.getState().epoch());
    }
  }

  /** Inserts a batch. A null {@code date} means today. */
  public CompletableFuture<WriteResult> insertBatch(
      String batchId, @Nullable LocalDate date, EncodedBatch batch) {
    return insertBatch(batchId, date, batch, InsertOptions.DEFAULT);
  }

  /** In a load, a null {@code date} means the undated partition. */
  public CompletableFuture<WriteResult> insertBatch(
      String batchId, @Nullable LocalDate date, EncodedBatch batch, InsertOptions options) {
    return insertBatch(batchId, date, batch, options, WriteConditions.DEFAULT);
  }

  public CompletableFuture<WriteResult> insertBatch(
      String batchId,
      @Nullable LocalDate date,
      EncodedBatch batch,
      InsertOptions options,
      WriteConditions conditions) {
    Load load = options.load();
    IntSupplier epochDay =
        () -> {
          if (load == null) {
            return window.resolveDate(date);
          }
          checkWindow(load, List.of(DayRange.toEpochDay(date)));
          return DayRange.toEpochDay(date);
        };
    return submitWrite(
        new WriteRequest.Insert(batchId, batch, epochDay, date, options, conditions));
  }

  /** A repeat with the same fence also reports what the earlier requests have expired. */
  public CompletableFuture<PartitionExpiry.Result> expirePartitions(PartitionExpiry expiry) {
    return expireGroups(expiry)
        .thenApply(result ->
            expiry.fence() == null || expiry.dryRun() ? result : addEarlierResults(expiry, result));
  }

  private synchronized PartitionExpiry.Result addEarlierResults(
      PartitionExpiry expiry, PartitionExpiry.Result result) {
    if (expiryResults.size() > MAX_EXPIRY_RESULT_COUNT) {
      expiryResults.pollFirstEntry();
    }
    return expiryResults.merge(expiry, result, PartitionExpiry.Result::add);
  }

  private CompletableFuture<PartitionExpiry.Result> expireGroups(PartitionExpiry expiry) {
    return log.submitCommand(log::requireMembership, planner -> planner.expirePartitions(expiry))
        .thenCompose(result ->
            expiry.isCompletedBy(result)
                ? CompletableFuture.completedFuture(result)
                : expireGroups(expiry).thenApply(result::add));
  }

  /** Fails with the refusal that a load would get, or returns its action for each epoch day. */
  public CompletableFuture<Map<Integer, LoadAction>> checkLoad(
      Load load,
      NavigableMap<Integer, Content> inputs,
      Map<String, List<String>> tagValues,
      WriteConditions conditions) {
    return log.submitCommand(
        () -> checkWindow(load, inputs.keySet()),
        planner -> planner.checkLoad(load, inputs, tagValues, conditions));
  }

  /** Runs {@code command} in log order, and replies once all that it has seen is committed. */
  public <T> CompletableFuture<T> runCommand(WritePlanner.Command<T> command) {
    return log.submitCommand(() -> {}, command);
  }

  private void checkWindow(Load load, Collection<Integer> epochDays) {
    log.requireMembership();
    DayRange range = load.range();
    epochDays.forEach(this::checkWindow);
    if (range != null) {
      checkWindow(range.firstDay());
      checkWindow(range.lastDay());
    }
    window.checkNothingReinsertable();
  }

  private void checkWindow(int epochDay) {
    if (epochDay != RecordHeader.UNDATED) {
      window.resolveDate(LocalDate.ofEpochDay(epochDay));
    } else if (log.getWindow().windowDays() > 0) {
      throw window.createRefusal(
          "site %s has a window of %d days, so the input needs a date; pass --date, or name its date column"
              .formatted(settings.getSite(), log.getWindow().windowDays()));
    }
  }

  public CompletableFuture<WriteResult> expireBatch(String batchId) {
    return expireBatch(new WriteRequest.Expiry(batchId, false, Set.of()));
  }

  public CompletableFuture<WriteResult> expireBatch(WriteRequest.Expiry expiry) {
    return submitWrite(expiry);
  }

  public CompletableFuture<Integer> getFirstReinsertableDay() {
    return CompletableFuture.supplyAsync(window::getFirstReinsertableDay, loop);
  }

  /** Reinserts those retained batches of {@code range} that are inside the window. */
  public CompletableFuture<RetentionPlan.Result> reinsertRetained(DayRange range) {
    return CompletableFuture.completedFuture(range)
        .thenComposeAsync(window::reinsertRetained, loop);
  }

  public CompletableFuture<RetentionPlan.Result> purgeRetained(DayRange range) {
    return CompletableFuture.completedFuture(range).thenComposeAsync(window::purgeRetained, loop);
  }

  /** Refuses to purge a batch that was retained after {@code fence}. */
  public CompletableFuture<RetentionPlan.Result> purgeRetained(DayRange range, Fence fence) {
    return runCommand(
            planner -> {
              planner.checkPurge(range, fence);
              return range;
            })
        .thenCompose(this::purgeRetained);
  }

  /** Resumes automatic expiry after a clock jump, and returns the confirmed time. */
  public CompletableFuture<Instant> confirmClock() {
    return CompletableFuture.supplyAsync(window::confirmClock, loop);
  }

  private CompletableFuture<WriteResult> submitWrite(WriteRequest request) {
    long startNanos = loop.nanoTime();
    return log.submitWrite(request)
        .whenComplete((_, failure) -> metrics.recordWrite(loop.nanoTime() - startNanos, failure));
  }
}
