package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.QueuedSnapshot;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.ResultLimit;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces the answers to one query for all frequent itemsets. */
public sealed class QueryExecution extends Execution permits WatchExecution {

  /**
   * A tier that could not answer is read again after a step, or after this time if it has changed.
   */
  private static final Duration EVALUATION_INTERVAL = Duration.ofMillis(250);

  /** A snapshot stops the tier's additions, so a converged query takes few while sites arrive. */
  private static final long CONVERGED_INTERVAL_NANOS_PER_ITEMSET = 100;

  /** A query that still waits after this time no longer needs what it has prepared. */
  private static final Duration PREPARATION_LIFETIME = SLOW_SITE_DELAY.multipliedBy(2);

  private final QueryEngine.Query query;

  private final Consumer<Answer> onAnswer;
  private final Map<Long, Evaluation> evaluationsByTier = new HashMap<>();
  private final LagFinder lagFinder;
  private final LagFinder fallbackLagFinder;
  private final QueryDemand demand;
  private final EarlySnapshot earlySnapshot;
  private final BacklogFallback backlogFallback = new BacklogFallback(this);
  private final ApproximationSender approximations;
  private final WaitTrace trace = new WaitTrace(this);
  private State state = State.WAITING;

  /** The lag of the last converged answer, whether or not that was sent. */
  private @Nullable Lag convergedLag;

  private boolean subsetReplaced;
  private long notifiedTierId;
  private boolean isFirstEvaluation = true;

  private enum State {
    /** The sites or the tiers have more to count. Approximate answers may be sent. */
    WAITING,
    /** A snapshot is being read, to see whether it gives an exact or a converged answer. */
    EVALUATING,
    /** The exact answer is being listed, and its cut published. */
    SENDING
  }

  /** The state of a tier when it last gave no exact answer. */
  private record Evaluation(long revision, PlanVersion settled, Lag lag, long timeNanos) {}

  public QueryExecution(
      QuerySources sources,
      ClientRequest request,
      QueryEngine.Query query,
      Consumer<Answer> onAnswer) {
    super(sources, request, resolveSites(sources, request, query.scope()), request.lastStart);
    this.query = query;
    this.lagFinder = new LagFinder(this, query.allowLag());
    this.fallbackLagFinder = new LagFinder(this, query.allowLag());
    // Only a wider tier has the vector with which an exact answer may hold an unreachable site.
    Demand initial =
        query.expectsFewRows()
                && !query.restriction().include().isEmpty()
                && query.allowLag() != QueryEngine.AllowLag.UNREACHABLE
            ? createDemand(query).limitWiderTiers(context.tuning().largePlanSize())
            : createDemand(query);
    this.demand = new QueryDemand(this, initial, lagFinder, evaluationsByTier::clear);
    this.onAnswer = onAnswer;
    this.approximations = new ApproximationSender(this, query);
    this.earlySnapshot = new EarlySnapshot(this, approximations, query.allowLag());
  }

  static Demand createDemand(QueryEngine.Query query) {
    PlanScope scope = query.restriction().restrictScope(query.scope());
    return new Demand(
        new SearchSpace(query.scope().sites(), scope, query.restriction().maxLength()),
        query.threshold());
  }

  @Override
  final boolean readsDates() {
    return query.scope().baskets().predicate().limitsDates();
  }

  @Override
  public Optional<Demand> getDemand() {
    return demand.isDeclared() ? Optional.of(getCurrentDemand()) : Optional.empty();
  }

  /** A support in a date range has no {@code minCount} until every site has counted its baskets. */
  @Override
  public void refuseDemand(BordermineException error) {
    boolean acceptsUncountedSites =
        this instanceof WatchExecution
            ? query.allowLag() == QueryEngine.AllowLag.UNREACHABLE
                && demand.getUncountedSites().stream().allMatch(Site::isUnreachable)
            : query.stopWhenConverged();
    if (error.getCode() == ErrorCode.RESULT_TOO_LARGE
        && getCurrentDemand().threshold() instanceof Threshold.MinSupport
        && !demand.getUncountedSites().isEmpty()
        && !acceptsUncountedSites) {
      demand.awaitBasketCount();
    } else {
      super.refuseDemand(error);
    }
  }

