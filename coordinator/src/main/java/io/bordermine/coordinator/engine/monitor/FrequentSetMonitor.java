package io.bordermine.coordinator.engine.monitor;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.engine.tiers.TierManager;
import io.bordermine.core.Cut;
import io.bordermine.core.Threshold;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps the frequent sets at the usual threshold and at the watched ones current. */
public final class FrequentSetMonitor {
  private final EngineContext context;
  private final SiteDirectory directory;
  private final RequestDispatcher dispatcher;
  private final TierManager tiers;
  private final Map<Tier, TierMonitor> monitors = new LinkedHashMap<>();
  private final Map<Demand, EngineStatus.FrequentSetStatus> statuses = new LinkedHashMap<>();
  private final Map<Demand, ReportedCut> awaitedCuts = new LinkedHashMap<>();

  /** A cut that includes all heartbeats up to {@code timeMillis}, when every site had sent one. */
  private record ReportedCut(Cut cut, long timeMillis) {}

  public FrequentSetMonitor(
      EngineContext context,
      SiteDirectory directory,
      RequestDispatcher dispatcher,
      TierManager tiers) {
    this.context = context;
    this.directory = directory;
    this.dispatcher = dispatcher;
    this.tiers = tiers;
  }

  public boolean isMonitored(Tier tier) {
    return monitors.containsKey(tier);
  }

  public boolean isMonitoring() {
    return !monitors.isEmpty();
  }

  public List<EngineStatus.FrequentSetStatus> describeSets() {
    return List.copyOf(statuses.values());
  }

  /** Forgets all that refers to the previous members. */
  public void reset() {
    monitors.values().forEach(TierMonitor::close);
    monitors.clear();
    statuses.clear();
    awaitedCuts.clear();
  }

  /** Takes the next step for every threshold. Commits between two calls share one summary. */
  public void advance(List<Demand> watched, Predicate<Tier> isFollowingCommits) {
    List<Demand> demands =
        Stream.concat(
                Stream.of(new Demand(SearchSpace.DEFAULT, context.settings().usualThreshold())),
                watched.stream())
            .distinct()
            .toList();
    Map<Tier, List<Threshold>> thresholdsByTier = new LinkedHashMap<>();
    for (Demand demand : demands) {
      findTier(demand)
          .ifPresent(tier ->
              thresholdsByTier
                  .computeIfAbsent(tier, _ -> new ArrayList<>())
                  .add(demand.threshold()));
    }
    for (Tier tier : List.copyOf(monitors.keySet())) {
      if (!thresholdsByTier.containsKey(tier)) {
        requireNonNull(monitors.remove(tier)).close();
      }
    }
    List<Tier> watchedTiers =
        watched.stream().flatMap(demand -> findTier(demand).stream()).toList();
    watchedTiers.forEach(Tier::markUsed);
    monitors.forEach((tier, monitor) -> monitor.setWatched(watchedTiers.contains(tier)));
    thresholdsByTier.forEach((tier, covered) ->
        monitors
            .computeIfAbsent(tier, _ -> new TierMonitor(context, dispatcher, tiers, tier))
            .advance(covered, isFollowingCommits.test(tier)));
    updateStatuses(
        demands.stream().filter(demand -> demand.space().equals(SearchSpace.DEFAULT)).toList());
  }

  private Optional<Tier> findTier(Demand demand) {
    return tiers.findServingTiers(demand).stream().findFirst();
  }

  private Optional<TierMonitor.Evaluation> findEvaluation(Demand demand) {
    return findTier(demand).map(monitors::get).map(TierMonitor::getEvaluation);
  }

  /**
   * Returns whether the frequent set of {@code demand} may differ from the {@code answered} one.
   */
  public boolean mayHaveChanged(Demand demand, FrequentSet answered) {
    List<Site> reachable =
        directory.selectSites(demand.space().sites()).stream()
            .filter(site -> !site.isUnreachable())
            .toList();
    if (answered
        .cut()
        .includes(SiteDirectory.createCut(reachable, site -> site.getVerified().getPosition()))) {
      return false;
    }
    TierMonitor.Evaluation evaluation = findEvaluation(demand).orElse(null);
    if (evaluation == null
        || !evaluation
            .cut()
            .includes(
                SiteDirectory.createCut(
                    reachable, site -> answered.cut().getPosition(site.getName())))) {
      return findTier(demand).isEmpty();
    }
    FrequentSet current = evaluation.sets().get(demand.threshold());
    return current == null
        ? evaluation.unprovable().contains(demand.threshold())
        : !current.hasSameItemsets(answered);
  }

  /**
   * Returns intervals from drift summaries, at a newer cut than that of {@code tier}, if they list
   * all that is frequent at {@code threshold}.
   */
  private Optional<TierSnapshot> findSummarizedSnapshot(Tier tier, Threshold threshold) {
    return Optional.ofNullable(monitors.get(tier))
        .flatMap(TierMonitor::findSummarizedSnapshot)
        .filter(snapshot ->
            snapshot.getUntrackedBound() < threshold.getMinCount(snapshot.getLayout().basketCount())
                && snapshot.getLayout().cut().includes(tier.getCounts().getCut()))
        // Publishing a position that the tier cannot reach would rule out exact answers.
        .filter(_ ->
            tier.getCounts().getContributions().keySet().stream().noneMatch(Site::isUnreachable));
  }

  /** A frequent set with intervals of which none contains its threshold. */
  public record ProvenSet(FrequentSet set, TierSnapshot snapshot) {}

  /** Returns the set of {@code demand} if drift summaries have proved it. */
  public Optional<ProvenSet> findProvenSet(Demand demand) {
    return findTier(demand)
        .flatMap(tier -> findSummarizedSnapshot(tier, demand.threshold()))
        .flatMap(snapshot ->
            findEvaluation(demand)
                .map(evaluation -> evaluation.sets().get(demand.threshold()))
                .map(set -> new ProvenSet(set, snapshot)));
  }

  private void updateStatuses(List<Demand> demands) {
    statuses.keySet().retainAll(demands);
    awaitedCuts.keySet().retainAll(demands);
    Optional<ReportedCut> reported = monitors.isEmpty() ? Optional.empty() : findReportedCut();
    for (Demand demand : demands) {
      Threshold threshold = demand.threshold();
      ReportedCut awaited = awaitedCuts.get(demand);
      FrequentSet set =
          findEvaluation(demand).map(evaluation -> evaluation.sets().get(threshold)).orElse(null);
      if (awaited != null && set != null && set.cut().includes(awaited.cut())) {
        statuses.put(
            demand,
            new EngineStatus.FrequentSetStatus(
                threshold,
                threshold.equals(context.settings().usualThreshold()),
                set.indexes().cardinality(),
                awaited.timeMillis()));
        awaitedCuts.remove(demand);
      }
      reported.ifPresent(cut -> awaitedCuts.putIfAbsent(demand, cut));
    }
  }

  /** Returns nothing while a site is unreachable. */
  private Optional<ReportedCut> findReportedCut() {
    List<Site> sites = directory.getSites();
    if (sites.stream().anyMatch(Site::isUnreachable)) {
      return Optional.empty();
    }
    long now = context.nanoTime();
    long maxSilenceNanos =
        sites.stream()
            .flatMap(site -> site.getServingCopies().stream())
            .mapToLong(copy -> now - copy.lastContactNanos())
            .max()
            .orElse(0);
    return Optional.of(
        new ReportedCut(
            SiteDirectory.createCut(sites, Site::getReportedPosition),
            context.loop().currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(maxSilenceNanos)));
  }
}
