package io.bordermine.coordinator.engine;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.EngineStatus.FrequentSetStatus;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the frequent sets at the base threshold and at the watched ones current, and starts a
 * watch's query when its set has changed.
 */
final class FrequentSetMonitor {
  private final SessionContext context;
  private final Prober prober;
  private final TierSet tiers;
  private final Set<ThresholdWatch> watches;
  private final Map<Tier, TierMonitor> monitors = new LinkedHashMap<>();
  private final Map<ThresholdWatch, FrequentSet> answeredSets = new LinkedHashMap<>();
  private final Map<Threshold, FrequentSetStatus> statuses = new LinkedHashMap<>();
  private final Map<Threshold, ReportedCut> awaitedCuts = new LinkedHashMap<>();

  /** A cut that includes all heartbeats up to {@code timeMillis}, when every site had sent one. */
  private record ReportedCut(SitePosition[] cut, long timeMillis) {}

  FrequentSetMonitor(
      SessionContext context, Prober prober, TierSet tiers, Set<ThresholdWatch> watches) {
    this.context = context;
    this.prober = prober;
    this.tiers = tiers;
    this.watches = watches;
  }

  /** Returns the tier on which {@code threshold} is monitored. */
  private Optional<Tier> findTier(Threshold threshold) {
    return tiers.getTiers().stream()
        .filter(tier -> tier.covers(threshold) && !tiers.isSuperseded(tier))
        .findFirst();
  }

  boolean isMonitored(Tier tier) {
    return monitors.containsKey(tier);
  }

  void recordAnswer(ThresholdWatch watch, FrequentSet set) {
    answeredSets.put(watch, set);
  }

  List<FrequentSetStatus> describeSets() {
    return List.copyOf(statuses.values());
  }

  /** Takes the next step for every threshold. Commits between two calls share one summary. */
  void advance(Predicate<Tier> isFollowingCommits) {
    List<Threshold> thresholds =
        Stream.concat(
                Stream.of(TierMaintenance.BASE_THRESHOLD),
                watches.stream().map(ThresholdWatch::getThreshold))
            .distinct()
            .toList();
    advanceTiers(thresholds, isFollowingCommits);
    if (!monitors.isEmpty() || !watches.isEmpty()) {
      prober.probeChangedSites();
    }
    updateStatuses(thresholds);
    answeredSets.keySet().retainAll(watches);
    for (ThresholdWatch watch : watches) {
      findTier(watch.getThreshold()).ifPresent(tier -> tier.setLastUseNanos(context.nanoTime()));
      if (needsAnswer(watch)) {
        watch.requestAnswer();
      }
    }
  }

  private void advanceTiers(List<Threshold> thresholds, Predicate<Tier> isFollowingCommits) {
    Map<Tier, List<Threshold>> thresholdsByTier = new LinkedHashMap<>();
    for (Threshold threshold : thresholds) {
      findTier(threshold)
          .ifPresent(tier ->
              thresholdsByTier.computeIfAbsent(tier, _ -> new ArrayList<>()).add(threshold));
    }
    for (Tier tier : List.copyOf(monitors.keySet())) {
      if (!thresholdsByTier.containsKey(tier)) {
        requireNonNull(monitors.remove(tier)).close();
      }
    }
    thresholdsByTier.forEach((tier, covered) ->
        monitors
            .computeIfAbsent(tier, _ -> new TierMonitor(context, prober, tier))
            .advance(covered, isFollowingCommits.test(tier)));
  }

  private Optional<TierMonitor.Evaluation> findEvaluation(Threshold threshold) {
    return findTier(threshold).map(monitors::get).map(TierMonitor::getEvaluation);
  }

  private boolean needsAnswer(ThresholdWatch watch) {
    Threshold threshold = watch.getThreshold();
    FrequentSet answered = answeredSets.get(watch);
    if (answered == null) {
      return true;
    }
    if (Cuts.includes(answered.cut(), prober.getVerifiedCut())) {
      return false;
    }
    TierMonitor.Evaluation evaluation = findEvaluation(threshold).orElse(null);
    if (evaluation == null || !Cuts.includes(evaluation.cut(), answered.cut())) {
      return findTier(threshold).isEmpty();
    }
    FrequentSet current = evaluation.sets().get(threshold);
    return current == null
        ? evaluation.unprovable().contains(threshold)
        : !current.hasSameItemsets(answered);
  }

  private void updateStatuses(List<Threshold> thresholds) {
    statuses.keySet().retainAll(thresholds);
    awaitedCuts.keySet().retainAll(thresholds);
    ReportedCut reported = monitors.isEmpty() ? null : findReportedCut();
    for (Threshold threshold : thresholds) {
      ReportedCut awaited = awaitedCuts.get(threshold);
      FrequentSet set =
          findEvaluation(threshold)
              .map(evaluation -> evaluation.sets().get(threshold))
              .orElse(null);
      if (awaited != null && set != null && Cuts.includes(set.cut(), awaited.cut())) {
        statuses.put(
            threshold,
            new FrequentSetStatus(
                threshold,
                threshold.equals(TierMaintenance.BASE_THRESHOLD),
                set.indexes().cardinality(),
                awaited.timeMillis()));
        awaitedCuts.remove(threshold);
      }
      if (reported != null) {
        awaitedCuts.putIfAbsent(threshold, reported);
      }
    }
  }

  /** Returns null while a site is unreachable. */
  private @Nullable ReportedCut findReportedCut() {
    SiteDirectory sites = context.sites();
    SitePosition[] cut = new SitePosition[sites.size()];
    long now = context.nanoTime();
    long maxSilenceNanos = 0;
    for (int site = 0; site < cut.length; site++) {
      List<SiteCopy> copies = sites.getServingCopies(site);
      if (copies.isEmpty()) {
        return null;
      }
      cut[site] = sites.getReportedPosition(site);
      for (SiteCopy copy : copies) {
        maxSilenceNanos = Math.max(maxSilenceNanos, now - copy.heardNanos());
      }
    }
    return new ReportedCut(
        cut, context.loop().currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(maxSilenceNanos));
  }
}
