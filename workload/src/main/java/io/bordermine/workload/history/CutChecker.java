package io.bordermine.workload.history;

import io.bordermine.client.LogEntry;
import io.bordermine.client.QueryAnswer;
import io.bordermine.core.CountInterval;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks everything about answers that needs no itemset counts. */
final class CutChecker {
  private static final long MIN_LAG_DELAY_MILLIS = 1800;

  private final History history;
  private final SequenceTimeline acknowledged;
  private final SequenceTimeline published = new SequenceTimeline();
  private final CheckReport report;
  private final Map<String, List<LogEntry>> logs;
  private final BatchSource source;

  /** For each scope and site, the basket count at each sequence. */
  private final Map<Scope, Map<String, long[]>> windowSizes = new HashMap<>();

  CutChecker(
      History history,
      Map<String, List<LogEntry>> logs,
      BatchSource source,
      SequenceTimeline acknowledged,
      CheckReport report) {
    this.history = history;
    this.logs = new TreeMap<>(logs);
    this.source = source;
    this.acknowledged = acknowledged;
    this.report = report;
    history.getQueries().forEach(query -> query.answers().forEach(this::addPublication));
    history.getLookups().forEach(lookup -> addPublication(lookup.toAnswer()));
  }

  private void addPublication(ReceivedAnswer answer) {
    answer
        .line()
        .cut()
        .forEach(
            (site, sequence) -> published.addObservation(site, answer.receivedNanos(), sequence));
  }

  void checkQuery(Query query) {
    Map<String, Long> previousCut = Map.of();
    for (ReceivedAnswer answer : query.answers()) {
      QueryAnswer line = answer.line();
      checkCut(query.scope(), query.sentNanos(), answer, previousCut);
      if (line.isExact()) {
        checkAllowedLag(query.allowLag(), line);
        checkMinorityLag(line);
      } else if (line.converged()) {
        checkConvergedLag(query.allowLag(), line);
      }
      if (line.isExact() || line.converged()) {
        checkLagDelay(query.sentNanos(), answer);
        checkFreshness(query.sentNanos(), line);
      }
      long minCount = query.computeMinCount(line.basketCount());
      boolean mayEndHigher = query.restriction().topK() != Restriction.UNLIMITED;
      if (line.minCount() < minCount || (line.minCount() > minCount && !mayEndHigher)) {
        report.addViolation(Rule.ANSWER_FORMAT, line, "expected minCount=" + minCount);
      }
      previousCut = line.cut();
    }
  }

  void checkLookup(Lookup lookup) {
    ReceivedAnswer answer = lookup.toAnswer();
    checkCut(lookup.scope(), lookup.sentNanos(), answer, Map.of());
    checkAllowedLag(lookup.allowLag(), answer.line());
    checkLagDelay(lookup.sentNanos(), answer);
    checkFreshness(lookup.sentNanos(), answer.line());
  }

  private void checkCut(
      Scope scope, long sentNanos, ReceivedAnswer answer, Map<String, Long> previousCut) {
    QueryAnswer line = answer.line();
    for (String site : logs.keySet()) {
      Long sequence = line.cut().get(site);
      if (sequence == null) {
        if (scope.includesSite(site)
            && !history.isAbsenceAllowed(site, sentNanos, answer.receivedNanos())) {
          report.addViolation(Rule.NO_OMITTED_SITE, line, "its cut lacks " + site);
        }
        continue;
      }
      if (!scope.includesSite(site)) {
        report.addViolation(Rule.NO_OMITTED_SITE, line, site + " is outside its scope");
      }
      long previous =
          Math.max(
              previousCut.getOrDefault(site, 0L), published.getSequenceBefore(site, sentNanos));
      if (sequence < previous) {
        report.addViolation(
            Rule.MONOTONIC_CUTS,
            line,
            "%s is at sequence %d after a cut at %d".formatted(site, sequence, previous));
      }
    }
    checkBasketCount(scope, line);
  }