  /** Returns the demand, whether or not it is declared. */
  final Demand getCurrentDemand() {
    return demand.getDemand();
  }

  final boolean isWaiting() {
    return state == State.WAITING && !approximations.isConverging();
  }

  final boolean isEvaluating() {
    return state == State.EVALUATING;
  }

  /** Returns whether no answer is in progress, which a newer cut would make too old. */
  final boolean isIdle() {
    return isWaiting() && !approximations.isBusy();
  }

  private boolean hasConverged() {
    return convergedLag != null;
  }

  final List<String> listConvergedLateSites() {
    return convergedLag == null ? List.of() : convergedLag.listLateSites();
  }

  final boolean isAwaitingBasketCount() {
    return demand.isAwaitingBasketCount();
  }

  @Override
  Progress.Stage getStage() {
    if (demand.isAwaitingBasketCount()
        && demand.getUncountedSites().stream().allMatch(Site::isUnreachable)) {
      return Progress.Stage.WAITING_FOR_SITES;
    }
    if (convergedLag != null
        && !convergedLag.unreachableSites().isEmpty()
        && convergedLag.unreachableSites().stream()
            .allMatch(name ->
                sources.directory().findSite(name).filter(Site::isUnreachable).isPresent())) {
      return Progress.Stage.WAITING_FOR_SITES;
    }
    if (demand.isDeclared()) {
      return Progress.Stage.COUNTING;
    }
    if (!isWaiting()) {
      return Progress.Stage.ANSWERING;
    }
    return haveReachableSitesAnswered() ? Progress.Stage.REFRESHING : Progress.Stage.PROBING;
  }

  @Override
  Predicate<Site> selectAwaitedSites() {
    Tier tier =
        sources.tiers().findServingTiers(getCurrentDemand()).stream()
            .findFirst()
            .or(this::findBuildingTier)
            .orElse(null);
    if (tier == null) {
      List<Tier> outdated = demand.listOutdatedBuildSources();
      return site ->
          outdated.isEmpty()
              || outdated.stream().anyMatch(source -> demand.lacksEarlierWrites(source, site));
    }
    if (demand.isDeclared()) {
      return site -> site.isUnreachable() || tier.isStepWaitingFor(site);
    }
    return site -> {
      Contribution contribution = tier.getCounts().getContribution(site);
      return !contribution.position().isFresh(probeRound)
          || tier.getCounts().lacksSettledVersion(contribution);
    };
  }

  private Optional<Tier> findBuildingTier() {
    return sources.tiers().getTiers().stream()
        .filter(tier ->
            !tier.isServing() && tier.getCounts().getSpace().equals(getCurrentDemand().space()))
        .max(Comparator.comparingDouble(Tier::getSupport));
  }

  @Override
  void takeStep() {
    var _ = getMinimumCut();
    trace.sampleIfDue();
    List<Tier> serving = sources.tiers().findServingTiers(getCurrentDemand());
    releaseUnneededMemory(serving);
    if (demand.isAwaitingBasketCount()) {
      demand.resumeIfBasketsAreCounted();
    } else if (serving.isEmpty()) {
      demand.declareIfReady();
      recordSilentSites();
    } else if (isWaiting()) {
      awaitFinalAnswer(serving);
      earlySnapshot.takeIfDue(serving.getFirst());
    }
    if (isPastSlowSiteDelay() && query.allowLag() != QueryEngine.AllowLag.NONE) {
      awaitLaggingAnswer(serving);
      backlogFallback.convergeIfDue();
    }
    demand.updateFromTiers();
    if (isWaiting() && !query.exactOnly()) {
      approximations.sendIfChanged(serving);
    }
  }

  /** Tells the tier that is being built for the query which sites have missed its probe. */
  private void recordSilentSites() {
    if (isPastSlowSiteDelay()
        && query.allowLag() != QueryEngine.AllowLag.NONE
        && !haveReachableSitesAnswered()) {
      findBuildingTier()
          .filter(tier -> tier.getId() != notifiedTierId)
          .ifPresent(tier -> {
            notifiedTierId = tier.getId();
            tier.recordLateSites(
                SiteDirectory.listNames(sites, site -> !hasAnsweredProbe(site)), probeRound);
          });
    }
  }

