package io.bordermine.coordinator;

import io.bordermine.protocol.wire.CopyStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What a site has last been fed, by its most advanced copy.
 *
 * @param lastBatchDate the highest date with baskets in its window
 */
public record SiteFeed(Optional<Instant> lastInsertTime, Optional<LocalDate> lastBatchDate) {
  /**
   * Exceeds the gap of a nightly feed at a store that closes for a day. As in the alert FeedStale.
   */
  private static final int MAX_GAP_DAYS = 3;

  /** Returns nothing until a copy has reported its log. */
  public static Optional<SiteFeed> of(EngineStatus.SiteStatus site) {
    return site.copies().stream()
        .filter(copy -> !copy.replaced() && copy.report().hasCommitted())
        .max(Comparator.comparingLong(EngineStatus.NodeStatus::sequence))
        .map(copy -> decode(copy.report()));
  }

  private static SiteFeed decode(CopyStatus report) {
    return new SiteFeed(
        Optional.of(report.getLastInsertMillis())
            .filter(millis -> millis != 0)
            .map(Instant::ofEpochMilli),
        report.hasLastBatchDay()
            ? Optional.of(LocalDate.ofEpochDay(report.getLastBatchDay()))
            : Optional.empty());
  }

  /** Returns the median of the sites' last dates, which one wrong date does not move. */
  public static Optional<LocalDate> findUsualDate(List<EngineStatus.SiteStatus> sites) {
    List<LocalDate> dates =
        sites.stream()
            .flatMap(site -> of(site).flatMap(SiteFeed::lastBatchDate).stream())
            .sorted()
            .toList();
    return dates.isEmpty() ? Optional.empty() : Optional.of(dates.get(dates.size() / 2));
  }

  /** Returns why the feed seems to have stopped, or "". */
  public String describeProblem(Instant now, Optional<LocalDate> usualDate) {
    long idleDays = lastInsertTime.map(time -> Duration.between(time, now).toDays()).orElse(0L);
    if (idleDays >= MAX_GAP_DAYS) {
      return "no new basket for " + idleDays + " days";
    }
    if (usualDate.isEmpty()) {
      return "";
    }
    return lastBatchDate
        .map(date ->
            ChronoUnit.DAYS.between(date, usualDate.get()) >= MAX_GAP_DAYS
                ? "no basket after %s, but other sites have %s".formatted(date, usualDate.get())
                : "")
        .orElse("no dated basket, but other sites have " + usualDate.get());
  }
}
