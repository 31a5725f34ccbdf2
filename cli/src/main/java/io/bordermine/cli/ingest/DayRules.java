package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.cli.options.InputOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.DayRule;
import io.bordermine.client.Load;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Completes {@code --time-zone} and {@code --day-start} with each site's stored rule. The rule of
 * an unreachable site is assumed, so that the other sites load, and verified before that site does.
 */
final class DayRules {
  private final InputOptions options;
  private final List<String> sites;
  private final SiteRequests readerRequests;
  private final @Nullable Set<String> blockedSites;
  private final boolean waitsForSites;
  private final Map<String, CompletableFuture<DayRule>> fetches = new HashMap<>();
  private final Map<String, DayRule> siteRules = new ConcurrentHashMap<>();
  private final Map<String, DayRule> assumedRules = new ConcurrentHashMap<>();
  private volatile boolean hasFileDates;
  private DayRule lastRule = new DayRule(null, LocalTime.MIDNIGHT);

  /**
   * {@code sites} are those whose rules the input may need. {@code blockedSites} is null unless the
   * input can wait. Those are then not asked, and no site's failure ends the reading.
   */
  DayRules(
      InputOptions options,
      List<String> sites,
      @Nullable Set<String> blockedSites,
      SiteRequests requests) {
    this.blockedSites = blockedSites;
    this.options = options;
    this.sites = sites;
    waitsForSites = sites.size() == 1 && blockedSites == null;
    readerRequests = waitsForSites ? requests : requests.withProbeTimeout();
  }

  /** Returns the rule that dates the rows of {@code site}. */
  synchronized io.bordermine.formats.DayRule resolveReaderRule(String site) {
    if (blockedSites != null && blockedSites.contains(site) && !statesWholeRule()) {
      assumedRules.put(site, lastRule);
      return createReaderRule(lastRule);
    }
    // A file with a second site may have hundreds, which are asked concurrently.
    for (String next : fetches.isEmpty() || fetches.containsKey(site) ? List.of(site) : sites) {
      fetches.computeIfAbsent(next, _ -> readerRequests.startRequest(createRequest(next)));
    }
    try {
      lastRule = SiteRequests.joinTask(requireNonNull(fetches.get(site)));
      siteRules.put(site, lastRule);
    } catch (BordermineException e) {
      if (blockedSites == null && (waitsForSites || !SiteRequests.isUnavailable(e))) {
        throw new BordermineException(e.getCode(), "site " + site + ": " + e.getMessage());
      }
      assumedRules.put(site, lastRule);
    }
    return createReaderRule(lastRule);
  }

  /**
   * Returns {@code load} with the kind of column that has dated it, named or detected, and with the
   * rule of {@code site} if the input has times or an option states one.
   */
  Load addRule(Load load, String site, SiteRequests requests) {
    DayRule assumed = assumedRules.get(site);
    boolean stated =
        siteRules.containsKey(site)
            || assumed != null
            || options.getTimeZone() != null
            || options.getDayStart() != null;
    if (!stated) {
      return options.hasDateColumn() || hasFileDates ? load.withDateColumn() : load;
    }
    DayRule rule = siteRules.get(site);
    rule = rule != null ? rule : requests.sendRequest(createRequest(site));
    if (assumed != null && !createReaderRule(assumed).equals(createReaderRule(rule))) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          "it was unreachable while the input was read, and its day rule (%s, %s) is not the assumed one; repeat the command"
              .formatted(rule.timeZone(), rule.dayStart()));
    }
    return (options.hasTimeColumn() ? load.withTimeColumn() : load).withDayRule(rule);
  }

  void setHasFileDates(boolean value) {
    hasFileDates = value;
  }

  List<String> listAssumedSites() {
    return assumedRules.keySet().stream().sorted().toList();
  }

  private boolean statesWholeRule() {
    return options.getTimeZone() != null && options.getDayStart() != null;
  }

  private static io.bordermine.formats.DayRule createReaderRule(DayRule rule) {
    ZoneId zone = rule.timeZone();
    return new io.bordermine.formats.DayRule(
        zone == null ? null : zone.normalized(), rule.dayStart());
  }

  private Function<BordermineClient, DayRule> createRequest(String site) {
    ZoneId timeZone = options.getTimeZone();
    LocalTime dayStart = options.getDayStart();
    if (timeZone != null && dayStart != null) {
      return _ -> new DayRule(timeZone, dayStart);
    }
    return client -> {
      DayRule rule = client.getLoader(site).getDayRule();
      return new DayRule(
          timeZone != null ? timeZone : rule.timeZone(),
          requireNonNullElse(dayStart, rule.dayStart()),
          rule.stored());
    };
  }
}