  private void releaseUnneededMemory(List<Tier> serving) {
    if (!isIdle()) {
      return;
    }
    sources.approximations().release(request);
    if (hasConverged() || context.hasElapsed(startNanos, PREPARATION_LIFETIME)) {
      approximations.releaseUnneededContent(serving);
    }
    if (context.hasElapsed(startNanos, PREPARATION_LIFETIME)) {
      earlySnapshot.releaseSnapshot();
    }
  }

  /**
   * A scoped tier does not follow commits, so other answers may have passed it at a lagging site.
   */
  private boolean replaceIfBehind(Tier tier, Lag lag) {
    if (subsetReplaced || lag.sites().isEmpty() || getCurrentDemand().space().sites().isEmpty()) {
      return false;
    }
    List<Site> lagging =
        sites.stream().filter(site -> lag.sites().contains(site.getName())).toList();
    subsetReplaced =
        sources.tiers().replaceOutdatedSubset(tier, getCurrentDemand(), lagging, getMinimumCut());
    return subsetReplaced;
  }

  /**
   * Without them, a converged answer lets each unreachable site add its whole window to a count.
   */
  private boolean awaitsItemBounds(Tier tier) {
    return !isPastSlowSiteDelay()
        && sources.tiers().getAbsentItemBounds().isReadingFor(tier.getCounts());
  }

  /** Tries a larger tier only if the smaller one is current, but must grow or is not exact. */
  private void awaitFinalAnswer(List<Tier> serving) {
    if (isInteractive()) {
      serving.stream().filter(sources.tiers()::isKeptCurrent).forEach(this::startRefreshTimer);
    }
    for (Tier tier : serving) {
      sources.tiers().requestRefreshForQuery(tier);
      Lag lag = lagFinder.findAcceptableLag(tier).orElse(null);
      if (lag == null
          || awaitsItemBounds(tier)
          || replaceIfBehind(tier, lag)
          || (!lag.permitsExact() && !isConvergedAnswerDue(lag))) {
        return;
      }
      boolean isSmallest = tier.equals(serving.getFirst());
      if ((demand.isDeclared()
              || (isSmallest && isConvergedAnswerDue(lag))
              || mayBeExact(tier, lag))
          && isEvaluationDue(tier, lag)) {
        evaluateTier(tier, lag, isSmallest);
        return;
      }
      if (!demand.isDeclared() && !lag.permitsExact()) {
        return;
      }
    }
  }

  /**
   * Another converged answer follows only while a site is unreachable: if those sites have changed,
   * or the late ones have all arrived.
   */
  private boolean isConvergedAnswerDue(Lag lag) {
    if (convergedLag == null) {
      return !lag.sites().isEmpty();
    }
    return !lag.unreachableSites().isEmpty()
        && (!lag.unreachableSites().equals(convergedLag.unreachableSites())
            || (convergedLag.hasLateSites() && !lag.hasLateSites()));
  }

  /** It takes no snapshot to see that another answer has passed the tier at a lagging site. */
  private boolean mayBeExact(Tier tier, Lag lag) {
    return lag.permitsExact()
        && streamSites(lag.sites())
            .allMatch(site -> {
              SitePosition counted = tier.getCounts().getContribution(site).state().position();
              return CutChanges.between(
                      counted, site.selectAnswerPosition(counted, getMinimumCut()))
                  .equals(CutChanges.NONE);
            });
  }

  final Stream<Site> streamSites(List<String> names) {
    return names.stream().flatMap(name -> sources.directory().findSite(name).stream());
  }

  /** Tries the tiers that only the uncounted baskets of lagging sites keep from serving. */
  private void awaitLaggingAnswer(List<Tier> serving) {
    for (Tier tier : sources.tiers().findTiersWarmAtTheirCut(getCurrentDemand())) {
      if (isWaiting() && !serving.contains(tier)) {
        sources.tiers().requestRefreshForQuery(tier);
        fallbackLagFinder
            .findAcceptableLag(tier)
            .filter(lag -> mayBeExact(tier, lag) && isEvaluationDue(tier, lag))
            .ifPresent(lag -> evaluateTier(tier, lag, false));
      }
    }
  }

