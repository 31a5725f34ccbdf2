package io.bordermine.site.ingestion;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.InsertOptions;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.replication.WriteRequest;
import io.bordermine.site.replication.WriteResult;
import io.bordermine.site.window.AutomaticWindow;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The write side of one site copy: its replicated log and its window. Methods are thread-safe and
 * do not block. Futures complete on the site's event loop.
 */
public final class IngestionService {
  private final EventLoop loop;
  private final SiteSettings settings;
  private final ReplicatedLog log;
  private final AutomaticWindow window;
  private final IngestionMetrics metrics;

  public IngestionService(NodeRuntime runtime, SiteSettings settings, MeterRegistry registry) {
    this.settings = settings;
    loop = runtime.loop();
    log = new ReplicatedLog(runtime, settings);
    window = new AutomaticWindow(runtime, settings, log);
    metrics = new IngestionMetrics(registry, settings.getSite(), log, window);
  }

  public void start() {
    loop.execute(() -> {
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

  public String getSite() {
    return settings.getSite();
  }

  public ReplicatedLog getLog() {
    return log;
  }

  /** Returns the base URL of the site's primary, or "" if that is this node or is not yet known. */
  public String getRedirectUrl() {
    return log.isPrimary() ? "" : log.getPrimaryUrl();
  }

  /** Inserts a batch. A null {@code date} means today. */
  public CompletableFuture<WriteResult> insertBatch(
      String batchId, @Nullable LocalDate date, EncodedBatch batch) {
    return insertBatch(batchId, date, batch, InsertOptions.DEFAULT);
  }

  public CompletableFuture<WriteResult> insertBatch(
      String batchId, @Nullable LocalDate date, EncodedBatch batch, InsertOptions options) {
    return submitWrite(
        new WriteRequest.Insert(batchId, batch, () -> window.resolveDate(date), date, options));
  }

  public CompletableFuture<WriteResult> expireBatch(String batchId) {
    return expireBatch(new WriteRequest.Expiry(batchId, false, Set.of()));
  }

  public CompletableFuture<WriteResult> expireBatch(WriteRequest.Expiry expiry) {
    return submitWrite(expiry);
  }

  /**
   * Returns the date that a batch without one would get. If the clocks disagree, returns {@code
   * fallback}, or fails if that is null.
   */
  public CompletableFuture<LocalDate> getToday(@Nullable LocalDate fallback) {
    CompletableFuture<LocalDate> today =
        CompletableFuture.supplyAsync(() -> LocalDate.ofEpochDay(window.resolveDate(null)), loop);
    return fallback == null ? today : today.exceptionally(_ -> fallback);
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
