package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.contributions.Priority;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.growth.SoftBarrier;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.wire.GroupCounts;
import io.bordermine.protocol.wire.ItemNames;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts given itemsets at every site, and bounds them by its vector at a site that may lag. */
public final class LookupExecution extends Execution {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  /** A site reads its whole log for values, which its other copy would do no sooner. */
  private static final Duration VALUES_RETRY_DELAY = Duration.ofSeconds(15);

  /** The sites share one call unless a probe takes longer. The others then count meanwhile. */
  private static final Duration MAX_PROBE_WAIT = Duration.ofMillis(500);

  private static final int MAX_GROUP_COUNTS = 500_000;

  private final QueryEngine.CountRequest countRequest;
  private final PlanScope scope;
  private final @Nullable Cut answeredCut;
  private final Consumer<QueryEngine.ItemsetCounts> onResult;
  private final Map<String, SitePosition> positions = new HashMap<>();
  private final Map<String, QueryEngine.SiteCounts> countsBySite = new TreeMap<>();
  private final List<Call> calls = new ArrayList<>();
  private final Map<String, long[]> groupSums = new HashMap<>();
  private @Nullable SoftBarrier barrier;
  private boolean hasPassedBarrier;
  private boolean finishing;

  public LookupExecution(
      QuerySources sources,
      ClientRequest request,
      QueryEngine.CountRequest countRequest,
      Consumer<QueryEngine.ItemsetCounts> onResult) {
    super(
        sources,
        request,
        countRequest.cut() == null
            ? resolveSites(sources, request, countRequest.scope())
            : selectAnsweredSites(sources, countRequest.cut()));
    this.countRequest = countRequest;
    this.scope = countRequest.scope().baskets();
    this.onResult = onResult;
    this.answeredCut = countRequest.cut() == null ? null : countRequest.cut().cut();
    if (answeredCut != null
        && (sites.size() < answeredCut.positions().size()
            || !sources.publisher().getPublished().includes(answeredCut))) {
      failAsExpired("one of its sites has been retired or restored");
    }
  }

  /** Returns the sites of {@code answered} that have been members ever since. */
  private static List<Site> selectAnsweredSites(
      QuerySources sources, QueryEngine.AnsweredCut answered) {
    return sources.directory().getSites().stream()
        .filter(site ->
            answered.cut().positions().containsKey(site.getName())
                && site.getMember().joinedVersion() <= answered.membershipVersion())
        .toList();
  }

  private void failAsExpired(String reason) {
    request.fail(
        new BordermineException(
            ErrorCode.RESULT_EXPIRED,
            "the result's cut can no longer be counted, because " + reason + "; repeat the query"));
  }

  @Override
  final boolean readsDates() {
    Grouping grouping = countRequest.grouping();
    return scope.predicate().limitsDates() || (grouping != null && grouping.readsDates());
  }

  @Override
  Progress.Stage getStage() {
    if (finishing || countsBySite.size() == sites.size()) {
      return Progress.Stage.ANSWERING;
    }
    if (!haveReachableSitesAnswered()) {
      return Progress.Stage.PROBING;
    }
    return sites.stream().allMatch(site -> !isWaitingForCounts(site) || site.isUnreachable())
        ? Progress.Stage.WAITING_FOR_SITES
        : Progress.Stage.COUNTING;
  }

  @Override
  Predicate<Site> selectAwaitedSites() {
    return this::isWaitingForCounts;
  }

  private boolean isWaitingForCounts(Site site) {
    return !countsBySite.containsKey(site.getName());
  }

  @Override
  void takeStep() {
    var _ = getMinimumCut();
    if (finishing
        || !(context.hasElapsed(startNanos, MAX_PROBE_WAIT) || haveReachableSitesAnswered())) {
      return;
    }
    if (barrier == null) {
      barrier = new SoftBarrier(context, sites, this::isWaitingForCounts, () -> {}, 0);
      List<Site> absent =
          sites.stream()
              .filter(site -> hasCounts() && site.isUnreachable() && mayLag(site))
              .toList();
      absent.forEach(site -> prepareReport(site, absent.size()));
    }
    // A scan may take all sites longer than the delay, so a site is late only beside the others.
    hasPassedBarrier = acceptsLateSites() && barrier.isPassed(Priority.WARM);
    askSites(
        sites.stream()
            .filter(site -> !positions.containsKey(site.getName()) && hasAnsweredProbe(site))
            .toList());
    if (sites.stream().allMatch(site -> !isWaitingForCounts(site) || mayLag(site))) {
      finish(sites.stream().filter(this::isWaitingForCounts).toList());
    }
  }