  private boolean isEvaluationDue(Tier tier, Lag lag) {
    Evaluation last = evaluationsByTier.get(tier.getId());
    TierCounts counts = tier.getCounts();
    if (last == null) {
      return true;
    }
    boolean isChanged = !last.lag().equals(lag) || !last.settled().equals(counts.getSettled());
    if (hasConverged() && lag.hasLateSites() && !isConvergedAnswerDue(lag)) {
      return (isChanged || last.revision() != counts.getRevision())
          && context.hasElapsed(
              last.timeNanos(),
              EVALUATION_INTERVAL.plusNanos(
                  CONVERGED_INTERVAL_NANOS_PER_ITEMSET * counts.getSettled().size()));
    }
    return isChanged
        || (last.revision() != counts.getRevision()
            && context.hasElapsed(last.timeNanos(), EVALUATION_INTERVAL));
  }

  private void evaluateTier(Tier tier, Lag lag, boolean isSmallest) {
    TierCounts counts = tier.getCounts();
    PlanVersion settled = counts.getSettled();
    state = State.EVALUATING;
    if (isSmallest) {
      backlogFallback.startTimer(tier);
    }
    Optional<QueuedSnapshot> queued = selectFirstSnapshot(tier);
    long revision = queued.map(QueuedSnapshot::getRevision).orElse(counts.getRevision());
    boolean isReused = revision != counts.getRevision();
    readSnapshot(
        queued.map(QueuedSnapshot::getResult).orElseGet(counts::takeSnapshot),
        () -> {
          state = State.WAITING;
          backlogFallback.stopTimer();
          evaluationsByTier.put(
              tier.getId(), new Evaluation(revision, settled, lag, context.nanoTime()));
        },
        basis -> {
          if (isReused && basis.needsGrowth()) {
            // A new snapshot may have lower bounds, because deferred excesses have been added.
            evaluationsByTier.remove(tier.getId());
            return;
          }
          // A step would wait for that majority, whose counts may make it unnecessary.
          if (isSmallest && !lag.isMajority()) {
            demand.setDeclared(basis.needsGrowth());
            tier.recordLateSites(demand.isDeclared() ? lag.listLateSites() : List.of(), probeRound);
          }
          if (lag.permitsExact() && basis.isExact()) {
            sendExactAnswer(basis, lag);
          } else if ((isSmallest || demand.isDeclared())
              // The lag says nothing about a version that has settled since.
              && basis.snapshot().getLayout().settled().equals(settled)) {
            convergeIfComplete(tier, basis, lag);
          }
        });
  }

  /** The first evaluation usually gives the answer, so it starts the publication of its cut too. */
  private Optional<QueuedSnapshot> selectFirstSnapshot(Tier tier) {
    Optional<QueuedSnapshot> early = earlySnapshot.claimSnapshot(tier);
    if ((!isFirstEvaluation && early.isEmpty()) || demand.isDeclared()) {
      return Optional.empty();
    }
    isFirstEvaluation = false;
    Optional<QueuedSnapshot> snapshot = findSnapshot(tier, early).or(() -> queueSnapshot(tier));
    snapshot.filter(found -> !found.getResult().isDone()).ifPresent(this::publishCutEarly);
    return snapshot;
  }

  /** Requests a new snapshot, and returns it unless it waits for its turn. */
  final Optional<QueuedSnapshot> queueSnapshot(Tier tier) {
    var _ = tier.getCounts().takeSnapshot();
    return findSnapshot(tier, Optional.empty());
  }

  /** Runs {@code onEnd}, and then {@code action} unless the tier has been discarded meanwhile. */
  final void readSnapshot(
      CompletableFuture<TierSnapshot> snapshot, Runnable onEnd, Consumer<AnswerBasis> action) {
    continueWith(
        snapshot.thenApply(Optional::of).exceptionally(_ -> Optional.empty()),
        taken -> {
          onEnd.run();
          taken.ifPresent(value ->
              action.accept(
                  AnswerBasis.select(
                      value,
                      sites,
                      getMinimumCut(),
                      getCurrentDemand().threshold(),
                      sources.tiers().getAbsentItemBounds())));
        });
  }

