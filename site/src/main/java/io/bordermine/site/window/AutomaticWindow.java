package io.bordermine.site.window;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.WindowSettings;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.replication.WriteRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the batches dated {@code windowDays} days before today, in the site's time zone, or later.
 * Confined to the site's event loop.
 */
public final class AutomaticWindow {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int EXPIRIES_PER_GROUP = 256;

  private final EventLoop loop;
  private final SiteSettings settings;
  private final ReplicatedLog log;
  private final ClockMonitor clock;
  private Cancellable timer = () -> {};
  private CompletableFuture<Void> pendingExpiries = CompletableFuture.allOf();
  private boolean clockRequested;
  private boolean clockLoaded;
  private volatile boolean suspended;

  public AutomaticWindow(NodeRuntime runtime, SiteSettings settings, ReplicatedLog log) {
    this.settings = settings;
    this.log = log;
    loop = runtime.loop();
    clock = new ClockMonitor(runtime, settings.sharedMemory(), log.getClocks());
  }

  public void start() {
    log.addListener(this::loadClock);
    runPeriodicCheck();
  }

  public void close() {
    timer.cancel();
  }

  /** Returns whether the clocks have stopped expiry. Any thread may call it. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Accepts the site's wall clock after a jump, and returns its reading. */
  public Instant confirmClock() {
    if (log.getWindow().windowDays() == 0) {
      throw Validation.createError("site " + settings.getSite() + " has no automatic window");
    }
    requireLoadedClock();
    long nowMillis = loop.currentTimeMillis();
    clock.trustReading(nowMillis, true);
    expireDueBatches();
    return Instant.ofEpochMilli(nowMillis);
  }

  /** Returns the epoch day of a new batch, which is today's if {@code date} is null. */
  public int resolveDate(@Nullable LocalDate date) {
    ClockMonitor.Estimate now = clock.estimateCurrentTime();
    if (date == null) {
      LocalDate today = log.getWindow().toDate(now.maxMillis());
      LocalDate earliestDate = log.getWindow().toDate(now.minMillis());
      if (!earliestDate.equals(today)) {
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            ("the clocks known to site %s show dates from %s to %s, and no two of them agree;"
                    + " correct the wrong clock, or pass date")
                .formatted(settings.getSite(), earliestDate, today));
      }
      return Math.toIntExact(today.toEpochDay());
    }
    long firstDay = getFirstDay();
    // A client in a time zone further east is up to one day ahead.
    long lastDay = log.getWindow().toDate(now.maxMillis()).toEpochDay() + 1;
    if (log.getWindow().windowDays() > 0
        && (date.toEpochDay() < firstDay || date.toEpochDay() > lastDay)) {
      requireLoadedClock();
      throw new BordermineException(
          ErrorCode.OUTSIDE_WINDOW,
          "date %s is outside the %d-day window of site %s, which accepts %s to %s"
              .formatted(
                  date,
                  log.getWindow().windowDays(),
                  settings.getSite(),
                  LocalDate.ofEpochDay(firstDay),
                  LocalDate.ofEpochDay(lastDay)));
    }
    return Math.toIntExact(date.toEpochDay());
  }

  /** Returns the first day that is inside the window by any of the clocks. */
  private long getFirstDay() {
    WindowSettings window = log.getWindow();
    return window.toDate(clock.getEarliestMillis()).toEpochDay() - window.windowDays();
  }

  private void requireLoadedClock() {
    if (!clockLoaded) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "site " + settings.getSite() + " is starting");
    }
  }

  private void loadClock() {
    SitePosition committed = log.getState().committed();
    if (committed != null && !clockRequested && log.getWindow().windowDays() > 0) {
      clockRequested = true;
      long lastWriteMillis =
          committed.sequence() == 0
              ? loop.currentTimeMillis()
              : log.getIndex().getHeader(committed.sequence()).stamp().timeMillis();
      clock.loadReading(lastWriteMillis, () -> clockLoaded = true);
    }
  }

  private void runPeriodicCheck() {
    timer = loop.schedule(CHECK_INTERVAL, this::runPeriodicCheck);
    if (log.getWindow().windowDays() == 0) {
      clock.followCoordinator();
      reportProblem("");
    } else {
      loadClock();
      if (clockLoaded) {
        expireDueBatches();
      }
    }
  }

  private void reportProblem(String problem) {
    boolean wasSuspended = suspended;
    suspended = log.isPrimary() && !problem.isEmpty();
    if (suspended || wasSuspended) {
      log.setWindowProblem(suspended ? "automatic expiry is suspended: " + problem : "");
    }
  }

  private void expireDueBatches() {
    // The replica follows its clock too, because it may become the primary.
    reportProblem(clock.findProblem());
    if (!log.isPrimary()
        || suspended
        || !log.isWindowConfirmed()
        || log.getWindow().windowDays() == 0
        || !clock.hasCoordinatorTime()
        || !pendingExpiries.isDone()) {
      return;
    }
    long firstDay = getFirstDay();
    List<String> batchIds = log.getIndex().findBatchIdsBefore(firstDay, EXPIRIES_PER_GROUP);
    if (!batchIds.isEmpty()) {
      CompletableFuture<?>[] expiries =
          batchIds.stream()
              .map(batchId -> log.submitWrite(new WriteRequest.Expiry(batchId, true, Set.of())))
              .toArray(CompletableFuture<?>[]::new);
      pendingExpiries =
          CompletableFuture.allOf(expiries).thenRun(() -> loop.execute(this::expireDueBatches));
    }
  }
}
