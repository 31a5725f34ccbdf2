package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.ExpiryForecasts;
import io.bordermine.coordinator.engine.contributions.Priority;
import io.bordermine.coordinator.engine.contributions.SiteAdvancer;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.ItemTrend;
import io.bordermine.coordinator.engine.counts.JoiningExcesses;
import io.bordermine.coordinator.engine.counts.MemoryLimitException;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.coordinator.engine.growth.Growth;
import io.bordermine.coordinator.engine.persistence.PersistentTier;
import io.bordermine.coordinator.engine.persistence.TierDescription;
import io.bordermine.coordinator.engine.policy.TierRole;
import io.bordermine.coordinator.engine.policy.TierState;
import io.bordermine.coordinator.engine.policy.TierView;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One tier: its counts, the support that they are kept warm for, and its growth. */
public final class Tier implements PersistentTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(Tier.class);

  /** Background growth goes on until the untracked bound is below this fraction of the support. */
  private static final double BACKGROUND_TRIGGER = 0.93;

  /** After background growth, the sites stay idle for this multiple of its duration. */
  private static final int BACKOFF_RATIO = 3;

  /** A step that waits for its memory holds its keys, expansions and estimates. */
  private static final int DELTA_BYTES_PER_ITEMSET = 16;

  private static final Duration RECENT_USE = Duration.ofSeconds(10);

  private final EngineContext context;
  private final long id;
  private final boolean countedAhead;
  private final TierCounts counts;
  final SiteAdvancer advancer;
  final Growth growth;
  final ExpiryForecasts forecasts;
  final TierUsage usage;
  final MemoryWait memory;
  private final StatisticsSampler sampler;
  private final int firstOrdinal;
  private final int firstPlanSize;
  private final Map<Site, SiteTotals> totalsBySite = new HashMap<>();
  private SiteTotals totals = SiteTotals.ZERO;
  private StepSequence steps = new StepSequence();
  private TierState state;
  private double support;
  private double freshSizeRatio;
  private @Nullable TierStatistics statistics;
  private StepPlanner.@Nullable TooLarge limitFailure;
  private @Nullable Throwable internalFailure;
  private @Nullable Attempt lastAttempt;
  private OptionalLong growthStartNanos = OptionalLong.empty();
  private boolean marginPending;
  private @Nullable Threshold awaitedThreshold;
  private long backoffEndNanos;

  /** The tier in service whose vectors this fork has, and whose memory it has taken. */
  private @Nullable TierDescription evictedParent;

  /** Whether this build takes no predicted step, so that every site counts before it is large. */
  boolean isCautious;

  /** Until a decision finds no step for them. */
  private JoiningExcesses joiningExcesses = JoiningExcesses.NONE;

  private JoiningExcesses decidedExcesses = JoiningExcesses.NONE;

  /** Why a tier grows. */
  enum Purpose {
    QUERY,
    MARGIN,
    NEW_ITEMS
  }

  /** A request for growth. Repeating one that has ended without a step would change nothing. */
  private record Attempt(Threshold threshold, Purpose purpose, long revision) {}

  Tier(
      EngineContext context,
      RequestDispatcher dispatcher,
      VectorStore vectors,
      TierDescription description,
      TierCounts counts) {
    this.context = context;
    this.counts = counts;
    id = description.id();
    state = description.state();
    support = description.support();
    countedAhead = description.countedAhead();
    freshSizeRatio = description.freshSizeRatio();
    forecasts = new ExpiryForecasts(context, dispatcher, vectors, id);
    advancer = new SiteAdvancer(context, dispatcher, vectors, id, counts, forecasts);
    growth = new Growth(context, dispatcher, counts, advancer, new GrowthListener());
    firstOrdinal = counts.getPlan().getVersion().ordinal();
    firstPlanSize = counts.getPlan().getVersion().size();

    usage = new TierUsage(context);
    memory = new MemoryWait(context);
    sampler = new StatisticsSampler(context, counts, state == TierState.SERVING);
    backoffEndNanos = context.nanoTime();
  }

  @Override
  public long getId() {
    return id;
  }

  @Override
  public TierDescription describe() {
    return new TierDescription(id, state, support, countedAhead, freshSizeRatio);
  }

  @Override
  public TierCounts getCounts() {
    return counts;
  }

  @Override
  public boolean isServing() {
    return state == TierState.SERVING;
  }

  @Override
  public Call.Routing getScanRouting() {
    return advancer.getScanRouting();
  }

  public TierRole getRole() {
    return TierRole.of(counts.getSpace(), countedAhead);
  }

  /** Returns whether it has taken a step, and not yet found its goal reached. */
  boolean isGrowing() {
    return growthStartNanos.isPresent();
  }

  public double getSupport() {
    return support;
  }

  long getCountedBaskets() {
    return totals.countedBaskets();
  }

  void raiseSupport(double newSupport) {
    support = newSupport;
  }

  /** Returns whether it has started from the empty plan, and every site has counted a step. */
  boolean isCountedByAllSites() {
    return firstOrdinal == 0
        && !counts.getSettled().isEmpty()
        && totals.incompleteCount() == 0
        && !hasUnreachableSite();
  }

  private boolean hasUnreachableSite() {
    return counts.getContributions().keySet().stream().anyMatch(Site::isUnreachable);
  }

  /** Records that {@code victim} is about to be discarded for this tier's step. */
  void recordEviction(Tier victim) {
    if (firstOrdinal > 0
        && victim.isServing()
        && createView().coversTier(victim.createView())
        && (evictedParent == null || victim.support < evictedParent.support())) {
      evictedParent = victim.describe();
    }
  }

  /**
   * Puts a failed fork into service at the support of the parent that it has evicted, if a site
   * could not count that tier again now. Returns whether it has.
   */
  boolean replaceEvictedParent() {
    if (evictedParent == null
        || isServing()
        || (totals.incompleteCount() == 0 && !hasUnreachableSite())) {
      return false;
    }
    state = state.moveTo(TierState.SERVING);
    support = evictedParent.support();
    freshSizeRatio = evictedParent.freshSizeRatio();
    return true;
  }

  /** Returns the limit that growth has met since the policy's last decision. */
  public Optional<StepPlanner.TooLarge> getLimitFailure() {
    return Optional.ofNullable(limitFailure);
  }

  /**
   * Returns whether a query waits for the step in progress, according to the policy's last
   * decision. In service, a step for the margin or for another threshold may be far larger than the
   * query needs.
   */
  boolean isStepAwaited() {
    return awaitedThreshold != null
        && (!isServing()
            || (lastAttempt != null
                && lastAttempt.purpose() == Purpose.QUERY
                && lastAttempt.threshold().equals(awaitedThreshold)));
  }

  /** Takes in whether a step has just been denied its memory. */
  void recordMemoryDenial(boolean isDenied) {
    if (isDenied && isStepAwaited()) {
      memory.recordAwaitedDenial(requireNonNull(awaitedThreshold));
      return;
    }
    if (isDenied && isServing()) {
      // The next query plans its own step, from the counts at that time.
      growth.cancelReservation();
      steps = new StepSequence();
      lastAttempt = null;
      growthStartNanos = OptionalLong.empty();
      memory.delayRetry();
      context.onProgress().run();
    }
    memory.endWait(isDenied && !isServing());
  }

  public Optional<TierStatistics> getStatistics() {
    return Optional.ofNullable(statistics);
  }

  /** Returns the predicted supports, by plan index, of the step in progress; may be empty. */
  public float[] getEstimates() {
    return growth.getEstimates();
  }

  /**
   * Returns whether {@code site} counts a bulk load or a step, or has been asked {@code age} ago.
   */
  public boolean hasLongAdvance(Site site, Duration age) {
    return advancer.hasLongAdvance(site, age);
  }

  /** Returns whether {@code site} has yet to do its part of the next or the current step. */
  public boolean isStepWaitingFor(Site site) {
    return growth.isWaitingFor(site);
  }

  /** Lets the steps that a query awaits settle without the {@code sites} that it has found late. */
  public void recordLateSites(List<String> sites, long probeRound) {
    growth.recordLateSites(sites, probeRound);
  }

  public void markUsed() {
    usage.recordUse(isServing());
  }

  /** Returns why the tier cannot go on. */
  Optional<String> findDefect() {
    return counts
        .getFailure()
        .or(() -> Optional.ofNullable(internalFailure))
        .map(failure ->
            MemoryLimitException.findIn(failure)
                .map(Throwable::getMessage)
                .orElse(failure.toString()))
        .or(advancer::getRefusal);
  }

  /** Returns the error for the queries of a tier whose defect repeats. */
  ErrorCode classifyDefect() {
    return counts
        .getFailure()
        .flatMap(MemoryLimitException::findIn)
        .map(limit -> limit.isTemporary() ? ErrorCode.OVERLOADED : ErrorCode.RESULT_TOO_LARGE)
        .orElse(
            advancer.getRefusal().isPresent() ? ErrorCode.RESULT_TOO_LARGE : ErrorCode.UNAVAILABLE);
  }

  /** Returns the heap that it has, or that its step in progress has been granted. */
  long getChargedBytes() {
    int planSize = Math.max(counts.getPlan().getVersion().size(), growth.getReservedSize());
    long deltaBytes = (long) DELTA_BYTES_PER_ITEMSET * growth.getRequestedSize().orElse(0);
    return deltaBytes
        + Math.max(
            Math.max(counts.getSummedByteSize(), statistics == null ? 0 : statistics.byteSize()),
            (long) StepPlanner.BYTES_PER_ITEMSET * planSize);
  }

  /** Takes in the {@code changed} sites, and those whose contributions have changed. */
  void updateSites(List<Site> changed) {
    Set<Site> sites = counts.takeChangedSites();
    sites.addAll(changed);

    for (Site site : sites) {
      advancer.updateSite(site);
      Contribution contribution = counts.getContributions().get(site);
      SiteTotals previous = totalsBySite.remove(site);
      totals = previous == null ? totals : totals.add(previous, -1);
      if (contribution != null) {
        SiteTotals current = SiteTotals.ofSite(site, contribution, counts.getSettled());
        totalsBySite.put(site, current);
        totals = totals.add(current, 1);
      }
    }
  }

  TierView createView() {
    TierView.Activity activity =
        isGrowing()
            ? TierView.Activity.GROWING
            : context.nanoTime() < backoffEndNanos
                ? TierView.Activity.BACKING_OFF
                : TierView.Activity.IDLE;
    PlanVersion newest = counts.getPlan().getVersion();
    return new TierView(
        id,
        counts.getSpace(),
        state,
        memory.hasTimedOut() ? TierView.Activity.OUT_OF_MEMORY : activity,
        support,
        countedAhead,
        newest.size(),
        newest.ordinal(),
        counts.getSpace().scope().limitsBaskets() ? totals.countedBaskets() : totals.windowSize(),
        totals.backlog(),
        totals.incompleteCount() == 0,
        totals.absentSequenceSum(),
        totals.omittedCount() > 0,
        Duration.ofNanos(context.nanoTime() - usage.getLastUseNanos()),
        freshSizeRatio,
        statistics,
        limitFailure,
        memory.getDeniedThreshold());
  }

  /**
   * Forgets a failure that the policy has seen, and lowers the priority until a query asks again.
   */
  void startDecision() {
    limitFailure = null;
    awaitedThreshold = null;
    growth.setPriority(Priority.BACKGROUND);
  }

  /** Makes the next background steps poll for a site that is about to join. */
  void setJoiningExcesses(JoiningExcesses excesses) {
    joiningExcesses = excesses;
  }

  boolean hasJoiningExcesses() {
    return !joiningExcesses.equals(JoiningExcesses.NONE);
  }

  /** Returns whether only a joining site asks for the next step. */
  boolean awaitsJoiningStep() {
    return hasJoiningExcesses() && awaitedThreshold == null;
  }

  /**
   * Takes the next step toward {@code threshold}, unless one is in progress. A query's step for new
   * items replaces a background step that no site has taken yet.
   */
  void grow(Threshold threshold, Purpose purpose, GrowthInputs inputs) {
    boolean background = purpose != Purpose.QUERY;
    if (!background) {
      markUsed();
      awaitedThreshold = threshold;
      growth.setPriority(
          isServing() && counts.getSpace().equals(SearchSpace.DEFAULT)
              ? Priority.WARM
              : Priority.COLD);
    } else if (isServing()
        && (!marginPending || (statistics != null && statistics.hasEarlyPolls()))) {
      // Behind long background scans, a short step would end after the queries need it.
      growth.setPriority(Priority.COLD);
    }
    Attempt attempt = new Attempt(threshold, purpose, counts.getRevision());
    if (!background
        && growth.hasUnreviewedPreparation()
        && requireNonNull(lastAttempt).purpose() != Purpose.QUERY) {
      growth.reviewPreparation(
          createGoal(attempt, inputs),
          getTrend(),
          inputs.selectStrategy(this),
          () -> recordAttempt(attempt));
    }
    if (!growth.isIdle()
        || (background && !memory.mayRetry())
        // A step adds all deferred excesses at once, and the tier's queries would wait for that.
        || (purpose == Purpose.MARGIN && counts.hasManyDeferredExcesses())
        || (growthStartNanos.isEmpty() && attempt.equals(lastAttempt) && !awaitsJoiningStep())) {
      return;
    }
    recordAttempt(attempt);
    growth.startStep(
        createGoal(attempt, inputs), getTrend(), decidedExcesses, inputs.selectStrategy(this));
  }

  private void recordAttempt(Attempt attempt) {
    lastAttempt = attempt;
    decidedExcesses = attempt.purpose() == Purpose.QUERY ? JoiningExcesses.NONE : joiningExcesses;
  }

  private StepPlanner.Goal createGoal(Attempt attempt, GrowthInputs inputs) {
    boolean withMargin = attempt.purpose() == Purpose.MARGIN || (!isServing() && isMarginCheap());
    long[] windowSizes =
        counts.getContributions().keySet().stream()
            .mapToLong(site -> site.getVerified().getPosition().getBasketCount())
            .toArray();
    return new StepPlanner.Goal(
        id,
        attempt.threshold(),
        selectTriggerFactor(attempt.purpose()),
        support,
        withMargin ? Floor.below(support) : support,
        computeAbsentChanges(inputs.getPublishedCut()),
        windowSizes,
        isServing() && !marginPending ? steps.getMaxMarginPolls() : Integer.MAX_VALUE,
        growth.getMaxExpansions(),
        inputs.getSiteCapacity(this),
        isServing() ? Map.of() : inputs.getItemRanks(this),
        isServing() ? Integer.MAX_VALUE : firstPlanSize);
  }

  /** A query waits for the margin only in a small tier that many more queries will use. */
  private boolean isMarginCheap() {
    int maxSize = context.tuning().largePlanSize();
    return getRole() != TierRole.SCOPED
        && counts.getSettled().size() <= maxSize
        && (statistics == null
            || !statistics.curve().supportsExtrapolation()
            || statistics.curve().estimateMinSize(Floor.toCount(support, totals.windowSize()))
                <= maxSize);
  }

  /** A tier that is being built polls nothing early. */
  private ItemTrend getTrend() {
    return isServing() && statistics != null ? statistics.trend() : ItemTrend.UNKNOWN;
  }

  /** A tier that is being built, or that new baskets keep from converging, grows at a fixed cut. */
  void advanceSites(
      boolean isFollowing, boolean isRequested, Predicate<Site> isBusyForSmallerTier) {
    boolean holdsCut =
        isServing()
            ? steps.isDiverging() && awaitedThreshold != null
            : counts.getSettled().ordinal() > firstOrdinal;
    Priority refreshPriority = selectRefreshPriority();
    // A site's refreshes wait for its step.
    Priority stepPriority =
        isServing()
            ? Collections.min(List.of(growth.getPriority(), refreshPriority))
            : growth.getPriority();
    advancer.advanceSites(
        new SiteAdvancer.Orders(
            isFollowing || isRequested,
            isRequested,
            holdsCut,
            // In the warm class, its long replies would share the uplinks with a smaller tier's.
            isDeep() ? Collections.max(List.of(stepPriority, Priority.COLD)) : stepPriority,
            refreshPriority,
            isServing() ? isBusyForSmallerTier : _ -> false));
  }

  /** After an expiry, a deep tier's refresh takes a site's core and uplink for many seconds. */
  private Priority selectRefreshPriority() {
    if (isDeep() && !usage.wasUsedWithin(RECENT_USE)) {
      return Priority.BACKGROUND;
    }
    return isDeep() || !counts.getSpace().equals(SearchSpace.DEFAULT)
        ? Priority.COLD
        : Priority.WARM;
  }

  public boolean isDeep() {
    return advancer.isDeep();
  }

  /**
   * Keeps the margin of deferred excesses from lifting the bound to the support, where queries
   * would wait for all of them. Few queries are at the support of a deep tier, whose changes cost
   * far more.
   */
  private void recordStatistics(TierStatistics current) {
    statistics = current;
    double freeSupport = support / TierView.SUPPORT_TOLERANCE - current.pollableSupport();
    counts.limitDeferredIncrease(
        isDeep() ? Long.MAX_VALUE : (long) (freeSupport * current.curve().getBasketCount()));
  }

  /** Returns what the tier lacks, and cannot get now, of the cut that an answer would name. */
  private CutChanges computeAbsentChanges(Cut published) {
    CutChanges sum = CutChanges.NONE;
    for (Map.Entry<Site, Contribution> entry : counts.getContributions().entrySet()) {
      Site site = entry.getKey();
      SitePosition counted = entry.getValue().state().position();
      if (counted.sequence() == 0 || site.isUnreachable()) {
        sum = sum.add(CutChanges.between(counted, site.selectAnswerPosition(counted, published)));
      }
    }
    return sum;
  }

  /** A small tier's refresh is short even after an expiry. */
  void requestForecastsIfLarge(Predicate<Site> isBusy) {
    if (isServing()
        && counts.getSpace().equals(SearchSpace.DEFAULT)
        && counts.getSettled().size() > context.tuning().largePlanSize()) {
      forecasts.requestMissingForecasts(counts, advancer.getScanRouting(), isBusy);
    }
  }

  void updateStatisticsIfDue(Cut published) {
    if (isServing() && sampler.isDue()) {
      sampler.takeSample(
          support,
          computeAbsentChanges(published),
          getTrend(),
          computed -> {
            recordStatistics(computed);
            if (freshSizeRatio == 0) {
              freshSizeRatio = computed.computeSizeRatio(support);
            }
          });
    }
  }

  private double selectTriggerFactor(Purpose purpose) {
    if (!isServing()) {
      // The query for which the tier is built may round its threshold to a lower count.
      return 1 / TierView.SUPPORT_TOLERANCE;
    }
    return purpose == Purpose.MARGIN ? BACKGROUND_TRIGGER : 1;
  }

  private final class GrowthListener implements Growth.Listener {
    @Override
    public void onDecision(StepPlanner.Decision decision, TierStatistics current) {
      recordStatistics(current);
      if (!(decision instanceof StepPlanner.Step)) {
        steps = new StepSequence();
        if (decidedExcesses.equals(joiningExcesses)) {
          joiningExcesses = JoiningExcesses.NONE;
        }
      }
      switch (decision) {
        case StepPlanner.Step step -> {
          if (requireNonNull(lastAttempt).purpose() != Purpose.NEW_ITEMS) {
            growthStartNanos = OptionalLong.of(growthStartNanos.orElse(context.nanoTime()));
            steps.doubleMarginPolls();
          }
          steps.recordLevel(step.level());
        }
        case StepPlanner.Complete complete -> completeGrowth(complete, current);
        case StepPlanner.TooLarge tooLarge -> {
          limitFailure = tooLarge;
          lastAttempt = null;
          growthStartNanos = OptionalLong.empty();
        }
      }
    }

    @Override
    public boolean isAwaited() {
      return !isServing() || awaitedThreshold != null;
    }

    @Override
    public void onFailure(Throwable cause) {
      if (state != TierState.CLOSED) {
        if (MemoryLimitException.findIn(cause).isEmpty()) {
          LOGGER.warn("A tier cannot grow", cause);
        }
        internalFailure = cause;
      }
    }
  }

  private void completeGrowth(StepPlanner.Complete complete, TierStatistics current) {
    boolean background = requireNonNull(lastAttempt).purpose() != Purpose.QUERY;
    boolean lowered =
        isServing()
            && !background
            && TierView.SUPPORT_TOLERANCE * complete.minCount()
                < Floor.toCount(support, complete.basketCount());
    if (lowered) {
      support = Floor.toSupport(complete.minCount(), complete.basketCount());
    }
    if (freshSizeRatio == 0
        || lowered
        || (marginPending && lastAttempt.purpose() == Purpose.MARGIN)) {
      // A build whose prediction covered the margin must not leave an unlimited step for later.
      marginPending =
          (!isServing() || lowered) && current.pollableSupport() >= BACKGROUND_TRIGGER * support;

      freshSizeRatio = current.computeSizeRatio(support);
    }
    long durationNanos = context.nanoTime() - growthStartNanos.orElse(context.nanoTime());
    if (growthStartNanos.isPresent()) {
      LOGGER.info(
          "{} a tier with support {} to {} itemsets in {} ms{}",
          isServing() ? "Grew" : "Built",
          (float) support,
          current.planSize(),
          TimeUnit.NANOSECONDS.toMillis(durationNanos),
          background ? " in the background" : "");
    }
    if (!isServing()) {
      state = state.moveTo(TierState.SERVING);
    } else if (lastAttempt.purpose() == Purpose.MARGIN) {
      backoffEndNanos =
          context.nanoTime() + StatisticsSampler.INTERVAL.toNanos() + BACKOFF_RATIO * durationNanos;
    }
    growthStartNanos = OptionalLong.empty();
  }

  void close(String reason) {
    LOGGER.info(
        "Discarding the tier with support {} and {} itemsets: {}",
        (float) support,
        counts.getPlan().getPlan().size(),
        reason);
    state = state.moveTo(TierState.CLOSED);
    growth.close();
    forecasts.cancelRequests(_ -> true);
    advancer.abandonAdvances(_ -> true);
    counts.close();
  }
}
