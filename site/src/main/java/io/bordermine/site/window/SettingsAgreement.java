package io.bordermine.site.window;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.WindowSettings;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.replication.ClockReadings;
import io.bordermine.site.replication.ClockReadings.Source;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Compares the primary's {@code windowDays} and {@code timeZone} with the replica's and the
 * leader's, because an old disk also has an old {@code cluster.json}. See
 * journal/bugs/clocks/l54-outdated-settings.md.
 */
final class SettingsAgreement {
  private static final long MIN_EPOCH_DAY = LocalDate.of(0, 1, 1).toEpochDay();

  private final String site;
  private final WindowSettings localWindow;
  private final ClockReadings clocks;
  private final boolean sharesCoordinatorHost;

  SettingsAgreement(SiteSettings settings, ClockReadings clocks) {
    this.clocks = clocks;
    site = settings.getSite();
    sharesCoordinatorHost = settings.sharesCoordinatorHost();
    localWindow = settings.encodeWindow();
  }

  boolean hasReplicaSettings() {
    return clocks.getWindows().containsKey(Source.REPLICA);
  }

  /** Returns how the known settings differ, or "". */
  String findProblem() {
    if (streamWindows().allMatch(localWindow::equals)) {
      return "";
    }
    var problem =
        new StringJoiner(
            ", ",
            "cluster.json differs between ",
            "; copy the current bundle to each outdated host, and restart its processes");
    problem.add(describeWindow("primary", localWindow));
    clocks
        .getWindows()
        .forEach((source, window) ->
            problem.add(describeWindow(source == Source.REPLICA ? "replica" : "leader", window)));
    return problem.toString();
  }

  /** Returns the date of {@code timeMillis} in most of the known zones, or throws if none has. */
  LocalDate resolveDate(long timeMillis) {
    WindowSettings replicaWindow = clocks.getWindows().get(Source.REPLICA);
    // One host's bundle must not have two votes.
    Stream<WindowSettings> votes =
        sharesCoordinatorHost && replicaWindow != null
            ? Stream.of(localWindow, replicaWindow)
            : streamWindows();
    List<LocalDate> dates = votes.map(window -> toDate(timeMillis, window)).toList();
    return dates.stream()
        .filter(date -> 2 * Collections.frequency(dates, date) > dates.size())
        .findFirst()
        .orElseThrow(() ->
            new BordermineException(
                ErrorCode.UNAVAILABLE,
                "the current date of site %s is unknown: %s".formatted(site, findProblem())));
  }

  /** Returns the first epoch day that any of the known windows includes at {@code timeMillis}. */
  long computeFirstDay(long timeMillis) {
    return streamWindows()
        .mapToLong(window ->
            window.getWindowDays() == 0
                ? MIN_EPOCH_DAY
                : toDate(timeMillis, window).toEpochDay() - window.getWindowDays())
        .min()
        .orElseThrow();
  }

  /** Returns the latest epoch day of {@code timeMillis} in the known zones. */
  long computeLatestDay(long timeMillis) {
    return streamWindows()
        .mapToLong(window -> toDate(timeMillis, window).toEpochDay())
        .max()
        .orElseThrow();
  }

  private Stream<WindowSettings> streamWindows() {
    return Stream.concat(Stream.of(localWindow), clocks.getWindows().values().stream());
  }

  private static LocalDate toDate(long timeMillis, WindowSettings window) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), ZoneId.of(window.getTimeZone()));
  }

  private static String describeWindow(String role, WindowSettings window) {
    return "the %s (%s, timeZone %s)"
        .formatted(
            role,
            window.getWindowDays() == 0 ? "no windowDays" : "windowDays " + window.getWindowDays(),
            window.getTimeZone());
  }
}