  private boolean hasCounts() {
    return countRequest.measure() == QueryEngine.Measure.COUNTS;
  }

  /** Decodes the vector of {@code site} while the others count. */
  private void prepareReport(Site site, int siteCount) {
    sources
        .tiers()
        .findLookupSource(site, scope, siteCount)
        .ifPresent(
            tier -> sources.tiers().getAbsentReports().prepareReport(site, tier.getCounts()));
  }

  private boolean mayLag(Site site) {
    return site.isUnreachable()
        ? countRequest.allowLag() == QueryEngine.AllowLag.UNREACHABLE
        : acceptsLateSites()
            && (!hasAnsweredProbe(site) || hasPassedBarrier)
            && isPastSlowSiteDelay()
            && (countRequest.allowLag() == QueryEngine.AllowLag.UNREACHABLE
                || site.hasBeenReachableFor(SLOW_SITE_DELAY));
  }

  private boolean acceptsLateSites() {
    return countRequest.allowLag() != QueryEngine.AllowLag.NONE && !countRequest.awaitsSlowSites();
  }

  private void askSites(List<Site> probedSites) {
    if (probedSites.isEmpty()) {
      return;
    }
    LookupTask.Builder task = LookupTask.newBuilder().setScope(ScopeCodec.encode(scope));
    countRequest
        .itemsets()
        .forEach(items -> task.addItemsets(ItemNames.newBuilder().addAllNames(items)));
    task.addItemsets(ItemNames.getDefaultInstance())
        .setGroupBy(Objects.toString(countRequest.grouping(), ""))
        .setMeasure(LookupTask.Measure.valueOf(countRequest.measure().name()));
    Call call =
        sources
            .dispatcher()
            .createCall(
                Request.newBuilder().setLookup(task),
                new Call.Routing(
                    new HashMap<>(),
                    countRequest.measure() == QueryEngine.Measure.AMOUNTS
                        ? VALUES_RETRY_DELAY
                        : RETRY_DELAY,
                    true),
                new CountCollector());
    for (Site site : probedSites) {
      SitePosition position =
          answeredCut == null
              ? site.getVerified().getPosition()
              : answeredCut.getPosition(site.getName());
      positions.put(site.getName(), position);
      call.addSite(site, SitePosition.ORIGIN, position);
    }
    calls.add(call);
    call.start();
  }

  private final class CountCollector implements Call.Handler {
    @Override
    public void onReply(Reply reply, List<Site> answeredSites) {
      for (SiteRange range : reply.getRangesList()) {
        // Both copies of a site may answer.
        if (!countsBySite.containsKey(range.getSite())) {
          range.getGroupCountsList().forEach(this::addGroup);
        }
        long[] counts =
            range.getLookupCountsList().stream()
                .limit(countRequest.itemsets().size())
                .mapToLong(Long::longValue)
                .toArray();
        countsBySite.put(
            range.getSite(),
            new QueryEngine.SiteCounts(
                counts, counts, hasCounts() ? range.getLookupCountsList().getLast() : 0));
      }
    }

    private void addGroup(GroupCounts group) {
      if (hasCounts()
          && !groupSums.containsKey(group.getKey())
          && (groupSums.size() + 1L) * group.getCountsCount() > MAX_GROUP_COUNTS) {
        request.fail(
            new BordermineException(
                ErrorCode.LIMIT_EXCEEDED,
                "the groups times the itemsets exceed the limit of %d counts; request fewer itemsets or groups"
                    .formatted(MAX_GROUP_COUNTS)));
        return;
      }
      long[] sums =
          groupSums.computeIfAbsent(group.getKey(), _ -> new long[group.getCountsCount()]);
      Arrays.setAll(sums, index -> sums[index] + group.getCounts(index));
    }

    @Override
    public void onRefusal(Refusal refusal, Site site) {
      if (answeredCut != null) {
        failAsExpired("site " + site.getName() + " no longer has its batches");
      } else if (refusal.getReason() == RefusalReason.HISTORY_RECLAIMED
          && !site.getVerified().getPosition().equals(positions.get(site.getName()))) {
        // For the same position, the call's own retries have a backoff and try the other copy.
        calls.forEach(call -> call.removeSite(site));
        positions.remove(site.getName());
      }
    }
  }

