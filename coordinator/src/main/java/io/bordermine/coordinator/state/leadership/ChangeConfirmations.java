package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Confirms one leadership's changes once both copies of a site have stored their marks. Confined to
 * the event loop. See journal/decisions/replicated-marks.md.
 */
public final class ChangeConfirmations {
  /** Covers the reconnection of the sites after a coordinator's restart. */
  private static final Duration WRITABLE_SITE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration ECHO_TIMEOUT = Duration.ofSeconds(10);

  private static final String REMEDY =
      ". `bordermine status` names the copies to start or replace. A site that is lost for good takes writes again after a start with empty disks and `cluster restore-site`";

  private final StateLog log;
  private final long leadershipId;
  private final CopyReports reports;
  private final ConditionQueue conditions;

  ChangeConfirmations(
      StateLog log, long leadershipId, CopyReports reports, ConditionQueue conditions) {
    this.log = log;
    this.leadershipId = leadershipId;
    this.reports = reports;
    this.conditions = conditions;
  }

  /**
   * Runs {@code logChange} once a site takes writes, and completes once one has stored its mark.
   *
   * @param excludedSite is being added or retired, so an old disk would not wait for it; or ""
   */
  public <T> CompletableFuture<T> runChange(
      String excludedSite, Supplier<CompletableFuture<T>> logChange) {
    return conditions
        .waitUntil(
            () -> hasWitness(excludedSite, _ -> true),
            WRITABLE_SITE_TIMEOUT,
            () ->
                "this attempt has changed nothing, because no %s takes writes to record the change; an earlier attempt may be in effect%s"
                    .formatted(describeWitness(excludedSite), REMEDY))
        .thenCompose(_ -> logChange.get())
        .thenComposeAsync(
            result -> confirmLastChange(excludedSite).thenApply(_ -> result), conditions.getLoop());
  }

  /** Completes once a member other than {@code excludedSite} has stored the log's last mark. */
  public CompletableFuture<Void> confirmLastChange(String excludedSite) {
    ChangeMark mark = log.getState().getChanges().getLastChange();
    return conditions.waitUntil(
        () ->
            mark.getNumber() == 0
                || hasWitness(excludedSite, report -> includesMark(report.getLastChange(), mark)),
        ECHO_TIMEOUT,
        () ->
            "the change is in effect but not confirmed, because no %s has stored it on both copies%s"
                .formatted(describeWitness(excludedSite), REMEDY));
  }

  private boolean includesMark(ChangeMark echo, ChangeMark mark) {
    return echo.getNumber() >= mark.getNumber()
        && (echo.getLeadershipId() == mark.getLeadershipId()
            || echo.getLeadershipId() == leadershipId);
  }

  private boolean hasWitness(String excludedSite, Predicate<CopyStatus> condition) {
    return reports
        .streamReplicatingSites(condition)
        .anyMatch(site -> !site.equals(excludedSite) && log.getState().findSite(site).isPresent());
  }

  private static String describeWitness(String excludedSite) {
    return excludedSite.isEmpty() ? "site" : "site other than " + excludedSite;
  }
}