  /** Receives the snapshot from which an exact or a converged answer is about to be built. */
  void onFinalSnapshot(TierSnapshot snapshot) {}

  private void sendExactAnswer(AnswerBasis basis, Lag lag) {
    state = State.SENDING;
    demand.setDeclared(false);
    convergedLag = null;
    approximations.cancelPendingAnswers();
    trace.recordAnswer(basis.snapshot().getLayout().plan().size());
    onFinalSnapshot(basis.snapshot());
    // A next leader can repeat this answer only if it has the vectors of the lagging sites.
    CompletableFuture<?> durable =
        CompletableFuture.allOf(
            publishCut(basis.cut(), basis.cutTimeMillis()),
            sources.tiers().flushVectors(lag.unreachableSites()));
    long provenCount = basis.computeProvenCount(sumUncountedChanges(basis, lag));
    continueWith(
        CompletableFuture.supplyAsync(
                () ->
                    basis.listExactResult(
                        getCurrentDemand().space(),
                        context.settings(),
                        provenCount,
                        query.expectsFewRows()),
                getExecutor(basis))
            .thenCombine(durable, (result, _) -> result),
        result ->
            result.ifPresentOrElse(
                listing ->
                    deliverAnswer(
                        basis.createAnswer(
                            membership,
                            lag,
                            basis.snapshot().getLayout().space(),
                            listing,
                            basis.minCount() - 1,
                            /* converged= */ false,
                            /* unmasked= */ false,
                            Set.of())),
                () -> awaitOrRefuse(basis, lag)));
  }

  /** Continues a query whose result fits only if the changes of the slow sites shrink it. */
  private void awaitOrRefuse(AnswerBasis basis, Lag lag) {
    state = State.WAITING;
    if (query.refusesEarly()) {
      String message =
          "minCount " + basis.minCount() + " " + ResultLimit.describeLimit(context.settings());
      getRequest()
          .fail(new BordermineException(ErrorCode.RESULT_TOO_LARGE, message, lag.listLateSites()));
    }
  }

  /** Sums the changes of the slow sites, for which a query waits if they may avert its refusal. */
  private CutChanges sumUncountedChanges(AnswerBasis basis, Lag lag) {
    // A refusal ends a watch at any cut.
    if (!isInteractive()) {
      return CutChanges.NONE;
    }
    return streamSites(lag.listLateSites())
        .map(site ->
            CutChanges.between(basis.cut().getPosition(site.getName()), site.getVerifiedPosition()))
        .reduce(CutChanges.NONE, CutChanges::add);
  }

  /** A topK search would lower its threshold by the counts from before a load at most sites. */
  boolean sendsConvergedAnswer(Lag lag) {
    return query.stopWhenConverged()
        || !(query.exactOnly()
            || (query.expectsFewRows() && lag.isMajority() && lag.unreachableSites().isEmpty()));
  }

  /** Sends a converged answer if one is due, and {@code basis} lacks only the sites of the lag. */
  final void convergeIfComplete(Tier tier, AnswerBasis basis, Lag lag) {
    if (!basis.hasConverged(lag)
        || !isConvergedAnswerDue(lag)
        || !approximations.admitConvergedAnswer(basis.cut(), lag)) {
      return;
    }
    convergedLag = lag;
    approximations.recordConvergence(tier);
    if (sendsConvergedAnswer(lag)) {
      trace.recordAnswer(basis.snapshot().getLayout().plan().size());
      onFinalSnapshot(basis.snapshot());
      approximations.sendConverged(tier, basis, lag);
    }
  }

  /** Work on a smaller plan goes first, but an answer precedes the replies of its own tier. */
  final Executor getExecutor(AnswerBasis basis) {
    return task -> context.work().submitTask(basis.snapshot().getLayout().plan().size() - 1, task);
  }

  @Override
  public void close() {
    super.close();
    approximations.releaseMemory();
  }

  final void deliverAnswer(Answer answer) {
    if (query.endsWith(answer)) {
      request.finish();
      reportStage(Progress.Stage.DELIVERING);
    }
    onAnswer.accept(answer);
  }
}
