package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.AbsentSites;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.SiteAdvancer;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.PlanMapping;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.ScopeBytes;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.growth.StepStrategy;
import io.bordermine.coordinator.engine.persistence.TierDescription;
import io.bordermine.coordinator.engine.persistence.TierStorage;
import io.bordermine.coordinator.engine.policy.BuildHistory;
import io.bordermine.coordinator.engine.policy.ClusterView;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.policy.MemoryPolicy;
import io.bordermine.coordinator.engine.policy.TierAction;
import io.bordermine.coordinator.engine.policy.TierPolicy;
import io.bordermine.coordinator.engine.policy.TierRole;
import io.bordermine.coordinator.engine.policy.TierState;
import io.bordermine.coordinator.engine.policy.TierView;
import io.bordermine.coordinator.engine.sites.CutPublisher;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.standby.StandbyTiers;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.PlanChain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the tiers. Queries only declare their demand and read; this class alone creates, grows,
 * refreshes and discards tiers, as the policy decides.
 */
public final class TierManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(TierManager.class);

  /** Within this time, the sites learn that a tier has been discarded, and free its counts. */
  private static final Duration RELEASE_DELAY = Duration.ofSeconds(1);

  /** A tier in service may always take a step of up to the large plan size divided by this. */
  private static final int SMALL_STEP_DIVISOR = 4;

  /**
   * Count-ahead may fill the sites' capacity, and a tier without room for a margin takes a step for
   * each few itemsets. Above the least heap, a site accepts 5/4 of its capacity.
   */
  private static final double SERVING_CAPACITY_RATIO = 9.0 / 8;

  private final EngineContext context;
  private final SiteDirectory directory;
  private final RequestDispatcher dispatcher;
  private final CutPublisher publisher;
  private final VectorStore vectors;
  private final BiConsumer<Demand, BordermineException> onRefusal;
  private final TierStorage storage;
  private final ClusterObserver observer;
  private final BuildHistory history;
  private final RestrictedCurves restrictedCurves;
  private final Templates templates;
  private final AbsentItemBounds absentItemBounds;
  private final AbsentReports absentReports;
  private final Map<Long, Tier> tiers = new LinkedHashMap<>();
  private final Set<Tier> refreshRequests = new HashSet<>();
  private final Set<Tier> outdatedSubsets = new HashSet<>();
  private List<Tier> repeatedTiers = List.of();
  private List<Tier> failedTiers = List.of();
  private List<TierView> views = List.of();
  private boolean hasPositions;
  private boolean restored;

  public TierManager(
      EngineContext context,
      SiteDirectory directory,
      RequestDispatcher dispatcher,
      CutPublisher publisher,
      VectorStore vectors,
      BiConsumer<Demand, BordermineException> onRefusal) {
    this.onRefusal = onRefusal;
    this.context = context;
    this.directory = directory;
    this.dispatcher = dispatcher;
    this.publisher = publisher;
    this.vectors = vectors;
    storage = new TierStorage(context, directory, dispatcher, vectors);
    observer = new ClusterObserver(context, directory);
    history = new BuildHistory(context::nanoTime, observer::countExpiredBaskets);
    absentItemBounds = new AbsentItemBounds(context, site -> findVectorSource(site, PlanScope.ALL));
    absentReports = new AbsentReports(context);
    templates = new Templates(context, tiers.values());
    restrictedCurves = new RestrictedCurves(context, this::findCurveSource);
  }

  /**
   * Puts the stored tiers into service, each as soon as it has been read. Before that, {@code
   * onPositions} runs when {@link #hasStoredPositions} becomes true.
   */
  public void restoreTiers(StandbyTiers standby, long term, Runnable onPositions) {
    context
        .loop()
        .whenComplete(
            storage.restoreTiers(
                standby,
                term,
                () -> {
                  hasPositions = true;
                  onPositions.run();
                  context.onProgress().run();
                },
                (description, counts) -> {
                  LOGGER.info(
                      "Restored a tier with support {} and {} itemsets",
                      (float) description.support(),
                      counts.getPlan().getPlan().size());
                  return addTier(description, counts);
                }),
            _ -> {
              restored = true;

              context.onProgress().run();
            },
            failure -> {
              throw new IllegalStateException("cannot restore the tiers", failure);
            });
  }

  /**
   * Returns whether the sites have the positions of all stored tiers, which may still be loading.
   */
  public boolean hasStoredPositions() {
    return hasPositions;
  }

  public boolean isRestored() {
    return restored;
  }

  private Tier addTier(TierDescription description, TierCounts counts) {
    counts.updateSites(directory.selectSites(counts.getSpace().sites()));
    Tier tier = new Tier(context, dispatcher, vectors, description, counts);
    tiers.put(description.id(), tier);
    context.onProgress().run();
    return tier;
  }

  /** Follows a change of the membership, which keeps all tiers and their work in progress. */
  public void updateSites() {
    history.clear();
    Set<Site> members = Set.copyOf(directory.getSites());
    for (Tier tier : tiers.values()) {
      tier.advancer.abandonAdvances(site -> !members.contains(site));
      tier.getCounts().updateSites(directory.selectSites(tier.getCounts().getSpace().sites()));
    }
  }

  /** Logs the tiers' manifests, which must precede the replies that depend on them. */
  void saveChanges() {
    storage.saveChanges(tiers.values());
  }

  public AbsentReports getAbsentReports() {
    return absentReports;
  }

  public AbsentItemBounds getAbsentItemBounds() {
    return absentItemBounds;
  }

  /** Returns whether {@code demand}, for which no tier is warm, will probably be refused. */
  public boolean expectsRefusal(Demand demand) {
    return TierPolicy.expectsRefusal(
        views,
        demand,
        observer.createView(history, restrictedCurves.getCurves()),
        context.settings());
  }

  /** Returns whether {@code tier} is worth a refresh for each commit while analysts are active. */
  public boolean isKeptCurrent(Tier tier) {
    return tier.getRole() != TierRole.SCOPED || repeatedTiers.contains(tier);
  }

  public Templates getTemplates() {
    return templates;
  }

  /** Reports the estimated heap of all tiers and their steps to the account. */
  private void chargeTiers() {
    var scopeBytes =
        new ScopeBytes(tiers.values().stream().map(tier -> tier.getCounts().getSpace()).toList());
    long tierBytes =
        tiers.values().stream()
            .mapToLong(tier ->
                tier.getChargedBytes()
                    + tier.getCounts().getDecodedByteSize()
                    + scopeBytes.getShare(tier.getCounts().getSpace()))
            .sum();
    context.memory().setTierBytes(tierBytes + absentReports.getByteSize());
  }

  public List<Tier> getTiers() {
    return List.copyOf(tiers.values());
  }

  /** Returns the tiers in service that can answer {@code demand}, the cheapest first. */
  public List<Tier> findServingTiers(Demand demand) {
    return TierPolicy.selectServingTiers(views, demand, history).stream()
        .flatMap(view -> Stream.ofNullable(tiers.get(view.id())))
        .toList();
  }

  /**
   * Returns the tiers that cover {@code demand} for the baskets that they have counted. A {@code
   * minCount} is a lower support once the uncounted baskets of a slow site are added.
   */
  public List<Tier> findTiersWarmAtTheirCut(Demand demand) {
    return views.stream()
        .filter(view -> tiers.containsKey(view.id()))
        .filter(view ->
            TierPolicy.isWarmTier(
                view,
                demand.withBasketCount(OptionalLong.of(getTier(view.id()).getCountedBaskets()))))
        .map(view -> getTier(view.id()))
        .toList();
  }

  private Optional<Tier> findCurveSource(SearchSpace space) {
    return TierPolicy.findCurveSource(views, space).map(view -> tiers.get(view.id()));
  }

  /** Returns the baskets in {@code space}. With a predicate, only a tier in service knows them. */
  public Optional<Long> findBasketCount(SearchSpace space) {
    if (!space.scope().limitsBaskets()) {
      return Optional.of(directory.countVerifiedBaskets(space.sites()));
    }
    return findBasketCountView(space).map(TierView::basketCount);
  }

  /** Returns the tier from which {@link #findBasketCount} reads the baskets of a predicate. */
  public Optional<Tier> findBasketCountSource(SearchSpace space) {
    return findBasketCountView(space).map(view -> tiers.get(view.id()));
  }

  private Optional<TierView> findBasketCountView(SearchSpace space) {
    return views.stream()
        .filter(view ->
            space.scope().limitsBaskets()
                && view.state() == TierState.SERVING
                && view.space().includes(space))
        .min(
            Comparator.comparingLong((TierView view) -> -view.absentSequenceSum())
                .thenComparingLong(TierView::backlog));
  }

  /** Returns the tiers from whose counts a build for {@code demand} would be sized or forked. */
  public List<Tier> findBuildSources(Demand demand) {
    return Stream.of(
            findBasketCountView(demand.space()),
            TierPolicy.findDeepestTier(views, demand.space()),
            TierPolicy.findChainTier(views, demand, context.settings()))
        .flatMap(Optional::stream)
        .flatMap(view -> Stream.ofNullable(tiers.get(view.id())))
        .distinct()
        .toList();
  }

  /** Returns the tiers that have met a limit, which the policy's next decision takes in. */
  public List<Tier> getFailedTiers() {
    return failedTiers;
  }

  /**
   * Has {@code tier} forked again if it lacks the {@code minimum} cut at one of the {@code lagging}
   * sites, and a tier of all sites has it at each of them. Returns whether that is so.
   */
  public boolean replaceOutdatedSubset(Tier tier, Demand demand, List<Site> lagging, Cut minimum) {
    boolean isReplaced =
        tier.getCounts().getSpace().equals(demand.space())
            && lagging.stream().anyMatch(site -> isBehind(tier, site, minimum))
            && TierPolicy.findChainTier(views, demand, context.settings())
                .map(view -> tiers.get(view.id()))
                .filter(chain -> lagging.stream().noneMatch(site -> isBehind(chain, site, minimum)))
                .isPresent();
    if (isReplaced) {
      outdatedSubsets.add(tier);
      context.onProgress().run();
    }
    return isReplaced;
  }

  private static boolean isBehind(Tier tier, Site site, Cut minimum) {
    return tier.getCounts().getContribution(site).position().getSequence()
        < minimum.getPosition(site.getName()).sequence();
  }

  /** Returns the tier whose vector of {@code site} bounds the counts in {@code scope} best. */
  public Optional<Tier> findVectorSource(Site site, PlanScope scope) {
    return findVectorSource(site, scope, Integer.MAX_VALUE);
  }

  /**
   * Does the same among the vectors that a count request can decode for {@code siteCount} sites.
   */
  public Optional<Tier> findLookupSource(Site site, PlanScope scope, int siteCount) {
    return findVectorSource(site, scope, absentReports.computeMaxVectorSize(siteCount))
        .or(() -> findVectorSource(site, scope));
  }

  private Optional<Tier> findVectorSource(Site site, PlanScope scope, int maxSize) {
    return tiers.values().stream()
        .filter(tier -> {
          Contribution contribution = tier.getCounts().getContributions().get(site);
          return contribution != null
              && tier.getCounts().getSpace().scope().equals(scope)
              && !contribution.state().version().isEmpty()
              && contribution.state().version().size() <= maxSize
              && vectors.isReadable(contribution.vector());
        })
        .min(Comparator.comparingLong(tier -> estimateWidth(site, tier)));
  }

  /** Returns about the width of an untracked itemset. An unfinished plan bounds hardly any. */
  private static long estimateWidth(Site site, Tier tier) {
    SiteState state = tier.getCounts().getContribution(site).state();
    boolean isWhole = tier.isServing() && !tier.getCounts().getSpace().isRestricted();
    return (isWhole ? state.getQuota() : state.basketCount())
        + site.getVerified().getPosition().countChangesSince(state.position());
  }

  /** Asks for one refresh of a tier that does not follow every commit. */
  public void requestRefresh(Tier tier) {
    refreshRequests.add(tier);
  }

  /** Does the same, and records that a query uses {@code tier}. */
  public void requestRefreshForQuery(Tier tier) {
    requestRefresh(tier);
    tier.markUsed();
  }

  /** Completes when a change of leader would keep the vectors of {@code sites}. */
  public CompletableFuture<Void> flushVectors(List<String> sites) {
    return vectors.flushSites(sites);
  }

  /** Takes in what the sites have completed. Queries read the tiers after this call. */
  public void collectProgress() {
    getTiers().stream()
        .filter(outdatedSubsets::contains)
        .forEach(tier -> discardTier(tier, "another tier has later counts of a lagging site"));
    outdatedSubsets.clear();
    for (Tier tier : getTiers()) {
      tier.findDefect()
          .ifPresentOrElse(
              defect -> {
                history.recordDefect(
                    tier.getCounts().getSpace(),
                    tier.getSupport(),
                    defect,
                    tier.classifyDefect(),
                    tier.isServing());
                discardTier(tier, defect);
              },
              tier.growth::checkProgress);
    }
    List<Site> changedSites = directory.takeChangedSites();
    tiers.values().forEach(tier -> tier.updateSites(changedSites));
    views = tiers.values().stream().map(Tier::createView).toList();
    chargeTiers();
    long freeBytes = context.memory().getFreeBytes();
    for (TierView view : views) {
      Tier tier = getTier(view.id());
      if (tier.growth.isIdle() && tier.isServing()) {
        tier.getCounts().setMaxByteSize(Long.MAX_VALUE, Long.MAX_VALUE);
      } else {
        tier.getCounts()
            .setMaxByteSize(
                MemoryPolicy.computeStepLimit(view, views, context.tuning()),
                MemoryPolicy.computeAccountLimit(
                    view, tier.getChargedBytes(), freeBytes, context.tuning()));
      }
    }
    failedTiers =
        tiers.values().stream().filter(tier -> tier.getLimitFailure().isPresent()).toList();
  }

  /** Does what the policy decides. Then it refreshes the tiers that need it. */
  public void advance(Collection<Demand> demands, Predicate<Tier> followsCommits) {
    if (restored || !tiers.isEmpty()) {
      Collection<Demand> ready = restrictedCurves.selectReadyDemands(demands);
      ClusterView cluster = observer.createView(history, restrictedCurves.getCurves());
      List<TierAction> actions =
          restored
              ? TierPolicy.decideActions(views, ready, cluster, context.settings())
              : TierPolicy.decideGrowth(views, ready, cluster, context.settings());
      tiers.values().forEach(Tier::startDecision);
      actions.forEach(this::execute);
      tiers.values().stream()
          .filter(Tier::awaitsJoiningStep)
          .forEach(tier -> execute(new TierAction.GrowInBackground(tier.getId(), false)));
      // A step may discard other tiers.
      getTiers().stream()
          .filter(tier -> tiers.containsKey(tier.getId()))
          .forEach(this::reserveMemory);
      storage.saveChanges(tiers.values());
    }
    List<SiteAdvancer> smallerTiers = new ArrayList<>();
    for (Tier tier : listTiersBySize()) {
      boolean isFollowing = tier.isServing() && followsCommits.test(tier);
      boolean isRequested = tier.isServing() && refreshRequests.contains(tier);
      // A tier that has just been started has not seen its sites yet.
      tier.updateSites(List.of());
      tier.advanceSites(
          isFollowing,
          isRequested,
          site -> smallerTiers.stream().anyMatch(other -> other.isCatchingUp(site)));
      tier.advancer.setLongPolling(isFollowing && publisher.isCertain());
      if (tier.isServing() && tier.getCounts().getSpace().equals(SearchSpace.DEFAULT)) {
        smallerTiers.add(tier.advancer);
      }
    }
    refreshRequests.clear();
  }

  private List<Tier> listTiersBySize() {
    return tiers.values().stream()
        .sorted(Comparator.comparingInt(tier -> tier.getCounts().getSettled().size()))
        .toList();
  }

  /** Grants a step its memory if it fits. Only for a query are idle tiers discarded. */
  private void reserveMemory(Tier tier) {
    if (tier.memory.hasTimedOut() && !tier.isServing()) {
      abandonTier(tier, "the tiers in use leave no memory for it");
      return;
    }
    Optional<List<TierView>> victims =
        tier.growth.getRequestedSize().stream()
            .mapToObj(planSize -> selectVictims(tier, planSize))
            .flatMap(Optional::stream)
            .filter(selected -> selected.isEmpty() || tier.isStepAwaited())
            .findFirst();
    if (victims.isEmpty() && tier.memory.isStalled() && tier.isStepAwaited()) {
      // A build holds its cut, so only a new one can tell whether the current baskets fit.
      abandonTier(tier, "its build has stalled without memory");
      return;
    }
    if (victims.isEmpty() && !tier.isServing() && tier.isStepAwaited()) {
      victims = selectObsoleteVictims(tier);
      if (victims.isPresent() && !tier.isCountedByAllSites()) {
        victims = Optional.empty();
        if (!tier.isCautious) {
          // The queries of a tier in use would lose their answers to a build that a site blocks.
          discardTier(tier, "only a cautious build may evict the obsolete itemsets in its way");
          SearchSpace space = tier.getCounts().getSpace();
          startTier(createEmptyCounts(space, tier.getSupport()), tier.getSupport(), false)
                  .isCautious =
              true;
          return;
        }
      }
    }
    victims.ifPresent(selected -> {
      selected.forEach(view -> tier.recordEviction(getTier(view.id())));
      selected.forEach(view -> discardTier(getTier(view.id()), "a query needs its memory"));
      tier.growth.grantMemory(selected.isEmpty() ? Duration.ZERO : RELEASE_DELAY);
      chargeTiers();
    });
    tier.recordMemoryDenial(tier.growth.getRequestedSize().isPresent());
  }

  private Optional<List<TierView>> selectVictims(Tier tier, int planSize) {
    int addedCount = planSize - tier.getCounts().getSettled().size();
    if (tier.isServing() && addedCount <= context.tuning().largePlanSize() / SMALL_STEP_DIVISOR) {
      return Optional.of(List.of());
    }
    return createMemoryPolicy()
        .selectVictims(tier.createView(), planSize)
        .filter(victims -> fitsInAccount(tier, planSize, victims));
  }

  private Optional<List<TierView>> selectObsoleteVictims(Tier build) {
    return build.growth.getRequestedSize().stream()
        .mapToObj(planSize ->
            createMemoryPolicy()
                .selectObsoleteVictims(build.createView(), planSize, history)
                .filter(victims -> fitsInAccount(build, planSize, victims)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private MemoryPolicy createMemoryPolicy() {
    return new MemoryPolicy(
        tiers.values().stream().map(Tier::createView).toList(),
        tiers.values().stream()
            .collect(Collectors.toMap(Tier::getId, other -> other.growth.getReservedSize())),
        observer.getSiteCapacity(),
        context.tuning());
  }

  /** The other users of the heap soon end, so a step waits for them and evicts no further tier. */
  private boolean fitsInAccount(Tier tier, int planSize, List<TierView> victims) {
    long addedBytes =
        (long) StepPlanner.BYTES_PER_ITEMSET * (planSize - tier.getCounts().getSettled().size());
    long freedBytes = victims.stream().mapToLong(TierView::getByteSize).sum();
    return Math.min(addedBytes, context.tuning().memoryBytes()) - freedBytes
        <= context.memory().getFreeBytes();
  }

  /** Does the work that is due by time. */
  public void runMaintenance() {
    observer.observeSites();
    repeatedTiers =
        tiers.values().stream()
            .filter(tier -> tier.getRole() == TierRole.SCOPED && tier.usage.isRepeated())
            .sorted(
                Comparator.comparingLong((Tier tier) -> tier.usage.getLastUseNanos()).reversed())
            .limit(context.tuning().maxTierCount())
            .toList();
    updateAbsentItemBounds();
    absentReports.removeUnusedReports();
    if (context.memory().getFreeBytes() < 0) {
      createMemoryPolicy()
          .findIdleTier()
          .ifPresent(view -> discardTier(getTier(view.id()), "requests need its memory"));
      chargeTiers();
    }

    // The next expiry is a day away, so its forecasts can wait for the refreshes of this one.
    Predicate<Site> isBusy =
        site -> tiers.values().stream().anyMatch(tier -> tier.advancer.hasBulkAdvance(site));
    for (Tier tier : tiers.values()) {
      tier.updateStatisticsIfDue(publisher.getPublished());
      tier.requestForecastsIfLarge(isBusy);
      borrowVectors(
          tier.getCounts(), tier.getSupport(), site -> tier.isServing() || site.isUnreachable());
    }
    storage.runMaintenance(tiers.values());
  }

  private void updateAbsentItemBounds() {
    boolean isNeeded =
        tiers.values().stream()
            .anyMatch(tier -> tier.getCounts().getSpace().scope().filtersBaskets());
    absentItemBounds.updateSites(
        isNeeded ? directory.getSites().stream().filter(Site::isUnreachable).toList() : List.of());
  }

  /** Bounds each selected site that has counted nothing by its vector in another tier. */
  private void borrowVectors(TierCounts counts, double support, Predicate<Site> filter) {
    List<Site> sites =
        counts.getContributions().entrySet().stream()
            .filter(entry ->
                entry.getValue().state().version().isEmpty() && filter.test(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    if (sites.isEmpty()) {
      return;
    }
    PlanScope scope = counts.getSpace().scope();
    int maxSize = computeMaxBorrowedSize(counts, support, sites.size());
    for (Site site : sites) {
      findVectorSource(site, scope, maxSize)
          .or(() -> findVectorSource(site, scope))
          .map(Tier::getCounts)
          .ifPresent(source -> counts.borrowContribution(site, source));
    }
  }

  /**
   * Each step decodes again the vectors that a tier cannot keep. So in a wide outage it borrows
   * none deeper than those of the smallest other tier that covers its {@code support}.
   */
  private int computeMaxBorrowedSize(TierCounts counts, double support, int siteCount) {
    long keptSize =
        AbsentSites.computeMaxDecodedItemsets(context.tuning().memoryBytes()) / siteCount;
    int coveringSize =
        tiers.values().stream()
            .filter(tier ->
                tier.isServing()
                    && !tier.getCounts().equals(counts)
                    && tier.getCounts().getSpace().includes(counts.getSpace())
                    && tier.getSupport() <= support * TierView.SUPPORT_TOLERANCE)
            .mapToInt(tier -> tier.getCounts().getPlan().getVersion().size())
            .min()
            .orElse(Integer.MAX_VALUE);
    return Math.clamp(keptSize, coveringSize, Integer.MAX_VALUE);
  }

  private Tier getTier(long id) {
    return requireNonNull(tiers.get(id));
  }

  private void execute(TierAction action) {
    switch (action) {
      case TierAction.Create create ->
          startTier(
              createEmptyCounts(create.space(), create.support()),
              create.support(),
              create.countedAhead());
      case TierAction.Fork fork -> forkTier(fork);
      case TierAction.GrowForQuery grow ->
          getTier(grow.tierId()).grow(grow.threshold(), Tier.Purpose.QUERY, new Inputs());
      case TierAction.GrowInBackground grow -> {
        Tier tier = getTier(grow.tierId());
        tier.grow(
            Floor.toThreshold(tier.getSupport()),
            grow.withMargin() ? Tier.Purpose.MARGIN : Tier.Purpose.NEW_ITEMS,
            new Inputs());
      }
      case TierAction.Refresh refresh -> requestRefresh(getTier(refresh.tierId()));
      case TierAction.Refuse refuse -> onRefusal.accept(refuse.demand(), refuse.error());
      case TierAction.RaiseSupport raise -> getTier(raise.tierId()).raiseSupport(raise.support());
      case TierAction.Discard discard -> abandonTier(getTier(discard.tierId()), discard.reason());
    }
  }

  private TierCounts createEmptyCounts(SearchSpace space, double support) {
    TierCounts counts =
        new TierCounts(
            context,
            vectors,
            space,
            SharedPlan.EMPTY,
            PlanVersion.EMPTY,
            CompletableFuture.completedFuture(new CountSums(1)));
    counts.updateSites(directory.selectSites(space.sites()));
    borrowVectors(counts, support, Site::isUnreachable);
    return counts;
  }

  private void forkTier(TierAction.Fork fork) {
    TierCounts parent = getTier(fork.parentId()).getCounts();
    List<Site> sites = directory.selectSites(fork.space().sites());
    boolean isSubset = !parent.getSpace().equals(fork.space());
    // A subset adds up its sites' vectors, and a lower tier bounds the absent sites by theirs.
    boolean hasVectors =
        sites.stream()
            .filter(site -> isSubset || site.isUnreachable())
            .allMatch(site -> vectors.isReadable(parent.getContribution(site).vector()));
    // A fork takes its memory at once, while each step from the empty plan waits for its own.
    int size = parent.getPlan().getVersion().size();
    boolean fits =
        size <= context.memory().getMaxUngrantedSize(StepPlanner.BYTES_PER_ITEMSET)
            || (long) StepPlanner.BYTES_PER_ITEMSET * size <= context.memory().getFreeBytes();
    TierCounts counts;
    if (!hasVectors || !fits) {
      counts = createEmptyCounts(fork.space(), fork.support());
    } else {
      counts = isSubset ? parent.selectSites(fork.space(), sites) : parent.fork();
    }
    startTier(counts, fork.support(), fork.countedAhead());
  }

  private Tier startTier(TierCounts counts, double support, boolean countedAhead) {
    context.metrics().tierConstructions().increment();
    Tier tier =
        addTier(
            new TierDescription(
                context.runtime().random().nextLong() | 1,
                TierState.BUILDING,
                support,
                countedAhead,
                0),
            counts);
    updateAbsentItemBounds();
    return tier;
  }

  /** Discards a tier whose sums are valid, unless it has the last vectors of an evicted one. */
  private void abandonTier(Tier tier, String reason) {
    if (tier.replaceEvictedParent()) {
      LOGGER.info("A fork serves instead of its evicted parent: {}", reason);
      context.onProgress().run();
    } else {
      discardTier(tier, reason);
    }
  }

  private void discardTier(Tier tier, String reason) {
    tiers.remove(tier.getId());
    context.metrics().tierEvictions().increment();
    tier.close(reason);
    storage.deleteTier(tier);
    context.onProgress().run();
  }

  /**
   * Lists the versions that both copies of a site should count, and those that they should keep. A
   * copy counts them in this order, the smallest first.
   */
  public ActivePlans describePlans() {
    Set<Long> active = new LinkedHashSet<>();
    Set<Long> pending = new TreeSet<>();
    Set<Long> evictable = new TreeSet<>();
    List<Tier> sorted = new ArrayList<>(tiers.values());
    sorted.sort(Comparator.comparingInt(tier -> tier.getCounts().getSettled().size()));
    for (Tier tier : sorted) {
      boolean isScoped = tier.getRole() == TierRole.SCOPED;
      Set<Long> kept = isScoped && tier.isServing() && !tier.isGrowing() ? evictable : pending;
      // A standby copy would scan its window for each scoped tier, even outside that tier's sites.
      (tier.isServing() && !isScoped ? active : kept).add(tier.getCounts().getSettled().id());
      kept.add(tier.growth.getLatestPlan().getVersion().id());
      tier.getCounts()
          .getContributions()
          .values()
          .forEach(contribution -> kept.add(contribution.getSummedState().version().id()));
      tier.advancer.streamTargetVersions().forEach(version -> kept.add(version.id()));
    }
    evictable.removeAll(pending);
    for (Set<Long> versions : List.of(pending, evictable)) {
      versions.removeAll(active);
      versions.remove(PlanVersion.EMPTY.id());
    }
    return ActivePlans.newBuilder()
        .addAllVersions(active)
        .addAllPendingVersions(evictable)
        .setEvictableCount(evictable.size())
        .addAllPendingVersions(pending)
        .build();
  }

  /** Returns the message that carries a plan version to a copy that has {@code knownVersions}. */
  public byte[] createChainMessage(long version, List<Long> knownVersions) {
    return tiers.values().stream()
        .flatMap(
            tier -> tier.growth.getLatestPlan().findChainMessage(version, knownVersions).stream())
        .findFirst()
        .orElseGet(() ->
            DownstreamMessage.newBuilder()
                .setPlanChain(PlanChain.newBuilder().setVersion(version))
                .build()
                .toByteArray());
  }

  /** Ends the term. The reply log stays for the next leader. */
  public void close() {
    storage.close();
    tiers.values().forEach(tier -> tier.close("this coordinator no longer leads"));
    tiers.clear();
  }

  private final class Inputs implements GrowthInputs {
    @Override
    public Cut getPublishedCut() {
      return publisher.getPublished();
    }

    @Override
    public Map<String, Integer> getItemRanks(Tier tier) {
      PlanScope scope = tier.getCounts().getSpace().scope();
      return tiers.values().stream()
          .filter(other -> other.isServing() && other.getCounts().getSpace().scope().equals(scope))
          .min(Comparator.comparingDouble(Tier::getSupport))
          .map(deepest -> PlanMapping.indexItems(deepest.getCounts().getPlan().getPlan()))
          .orElse(Map.of());
    }

    @Override
    public long getSiteCapacity(Tier tier) {
      int size = tier.getCounts().getSettled().size();
      double ratio = tier.isServing() ? SERVING_CAPACITY_RATIO : 1;
      return (long) (ratio * observer.getSiteCapacity())
          - views.stream().mapToLong(TierView::size).filter(other -> other < size / 2).sum();
    }

    @Override
    public StepStrategy selectStrategy(Tier tier) {
      SearchSpace space = tier.getCounts().getSpace();
      boolean isScoped = tier.getRole() == TierRole.SCOPED;
      if (!history.allowsPrediction(space)
          || (tier.isCautious && !tier.isServing())
          || (tier.isServing() && !isScoped)) {
        return StepStrategy.CAUTIOUS;
      }
      boolean isNew = !tier.isServing();
      return new StepStrategy(
          () ->
              isNew && isScoped
                  ? templates.findTemplate(space, tier.getSupport())
                  : Optional.empty(),
          // A restricted search has few levels, or few baskets to scan.
          isNew && !space.isRestricted(),
          true,
          isNew && TierPolicy.expectsFit(views, space, tier.getSupport(), context.settings()));
    }
  }
}
