package io.bordermine.site.window;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.RetentionPlan;
import io.bordermine.site.replication.ReplicatedLog;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the batches dated {@code windowDays} days before today, in the site's time zone, or later.
 * Confined to the site's event loop.
 */
public final class AutomaticWindow {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final SiteSettings settings;
  private final ReplicatedLog log;
  private final ClockMonitor clock;
  private final Retention retention;
  private Cancellable timer = () -> {};
  private CompletableFuture<?> pendingExpiries = CompletableFuture.allOf();
  private boolean clockRequested;
  private boolean clockLoaded;
  private boolean problemReported;
  private boolean awaitsConfirmation;
  private volatile boolean suspended;
  private volatile long reinsertableBasketCount;

  public AutomaticWindow(NodeRuntime runtime, SiteSettings settings, ReplicatedLog log) {
    this.settings = settings;
    this.log = log;
    loop = runtime.loop();
    retention = new Retention(runtime, log);
    clock = new ClockMonitor(runtime, settings.sharedMemory(), log.getClocks());
  }

  public void start() {
    log.addListener(this::loadClock);
    log.addListener(this::repeatUnconfirmedCheck);
    runPeriodicCheck();
  }

  public void close() {
    timer.cancel();
  }

  /** Returns whether the clocks have stopped expiry. Any thread may call it. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Returns the retained baskets inside the window, on the primary. Any thread may call it. */
  public long getReinsertableBasketCount() {
    return reinsertableBasketCount;
  }

  /** Reinserts those retained batches of {@code range} that are inside the window. */
  public CompletableFuture<RetentionPlan.Result> reinsertRetained(DayRange range) {
    return retention
        .applyTransition(
            Transition.TRANSITION_REINSERT,
            () ->
                new DayRange(
                    Math.max(range.firstDay(), getFirstReinsertableDay()), range.lastDay()))
        .whenComplete((_, _) -> checkWindow());
  }

  public CompletableFuture<RetentionPlan.Result> purgeRetained(DayRange range) {
    return retention
        .applyTransition(Transition.TRANSITION_PURGE, () -> range)
        .whenComplete((_, _) -> checkWindow());
  }

  /**
   * Returns the window's first epoch day by the median clock, which one wrong clock cannot move.
   */
  public int getFirstReinsertableDay() {
    return log.getWindow().computeFirstDay(log.getClocks().computeMedianMillis());
  }

  /** Refuses a load, whose keys span dates, while the window lacks some that it could regain. */
  public void checkNothingReinsertable() {
    long basketCount = retention.countBasketsFrom(getFirstReinsertableDay());
    if (basketCount > 0) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          "site %s: %s".formatted(settings.getSite(), describeReinsertable(basketCount)));
    }
  }

  /** {@code ingest --follow} recognizes this text, and lets its files wait. */
  public static String describeReinsertable(long basketCount) {
    return "%d expired baskets are inside the window again; count them with `retained reinsert`, or delete them with `retained purge`"
        .formatted(basketCount);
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
    // Without a leader the window may have grown. If it has not, the batch expires on its return.
    boolean refusesOldDates = log.isWindowConfirmed() || log.isWindowConfirmationPending();
    if (log.getWindow().windowDays() > 0
        && ((refusesOldDates && date.toEpochDay() < firstDay) || date.toEpochDay() > lastDay)) {
      requireLoadedClock();
      throw createRefusal(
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

  /** Returns the error for a write that the window excludes. */
  public BordermineException createRefusal(String reason) {
    return !log.isWindowConfirmationPending()
        ? new BordermineException(ErrorCode.OUTSIDE_WINDOW, reason)
        : new BordermineException(
            ErrorCode.UNAVAILABLE,
            "the leading coordinator has yet to confirm the site's settings, so repeat the request; by the last known ones, "
                + reason);
  }

  /** Returns the first day that is inside the window by any of the clocks. */
  private long getFirstDay() {
    return computeFirstDay(clock.getEarliestMillis());
  }

  private long computeFirstDay(long timeMillis) {
    return log.getWindow().computeFirstDay(timeMillis);
  }

  private boolean isClockReady() {
    return clockLoaded && clock.hasReading();
  }

  private void requireLoadedClock() {
    if (!isClockReady()) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "site " + settings.getSite() + " is starting");
    }
  }

  /** Reads the stored reading before the copy serves, because the other copy may lack one. */
  private void loadClock() {
    if (!clockRequested && log.getWindow().windowDays() > 0) {
      clockRequested = true;
      clock.loadReading(() -> {
        clockLoaded = true;
        loadClock();
      });
    }
    SitePosition committed = log.getState().committed();
    if (committed != null && clockLoaded && !clock.hasReading()) {
      clock.initializeReading(
          committed.sequence() == 0
              ? loop.currentTimeMillis()
              : log.getIndex().getHeader(committed.sequence()).stamp().timeMillis());
    }
  }

  private void runPeriodicCheck() {
    timer = loop.schedule(CHECK_INTERVAL, this::runPeriodicCheck);
    retention.advanceTime(log.getWindow().windowDays());
    checkWindow();
  }

  private void repeatUnconfirmedCheck() {
    if (awaitsConfirmation && log.isWindowConfirmed()) {
      awaitsConfirmation = false;
      loop.execute(this::checkWindow);
    }
  }

  private void checkWindow() {
    awaitsConfirmation = !log.isWindowConfirmed();
    if (log.getWindow().windowDays() == 0) {
      if (log.isWindowConfirmed()) {
        clock.followCoordinator();
      }
      reportProblem("");
    } else {
      loadClock();
      if (isClockReady()) {
        expireDueBatches();
      }
    }
  }

  private void reportProblem(String suspension) {
    suspended = log.isPrimary() && !suspension.isEmpty();
    reinsertableBasketCount =
        log.isPrimary() ? retention.countBasketsFrom(getFirstReinsertableDay()) : 0;
    String problem =
        Stream.of(
                suspended ? "automatic expiry is suspended: " + suspension : "",
                reinsertableBasketCount > 0 ? describeReinsertable(reinsertableBasketCount) : "")
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("; "));
    if (problemReported || !problem.isEmpty()) {
      log.setWindowProblem(problem);
    }
    problemReported = !problem.isEmpty();
  }

  private void expireDueBatches() {
    // The replica follows its clock too, because it may become the primary.
    reportProblem(clock.findProblem(log.isPrimary()));
    if (log.isPrimary() && pendingExpiries.isDone()) {
      pendingExpiries = retention.expireBatchesBefore(this::getFirstUnexpiredDay);
    }
  }

  private int getFirstUnexpiredDay() {
    return suspended || !log.isWindowConfirmed()
        ? Integer.MIN_VALUE
        : Math.toIntExact(getFirstDay());
  }
}