  private void checkAllowedLag(String allowLag, QueryAnswer line) {
    for (String site : line.laggingSites()) {
      if (allowLag.equals("none")
          || (allowLag.equals("slow") && line.unreachableSites().contains(site))) {
        report.addViolation(Rule.FRESHNESS, line, site + " lags despite allowLag=" + allowLag);
      }
    }
  }

  /** A converged answer names the sites that keep it from being exact. */
  private void checkConvergedLag(String allowLag, QueryAnswer line) {
    if (line.laggingSites().isEmpty()
        || !line.laggingSites().containsAll(line.unreachableSites())) {
      report.addViolation(Rule.FRESHNESS, line, "laggingSites lacks the absent sites");
    }
    if (allowLag.equals("none") && !line.listLateSites().isEmpty()) {
      report.addViolation(Rule.FRESHNESS, line, "a reachable site lags despite allowLag=none");
    }
  }

  private void checkMinorityLag(QueryAnswer line) {
    if (line.listLateSites().size() > Math.max(1, line.cut().size() / 2)) {
      report.addViolation(Rule.FRESHNESS, line, "most sites are reachable and lag");
    }
  }

  private void checkLagDelay(long sentNanos, ReceivedAnswer answer) {
    long waitMillis = Duration.ofNanos(answer.receivedNanos() - sentNanos).toMillis();
    if (waitMillis < MIN_LAG_DELAY_MILLIS && !answer.line().listLateSites().isEmpty()) {
      report.addViolation(
          Rule.FRESHNESS, answer.line(), "a reachable site lags after " + waitMillis + " ms");
    }
  }

  private void checkFreshness(long sentNanos, QueryAnswer line) {
    line.cut()
        .forEach((site, sequence) -> {
          long required = acknowledged.getSequenceBefore(site, sentNanos);
          if (sequence < required && !line.laggingSites().contains(site)) {
            report.addViolation(
                Rule.FRESHNESS,
                line,
                "%s is at sequence %d, but %d was acknowledged before the query"
                    .formatted(site, sequence, required));
          }
        });
  }

  private void checkBasketCount(Scope scope, QueryAnswer line) {
    Map<String, long[]> sizesBySite = windowSizes.computeIfAbsent(scope, this::computeWindowSizes);
    long basketCount = 0;
    for (Map.Entry<String, Long> position : line.cut().entrySet()) {
      long[] sizes = sizesBySite.get(position.getKey());
      if (sizes == null || position.getValue() < 0 || position.getValue() >= sizes.length) {
        report.addViolation(Rule.DURABILITY, line, "no log contains " + position);
        return;
      }
      basketCount += sizes[position.getValue().intValue()];
    }
    // Only a site knows the dates and tags of the batches that it has not counted yet.
    boolean isEstimate =
        scope.limitsBaskets()
            && !line.isExact()
            && (line.status().equals("approximate") || !line.laggingSites().isEmpty());
    if (line.basketCount() != basketCount
        && line.basketCount() != Lookup.NO_BASKET_COUNT
        && !isEstimate) {
      report.addViolation(Rule.EXACTNESS, line, "expected basketCount=" + basketCount);
    }
    // The reply of a count has no basketCountBounds.
    CountInterval bounds = line.basketCountBounds();
    if (isEstimate
        && line.status().equals("approximate")
        && (basketCount < bounds.lowerBound() || basketCount > bounds.upperBound())) {
      report.addViolation(Rule.SOUND_BOUNDS, line, "basketCountBounds exclude " + basketCount);
    }
  }

  private Map<String, long[]> computeWindowSizes(Scope scope) {
    Map<String, long[]> sizesBySite = new HashMap<>();
    logs.forEach((site, log) -> {
      long[] sizes = new long[log.size() + 1];
      for (int index = 0; index < log.size(); index++) {
        LogEntry entry = log.get(index);
        long count = scope.countBaskets(source, site, entry.batchId(), entry.basketCount());
        sizes[index + 1] = sizes[index] + (entry.isInsert() ? count : -count);
      }
      sizesBySite.put(site, sizes);
    });
    return sizesBySite;
  }
}