  private void finish(List<Site> laggingSites) {
    finishing = true;
    calls.forEach(Call::cancel);
    List<String> unreachableSites = SiteDirectory.listNames(laggingSites, Site::isUnreachable);
    List<Supplier<CompletableFuture<Void>>> tasks =
        laggingSites.stream().map(site -> prepareBounds(site, laggingSites.size())).toList();
    continueWith(
        Futures.runForEach(tasks, context.runtime().parallelism(), Supplier::get)
            .thenCombine(publishCut(new Cut(positions), 0), (_, cut) -> cut),
        cut -> {
          request.finish();
          onResult.accept(
              new QueryEngine.ItemsetCounts(
                  cut,
                  membership,
                  countsBySite,
                  SiteDirectory.listNames(laggingSites, _ -> true),
                  unreachableSites,
                  listGroups(),
                  hasCounts() ? Map.of() : groupSums));
        });
  }

  private List<CountGroup> listGroups() {
    Grouping grouping = countRequest.grouping();
    return grouping == null
        ? List.of()
        : groupSums.entrySet().stream()
            .sorted(Map.Entry.comparingByKey(grouping.getKeyOrder()))
            .map(group -> CountGroup.ofExact(group.getKey(), group.getValue()))
            .toList();
  }

  /** Selects the site's position, and returns the task that bounds its counts there. */
  private Supplier<CompletableFuture<Void>> prepareBounds(Site site, int siteCount) {
    Optional<TierCounts> source =
        sources.tiers().findLookupSource(site, scope, siteCount).map(Tier::getCounts);
    SiteState counted =
        source.map(counts -> counts.getContribution(site).state()).orElse(SiteState.NONE);
    SitePosition position =
        answeredCut == null
            ? site.selectAnswerPosition(counted.position(), getMinimumCut())
            : answeredCut.getPosition(site.getName());
    positions.put(site.getName(), position);
    countsBySite.put(
        site.getName(), widenCounts(SiteState.NONE, position, _ -> new SiteReport.Interval(0, 0)));
    // After the loss of the membership log, no version shows that an answered cut predates a
    // restore.
    boolean sameHistory =
        answeredCut == null
            || position.equals(counted.position())
            || position.equals(site.getVerified().getPosition());
    if (source.isEmpty()
        || !hasCounts()
        || !sameHistory
        || counted.position().sequence() > position.sequence()) {
      return () -> CompletableFuture.completedFuture(null);
    }
    Supplier<CompletableFuture<SiteReport>> reader =
        sources.tiers().getAbsentReports().createReader(site, source.get());
    return () ->
        reader
            .get()
            .thenApply(report -> widenCounts(counted, position, report::boundItemset))
            .thenAcceptAsync(counts -> countsBySite.put(site.getName(), counts), context.loop())
            // Without its vector, the site keeps the bounds that need none.
            .exceptionally(_ -> null);
  }

  private QueryEngine.SiteCounts widenCounts(
      SiteState counted,
      SitePosition position,
      Function<List<String>, SiteReport.Interval> bounds) {
    CutChanges widening = CutChanges.between(counted.position(), position);
    List<SiteReport.Interval> intervals =
        hasCounts() ? countRequest.itemsets().stream().map(bounds).toList() : List.of();
    long basketCount =
        Math.min(
            position.getBasketCount(), widening.adjustBasketCount(counted.basketCount(), scope));
    return new QueryEngine.SiteCounts(
        intervals.stream()
            .mapToLong(interval -> Math.max(0, interval.lower() - widening.expired()))
            .toArray(),
        intervals.stream()
            .mapToLong(interval ->
                Math.min(position.getBasketCount(), interval.upper() + widening.inserted()))
            .toArray(),
        basketCount,
        scope.limitsBaskets()
            ? new CountInterval(
                Math.max(0, counted.basketCount() - widening.expired()),
                Math.min(position.getBasketCount(), counted.basketCount() + widening.inserted()))
            : CountInterval.ofCount(basketCount));
  }

  @Override
  public void close() {
    super.close();
    calls.forEach(Call::cancel);
  }
}
